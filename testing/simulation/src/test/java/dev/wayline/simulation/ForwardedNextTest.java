package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.NextMessages;
import dev.wayline.core.node.WaylineNode;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.Node.LoopResources;
import dev.wayline.core.port.PeerTransport;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.PeerRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** The {@code next} of an acknowledgement that another server forwards to the partition's owner. */
@ParameterizedClass
@EnumSource(Layout.class)
final class ForwardedNextTest {
  private static final int MESSAGE_COUNT = 20;

  private final ScriptedCluster script;
  private final List<Command> forwardedCommands = new ArrayList<>();
  private boolean ignoresNext;

  ForwardedNextTest(Layout layout) {
    script =
        new ScriptedCluster(
            layout,
            cluster ->
                cluster.setNodeFactory(
                    (config, resources) ->
                        new WaylineNode(
                            config, resources.stream().map(this::observeForwards).toList())));
  }

  @Test
  void nextSharesTheForwardOfItsAcknowledgement() {
    drainQueue();

    assertThat(forwardedCommands).anyMatch(Command::hasNext);
    assertThat(forwardedCommands).noneMatch(command -> command.getDequeue().getIsNext());
  }

  @Test
  void nextIsSentAgainToAnOwnerOfRelease04() {
    ignoresNext = true;

    drainQueue();

    assertThat(forwardedCommands).anyMatch(command -> command.getDequeue().getIsNext());
  }

  private void drainQueue() {
    script.enqueueMessages(Collections.nCopies(MESSAGE_COUNT, ""));
    List<Delivery> deliveries = script.dequeueMessages(newDequeue(QUEUE).setMaxMessages(1));
    for (int index = 0; index < MESSAGE_COUNT; index++) {
      assertThat(deliveries).as("deliveries before acknowledgement %d", index).hasSize(1);
      var ack =
          AckRequest.newBuilder()
              .setQueue(QUEUE)
              .addReceipts(deliveries.getFirst().getReceipt())
              .setNext(NextMessages.getDefaultInstance());
      ClientCall call = script.clients.createCall(ack).withDeliveries(deliveries);
      deliveries = call.awaitSuccess().getAck().getNext().getMessagesList();
    }
    assertThat(deliveries).isEmpty();
    script.clients.checkFinalHistory();
  }

  private LoopResources observeForwards(LoopResources resources) {
    PeerTransport transport =
        (address, request, callback) -> {
          forwardedCommands.add(request.getForward().getCommand());
          PeerRequest.Builder received = request.toBuilder();
          if (ignoresNext && request.hasForward()) {
            received.getForwardBuilder().getCommandBuilder().clearNext();
          }
          return resources.peers().call(address, received.build(), callback);
        };
    return new LoopResources(resources.loop(), resources.store(), transport);
  }
}
