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
import org.junit.jupiter.api.Test;

/** Follow-ups whose destinations do not answer wait in the store, not in memory. */
final class RelayMemoryTest {
  private final ScriptedCluster script =
      new ScriptedCluster(
          Layout.OBJECTS,
          cluster -> cluster.setScenario(cluster.getScenario().withStateBytes(64 << 20)));
  private final Set<String> stalledRoots = new HashSet<>();
  private final Set<String> requestedRoots = new HashSet<>();

  /** The server has 8 MiB for relays, and each destination gets 1 MiB. */
  @Test
  void openRelaysAreLimitedInBytes() {
    script.cluster.setStoreRequestFilter(
        (_, request) -> {
          List<String> names = request.names().stream().filter(stalledRoots::contains).toList();
          requestedRoots.addAll(names);
          return names.isEmpty();
        });
    for (String key : List.of("a", "b", "c")) {
      completeTask(key);
    }
    script.scheduler.runForMillis(1_000);

    assertThat(requestedRoots).hasSize(8);
    assertThat(script.getStatistics().getOutgoingCount()).isEqualTo(24);
    stalledRoots.clear();
    script.scheduler.runForMillis(30_000);
    assertThat(script.getStatistics().getOutgoingCount()).isZero();
  }

  private void completeTask(String key) {
    script.enqueueMessage(key);
    List<Delivery> tasks = script.dequeueMessages(newDequeue(QUEUE));
    var complete =
        CompleteRequest.newBuilder().setQueue(QUEUE).setReceipt(tasks.getFirst().getReceipt());
    for (int index = 0; index < 8; index++) {
      QueueEntry queue = QueueEntry.newBuilder().setName(key + index).setPartitionCount(1).build();
      stalledRoots.add(
          ObjectNames.getRootName(QueueRoutes.of(script.cluster.getFormat(), queue).getRoot(0)));
      complete
          .addFollowUpsBuilder()
          .setQueue(queue.getName())
          .setBody(script.clients.createPayload(Limits.MAX_MESSAGE_BYTES));
    }
    script.clients.createCall(complete).withDeliveries(tasks).awaitSuccess();
  }
}
