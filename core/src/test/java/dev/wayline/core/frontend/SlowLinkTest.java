package dev.wayline.core.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.State;
import dev.wayline.core.admission.AdmissionQueue;
import dev.wayline.core.async.Priority;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.ScriptedStore;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.objectstore.TransferGroup;
import dev.wayline.core.objectstore.TransferWindows;
import dev.wayline.core.port.CoreLimits;
import dev.wayline.core.port.NodeConfig;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.port.Service;
import dev.wayline.core.port.TransferMemory;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.StateValue;
import dev.wayline.core.runtime.CommandSender;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Transfers of four loops with the default heap's memory, on one link, in virtual time. */
final class SlowLinkTest {
  private static final long HEAP_BYTES = 4900L << 20;
  private static final int FAST_BYTES_PER_MILLI = 1_000_000;
  private static final RootId ROOT = RootId.forShard(0);
  private static final ByteString SLICE = ByteString.copyFrom(new byte[250_000]);
  private static final ByteString SEGMENT = ByteString.copyFrom(new byte[4 << 20]);

  /** A reader needs only its key's root, and ignores the replies to its pins. */
  private static final CommandSender SENDER =
      (CommandSender)
          Proxy.newProxyInstance(
              CommandSender.class.getClassLoader(),
              new Class<?>[] {CommandSender.class},
              (_, method, _) -> method.getReturnType() == RootId.class ? ROOT : null);

  private final ScriptedStore loop = new ScriptedStore();
  private final SharedLinkStore link = new SharedLinkStore(loop, FAST_BYTES_PER_MILLI);
  private final TransferMemory memory = TransferMemory.createForHeap(HEAP_BYTES);
  private final ChunkCache cache = new ChunkCache(memory.chunkCacheBytes());
  private final TransferWindows windows = new TransferWindows();
  private final List<Storage> storages = Stream.generate(this::createStorage).limit(4).toList();
  private final List<StateValue> values = new ArrayList<>();
  private final List<FailureCode> failureCodes = new ArrayList<>();
  private int readCount;

  @ParameterizedTest
  @CsvSource({"10000, 14, 100", "10000, 50, 20", "10000, 250, 4", "2000, 8, 40", "1000, 4, 40"})
  void uploadsTakeAboutTheTimeOfTheirBytes(int bytesPerMilli, int writerCount, int sliceCount) {
    link.bytesPerMilli = bytesPerMilli;
    startUploads(writerCount, sliceCount);

    assertFinishesInTime(values::size, writerCount, (long) sliceCount * SLICE.size());
  }

  @ParameterizedTest
  @CsvSource({"10000, 12, 100", "10000, 250, 4", "2000, 8, 40", "1000, 4, 40"})
  void downloadsTakeAboutTheTimeOfTheirBytes(int bytesPerMilli, int readerCount, int sliceCount) {
    startUploads(readerCount, sliceCount);
    runUntilCount(values::size, readerCount, 60_000);
    link.bytesPerMilli = bytesPerMilli;
    for (int index = 0; index < readerCount; index++) {
      startDownload(getStorage(index), values.get(index));
    }

    assertFinishesInTime(() -> readCount, readerCount, (long) sliceCount * SLICE.size());
  }

  @Test
  void uploadsFinishAfterTheBandwidthHasFallen() {
    startUploads(30, 40);
    runUntilCount(values::size, 30, 60_000);
    values.clear();
    link.bytesPerMilli = 5000;
    startUploads(14, 80);

    assertFinishesInTime(values::size, 14, 80L * SLICE.size());
  }

  @Test
  void storeThatIsSlowForEachRequestIsUsedInParallel() {
    link.maxRequestBytesPerMilli = 2000;
    startUploads(16, 80);

    // One at a time, they would need 160 s.
    runUntilCount(values::size, 16, 40_000);
  }

