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
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The {@code next} of an acknowledgement that is forwarded to the owner of its partition or key.
 */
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nextSharesTheForwardOfItsAcknowledgement(boolean areTasks) {
    drainQueue(areTasks);

    assertThat(forwardedCommands).anyMatch(Command::hasNext);
    assertThat(forwardedCommands).noneMatch(command -> command.getDequeue().getIsNext());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nextIsSentAgainToAnOwnerOfRelease04(boolean areTasks) {
    ignoresNext = true;

    drainQueue(areTasks);

    assertThat(forwardedCommands).anyMatch(command -> command.getDequeue().getIsNext());
  }

  private void drainQueue(boolean areTasks) {
    script.enqueueMessages(
        IntStream.range(0, MESSAGE_COUNT)
            .mapToObj(index -> areTasks ? "key" + index : "")
            .toList());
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
