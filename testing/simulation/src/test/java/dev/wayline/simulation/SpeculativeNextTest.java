package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.RevokeRequest;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@code next} travels with its completion, but claims only once the key has accepted that. */
final class SpeculativeNextTest {
  private final ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);

  SpeculativeNextTest() {
    script.clients.flagAllFirstAttempts();
    script.configureQueue(QueueSettings.newBuilder().setMaxAttempts(1));
  }

  @Test
  void deliversTheClaimOfAnAcceptedCompletion() {
    Response response = completeWithNext(receiveFirstTask("a", "b")).awaitSuccess();

    assertThat(response.getComplete().getNext().getMessages(0).getKey()).isEqualTo("b");
    assertThat(script.listFailures()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversTheNextTaskOfTheSameKey(boolean isOrdered) {
    script.configureQueue(QueueSettings.newBuilder().setMaxAttempts(1).setOrderedByKey(isOrdered));
    script.enqueueMessages(List.of("a", "a"));
    Delivery task = script.dequeueMessages(newDequeue(QUEUE)).getFirst();

    Response response = completeWithNext(task).awaitSuccess();

    assertThat(response.getComplete().getNext().getMessagesList())
        .extracting(Delivery::getToken)
        .containsExactly(2L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"b", ""})
  void refusedCompletionHidesNoMessageAndUsesNoAttempt(String nextKey) {
    Delivery task = receiveFirstTask("a", nextKey);
    revokeLease(task);

    Response response = completeWithNext(task).awaitResponse();

    assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.FENCED);
    assertFirstAttemptIsReady(nextKey);
  }

  @ParameterizedTest
  @ValueSource(strings = {"b", ""})
  void refusedCompletionHidesNoMessageAcrossACrash(String nextKey) {
    Delivery task = receiveFirstTask("a", nextKey);
    revokeLease(task);
    List<Response> responses = new ArrayList<>();
    completeWithNext(task).start(responses::add);
    script.scheduler.runForMillis(700);

    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.measureMillisUntil(() -> !responses.isEmpty());

    assertThat(responses.getFirst().getFailure().getCode()).isEqualTo(FailureCode.FENCED);
    assertFirstAttemptIsReady(nextKey);
  }

  @ParameterizedTest
  @ValueSource(strings = {"b", ""})
  void refusedCompletionUsesNoAttemptIfNobodyRetriesAfterACrash(String nextKey) {
    Delivery task = receiveFirstTask("a", nextKey);
    revokeLease(task);
    completeWithNext(task, /* visibilityMillis= */ 2_000).withRetries(false).start(_ -> {});
    script.scheduler.runForMillis(700);

    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(20_000);

    assertFirstAttemptIsReady(nextKey);
  }

  @Test
  void stalledCompletionLeavesTheNextTaskToAnotherWorker() {
    Delivery task = receiveFirstTask("a", "b");
    String stalledRoot = ObjectNames.getRootName(RootId.forKey(script.cluster.getFormat(), "a"));
    script.cluster.setStoreRequestFilter((_, request) -> !request.names().contains(stalledRoot));
    List<Response> responses = new ArrayList<>();
    completeWithNext(task).start(responses::add);
    script.scheduler.runForMillis(1500);

    assertFirstAttemptIsReady("b");

    script.cluster.setStoreRequestFilter((_, _) -> true);
    script.measureMillisUntil(() -> !responses.isEmpty());
    assertThat(responses.getFirst().hasComplete()).isTrue();
    assertThat(responses.getFirst().getComplete().getNext().getMessagesList()).isEmpty();
  }

  @Test
  void completionAmongIdleConsumersDoesNotAskThePartition() {
    script.configureQueue(QueueSettings.newBuilder().setPartitions(2));
    List<Delivery> tasks = new ArrayList<>();
    for (int count = 0; count < 2; count++) {
      script
          .clients
          .createCall(newDequeue(QUEUE).setPartition(0))
          .start(response -> tasks.addAll(response.getDequeue().getMessagesList()));
    }
    script.scheduler.runForMillis(1000);
    var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE).setPartition(0);
    script.clients.createCall(enqueue.addMessages(script.createMessage("a"))).awaitSuccess();
    script.measureMillisUntil(() -> !tasks.isEmpty());

    Response response = completeWithNext(tasks.getFirst()).awaitSuccess();

    assertThat(response.getComplete().getNext().hasHintPartition()).isTrue();
    assertThat(script.cluster.sumCounter(Counter.DEQUEUE_REDIRECTS)).isZero();
  }

  @Test
  void replayReturnsTheReceiptOfADeliveryAmongIdleConsumers() {
    script.configureQueue(QueueSettings.newBuilder().setPartitions(2));
    List<Response> responses = new ArrayList<>();
    ClientCall dequeue = script.clients.createCall(newDequeue(QUEUE).setPartition(0));
    dequeue.start(responses::add);
    script.scheduler.runForMillis(500);
    script.clients.createCall(newDequeue(QUEUE).setPartition(0)).start(_ -> {});
    script.scheduler.runForMillis(500);
    var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE).setPartition(0);
    script.clients.createCall(enqueue.addMessages(script.createMessage("a"))).awaitSuccess();
    script.measureMillisUntil(() -> !responses.isEmpty());

    Response replay = dequeue.awaitSuccess();

    assertThat(replay.getDequeue().getMessages(0).getReceipt())
        .isEqualTo(responses.getFirst().getDequeue().getMessages(0).getReceipt());
  }

  private Delivery receiveFirstTask(String key, String nextKey) {
    script.enqueueMessages(List.of(key, nextKey));
    return script.dequeueMessages(newDequeue(QUEUE)).getFirst();
  }

  private void revokeLease(Delivery task) {
    var revoke = RevokeRequest.newBuilder().setKey(task.getKey()).setToken(task.getToken());
    script.clients.createCall(revoke).awaitSuccess();
  }

  private ClientCall completeWithNext(Delivery task) {
    return completeWithNext(task, ScriptedCluster.LONG_TTL_MILLIS);
  }

  private ClientCall completeWithNext(Delivery task, int visibilityMillis) {
    var complete = CompleteRequest.newBuilder().setQueue(QUEUE).setReceipt(task.getReceipt());
    complete.getNextBuilder().setVisibilityMs(visibilityMillis);
    return script
        .clients
        .createCall(complete)
        .withIdKind(ClientCall.IdKind.GENERATED)
        .withDeliveries(List.of(task));
  }

  private void assertFirstAttemptIsReady(String key) {
    List<Delivery> deliveries = script.dequeueMessages(newDequeue(QUEUE).setWaitMs(500));
    assertThat(deliveries).extracting(Delivery::getKey).containsExactly(key);
    assertThat(deliveries.getFirst().getAttempt()).isEqualTo(1);
  }
}
