package dev.wayline.client;

import static dev.wayline.api.v1.Request.OperationCase.COMPLETE;
import static dev.wayline.api.v1.Request.OperationCase.EXTEND;
import static dev.wayline.api.v1.Request.OperationCase.NACK;
import static dev.wayline.api.v1.Request.OperationCase.RELEASE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wayline.api.v1.CompleteResponse;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.PutStateResponse;
import dev.wayline.api.v1.ReleaseResponse;
import dev.wayline.api.v1.Response;
import dev.wayline.client.FakeServer.OpenCall;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A grant that is committed while its client stops is given back before the stop returns. */
final class StopTest extends ClientTestBase {
  @BeforeEach
  void scriptServer() {
    server.answersCancelledDequeues = false;
    server.setHandler(NACK, request -> Response.newBuilder().setNack(createReceiptsResponse(0)));
    server.setHandler(
        RELEASE, request -> Response.newBuilder().setRelease(ReleaseResponse.getDefaultInstance()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workerRefundsALateDeliveryBeforeItEnds(boolean drains) throws Exception {
    Worker worker = startWorker(createClient());
    OpenCall dequeue = server.takeCall();

    Future<Integer> nackCount =
        startThread(
            () -> {
              if (drains) {
                worker.drain(Duration.ZERO);
              } else {
                worker.close();
              }
              return server.getRequests(NACK).size();
            });
    awaitCancellation(dequeue, nackCount);
    dequeue.sendResponse(createDelivery("key", 1, 60_000));

    assertThat(nackCount.get()).isOne();
    assertThat(server.getRequests(NACK).get(0).getNack().getRefundAttempt()).isTrue();
  }

  @Test
  void clientReleasesALateLeaseBeforeItClosesEvenWithTheInterruptStatusSet() throws Exception {
    WaylineClient client = createClient();
    FutureTask<Integer> releaseCount =
        new FutureTask<>(
            () -> {
              assertThatThrownBy(() -> client.acquireLease("key", MINUTE, MINUTE))
                  .isInstanceOf(InterruptedException.class);
              Thread.currentThread().interrupt();
              client.close();
              assertThat(Thread.interrupted()).isTrue();
              return server.getRequests(RELEASE).size();
            });
    Thread caller = new Thread(releaseCount);
    caller.start();
    OpenCall acquire = server.takeCall();

    caller.interrupt();
    awaitCancellation(acquire, releaseCount);
    acquire.sendResponse(createGrant(60_000));

    assertThat(releaseCount.get()).isOne();
  }

  @Test
  void interruptedDequeueWhoseOutcomeIsUnknownIsSettledWithoutAWait() throws Exception {
    Worker worker = startWorker(createClient());
    OpenCall dequeue = server.takeCall();

    worker.stop();
    waitUntil(() -> !server.cancelledCallIds.isEmpty());
    dequeue.fail(FailureCode.OUTCOME_UNKNOWN);
    OpenCall retry = server.takeCall();
    retry.sendResponse(createDelivery("key", 1, 60_000));
    worker.awaitTermination();

    assertThat(retry.request().getDequeue())
        .returns(dequeue.request().getDequeue().getRequestId(), DequeueRequest::getRequestId)
        .returns(0, DequeueRequest::getWaitMs);
    assertThat(server.getRequests(NACK)).hasSize(1);
  }

  @Test
  void workerRefundsTheNextMessageOfACompletionThatOutlastsItsStop() throws Exception {
    Worker worker = startWorker(createClient());
    server.takeCall().sendResponse(createDelivery("first", 1, 60_000));
    OpenCall completion = server.takeCall();
    server.setHandler(COMPLETE, request -> createCompletion());

    worker.stop();
    completion.sendResponse(
        Response.newBuilder()
            .setComplete(
                CompleteResponse.newBuilder()
                    .setNext(createDelivery("second", 1, 60_000).getDequeue())));
    worker.awaitTermination();

    assertThat(server.getRequests(COMPLETE)).hasSize(1);
    assertThat(server.getRequests(NACK).get(0).getNack().getRefundAttempt()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drainCompletesOrRefundsATaskWhoseCheckpointIsBeingUploaded(boolean doesUploadEnd)
      throws Exception {
    CompletableFuture<StreamObserver<PutStateResponse>> upload = new CompletableFuture<>();
    server.putHandler =
        responses ->
            new StreamObserver<>() {
              @Override
              public void onNext(PutStateRequest chunk) {}

              @Override
              public void onError(Throwable cause) {}

              @Override
              public void onCompleted() {
                upload.complete(responses);
              }
            };
    server.setHandler(COMPLETE, request -> createCompletion());
    server.setHandler(
        EXTEND, request -> Response.newBuilder().setExtend(createReceiptsResponse(6_000)));
    Completion completion = new Completion().setState(StateSource.ofUtf8("x".repeat(2 << 20)));
    Worker worker =
        Worker.newBuilder(createClient().getQueue("queue"), message -> completion)
            .setVisibility(Duration.ofSeconds(6))
            .start();
    server.takeCall().sendResponse(createDelivery("key", 1, 6_000));
    StreamObserver<PutStateResponse> responses = upload.get();

    Future<Integer> nackCount =
        startThread(
            () -> {
              worker.drain(Duration.ZERO);
              return server.getRequests(NACK).size();
            });
    int extensionCount = server.getRequests(EXTEND).size();
    waitUntil(() -> server.getRequests(EXTEND).size() > extensionCount);
    if (doesUploadEnd) {
      responses.onNext(PutStateResponse.getDefaultInstance());
      responses.onCompleted();
    }

    assertThat(nackCount.get()).isEqualTo(doesUploadEnd ? 0 : 1);
    assertThat(server.getRequests(NACK)).allMatch(request -> request.getNack().getRefundAttempt());
    assertThat(server.getRequests(COMPLETE)).hasSize(doesUploadEnd ? 1 : 0);
  }

  @Test
  void workerOfAClosedClientStops() {
    WaylineClient client = createClient();
    client.close();

    assertThatThrownBy(startWorker(client)::awaitTermination)
        .isInstanceOf(WaylineException.class)
        .hasMessageContaining("the client is closed");
  }

  private static Response.Builder createCompletion() {
    return Response.newBuilder().setComplete(CompleteResponse.getDefaultInstance());
  }

  private static Worker startWorker(WaylineClient client) {
    return Worker.newBuilder(client.getQueue("queue"), message -> new Completion()).start();
  }

  /** Also gives a {@code stop} that does not wait for the reply the time to return. */
  private void awaitCancellation(OpenCall call, Future<?> stop) throws InterruptedException {
    waitUntil(() -> stop.isDone() || server.cancelledCallIds.contains(call.request().getCallId()));
    assertThatThrownBy(() -> stop.get(200, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
  }
}