  @ParameterizedTest
  @CsvSource({
    "1200, 50, 3000000",
    "2000, 50, 100000",
    "2000, 50, 900000",
    "2000, 50, 4000000",
    "1000000, 400, 100000",
    "1000000, 400, 900000",
    "1000000, 1000, 4000000"
  })
  void concurrencyGrowsWhileItRaisesThroughput(
      int requestBytesPerMilli, int latencyMillis, int byteCount) {
    int writerCount = 32;
    int[] writeCount = startRepeatedWrites(writerCount, byteCount);
    loop.runForMillis(500);
    link.maxRequestBytesPerMilli = requestBytesPerMilli;
    link.latencyMillis = latencyMillis;
    long writeMillis = (long) latencyMillis + byteCount / requestBytesPerMilli;
    loop.runForMillis(25 * writeMillis);
    writeCount[0] = 0;
    failureCodes.clear();

    loop.runForMillis(10 * writeMillis);

    assertThat(writeCount[0]).isGreaterThanOrEqualTo(8 * writerCount);
    assertThat(failureCodes).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1200, 3000000", "1000, 4000000"})
  void concurrencyGrowsOnTheSlowestConnections(int requestBytesPerMilli, int byteCount) {
    link.maxRequestBytesPerMilli = requestBytesPerMilli;
    int[] writeCount = startRepeatedWrites(12, byteCount);

    loop.runForMillis(12L * (byteCount / requestBytesPerMilli + 60));

    assertThat(writeCount[0]).isGreaterThan(12 * 7);
  }

  /** A known issue: a second chunk would make both time out if the link were the limit. */
  @Test
  void concurrencyRecoversOnTheSlowestConnectionsAfterAnOutage() {
    link.maxRequestBytesPerMilli = 0;
    int[] writeCount = startRepeatedWrites(12, SEGMENT.size());
    loop.runForMillis(30_000);
    link.maxRequestBytesPerMilli = 1000;

    loop.runForMillis(60_000);

    assertThat(writeCount[0]).isGreaterThan(10);
    assertThatThrownBy(() -> assertThat(writeCount[0]).isGreaterThan(40), "the issue is fixed")
        .isInstanceOf(AssertionError.class);
    Assumptions.abort("Expected failure of a known issue");
  }

  @ParameterizedTest
  @CsvSource({"2000, 50", "1000000, 400"})
  void firstBurstToADistantStoreIsNotRefused(int requestBytesPerMilli, int latencyMillis) {
    link.maxRequestBytesPerMilli = requestBytesPerMilli;
    link.latencyMillis = latencyMillis;
    startRepeatedWrites(60, 900_000);

    loop.runForMillis(5000);

    assertThat(failureCodes).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"20000, 12, 3000000", "20000, 60, 3000000", "10000, 250, 100000"})
  void streamsFinishWhileCallsFillTheLink(int bytesPerMilli, int writerCount, int byteCount) {
    link.bytesPerMilli = bytesPerMilli;
    startRepeatedWrites(writerCount, byteCount);
    loop.runForMillis(5000);

    startUploads(2, 24);
    runUntilCount(values::size, 2, 20_000);
  }

  @Test
  void callsFinishWhileStreamsFillTheLink() {
    link.bytesPerMilli = 20_000;
    startUploads(14, 200);
    loop.runForMillis(5000);

    int[] writeCount = startRepeatedWrites(4, 900_000);
    runUntilCount(() -> Math.min(20, writeCount[0]), 20, 10_000);
  }

  /** Twice the usual duration is 150 ms, which is just after the first hedge delay of 134 ms. */
  @Test
  void stalledTransferIsHedgedAtTwiceTheUsualDuration() {
    link.latencyMillis = 70;
    for (int index = 0; index < 20; index++) {
      writeData(getStorage(0), SLICE, () -> {});
      loop.runForMillis(100);
    }
    int[] writeCount = {0};
    link.latencyMillis = 2000;
    writeData(getStorage(0), SLICE, () -> writeCount[0]++);
    loop.runForMillis(140);
    link.latencyMillis = 70;

    loop.runForMillis(120);

    assertThat(writeCount[0]).isOne();
  }

  @Test
  void fastLinkRefusesNothing() {
    startUploads(40, 40);

    runUntilCount(values::size, 40, 1000);
    assertThat(failureCodes).isEmpty();
  }

  @Test
  void segmentsWaitBeyondTheirTimeoutWhileOthersAreWritten() {
    link.bytesPerMilli = 4000;
    List<Integer> writtenIndexes = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      int segmentIndex = index;
      writeSegment(index, () -> writtenIndexes.add(segmentIndex));
    }

