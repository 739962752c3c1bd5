package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MovedShardReadsTest {
  /** Three quarters of the new owner's bytes are the shard's leases and request records. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsAfterAMoveCostAboutTheirOwnBytes(boolean doesShardMove) {
    var script =
        new ScriptedCluster(
            Simulations.createSimulation(
                Layout.PACKED,
                1,
                1,
                cluster ->
                    cluster.setScenario(cluster.getScenario().withMemory(1 << 28, 1 << 28))));
    script.cluster.getBucket().disableChecks();
    List<String> keys = IntStream.range(0, 4_000).mapToObj(index -> "key" + index).toList();
    int valueBytes = 1_000;
    ByteString value = ByteString.copyFrom(new byte[valueBytes]);
    script.acquireKeys(keys);
    for (String key : keys) {
      var write = PutStateRequest.newBuilder().setKey(key).setToken(1).setData(value);
      script.startUnrecorded(Request.newBuilder().setPutState(write), _ -> {});
      script.scheduler.runForMillis(1);
    }
    script.scheduler.runForMillis(20_000);
    long startBytes = script.cluster.sumCounter(Counter.STORE_READ_BYTES);
    if (doesShardMove) {
      script.cluster.killAllServers();
      script.cluster.startAllServers();
    }
    script.scheduler.runForMillis(10_000);

    List<Long> sizes = new ArrayList<>();
    int readCount = keys.size() / 20;
    for (int index = 0; index < readCount; index++) {
      var read = GetStateRequest.newBuilder().setKey(keys.get(20 * index));
      script.startUnrecorded(
          Request.newBuilder().setGetState(read),
          response -> sizes.add(response.getGetState().getSize()));
      script.scheduler.runForMillis(2);
    }
    script.scheduler.runForMillis(10_000);
    assertThat(sizes).hasSize(readCount).containsOnly((long) valueBytes);

    double amplification =
        (double) (script.cluster.sumCounter(Counter.STORE_READ_BYTES) - startBytes)
            / (readCount * valueBytes);
    assertThat(amplification).isLessThan(5);
  }
}
