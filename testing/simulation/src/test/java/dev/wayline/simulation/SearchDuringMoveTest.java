package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.node.WaylineNode;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.Node.LoopResources;
import dev.wayline.core.port.PeerTransport;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.simulator.model.WriteRule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A task reaches another partition while that answers the search of a dequeue. */
final class SearchDuringMoveTest {
  private static final int PARTITION_COUNT = 8;
  private static final int PLAIN_COUNT = 999;

  private final ScriptedCluster script =
      new ScriptedCluster(
          Layout.OBJECTS,
          cluster ->
              cluster.setNodeFactory(
                  (config, resources) ->
                      new WaylineNode(config, resources.stream().map(this::holdRelays).toList())));
  private final List<Runnable> heldRelays = new ArrayList<>();
  private boolean holdsRelays;

  @Test
  void dequeueIsNotEmpty() {
    int heldCount = 0;
    for (int index = 0; index < 16; index++) {
      String queue = QUEUE + index;
      holdsRelays = true;
      if (!tryStartMove(queue)) {
        continue;
      }
      // A root that has not committed since its load answers a query only after a commit.
      script.cluster.killAllServers();
      heldRelays.clear();
      WriteRule heldWrites = WriteRule.of(WriteRule.Action.HOLD_REQUEST, createRootPattern(queue));
      script.cluster.getStore().addWriteRule(heldWrites);
      script.cluster.startAllServers();
      script.scheduler.runForMillis(4_000);
      script.cluster.setWriteDelayMillis(400);
      // The task arrives during the commit that follows the held one.
      script.scheduler.scheduleMillis(700, this::releaseRelays);
      script.scheduler.scheduleMillis(
          400, () -> script.cluster.getStore().removeWriteRule(heldWrites));

      Response response = dequeueMessages(newDequeue(queue).setPartition(0).setWaitMs(0));

      heldCount += heldRelays.size();
      script.cluster.setWriteDelayMillis(0);
      if (response.hasFailure() || response.getDequeue().hasHintPartition()) {
        response = dequeueMessages(newDequeue(queue));
      }
      assertThat(response.getDequeue().getMessagesList()).as("tasks of %s", queue).hasSize(1);
    }
    assertThat(heldCount).isPositive();
  }

  /** Only a large batch is split. Its plain messages stay, and are taken. */
  private boolean tryStartMove(String queue) {
    Request.Builder configure = Request.newBuilder();
    configure
        .getConfigureQueueBuilder()
        .setQueue(queue)
        .getSettingsBuilder()
        .setPartitions(PARTITION_COUNT);
    script.sendUnrecorded(configure);
    var enqueue = EnqueueRequest.newBuilder().setQueue(queue).setPartition(1);
    enqueue.addMessagesBuilder().setKey(queue);
    enqueue.addAllMessages(Collections.nCopies(PLAIN_COUNT, NewMessage.getDefaultInstance()));
    script.sendUnrecorded(Request.newBuilder().setEnqueue(enqueue));
    var dequeue = newDequeue(queue).setPartition(1).setMaxMessages(PLAIN_COUNT + 1);
    List<Delivery> taken = dequeueMessages(dequeue).getDequeue().getMessagesList();
    return taken.size() == PLAIN_COUNT && taken.stream().allMatch(each -> each.getKey().isEmpty());
  }

  /** Matches every partition but the first, which runs the search. */
  private String createRootPattern(String queue) {
    QueueRoutes routes =
        QueueRoutes.of(script.cluster.getFormat(), QueueEntry.newBuilder().setName(queue).build());
    return IntStream.range(1, PARTITION_COUNT)
        .mapToObj(index -> Pattern.quote(ObjectNames.getRootName(routes.getRoot(index))))
        .collect(Collectors.joining("|"));
  }

  private Response dequeueMessages(DequeueRequest.Builder dequeue) {
    return script.sendUnrecorded(Request.newBuilder().setDequeue(dequeue));
  }

  private void releaseRelays() {
    holdsRelays = false;
    heldRelays.forEach(Runnable::run);
  }

  private LoopResources holdRelays(LoopResources resources) {
    PeerTransport transport =
        (address, request, callback) -> {
          Command command = request.getForward().getCommand();
          // The coordinator would usually send the consumer on before the search has ended.
          if (command.hasAwaitLoad() || command.hasWakeCoordinator()) {
            return () -> {};
          }
          if (!holdsRelays || !(command.hasRelay() || command.hasRelays())) {
            return resources.peers().call(address, request, callback);
          }
          Runnable send =
              () ->
                  resources
                      .loop()
                      .execute(() -> resources.peers().call(address, request, callback));
          heldRelays.add(send);
          return () -> heldRelays.remove(send);
        };
    return new LoopResources(resources.loop(), resources.store(), transport);
  }
}
