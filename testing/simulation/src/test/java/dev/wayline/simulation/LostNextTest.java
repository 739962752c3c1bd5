package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.NextMessages;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.node.WaylineNode;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.Node.LoopResources;
import dev.wayline.core.port.PeerTransport;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.PeerResponse;
import java.util.List;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A reply with the messages of a {@code next} is lost between servers, and they expire. */
@ParameterizedClass
@EnumSource(Layout.class)
final class LostNextTest {
  private static final int VISIBILITY_MILLIS = 1_000;
  private static final int FAILURE_DELAY_MILLIS = 2_500;

  private final ScriptedCluster script;
  private Command.OperationCase lostOperation = Command.OperationCase.OPERATION_NOT_SET;
  private int lostMessageCount;

  LostNextTest(Layout layout) {
    script =
        new ScriptedCluster(
            layout,
            cluster ->
                cluster.setNodeFactory(
                    (config, resources) ->
                        new WaylineNode(
                            config, resources.stream().map(this::addReplyLoss).toList())));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void callReturnsTheMessagesOrIsUnknown(boolean areTasks) {
    int lossCount = 0;
    for (int index = 0; index < 24; index++) {
      String queue = QUEUE + index;
      script.cluster.restrictClientsTo(script.cluster.getScenario().getAddresses().get(index % 3));
      lostMessageCount = 0;

      Response response = acknowledgeWithNext(queue, areTasks, /* losesResult= */ index % 2 == 0);

      if (lostMessageCount > 0) {
        lossCount++;
        if (response.getAck().getNext().getMessagesCount() == 0) {
          assertThat(response.getFailure().getCode())
              .as("the result for %s", queue)
              .isEqualTo(FailureCode.OUTCOME_UNKNOWN);
        }
      }
    }
    assertThat(lossCount).isPositive();
  }

  private Response acknowledgeWithNext(String queue, boolean areTasks, boolean losesResult) {
    script
        .createEnqueue(
            queue,
            List.of(
                script.createMessage(areTasks ? queue + "a" : ""),
                script.createMessage(areTasks ? queue + "b" : "")))
        .awaitSuccess();
    Delivery first = script.dequeueMessages(newDequeue(queue)).getFirst();
    if (areTasks) {
      lostOperation =
          losesResult ? Command.OperationCase.APPLY_TASK_RESULT : Command.OperationCase.COMPLETE;
    } else {
      lostOperation = Command.OperationCase.ACK;
    }
    return script.sendUnrecorded(
        Request.newBuilder()
            .setAck(
                AckRequest.newBuilder()
                    .setQueue(queue)
                    .setRequestId(queue)
                    .addReceipts(first.getReceipt())
                    .setNext(NextMessages.newBuilder().setVisibilityMs(VISIBILITY_MILLIS))));
  }

  private LoopResources addReplyLoss(LoopResources resources) {
    PeerTransport transport =
        (address, request, callback) ->
            resources
                .peers()
                .call(
                    address,
                    request,
                    new PeerTransport.Callback() {
                      @Override
                      public void onResponse(PeerResponse response) {
                        int count =
                            response.getReply().getNext().getDeliveries().getMessagesCount();
                        if (count == 0
                            || lostMessageCount > 0
                            || request.getForward().getCommand().getOperationCase()
                                != lostOperation) {
                          callback.onResponse(response);
                          return;
                        }
                        lostMessageCount = count;
                        resources
                            .loop()
                            .schedule(FAILURE_DELAY_MILLIS, () -> onConnectionFailure(true));
                      }

                      @Override
                      public void onConnectionFailure(boolean mayBeDelivered) {
                        callback.onConnectionFailure(mayBeDelivered);
                      }
                    });
    return new LoopResources(resources.loop(), resources.store(), transport);
  }
}
