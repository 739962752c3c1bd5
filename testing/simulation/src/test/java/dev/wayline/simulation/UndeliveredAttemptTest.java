package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.NackRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.NextMessages;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A message becomes a dead letter only through deliveries that a consumer has received. */
@ParameterizedClass
@EnumSource(Layout.class)
final class UndeliveredAttemptTest {
  private static final int MESSAGE_COUNT = 300;
  private static final int WORKER_COUNT = 30;

  private final ScriptedCluster script;
  private final Map<ByteString, Integer> attemptsByBody = new HashMap<>();

  UndeliveredAttemptTest(Layout layout) {
    script = new ScriptedCluster(layout);
    script.clients.flagAllFirstAttempts();
    script.configureQueue(QueueSettings.newBuilder().setMaxAttempts(1));
  }

  @ParameterizedTest
  @CsvSource({
    "key, true, 30000, 6000",
    "'', true, 30000, 6000",
    "key, true, 30000, 13000",
    "key, false, 30000, 6000",
    "key, false, 3000, 6000",
    "'', false, 3000, 6000",
    "key, true, 3000, 6000",
    "key, false, 800, 6000",
    "'', false, 800, 6000"
  })
  void everyMessageReachesAWorkerAcrossStalledWrites(
      String keyPrefix, boolean usesNext, int visibilityMillis, int stallMillis) {
    List<ByteString> bodies =
        script.enqueueMessages(
            IntStream.range(0, MESSAGE_COUNT)
                .mapToObj(index -> keyPrefix.isEmpty() ? "" : keyPrefix + index)
                .toList());
    for (int index = 0; index < WORKER_COUNT; index++) {
      script.scheduler.scheduleMillis(
          7L * index, new Worker(usesNext, visibilityMillis)::dequeueMessage);
    }
    script.measureMillisUntil(() -> attemptsByBody.size() > MESSAGE_COUNT / 3);

    script.cluster.setStoreRequestFilter((_, request) -> !request.isWrite());
    script.scheduler.runForMillis(stallMillis);
    script.cluster.setStoreRequestFilter((_, _) -> true);
    script.scheduler.runUntil(() -> attemptsByBody.size() == MESSAGE_COUNT, 90_000);

    assertThat(bodies).filteredOn(body -> !attemptsByBody.containsKey(body)).size().isZero();
    assertThat(attemptsByBody.values()).containsOnly(1);
  }

  @Test
  void deliveryOfTimedOutDequeueUsesNoAttempt() {
    ByteString body = script.enqueueMessage("");
    runTimedOutDequeue(/* visibilityMillis= */ 5_000);

    List<Delivery> deliveries = script.dequeueMessages(newDequeue(QUEUE).setVisibilityMs(2_000));
    assertThat(deliveries).extracting(Delivery::getBody).containsExactly(body);
    assertThat(deliveries.getFirst().getAttempt()).isEqualTo(1);
    script.scheduler.runForMillis(10_000);
    assertThat(script.getStatistics().getDeadCount()).isEqualTo(1);
  }

  @Test
  void deliveryOfTimedOutDequeueUsesNoAttemptAfterACrash() {
    script.enqueueMessage("");
    runTimedOutDequeue(/* visibilityMillis= */ 20_000);
    assertThat(script.getStatistics().getInFlightCount()).isEqualTo(1);

    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(60_000);
    long deadCount = script.getStatistics().getDeadCount();

    assertThat(deadCount).isZero();
  }

  @Test
  void deliveryThatARetryReceivedUsesItsAttemptAfterACrash() {
    script.enqueueMessage("");
    script.scheduler.runForMillis(1_000);
    var dequeue = newDequeue(QUEUE).setVisibilityMs(20_000).setRequestId("fixed");
    stallPartitionWrites();
    Response first =
        script.sendUnrecorded(
            Request.newBuilder()
                .setTimeoutMs(200)
                .setDequeue(dequeue.clone().setFirstAttempt(true)));
    assertThat(first.getFailure().getCode()).isEqualTo(FailureCode.OUTCOME_UNKNOWN);
    script.cluster.setStoreRequestFilter((_, _) -> true);
    assertThat(script.getStatistics().getInFlightCount()).isEqualTo(1);

    Response retry = script.sendUnrecorded(Request.newBuilder().setDequeue(dequeue));
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(60_000);

    assertThat(retry.getDequeue().getMessagesCount()).isEqualTo(1);
    assertThat(script.getStatistics().getDeadCount()).isEqualTo(1);
  }

