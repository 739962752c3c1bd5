package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.NackRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Key locks are resident and have no limit, so no backlog may turn into them. */
final class KeyLockMemoryTest {
  private static final int BATCH_COUNT = 10;
  private static final int BATCH_SIZE = 100;

  /** In {@code packed}, the keys' own inline rows would hide the locks' memory. */
  @Test
  void retriesOfAnOrderedQueueLeaveMemory() {
    // Only this level lets a queue with messages get the setting.
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS, Cluster::useRelease04);
    script.cluster.getBucket().disableChecks();
    enqueueDelayedTasks(script, "before");
    script.configureQueue(QueueSettings.newBuilder().setOrderedByKey(true));
    enqueueDelayedTasks(script, "after");
    int taskCount = 2 * BATCH_COUNT * BATCH_SIZE;

    for (int nackedCount = 0; nackedCount < taskCount; ) {
      List<Delivery> tasks = script.dequeueMessages(newDequeue(QUEUE).setMaxMessages(BATCH_SIZE));
      assertThat(tasks).isNotEmpty();
      NackRequest.Builder nack = NackRequest.newBuilder().setQueue(QUEUE).setDelayMs(86_400_000);
      tasks.forEach(task -> nack.addReceipts(task.getReceipt()));
      script.clients.createCall(nack).withDeliveries(tasks).awaitSuccess();
      nackedCount += tasks.size();
    }
    assertThat(script.getStatistics().getDelayedCount()).isEqualTo(taskCount);
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(10_000);
    assertThat(script.getStatistics().getDelayedCount()).isEqualTo(taskCount);

    // The locks of either half would take 4 KB each.
    assertThat(script.sumRootBytes()).isLessThan(BATCH_COUNT * BATCH_SIZE * 2000);
  }

  private static void enqueueDelayedTasks(ScriptedCluster script, String keyPrefix) {
    for (int batch = 0; batch < BATCH_COUNT; batch++) {
      List<NewMessage> tasks = new ArrayList<>();
      while (tasks.size() < BATCH_SIZE) {
        String key = keyPrefix + batch + "k".repeat(1000) + tasks.size();
        tasks.add(script.createMessage(key).toBuilder().setDelayMs(5000).build());
      }
      script.createEnqueue(QUEUE, tasks).awaitSuccess();
    }
  }
}
