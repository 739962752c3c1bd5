package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.QueueEntry;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Follow-ups whose destinations do not answer wait in the store, not in memory. */
final class RelayMemoryTest {
  private final Set<String> stalledRoots = new HashSet<>();
  private final Set<String> requestedRoots = new HashSet<>();

  /** The server has 8 MiB for relays, and each destination gets 1 MiB. */
  @Test
  void openRelaysAreLimitedInBytes() {
    ScriptedCluster script = startCluster(/* budgetBytes= */ 64 << 20);
    for (Delivery task : receiveTasks(script, 3)) {
      createComplete(script, task, task.getKey(), 8, Limits.MAX_MESSAGE_BYTES).awaitSuccess();
    }
    script.scheduler.runForMillis(1_000);

    assertThat(requestedRoots).hasSize(8);
    assertThat(script.getStatistics().getOutgoingCount()).isEqualTo(24);
    stalledRoots.clear();
    script.scheduler.runForMillis(30_000);
    assertThat(script.getStatistics().getOutgoingCount()).isZero();
  }

  @Test
  void fullServerSlowsFanOutsToManyQueues() {
    ScriptedCluster script = startCluster(/* budgetBytes= */ 1 << 20);
    for (Delivery task : receiveTasks(script, 16)) {
      createComplete(script, task, "shared", 300, 8).start(_ -> {});
      script.scheduler.runForMillis(500);
    }

    assertThat(script.getStatistics().getOutgoingCount()).isBetween(600L, 3000L);
  }

  private ScriptedCluster startCluster(long budgetBytes) {
    var script =
        new ScriptedCluster(
            Layout.OBJECTS,
            cluster -> cluster.setScenario(cluster.getScenario().withStateBytes(budgetBytes)));
    script.cluster.setStoreRequestFilter(
        (_, request) -> {
          List<String> names = request.names().stream().filter(stalledRoots::contains).toList();
          requestedRoots.addAll(names);
          return names.isEmpty();
        });
    return script;
  }

  private static List<Delivery> receiveTasks(ScriptedCluster script, int count) {
    script.enqueueMessages(IntStream.range(0, count).mapToObj(index -> "key" + index).toList());
    List<Delivery> tasks = script.dequeueMessages(newDequeue(QUEUE).setMaxMessages(count));
    assertThat(tasks).hasSize(count);
    return tasks;
  }

  /** Sends one follow-up to each of {@code queueCount} queues, and stalls their roots. */
  private ClientCall createComplete(
      ScriptedCluster script, Delivery task, String queuePrefix, int queueCount, int bodyBytes) {
    var complete = CompleteRequest.newBuilder().setQueue(QUEUE).setReceipt(task.getReceipt());
    for (int index = 0; index < queueCount; index++) {
      QueueEntry queue =
          QueueEntry.newBuilder().setName(queuePrefix + index).setPartitionCount(1).build();
      stalledRoots.add(
          ObjectNames.getRootName(QueueRoutes.of(script.cluster.getFormat(), queue).getRoot(0)));
      complete
          .addFollowUpsBuilder()
          .setQueue(queue.getName())
          .setBody(script.clients.createPayload(bodyBytes));
    }
    return script.clients.createCall(complete).withDeliveries(List.of(task));
  }
}
