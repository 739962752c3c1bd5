package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.ListedMessage;
import dev.wayline.api.v1.NackRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.RedriveQueueRequest;
import dev.wayline.core.port.Layout;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** What a delivery or a dead letter says about its message's earlier attempts. */
@ParameterizedClass
@EnumSource(Layout.class)
final class AttemptHistoryTest {
  private final ScriptedCluster script;

  AttemptHistoryTest(Layout layout) {
    script = new ScriptedCluster(layout);
    script.configureQueue(QueueSettings.newBuilder().setMaxAttempts(2));
  }

  @ParameterizedTest
  @CsvSource({
    "key, true, the delivery expired",
    "'', true, the delivery expired",
    "key, false, without an error text",
    "'', false, without an error text"
  })
  void deadLetterExplainsItsLastAttempt(String key, boolean expires, String expectedError) {
    script.enqueueMessage(key);
    sendNack(dequeueMessage(), NackRequest.newBuilder().setError("an earlier error"));
    Delivery last = dequeueMessage();
    if (!expires) {
      script.createNack(last, 0).awaitSuccess();
    }
    script.scheduler.runForMillis(30_000);

    assertThat(MessageOperator.listAllMessages(script.clients, QUEUE, "dead", 30))
        .extracting(ListedMessage::getLastError)
        .singleElement()
        .asString()
        .contains(expectedError)
        .endsWith("an earlier error");
    redriveQueue();
    assertThat(dequeueMessage().getLastError()).isEqualTo("an earlier error");
  }

  @ParameterizedTest
  @CsvSource({"key", "''"})
  void nackMakesADeadLetterOnRequestAlsoAfterARedrive(String key) {
    script.enqueueMessage(key);
    for (String error : List.of("invalid row", "still invalid")) {
      sendNack(dequeueMessage(), NackRequest.newBuilder().setError(error).setDeadLetter(true));
      script.cluster.killAllServers();
      script.cluster.startAllServers();

      assertThat(MessageOperator.listAllMessages(script.clients, QUEUE, "dead", 30))
          .extracting(ListedMessage::getLastError)
          .containsExactly(error);
      redriveQueue();
    }
  }

  @Test
  void uncountedAttemptsAreThoseRefundedOrBeforeARedrive() {
    script.enqueueMessage("key");
    sendNack(dequeueMessage(), NackRequest.newBuilder().setRefundAttempt(true));
    script.createNack(dequeueMessage(), 0).awaitSuccess();
    Delivery third = dequeueMessage();
    assertThat(third)
        .extracting(Delivery::getAttempt, Delivery::getUncountedAttempts)
        .containsExactly(3, 1);

    script.createNack(third, 0).awaitSuccess();
    redriveQueue();
    assertThat(dequeueMessage())
        .extracting(Delivery::getAttempt, Delivery::getUncountedAttempts)
        .containsExactly(4, 3);
  }

  @Test
  void stateIsProgressOnlyForTheMessageThatWroteIt() {
    script.enqueueMessage("key");
    Delivery first = dequeueMessage();
    writeState(first);
    script.createNack(first, 0).awaitSuccess();
    Delivery retry = dequeueMessage();
    assertThat(retry.getState().getIsProgress()).isTrue();
    script.createNack(retry, 0).awaitSuccess();

    script.enqueueMessage("key");
    Delivery other = dequeueMessage();
    assertThat(other.hasState()).isTrue();
    assertThat(other.getState().getIsProgress()).isFalse();
    script.createNack(other, 3_600_000).awaitSuccess();

    script.cluster.killAllServers();
    script.cluster.startAllServers();
    redriveQueue();
    Delivery redriven = dequeueMessage();
    assertThat(redriven.getMessageId()).isEqualTo(first.getMessageId());
    assertThat(redriven.getState().getIsProgress()).isTrue();
  }

  @Test
  void completionOfAnotherTaskReplacesProgress() {
    script.enqueueMessage("key");
    Delivery first = dequeueMessage();
    writeState(first);
    script.createNack(first, 20_000).awaitSuccess();
    script.enqueueMessage("key");
    Delivery other = dequeueMessage();
    var complete = CompleteRequest.newBuilder().setQueue(QUEUE).setReceipt(other.getReceipt());
    complete.setState(script.clients.createPayload(10));
    script.clients.createCall(complete).withDeliveries(List.of(other)).awaitSuccess();

    Delivery retry = dequeueMessage();
    assertThat(retry.getMessageId()).isEqualTo(first.getMessageId());
    assertThat(retry.getState().getVersion()).isPositive();
    assertThat(retry.getState().getIsProgress()).isFalse();
  }

  private Delivery dequeueMessage() {
    return script
        .dequeueMessages(newDequeue(QUEUE).setVisibilityMs(5_000).setWaitMs(40_000))
        .getFirst();
  }

  private void sendNack(Delivery delivery, NackRequest.Builder nack) {
    nack.setQueue(QUEUE).addReceipts(delivery.getReceipt());
    script.clients.createCall(nack).withDeliveries(List.of(delivery)).awaitSuccess();
  }

  private void redriveQueue() {
    script.scheduler.runForMillis(10_000);
    script.clients.createCall(RedriveQueueRequest.newBuilder().setQueue(QUEUE)).awaitSuccess();
  }

  private void writeState(Delivery task) {
    var write = PutStateRequest.newBuilder().setKey(task.getKey()).setToken(task.getToken());
    script.clients.createCall(write.setData(script.clients.createPayload(10))).awaitSuccess();
  }
}
