package dev.wayline.integration.faults;

import static dev.wayline.integration.support.Requests.createGetClusterStatus;
import static dev.wayline.integration.support.Requests.createGetState;
import static dev.wayline.integration.support.Requests.createPutState;
import static dev.wayline.integration.support.Requests.createRandomBytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.RequestBatch;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.WaylineGrpc;
import dev.wayline.core.port.Layout;
import dev.wayline.integration.support.Waits;
import io.grpc.Status;
import io.grpc.StatusException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Transfers whose data together exceeds the server's heap. */
class ManyReadersTest extends ClusterFixture {
  private static final String KEY = "key";

  /**
   * While response memory is short, a server disconnects a client that reads nothing for 2 s. A
   * pause of this JVM does that, and one buffered message can divide it into two intervals.
   */
  private static final Duration MIN_READ_PAUSE = Duration.ofSeconds(1);

  @BeforeEach
  void startServer() {
    startCluster(createOptions(Layout.OBJECTS).setServerCount(1).setServerHeapMebibytes(1024));
  }

  @Test
  void slowReadersShareChunksAndBlockNoWrite() throws Exception {
    ByteString value = writeValue(KEY, 50_000_000);
    long startReadBytes = getStoreReadBytes();
    URI uri = URI.create("http://" + cluster.getEndpoint(0) + "/v1/state?key=" + KEY);
    try (Closer closer = Closer.create()) {
      List<SlowReader> readers = new ArrayList<>();
      for (int index = 0; index < 300; index++) {
        InputStream download = closer.register(uri.toURL().openStream());
        if (index < 10) {
          readers.add(new SlowReader(download));
        }
      }
      writeValue("other", value.size());
      for (SlowReader reader : readers) {
        assertThat(reader.readAllBytes().equals(value)).isTrue();
      }
    }
    assertThat(getStoreReadBytes() - startReadBytes)
        .isBetween((long) value.size(), 3L * value.size());
  }

  @Test
  void exchangeServesMoreReadsThanFitInMemory() throws Exception {
    ByteString value = writeValue(KEY, 4_000_000);
    var channel = client.getConnections().getFirst().createBlockingStub().getChannel();
    var exchange = WaylineGrpc.newBlockingV2Stub(channel).exchange();
    // On a slow machine, the last reads of a batch reach their timeout.
    for (int missingCount = 300; missingCount > 0; ) {
      int sentCount = missingCount;
      exchange.write(
          RequestBatch.newBuilder()
              .addAllRequests(Collections.nCopies(sentCount, createGetState(KEY)))
              .build());
      PauseMonitor pauses = new PauseMonitor();
      try (pauses) {
        for (int receivedCount = 0; receivedCount < sentCount; ) {
          for (Response response : exchange.read().getResponsesList()) {
            receivedCount++;
            if (!TestClient.isRetryable(response)) {
              assertThat(response.getGetState().getData().equals(value)).isTrue();
              missingCount--;
            }
          }
        }
      } catch (StatusException e) {
        assertThat(e.getStatus().getCode()).isIn(Status.Code.CANCELLED, Status.Code.UNAVAILABLE);
        assertThat(pauses.getLongestPause())
            .as("the longest pause of this JVM before %s", e)
            .isGreaterThanOrEqualTo(MIN_READ_PAUSE);
        exchange = WaylineGrpc.newBlockingV2Stub(channel).withWaitForReady().exchange();
      }
      assertThat(missingCount).isLessThan(sentCount);
    }
  }

  @Test
  void concurrentUploadsOfDistinctValuesAllArriveAndAreReadBack() {
    Waits.runConcurrently(
        30,
        index -> {
          ByteString value = writeValue(KEY + index, 9_000_000 + index);
          assertThat(client.readState(KEY + index).getData().equals(value)).isTrue();
        });
  }

  private ByteString writeValue(String key, int size) {
    ByteString value = createRandomBytes(size, key.hashCode());
    client.runRequest(createPutState(key, client.acquireToken(key), value));
    return value;
  }

  private long getStoreReadBytes() {
    return client
        .runRequest(createGetClusterStatus())
        .getGetClusterStatus()
        .getServers(0)
        .getCountersOrThrow("store_read_bytes");
  }

  /** Measures the pauses of this JVM, which a server's stall does not affect. */
  private static final class PauseMonitor implements AutoCloseable {
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    private final Stopwatch sinceLastTick = Stopwatch.createStarted();
    private Duration longestPause = Duration.ZERO;

    PauseMonitor() {
      var _ = executor.scheduleWithFixedDelay(this::recordTick, 0, 20, TimeUnit.MILLISECONDS);
    }

    private synchronized void recordTick() {
      longestPause = Comparators.max(longestPause, sinceLastTick.elapsed());
      sinceLastTick.reset().start();
    }

    synchronized Duration getLongestPause() {
      return longestPause;
    }

    @Override
    public void close() {
      executor.shutdownNow();
      recordTick();
    }
  }

  /** Reads 512 KiB a second until its turn, because a server closes a download after 30 s idle. */
  private static final class SlowReader {
    private static final int STEP_BYTES = 256 << 10;
    private static final long STEP_MILLIS = 500;

    private final CountDownLatch turn = new CountDownLatch(1);
    private final FutureTask<ByteString> result;

    SlowReader(InputStream download) {
      result = new FutureTask<>(() -> readDownload(download));
      Thread.startVirtualThread(result);
    }

    /** Reads the remainder at full speed, and returns the whole value. */
    ByteString readAllBytes() throws ExecutionException, InterruptedException {
      turn.countDown();
      return result.get();
    }

    private ByteString readDownload(InputStream download) throws IOException, InterruptedException {
      ByteString data = ByteString.EMPTY;
      while (!turn.await(STEP_MILLIS, TimeUnit.MILLISECONDS)) {
        byte[] part = download.readNBytes(STEP_BYTES);
        if (part.length == 0) {
          return data;
        }
        data = data.concat(ByteString.copyFrom(part));
      }
      return data.concat(ByteString.readFrom(download));
    }
  }
}