    assertFinishesInTime(writtenIndexes::size, 30, SEGMENT.size());
    assertThat(failureCodes).isEmpty();
  }

  @Test
  void largeCommitsTakeAboutTheTimeOfTheirBytes() {
    link.bytesPerMilli = 10_000;
    List<ObjectStore.PutResult> results = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      getStorage(index)
          .store()
          .putObject(
              "0/root/" + index,
              SEGMENT,
              new ObjectStore.IfAbsent(),
              Priority.NORMAL,
              (result, _) -> result instanceof ObjectStore.Written && results.add(result));
    }
    assertThat(getStorage(0).store().hasWriteBacklog("0/root")).isTrue();

    assertFinishesInTime(results::size, 30, SEGMENT.size());
    assertThat(getStorage(0).store().hasWriteBacklog("0/root")).isFalse();
  }

  @Test
  void waitingSegmentsNoticeASilentStore() {
    link.bytesPerMilli = 0;
    for (int index = 0; index < 30; index++) {
      writeSegment(index, () -> {});
    }

    loop.runForMillis(9500);

    assertThat(failureCodes).hasSize(30).containsOnly(FailureCode.UNAVAILABLE);
  }

  @Test
  void commitPassesWaitingTransfers() {
    link.bytesPerMilli = 5000;
    for (int index = 0; index < 100; index++) {
      writeData(getStorage(0), SLICE, () -> {});
      writeData(getStorage(0), SLICE, () -> {});
    }
    List<ObjectStore.PutResult> results = new ArrayList<>();
    getStorage(0)
        .store()
        .putObject(
            "0/root",
            ByteString.copyFromUtf8("root"),
            new ObjectStore.IfAbsent(),
            Priority.NORMAL,
            (result, _) -> results.add(result));

    loop.runForMillis(100);

    assertThat(results).containsExactly(new ObjectStore.Written("tag"));
  }

  private void assertFinishesInTime(IntSupplier finishedCount, int count, long bytesEach) {
    long startBytes = link.carriedBytes;
    long neededMillis = count * bytesEach / link.bytesPerMilli;

    runUntilCount(finishedCount, count, neededMillis * 13 / 10 + 3000);
    assertThat(link.carriedBytes - startBytes).isLessThan(count * bytesEach * 13 / 10);
  }

  private void runUntilCount(IntSupplier count, int expectedCount, long timeoutMillis) {
    long deadlineMillis = loop.getMonotonicMillis() + timeoutMillis;
    while (count.getAsInt() < expectedCount && loop.getMonotonicMillis() < deadlineMillis) {
      loop.runForMillis(50);
    }
    assertThat(count.getAsInt())
        .as("finished within %d ms", timeoutMillis)
        .isEqualTo(expectedCount);
  }

  private Storage createStorage() {
    return loop.createStorage(
        link, windows, 1 << 20, NodeConfig.DEFAULT_CHUNK_BYTES, CoreLimits.forHeap(HEAP_BYTES));
  }

  private Storage getStorage(int index) {
    return storages.get(index % storages.size());
  }

  private void writeSegment(int index, Runnable onWritten) {
    writeData(getStorage(index), SEGMENT, onWritten);
  }

  private void writeData(Storage storage, ByteString body, Runnable onWritten) {
    storage
        .store()
        .putData(
            "0/data/segment",
            body,
            TransferGroup.createForBackground(),
            onWritten,
            failure -> failureCodes.add(failure.getCode()));
  }

  /** Returns the counter of the writes that have succeeded. */
  private int[] startRepeatedWrites(int writerCount, int byteCount) {
    int[] writeCount = {0};
    for (int index = 0; index < writerCount; index++) {
      repeatWrite(getStorage(index), SEGMENT.substring(0, byteCount), writeCount);
    }
    return writeCount;
  }

  private void repeatWrite(Storage storage, ByteString body, int[] writeCount) {
    Runnable repeat = () -> repeatWrite(storage, body, writeCount);
    storage
        .store()
        .putData(
            "0/data/item",
            body,
            TransferGroup.createForCall(),
            () -> {
              writeCount[0]++;
              loop.execute(repeat);
            },
            failure -> scheduleRetry(failure, repeat));
  }

  private void startUploads(int writerCount, int sliceCount) {
    for (int index = 0; index < writerCount; index++) {
      startUpload(getStorage(index), sliceCount);
    }
  }

  private void startUpload(Storage storage, int sliceCount) {
    int[] remainingCount = {sliceCount};
    ValueWriter writer =
        new ValueWriter(
            storage,
            memory.requests(),
            ROOT,
            "key",
            1,
            0,
            state -> values.add(state.getValue()),
            failure -> {
              remainingCount[0] = -1;
              scheduleRetry(failure, () -> startUpload(storage, sliceCount));
            });
    sendSlices(writer, remainingCount);
  }

  private void sendSlices(ValueWriter writer, int[] remainingCount) {
    if (remainingCount[0] == 0) {
      writer.finish(loop.getMonotonicMillis());
    } else if (remainingCount[0]-- > 0) {
      writer.write(SLICE, () -> loop.execute(() -> sendSlices(writer, remainingCount)));
    }
  }

  private void startDownload(Storage storage, StateValue value) {
    Service.DownloadSink sink =
        new Service.DownloadSink() {
          private long byteCount;

          @Override
          public void onHeader(State header) {}

          @Override
          public void onData(ByteString data, Runnable onReady) {
            byteCount += data.size();
            loop.execute(onReady);
          }

          @Override
          public void onComplete() {
            assertThat(byteCount).isEqualTo(value.getSize());
            readCount++;
          }

          @Override
          public void onFailure(Failure failure) {
            scheduleRetry(failure, () -> startDownload(storage, value));
          }
        };
    ChunkLoader loader =
        new ChunkLoader(storage, cache, new AdmissionQueue(loop, storage.counters()));
    new ValueReader(loader, SENDER, "key", sink)
        .start(
            Reply.newBuilder()
                .setState(State.newBuilder().setSize(value.getSize()))
                .setBlob(value.getBlob())
                .build());
  }

  private void scheduleRetry(Failure failure, Runnable retry) {
    failureCodes.add(failure.getCode());
    loop.schedule(1000, retry);
  }
}
