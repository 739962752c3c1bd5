package dev.wayline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.wayline.simulator.model.Faults;
import dev.wayline.simulator.model.ObjectSummary;
import dev.wayline.simulator.model.Profile;
import dev.wayline.simulator.model.SimulatedStore;
import dev.wayline.simulator.model.StoreReply;
import dev.wayline.simulator.model.StoreRequest;
import dev.wayline.simulator.model.TagKind;
import dev.wayline.simulator.model.VirtualScheduler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class ObjectLogTest {
  private static final int SEGMENT_BYTES = 4096;

  @TempDir Path directory;
  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final Map<String, byte[]> expectedObjects = new TreeMap<>();
  private SplittableRandom random = new SplittableRandom(1);
  private ObjectLog log;
  private SimulatedStore store;

  @BeforeEach
  void openLog() throws IOException {
    log = new ObjectLog(directory, SEGMENT_BYTES);
    store = new SimulatedStore(Profile.INSTANT, TagKind.OPAQUE, random.split(), "", 1, log);
    log.recoverObjects((object, body) -> store.restoreObject(object, body, scheduler.getMicros()));
  }

  @AfterEach
  void closeLog() throws IOException {
    log.close();
    assertThat(log.getTermination()).isNotCompletedExceptionally();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void restartsDuringCompactionNeitherLoseNorResurrectObjects(long seed) throws IOException {
    random = new SplittableRandom(seed);
    for (int step = 1; step <= 6000; step++) {
      // Skewed, so that rarely changed objects keep old segments, and their dead versions, alive.
      String name = "é/" + random.nextInt(random.nextInt(4) == 0 ? 300 : 5);
      if (random.nextInt(4) == 0) {
        deleteObject(name);
      } else {
        writeObject(name, random.nextInt(300));
      }
      if (random.nextInt(20) == 0) {
        waitUntilDurable();
      }
      if (step % 400 == 0) {
        List<ObjectSummary> summaries = store.listObjects("");
        reopenLog();
        assertThat(store.listObjects("")).isEqualTo(summaries);
        assertExpectedObjects();
      }
    }
  }

  @Test
  void bodyLargerThanTheWriteBufferSurvivesARestart() throws IOException {
    writeObject("small", 10);
    writeObject("large", 3_000_001);
    reopenLog();
    assertExpectedObjects();
  }

  @Test
  void tornTailOfAnyLengthLosesOnlyItsOwnRecord() throws IOException {
    writeObject("kept", 20);
    reopenLog();
    Path segment = listFiles(".segment").getLast();
    int validSize = (int) Files.size(segment) - SyncMarker.SIZE_BYTES;
    writeObject("torn", 20);
    expectedObjects.remove("torn");
    reopenLog();
    byte[] bytes = Files.readAllBytes(segment);

    for (int size = validSize; size < bytes.length - SyncMarker.SIZE_BYTES; size++) {
      log.close();
      Files.write(segment, Arrays.copyOf(bytes, size));
      expectedObjects.remove("appended");
      openLog();
      writeObject("appended", 5);
      reopenLog();
      assertExpectedObjects();
    }
  }

  @Test
  void recordAfterALostPageIsNotRecovered() throws IOException {
    // The writer cannot take a batch meanwhile, so both records share one fsync.
    ObjectLog lock = log;
    synchronized (lock) {
      writeObject("lost", 100);
      writeObject("after", 100);
    }
    reopenLog();
    log.close();
    // A crash during the fsync leaves no marker.
    Path segment = listFiles(".segment").getFirst();
    Files.write(
        segment,
        Arrays.copyOf(
            Files.readAllBytes(segment), (int) Files.size(segment) - SyncMarker.SIZE_BYTES));
    flipBit(segment, 80);
    expectedObjects.clear();

    openLog();
    // Of the same size, so that the old second record would follow it.
    writeObject("next", 100);
    reopenLog();

    assertExpectedObjects();
  }

  @ParameterizedTest
  @ValueSource(ints = {2000, SEGMENT_BYTES})
  void corruptionOfASyncedRecordFailsRecovery(int size) throws IOException {
    writeObject("first", size);
    waitUntilDurable();
    writeObject("second", 10);
    waitUntilDurable();
    log.close();
    Path segment = listFiles(".segment").getFirst();
    flipBit(segment, 1000);

    assertThatIOException()
        .isThrownBy(this::openLog)
        .withMessage(segment + " has a corrupt record at offset 0");
  }

  /** The offsets are in the record's size and in its body. */
  @ParameterizedTest
  @CsvSource({"1, false", "3, false", "1000, false", "1000, true"})
  void corruptionOfTheLastSyncedRecordFailsRecovery(int offset, boolean isReopened)
      throws IOException {
    writeObject("only", 2000);
    waitUntilDurable();
    if (isReopened) {
      reopenLog();
    }
    log.close();
    Path segment = listFiles(".segment").getFirst();
    flipBit(segment, offset);

    assertThatIOException()
        .isThrownBy(this::openLog)
        .withMessage(segment + " has a corrupt record at offset 0");
  }

  @Test
  void compactionReclaimsReplacedAndDeletedObjects() throws Exception {
    for (int i = 0; i < 2000; i++) {
      writeObject(i % 20 == 0 ? "kept-" + i : "replaced", 200);
      writeObject("deleted-" + i, 200);
      deleteObject("deleted-" + (i - 10));
    }
    waitUntilDurable();

    // 1.2 MB were written. The limit is twice the live records, three more files, and the zeros
    // after the active one.
    long limitBytes = 2L * 280 * expectedObjects.size() + 3 * (SEGMENT_BYTES + 280) + (256 << 10);
    while (listFiles("").stream().mapToLong(path -> path.toFile().length()).sum() > limitBytes) {
      Thread.sleep(10);
    }
    reopenLog();
    assertExpectedObjects();
  }

  @Test
  void staleReadReachesAVersionWhoseSegmentWasRetired() {
    store.setFaults(Faults.NONE.withFixedReadLag(1000));
    writeObject("a", 1000);
    byte[] firstVersion = expectedObjects.get("a");
    scheduler.advanceMillis(1000);
    for (int i = 0; i < 50; i++) {
      writeObject("a", 1000);
      waitUntilDurable();
    }

    var found = (StoreReply.Found) runRequest(new StoreRequest.Get("a", null));

    assertThat(directory.resolve("0000000000000001.segment")).doesNotExist();
    assertThat(found.readBytes()).isEqualTo(firstVersion);
  }

  private void writeObject(String name, int size) {
    byte[] body = new byte[size];
    random.nextBytes(body);
    expectedObjects.put(name, body);
    runRequest(new StoreRequest.Put(name, body, new StoreRequest.Unconditional()));
  }

  private void deleteObject(String name) {
    expectedObjects.remove(name);
    runRequest(new StoreRequest.Delete(List.of(name)));
  }

  private StoreReply runRequest(StoreRequest request) {
    var reply = new CompletableFuture<StoreReply>();
    store.submitRequest("", request, scheduler, reply::complete);
    return reply.resultNow();
  }

  private void waitUntilDurable() {
    var durable = new CompletableFuture<Boolean>();
    log.runWhenDurable(new StoreReply.Deleted(), () -> durable.complete(true));
    CompletableFuture.anyOf(durable, log.getTermination()).join();
  }

  private void reopenLog() throws IOException {
    waitUntilDurable();
    closeLog();
    openLog();
  }

  private void assertExpectedObjects() {
    assertThat(store.listObjects(""))
        .map(ObjectSummary::name)
        .containsExactlyElementsOf(expectedObjects.keySet());
    expectedObjects.forEach((name, body) -> assertThat(store.readObject(name)).isEqualTo(body));
  }

  private List<Path> listFiles(String suffix) throws IOException {
    try (var paths = Files.list(directory)) {
      return paths.filter(path -> path.toString().endsWith(suffix)).sorted().toList();
    }
  }

  private static void flipBit(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= 1;
    Files.write(file, bytes);
  }
}
