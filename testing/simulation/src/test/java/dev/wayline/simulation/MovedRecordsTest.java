package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.GetClusterStatusRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A change of the shard count moves each request record only with its own key. */
final class MovedRecordsTest {
  private static final int KEY_COUNT = 2000;

  private final ScriptedCluster script =
      new ScriptedCluster(
          Simulations.createSimulation(Layout.PACKED, 1, /* shardCount= */ 3, _ -> {}));

  @Test
  void doublingsDoNotMultiplyTheRecordsAndEachRetryFindsItsRecord() {
    assertThat(acquireKeys()).containsOnly(1L);
    long initialBytes = sumRecordBytes();

    IntStream.of(6, 12, 24).forEach(script.cluster::awaitShardCount);

    // Each source keeps its records, so a doubling adds half of the initial ones.
    assertThat(sumRecordBytes()).isBetween(initialBytes, 3 * initialBytes);
    assertThat(acquireKeys()).containsOnly(1L);

    IntStream.of(12, 6, 3).forEach(script.cluster::awaitShardCount);
    assertThat(acquireKeys()).containsOnly(1L);
  }

  /** Returns the tokens. A repeat without its record finds the key held, and reports 0. */
  private List<Long> acquireKeys() {
    List<Long> tokens = new ArrayList<>();
    for (int index = 0; index < KEY_COUNT; index++) {
      Request.Builder acquire = Request.newBuilder();
      acquire
          .getAcquireBuilder()
          .setKey("key" + index)
          .setTtlMs(ScriptedCluster.LONG_TTL_MILLIS)
          .setRequestId("request" + index);
      script.startUnrecorded(acquire, response -> tokens.add(response.getAcquire().getToken()));
      script.scheduler.runForMillis(1);
    }
    script.measureMillisUntil(() -> tokens.size() == KEY_COUNT);
    return tokens;
  }

  private long sumRecordBytes() {
    Response status = UnrecordedCalls.sendUnrecorded(script, GetClusterStatusRequest.newBuilder());
    return status.getGetClusterStatus().getServers(0).getMemoryBytesOrThrow("request_records");
  }
}
