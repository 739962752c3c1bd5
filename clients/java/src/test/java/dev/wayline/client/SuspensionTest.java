package dev.wayline.client;

import static dev.wayline.api.v1.Request.OperationCase.COMPLETE;
import static dev.wayline.api.v1.Request.OperationCase.DEQUEUE;
import static dev.wayline.api.v1.Request.OperationCase.EXTEND;
import static dev.wayline.api.v1.Request.OperationCase.NACK;
import static dev.wayline.api.v1.Request.OperationCase.PUT_STATE;
import static dev.wayline.client.FakeServer.createFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wayline.api.v1.CompleteResponse;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.PutStateResponse;
import dev.wayline.api.v1.Response;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The server refuses every extension until {@link #endOutage}. */
final class SuspensionTest extends ClientTestBase {
  private static final Duration SHORT_CALL_TIMEOUT = Duration.ofSeconds(2);

  @BeforeEach
  void scriptServer() {
    server.setHandler(EXTEND, request -> createFailure(FailureCode.UNAVAILABLE));
    server.setHandler(NACK, request -> Response.newBuilder().setNack(createReceiptsResponse(0)));
    server.setHandler(COMPLETE, request -> createCompletion());
    server.setHandler(
        PUT_STATE,
        request -> Response.newBuilder().setPutState(PutStateResponse.getDefaultInstance()));
  }

  @Test
  void callsWaitUntilRenewalResumesTheLease() throws Exception {
    ReceivedMessage task = receiveTask(createOptions());
    suspendMachine(MINUTE);
    Future<Boolean> check =
        startThread(
            () -> {
              task.checkValid();
              return task.isValid();
            });
    Future<?> write =
        startThread(() -> task.getCheckpoint().putState(StateSource.ofUtf8("a")).getOrThrow());

    waitForExtensions(3);
    assertThat(check).isNotDone();
    assertThat(server.getRequests(PUT_STATE)).isEmpty();
    assertThat(task.peekRemainingTime()).contains(Duration.ZERO);
    endOutage();

    assertThat(check.get()).isTrue();
    write.get();
  }

  static List<Named<Consumer<Grant>>> listEarlyObservations() {
    return List.of(
        Named.of("getRemainingTime", Grant::getRemainingTime),
        Named.of("addLossListener", grant -> grant.addLossListener(() -> {})));
  }

  @ParameterizedTest
  @MethodSource("listEarlyObservations")
  void lapseThatTheHolderCanInferIsFinal(Consumer<Grant> observation) throws Exception {
    ReceivedMessage task = receiveTask(createOptions());
    observation.accept(task);
    endOutage();
    suspendMachine(MINUTE);

    assertLost(task);
  }

  @Test
  void lapseThatIsValidReportedIsFinal() throws Exception {
    ReceivedMessage task = receiveTask(createOptions());
    suspendMachine(MINUTE);
    assertThat(task.isValid()).isFalse();
    endOutage();

    assertLost(task);
  }

  @Test
  void remainingTimeReadBeforeTheLastRenewalPermitsSuspension() throws Exception {
    ReceivedMessage task = receiveTask(createOptions());
    assertThat(task.getRemainingTime()).isPositive();
    endOutage();
    suspendMachine(Duration.ofSeconds(30));
    waitUntil(() -> task.peekRemainingTime().orElseThrow().toSeconds() > 30);
    suspendMachine(MINUTE);

    task.checkValid();

    assertThat(task.isValid()).isTrue();
  }

  @Test
  void renewalThatExpiredInTransitDoesNotResume() throws Exception {
    ReceivedMessage task = receiveTask(createOptions().setResumeTimeout(Duration.ofHours(1)));
    server.setHandler(
        EXTEND,
        request -> {
          suspendMachine(MINUTE);
          return Response.newBuilder().setExtend(createReceiptsResponse(60_000));
        });
    suspendMachine(MINUTE);
    Future<?> completion = startThread(() -> task.complete(new Completion()));

    waitForExtensions(3);

    assertThat(completion).isNotDone();
  }

  @Test
  void fencingEndsSuspension() throws Exception {
    ReceivedMessage task = receiveTask(createOptions());
    server.setHandler(EXTEND, request -> createFailure(FailureCode.FENCED));
    suspendMachine(MINUTE);

    assertLost(task);
  }

  @Test
  void resumeTimeoutEndsSuspension() throws Exception {
    ReceivedMessage task = receiveTask(createOptions());
    ReceivedMessage withoutSuspension =
        receiveTask(createOptions().setResumeTimeout(Duration.ZERO));

    suspendMachine(MINUTE);
    assertLost(withoutSuspension);
    suspendMachine(Duration.ofMinutes(4));
    assertThat(task.peekRemainingTime()).isPresent();
    suspendMachine(MINUTE);
    assertLost(task);
  }

  @Test
  void closingTheClientEndsSuspension() throws Exception {
    ReceivedMessage task = receiveTask(createOptions());
    suspendMachine(MINUTE);
    task.client.close();

    assertLost(task);
  }

  @Test
  void unknownCompletionIsRetriedBeyondCallTimeoutAndDeduplicationWindow() throws Exception {
    ReceivedMessage task = receiveTask(createOptions().setCallTimeout(SHORT_CALL_TIMEOUT));
    server.setHandler(COMPLETE, request -> createFailure(FailureCode.OUTCOME_UNKNOWN));
    Future<?> completion = startThread(() -> task.complete(new Completion()).getOrThrow());

    Thread.sleep(SHORT_CALL_TIMEOUT.toMillis() + 500);
    suspendMachine(Duration.ofSeconds(290));
    server.setHandler(COMPLETE, request -> createCompletion());

    completion.get();
    assertThat(
            server.getRequests(COMPLETE).stream()
                .map(request -> request.getComplete().getRequestId())
                .distinct())
        .hasSize(1);
  }

  @Test
  void onlyUnknownDequeueIsRetriedBeyondCallTimeout() throws Exception {
    WorkQueue queue =
        createClient(createOptions().setCallTimeout(SHORT_CALL_TIMEOUT)).getQueue("queue");
    server.setHandler(DEQUEUE, request -> createFailure(FailureCode.UNAVAILABLE));
    assertThat(queue.dequeue(1, MINUTE, Duration.ZERO).isRefusedWith(FailureCode.UNAVAILABLE))
        .isTrue();

    server.requests.clear();
    server.setHandler(DEQUEUE, request -> createFailure(FailureCode.OUTCOME_UNKNOWN));
    Future<List<ReceivedMessage>> messages =
        startThread(() -> queue.dequeue(1, MINUTE, Duration.ZERO).getOrThrow());
    Thread.sleep(SHORT_CALL_TIMEOUT.toMillis() + 500);
    endOutage();
    server.setHandler(DEQUEUE, request -> createDelivery("key", 1, 0));

    assertThat(messages.get()).singleElement().matches(Grant::isValid);
    assertThat(
            server.getRequests(DEQUEUE).stream()
                .map(request -> request.getDequeue().getRequestId())
                .distinct())
        .hasSize(1);
  }

  @Test
  void workerThatAllowsSuspensionCompletesAfterOutageDespiteTaskTimeout() throws Exception {
    Handler handler =
        task -> {
          Thread.sleep(4_500);
          endOutage();
          task.checkValid();
          return new Completion();
        };
    Worker worker =
        createWorker(handler)
            .allowSuspension()
            .setVisibility(Duration.ofSeconds(1))
            .setTaskTimeout(Duration.ofSeconds(4))
            .start();
    try (worker) {
      server.takeCall().sendResponse(createDelivery("key", 1, 1_000));
      server.takeCall();
    }

    assertThat(server.getRequests(COMPLETE)).hasSize(1);
    assertThat(server.getRequests(NACK)).isEmpty();
  }

  @Test
  void handlerThatGaveUpIsNotCompletedAndItsAttemptIsRefunded() throws Exception {
    Handler handler =
        task -> {
          while (task.isValid()) {
            suspendMachine(MINUTE);
          }
          endOutage();
          return new Completion();
        };
    Worker worker = createWorker(handler).allowSuspension().start();
    try (worker) {
      server.takeCall().sendResponse(createDelivery("key", 1, 60_000));
      waitUntil(() -> !server.getRequests(NACK).isEmpty());
    }

    assertThat(server.getRequests(COMPLETE)).isEmpty();
    assertThat(server.getRequests(NACK).get(0).getNack().getRefundAttempt()).isTrue();
  }

  private Worker.Builder createWorker(Handler handler) {
    return Worker.newBuilder(createClient().getQueue("queue"), handler).setVisibility(MINUTE);
  }

  private ReceivedMessage receiveTask(ClientOptions.Builder options) throws InterruptedException {
    server.setHandler(DEQUEUE, request -> createDelivery("key", 1, 60_000));
    return createClient(options).getQueue("queue").dequeue(1, MINUTE, MINUTE).getOrThrow().get(0);
  }

  private void waitForExtensions(int count) throws InterruptedException {
    waitUntil(() -> server.getRequests(EXTEND).size() >= count);
  }

  private void endOutage() {
    server.setHandler(
        EXTEND, request -> Response.newBuilder().setExtend(createReceiptsResponse(60_000)));
  }

  private static void assertLost(Grant grant) {
    assertThatThrownBy(grant::checkValid).hasMessageStartingWith("FENCED");
    assertThat(grant.renewer.loss).isDone();
  }

  private static Response.Builder createCompletion() {
    return Response.newBuilder().setComplete(CompleteResponse.getDefaultInstance());
  }
}
