package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.NextMessages;
import dev.wayline.api.v1.ReceiptsResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** An acknowledgement whose {@code next} waits for a message. */
@ParameterizedClass
@EnumSource(Layout.class)
final class WaitingAckTest {
  private static final int WAIT_MILLIS = 1000;

  private final ScriptedCluster script;
  private final List<Response> responses = new ArrayList<>();

  WaitingAckTest(Layout layout) {
    script = new ScriptedCluster(layout);
  }

  @Test
  void messageThatArrivesDuringTheWaitIsDeliveredAndReplayed() {
    ClientCall ack = createWaitingAck("");
    ack.start(responses::add);
    script.scheduler.runForMillis(WAIT_MILLIS / 4);
    assertThat(script.getStatistics().getInFlightCount()).as("unacknowledged messages").isZero();
    assertThat(responses).isEmpty();

    ByteString body = script.enqueueMessage("");
    script.measureMillisUntil(() -> !responses.isEmpty());

    for (Response response : List.of(responses.getFirst(), ack.awaitSuccess())) {
      assertThat(response.getAck().getNext().getMessagesList())
          .extracting(Delivery::getBody)
          .containsExactly(body);
    }
  }

  @Test
  void waitWithoutAMessageEndsWithTheResultsOfTheReceipts() {
    createWaitingAck("").start(responses::add);

    long elapsedMillis = script.measureMillisUntil(() -> !responses.isEmpty());

    ReceiptsResponse result = responses.getFirst().getAck();
    assertThat(elapsedMillis).isBetween((long) WAIT_MILLIS, 2L * WAIT_MILLIS);
    assertThat(result.getResults(0).getOk()).isTrue();
    assertThat(result.getNext().getMessagesList()).isEmpty();
    script.clients.checkFinalHistory();
  }

  @Test
  void acknowledgementOfATaskDoesNotWait() {
    createWaitingAck("key").start(responses::add);

    assertThat(script.measureMillisUntil(() -> !responses.isEmpty())).isLessThan(WAIT_MILLIS);
    assertThat(responses.getFirst().getAck().getResults(0).getOk()).isTrue();
  }

  @Test
  void invalidWaitIsRefused() {
    AckRequest.Builder ack = newAck(receiveMessage(""));

    for (AckRequest.Builder invalid :
        List.of(ack.clone().setWaitMs(WAIT_MILLIS + 1), ack.clearNext())) {
      assertThat(script.sendUnrecorded(Request.newBuilder().setAck(invalid)).getFailure().getCode())
          .isEqualTo(FailureCode.INVALID_ARGUMENT);
    }
  }

  private ClientCall createWaitingAck(String key) {
    Delivery delivery = receiveMessage(key);
    return script.clients.createCall(newAck(delivery)).withDeliveries(List.of(delivery));
  }

  private Delivery receiveMessage(String key) {
    script.enqueueMessage(key);
    return script.dequeueMessages(newDequeue(QUEUE)).getFirst();
  }

  private static AckRequest.Builder newAck(Delivery delivery) {
    return AckRequest.newBuilder()
        .setQueue(QUEUE)
        .addReceipts(delivery.getReceipt())
        .setNext(NextMessages.getDefaultInstance())
        .setWaitMs(WAIT_MILLIS);
  }
}