  @Test
  void retryOmitsNoDeliveryWhoseBodyIsUnavailableForAWhile() {
    enqueueLargeTask("a");
    Set<String> unavailableNames = new HashSet<>();
    script.cluster.setStoreRequestFilter(
        (_, request) -> {
          if (request.isWrite() && request.names().getFirst().contains("/data/")) {
            unavailableNames.addAll(request.names());
          }
          return true;
        });
    enqueueLargeTask("b");
    ClientCall dequeue = script.clients.createCall(newDequeue(QUEUE).setMaxMessages(2));
    assertThat(dequeue.awaitSuccess().getDequeue().getMessagesList()).hasSize(2);
    script.cluster.setStoreRequestFilter(
        (_, request) -> Collections.disjoint(request.names(), unavailableNames));
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.scheduler.scheduleMillis(
        40_000, () -> script.cluster.setStoreRequestFilter((_, _) -> true));

    assertThat(dequeue.awaitSuccess().getDequeue().getMessagesList()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "key"})
  void retryAfterALostReplyAndARestartGetsAUsableDelivery(String key) {
    script.enqueueMessage(key);
    ClientCall dequeue = script.clients.createCall(newDequeue(QUEUE).setVisibilityMs(3_000));
    dequeue.awaitSuccess();
    script.scheduler.runForMillis(2_500);
    new OutageRun(script.simulation).injectOutage(OutageRun.Outage.STORE_AND_ONE_CRASH, 6_000);
    script.scheduler.runForMillis(1_500);

    List<Delivery> deliveries = dequeue.awaitSuccess().getDequeue().getMessagesList();

    assertThat(deliveries).hasSize(1);
    assertThat(deliveries.getFirst().getValidForMs()).isGreaterThan(2_900);
    script.createAck(QUEUE, deliveries).awaitSuccess();
    script.clients.checkFinalHistory();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "key"})
  void nackRefundsItsAttemptAndStoresItsError(String key) {
    script.enqueueMessage(key);
    Delivery first = script.dequeueMessages(newDequeue(QUEUE)).getFirst();
    var nack = NackRequest.newBuilder().setQueue(QUEUE).addReceipts(first.getReceipt());
    script
        .clients
        .createCall(nack.setError("disk full").setRefundAttempt(true))
        .withDeliveries(List.of(first))
        .awaitSuccess();
    script.cluster.killAllServers();
    script.cluster.startAllServers();

    Delivery second = script.dequeueMessages(newDequeue(QUEUE)).getFirst();
    script.createNack(second, 0).awaitSuccess();
    script.scheduler.runForMillis(1_000);

    assertThat(first.hasLastError()).isFalse();
    assertThat(second.getLastError()).isEqualTo("disk full");
    assertThat(second.getAttempt()).isEqualTo(2);
    assertThat(script.getStatistics().getDeadCount()).isEqualTo(1);
  }

  /** Like a client library, it drops a delivery whose validity has ended in transit. */
  private void enqueueLargeTask(String key) {
    NewMessage.Builder task = NewMessage.newBuilder().setKey(key);
    task.setBody(script.clients.createPayload(20_000));
    script.createEnqueue(QUEUE, List.of(task.build())).awaitSuccess();
  }

  private void stallPartitionWrites() {
    script.cluster.setStoreRequestFilter(
        (_, request) ->
            !request.isWrite() || !request.names().getFirst().matches(".*/(queue|shard)/.*"));
  }

  private void runTimedOutDequeue(int visibilityMillis) {
    script.scheduler.runForMillis(1_000);
    stallPartitionWrites();
    Response response =
        script
            .clients
            .createCall(newDequeue(QUEUE).setVisibilityMs(visibilityMillis))
            .withTimeoutMillis(200)
            .withRetries(false)
            .awaitResponse();
    script.cluster.setStoreRequestFilter((_, _) -> true);

    assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.OUTCOME_UNKNOWN);
  }

  private final class Worker {
    private final boolean usesNext;
    private final int visibilityMillis;

    Worker(boolean usesNext, int visibilityMillis) {
      this.usesNext = usesNext;
      this.visibilityMillis = visibilityMillis;
    }

    void dequeueMessage() {
      ClientCall call =
          script.clients.createCall(newDequeue(QUEUE).setVisibilityMs(visibilityMillis));
      call.start(response -> handleMessages(call, response.getDequeue()));
    }

    private void handleMessages(ClientCall source, DequeueResponse response) {
      if (response.getMessagesCount() == 0
          || source.getAttemptMillis() + response.getMessages(0).getValidForMs()
              < script.scheduler.getMillis()) {
        dequeueMessage();
        return;
      }
      Delivery delivery = response.getMessages(0);
      attemptsByBody.put(delivery.getBody(), delivery.getAttempt());
      var ack = AckRequest.newBuilder().setQueue(QUEUE).addReceipts(delivery.getReceipt());
      if (usesNext) {
        ack.setNext(NextMessages.newBuilder().setVisibilityMs(visibilityMillis));
      }
      ClientCall call = script.clients.createCall(ack).withDeliveries(List.of(delivery));
      call.start(result -> handleMessages(call, result.getAck().getNext()));
    }
  }
}
