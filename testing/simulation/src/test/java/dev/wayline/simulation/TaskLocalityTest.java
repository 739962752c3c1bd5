package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.NodeConfig;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A batch of tasks in a {@code packed} queue that has a partition in every shard. */
final class TaskLocalityTest {
  private static final List<String> KEYS = List.of("a", "b", "c", "d", "e");

  @Test
  void dequeueAfterTheEnqueueFindsEachTaskInTheShardOfItsKey() {
    ScriptedCluster script = new ScriptedCluster(Layout.PACKED);
    script.configureQueue(QueueSettings.newBuilder().setPartitions(NodeConfig.DEFAULT_SHARD_COUNT));
    script.enqueueMessages(KEYS);

    for (int index = 0; index < KEYS.size(); index++) {
      List<Delivery> tasks = script.dequeueMessages(newDequeue(QUEUE).setWaitMs(0));
      assertThat(tasks).hasSize(1);
      script.createAck(QUEUE, tasks).awaitSuccess();
    }
    assertThat(script.cluster.sumCounter(Counter.SAME_ROOT_TASKS)).isEqualTo(KEYS.size());
  }
}
