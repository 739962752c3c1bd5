package dev.wayline.client;

import static dev.wayline.api.v1.Request.OperationCase.ACK;
import static dev.wayline.api.v1.Request.OperationCase.DEQUEUE;
import static dev.wayline.api.v1.Request.OperationCase.LIST_QUEUES;
import static dev.wayline.api.v1.Request.OperationCase.NACK;
import static dev.wayline.client.FakeServer.createFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.Failures;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.ListQueuesResponse;
import dev.wayline.api.v1.NackRequest;
import dev.wayline.api.v1.QueueDescription;
import dev.wayline.api.v1.QueueSettingsUpdate;
import dev.wayline.api.v1.ReceiptResult;
import dev.wayline.api.v1.ReceiptsResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class WorkQueueTest extends ClientTestBase {
  @BeforeEach
  void scriptNack() {
    server.setHandler(NACK, request -> Response.newBuilder().setNack(createReceiptsResponse(0)));
  }

  @Test
  void nackOutlastsAnOutageBeyondTheCallTimeout() throws Exception {
    server.setHandler(DEQUEUE, request -> createDelivery("", 1, 600_000));
    server.setHandler(NACK, request -> createFailure(FailureCode.UNAVAILABLE));
    WaylineClient client = createClient(createOptions().setCallTimeout(Duration.ofSeconds(3)));
    try (ReceivedMessage message = dequeueOne(client.getQueue("queue"))) {
      assertThat(message.nack(MINUTE, "failed")).isNotInstanceOf(Outcome.Applied.class);
    }
    int refusedCount = server.getRequests(NACK).size();

    waitUntil(() -> server.getRequests(NACK).size() > refusedCount + 1);

    scriptNack();
    NackRequest nack = server.getRequests(NACK).get(refusedCount + 1).getNack();
    assertThat(nack.getDelayMs()).isEqualTo(MINUTE.toMillis());
    assertThat(nack.getError()).isEqualTo("failed");
  }

  @Test
  void dequeueFollowsHintWithNewRequestIdAndStaysOnPartition() throws Exception {
    int hint = 1 << 21;
    server.setHandler(
        DEQUEUE,
        request ->
            request.getDequeue().getPartition() == hint
                ? createDelivery("", 1, 60_000)
                : createHint(hint));
    WorkQueue queue = createClient().getQueue("queue");

    dequeueOne(queue).close();
    dequeueOne(queue).close();

    assertThat(server.getRequests(DEQUEUE))
        .extracting(request -> request.getDequeue().getRequestId())
        .hasSize(3)
        .doesNotHaveDuplicates();
    assertThat(server.getRequests(DEQUEUE))
        .extracting(request -> request.getDequeue().getPartition())
        .containsExactly(0, hint, hint);
    assertThat(server.getRequests(NACK)).hasSize(2);
  }

  @Test
  void dequeueWithoutWaitEndsDespiteEndlessHints() throws Exception {
    server.setHandler(DEQUEUE, request -> createHint(1));

    assertThat(createClient().getQueue("queue").dequeue(1, MINUTE, Duration.ZERO).getOrThrow())
        .isEmpty();
  }

  @Test
  void retryNamesSamePartition() throws Exception {
    server.setHandler(
        DEQUEUE,
        request ->
            request.getDequeue().getFirstAttempt()
                ? createFailure(FailureCode.OUTCOME_UNKNOWN)
                : createDelivery("", 1, 60_000));

    dequeueOne(createClient().getQueue("queue")).close();

    List<Request> requests = server.getRequests(DEQUEUE);
    assertThat(requests.get(0).getDequeue().hasPartition()).isTrue();
    assertThat(requests.get(1).getDequeue())
        .isEqualTo(requests.get(0).getDequeue().toBuilder().clearFirstAttempt().build());
  }

  @Test
  void messageAcknowledgedInBatchIsNotReturnedOnClose() throws Exception {
    server.setHandler(DEQUEUE, request -> createDelivery("", 1, 60_000));
    server.setHandler(ACK, request -> Response.newBuilder().setAck(createReceiptsResponse(0)));
    WorkQueue queue = createClient().getQueue("queue");

    try (ReceivedMessage message = dequeueOne(queue)) {
      assertThat(queue.ack(List.of(message)).getOrThrow()).hasSize(1);
    }

    assertThat(server.getRequests(NACK)).isEmpty();
  }

  @Test
  void batchAcknowledgementTakesTheNextMessages() throws Exception {
    server.setHandler(DEQUEUE, request -> createDelivery("", 1, 60_000));
    ReceiptsResponse.Builder acknowledged = ReceiptsResponse.newBuilder();
    acknowledged.addResultsBuilder().setOk(true);
    acknowledged.setNext(createDelivery("", 1, 60_000).getDequeue());
    acknowledged.getNextBuilder().getMessagesBuilder(0).setReceipt("r2");
    server.setHandler(ACK, request -> Response.newBuilder().setAck(acknowledged));
    WorkQueue queue = createClient().getQueue("queue");

    WorkQueue.AckResult result =
        queue.ackAndDequeue(List.of(dequeueOne(queue)), 10, MINUTE).getOrThrow();

    assertThat(result.results()).singleElement().matches(receipt -> receipt.getOk());
    assertThat(server.getRequests(ACK).get(0).getAck().getNext().getMaxMessages()).isEqualTo(10);
    assertThat(server.getRequests(DEQUEUE)).hasSize(1);
    result.nextMessages().forEach(ReceivedMessage::close);
    waitUntil(() -> !server.getRequests(NACK).isEmpty());
    assertThat(server.getRequests(NACK).get(0).getNack().getReceiptsList()).containsExactly("r2");
  }

  @Test
  void redriveOfNoIdsSendsNoRequestThatWouldRedriveAll() throws Exception {
    WorkQueue queue = createClient().getQueue("queue");

    assertThat(queue.redriveMessages(List.of()).getOrThrow()).isEmpty();
    assertThat(server.getRequests(Request.OperationCase.REDRIVE_QUEUE)).isEmpty();
  }

  @Test
  void updateSendsOnlyTheChangedSettingsAndReadsNone() throws Exception {
    server.setHandler(
        Request.OperationCase.UPDATE_QUEUE_SETTINGS,
        request ->
            Response.newBuilder().setUpdateQueueSettings(QueueDescription.getDefaultInstance()));
    WorkQueue queue = createClient().getQueue("queue");

    queue
        .updateSettings(
            QueueSettingsUpdate.newBuilder().setMaxAttempts(0).setOrderedByKey(false).build(), "id")
        .getOrThrow();

    assertThat(server.getRequests(Request.OperationCase.GET_QUEUE)).isEmpty();
    assertThat(server.getRequests(Request.OperationCase.UPDATE_QUEUE_SETTINGS))
        .extracting(request -> request.getUpdateQueueSettings().getSettings())
        .containsExactly(
            QueueSettingsUpdate.newBuilder().setMaxAttempts(0).setOrderedByKey(false).build());
  }

  @Test
  void updateFunctionGetsThePresentSettingsAndItsRepeatInEffectDoesNotConflict() throws Exception {
    Response.Builder status = Response.newBuilder();
    status
        .getGetQueueBuilder()
        .getSettingsBuilder()
        .setPartitions(2)
        .setMaxAttempts(5)
        .setMaxInFlight(10);
    server.setHandler(Request.OperationCase.GET_QUEUE, request -> status);
    server.setHandler(
        Request.OperationCase.CONFIGURE_QUEUE,
        request -> createFailure(FailureCode.REQUEST_ID_CONFLICT));
    WorkQueue queue = createClient().getQueue("queue");

    Outcome<QueueDescription> repeat =
        queue.updateSettings(settings -> settings.setMaxAttempts(5), "id");
    Outcome<QueueDescription> reuse =
        queue.updateSettings(
            settings -> settings.setMaxInFlight(settings.getMaxInFlight() / 2), "id");

    assertThat(repeat.getOrThrow().getSettings()).isEqualTo(status.getGetQueue().getSettings());
    assertThat(reuse.isRefusedWith(FailureCode.REQUEST_ID_CONFLICT)).isTrue();
    assertThat(server.getRequests(Request.OperationCase.CONFIGURE_QUEUE))
        .extracting(request -> request.getConfigureQueue().getSettings().getMaxInFlight())
        .containsExactly(10, 5);
  }

  @Test
  void failedReadBeforeARepeatedUpdateLeavesItsOutcomeUnknown() throws Exception {
    server.setHandler(
        Request.OperationCase.GET_QUEUE, request -> createFailure(FailureCode.UNAVAILABLE));
    WorkQueue queue =
        createClient(createOptions().setCallTimeout(Duration.ofMillis(200))).getQueue("queue");

    assertThat(queue.updateSettings(settings -> {}, "id")).isInstanceOf(Outcome.Unknown.class);
  }

  @Test
  void dequeueWithoutAWaitWaitsForAWithheldMessage() throws Exception {
    server.setHandler(
        DEQUEUE,
        request ->
            request.getDequeue().getWaitMs() == 0
                ? createWithheld()
                : createDelivery("", 1, 60_000));

    assertThat(createClient().getQueue("queue").dequeue(1, MINUTE, Duration.ZERO).getOrThrow())
        .hasSize(1);
  }

  @Test
  void waitForAWithheldMessageEndsAfterOneSecond() throws Exception {
    server.setHandler(DEQUEUE, request -> createWithheld());

    assertThat(createClient().getQueue("queue").dequeue(1, MINUTE, Duration.ZERO).getOrThrow())
        .isEmpty();
    assertThat(server.getRequests(DEQUEUE))
        .allMatch(request -> request.getDequeue().getWaitMs() <= 1_000);
  }

  private static Response.Builder createWithheld() {
    return Response.newBuilder()
        .setDequeue(DequeueResponse.newBuilder().setHasWithheldMessages(true));
  }

  @Test
  void staleReceiptIsRefusal() throws Exception {
    ReceiptResult.Builder stale =
        ReceiptResult.newBuilder().setError(Failures.create(FailureCode.FENCED, "stale"));
    server.setHandler(DEQUEUE, request -> createDelivery("", 1, 60_000));
    server.setHandler(
        ACK,
        request -> Response.newBuilder().setAck(ReceiptsResponse.newBuilder().addResults(stale)));

    assertThat(dequeueOne(createClient().getQueue("queue")).ack().isRefusedWith(FailureCode.FENCED))
        .isTrue();
  }

  @Test
  void nextMessageOfAFencedAckIsRefunded() throws Exception {
    ReceiptsResponse.Builder fenced = ReceiptsResponse.newBuilder();
    fenced.addResultsBuilder().setError(Failures.create(FailureCode.FENCED, "stale"));
    fenced.setNext(createDelivery("", 1, 60_000).getDequeue());
    fenced.getNextBuilder().getMessagesBuilder(0).setReceipt("r2");
    server.setHandler(DEQUEUE, request -> createDelivery("", 1, 60_000));
    server.setHandler(ACK, request -> Response.newBuilder().setAck(fenced));
    WorkQueue queue = createClient().getQueue("queue");

    Outcome<?> outcome = queue.completeAndDequeue(dequeueOne(queue), new Completion(), MINUTE);

    assertThat(outcome.isRefusedWith(FailureCode.FENCED)).isTrue();
    waitUntil(() -> !server.getRequests(NACK).isEmpty());
    assertThat(server.getRequests(NACK).get(0).getNack().getReceiptsList()).containsExactly("r2");
    assertThat(server.getRequests(NACK).get(0).getNack().getRefundAttempt()).isTrue();
  }

  @Test
  void listQueuesReadsEveryPage() throws Exception {
    server.setHandler(
        LIST_QUEUES,
        request -> {
          boolean isFirstPage = request.getListQueues().getPageToken().isEmpty();
          return Response.newBuilder()
              .setListQueues(
                  ListQueuesResponse.newBuilder()
                      .addQueues(QueueDescription.newBuilder().setQueue(isFirstPage ? "a" : "b"))
                      .setNextPageToken(isFirstPage ? "a" : ""));
        });

    assertThat(createClient().listQueues("").getOrThrow())
        .extracting(QueueDescription::getQueue)
        .containsExactly("a", "b");
  }

  private static ReceivedMessage dequeueOne(WorkQueue queue) throws InterruptedException {
    return queue.dequeue(1, MINUTE, Duration.ZERO).getOrThrow().get(0);
  }

  private static Response.Builder createHint(int partition) {
    return Response.newBuilder()
        .setDequeue(DequeueResponse.newBuilder().setHintPartition(partition));
  }
}
