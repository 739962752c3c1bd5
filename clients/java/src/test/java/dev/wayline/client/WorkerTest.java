package dev.wayline.client;

import static dev.wayline.api.v1.Request.OperationCase.ACK;
import static dev.wayline.api.v1.Request.OperationCase.COMPLETE;
import static dev.wayline.api.v1.Request.OperationCase.DEQUEUE;
import static dev.wayline.api.v1.Request.OperationCase.EXTEND;
import static dev.wayline.api.v1.Request.OperationCase.NACK;
import static dev.wayline.client.FakeServer.createFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.CompleteResponse;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.NackRequest;
import dev.wayline.api.v1.NextMessages;
import dev.wayline.api.v1.ReceiptResult;
import dev.wayline.api.v1.ReceiptsResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.State;
import io.grpc.Metadata;
import io.grpc.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class WorkerTest extends ClientTestBase {
  private Worker worker;

  @BeforeEach
  void scriptServer() {
    server.setHandler(NACK, request -> Response.newBuilder().setNack(createReceiptsResponse(0)));
    server.setHandler(ACK, request -> Response.newBuilder().setAck(createReceiptsResponse(0)));
    server.setHandler(
        COMPLETE,
        request -> Response.newBuilder().setComplete(CompleteResponse.getDefaultInstance()));
  }

  @AfterEach
  void closeWorker() {
    if (worker != null) {
      worker.close();
    }
  }

  @Test
  void taskIsCompletedAndPlainMessageIsAcknowledged() throws Exception {
    startWorker(
        message ->
            message.isTask()
                ? new Completion()
                    .setState(StateSource.ofUtf8("done"))
                    .addTask("next", "other", ByteString.EMPTY)
                : new Completion());

    server.takeCall().sendResponse(createDelivery("key", 1, 60_000));
    server.takeCall().sendResponse(createDelivery("", 1, 60_000));
    server.takeCall();

    CompleteRequest request = server.getRequests(COMPLETE).get(0).getComplete();
    assertThat(request.getState().toStringUtf8()).isEqualTo("done");
    assertThat(request.getSha256()).isEqualTo(StateTransfers.computeSha256(request.getState()));
    assertThat(request.getFollowUps(0).getKey()).isEqualTo("other");
    assertThat(server.getRequests(ACK)).hasSize(1);
    assertThat(server.getRequests(NACK)).isEmpty();
  }

  @Test
  void failedAttemptIsReturnedWithExponentialBackoff() throws Exception {
    startWorker(
        message -> {
          throw new IOException("scripted handler failure");
        });

    server.takeCall().sendResponse(createDelivery("key", 4, 60_000));
    server.takeCall().sendResponse(createDelivery("key", 1_000, 60_000));
    server.takeCall();

    List<Request> nacks = server.getRequests(NACK);
    assertThat(nacks).hasSize(2);
    assertThat(nacks.get(0).getNack().getDelayMs()).isBetween(4_000, 8_000);
    assertThat(nacks.get(1).getNack().getDelayMs()).isBetween(30_000, 60_000);
  }

  @Test
  void handlerIsInterruptedOnLossAndItsResultIsDiscarded() throws Exception {
    CountDownLatch started = new CountDownLatch(1);
    startWorker(
        message -> {
          started.countDown();
          assertThatThrownBy(() -> Thread.sleep(80_000)).isInstanceOf(InterruptedException.class);
          return new Completion();
        });

    server.takeCall().sendResponse(createDelivery("key", 1, 40_000));
    started.await();
    ReceiptResult.Builder fenced =
        ReceiptResult.newBuilder().setError(Failures.create(FailureCode.FENCED, "revoked"));
    server
        .takeCall()
        .sendResponse(
            Response.newBuilder().setExtend(ReceiptsResponse.newBuilder().addResults(fenced)));

    assertThat(server.takeCall().request().hasDequeue()).isTrue();
    assertThat(server.getRequests(COMPLETE)).isEmpty();
  }

  @Test
  void stopLetsRunningHandlerComplete() throws Exception {
    CountDownLatch started = new CountDownLatch(1);
    CountDownLatch stopped = new CountDownLatch(1);
    startWorker(
        message -> {
          started.countDown();
          stopped.await();
          return new Completion();
        });
    server.takeCall().sendResponse(createDelivery("key", 1, 60_000));
    started.await();

    worker.stop();
    stopped.countDown();
    worker.awaitTermination();

    assertThat(server.requests)
        .extracting(Request::getOperationCase)
        .containsExactly(DEQUEUE, COMPLETE);
    assertThat(server.getRequests(COMPLETE).get(0).getComplete().hasNext()).isFalse();
  }

  @Test
  void permanentDequeueFailureStopsWorker() {
    server.setHandler(DEQUEUE, request -> createFailure(FailureCode.PERMISSION_DENIED));
    startWorker(message -> new Completion());

    assertThatThrownBy(worker::awaitTermination)
        .isInstanceOf(WaylineException.class)
        .hasMessageStartingWith("PERMISSION_DENIED");
  }

  @Test
  void workerContinuesAfterDamagedObjectAndUsesConfiguredBackoff() throws Exception {
    Handler handler =
        message -> {
          throw new IOException("scripted handler failure");
        };
    worker =
        Worker.newBuilder(createClient().getQueue("queue"), handler)
            .setBackoff(Duration.ofMillis(100), MINUTE)
            .start();

    server.takeCall().fail(FailureCode.DATA_CORRUPTED);
    server.takeCall().sendResponse(createDelivery("key", 2, 60_000));
    server.takeCall();

    assertThat(server.getRequests(NACK).get(0).getNack().getDelayMs()).isBetween(100, 200);
  }

  @Test
  void completionTakesNextMessageOrHint() throws Exception {
    CompleteResponse.Builder completed =
        CompleteResponse.newBuilder().setNext(createDelivery("", 1, 60_000).getDequeue());
    ReceiptsResponse.Builder acknowledged =
        createReceiptsResponse(0).setNext(DequeueResponse.newBuilder().setHintPartition(5));
    server.setHandler(COMPLETE, request -> Response.newBuilder().setComplete(completed));
    server.setHandler(ACK, request -> Response.newBuilder().setAck(acknowledged));
    startWorker(message -> new Completion());

    server.takeCall().sendResponse(createDelivery("key", 1, 60_000));

    assertThat(server.takeCall().request().getDequeue().getPartition()).isEqualTo(5);
    assertThat(server.requests)
        .extracting(Request::getOperationCase)
        .containsExactly(DEQUEUE, COMPLETE, ACK, DEQUEUE);
    assertThat(server.getRequests(COMPLETE).get(0).getComplete().getNext())
        .isEqualTo(server.getRequests(ACK).get(0).getAck().getNext())
        .returns(60_000, NextMessages::getVisibilityMs);
  }

  @Test
  void ackWaitsOnlyAfterAMessageThatCameQuickly() throws Exception {
    startWorker(message -> new Completion());

    var slowPoll = server.takeCall();
    Thread.sleep(Limits.MAX_ACK_WAIT_MILLIS);
    slowPoll.sendResponse(createDelivery("", 1, 60_000));
    // A busy machine can delay any one poll.
    do {
      server.takeCall().sendResponse(createDelivery("", 1, 60_000));
    } while (server.getRequests(ACK).stream().allMatch(ack -> ack.getAck().getWaitMs() == 0)
        && server.getRequests(ACK).size() < 20);

    assertThat(server.getRequests(ACK))
        .extracting(ack -> ack.getAck().getWaitMs())
        .startsWith(0)
        .contains(Limits.MAX_ACK_WAIT_MILLIS);
  }

  @Test
  void pollAtTheIdlePartitionIsSentWithTheCompletion() throws Exception {
    List<FakeServer.OpenCall> calls = startCompletionWithPoll();
    assertThat(calls.get(0).request().getComplete().hasNext()).isFalse();
    assertThat(calls.get(1).request().getDequeue().getPartition()).isEqualTo(5);

    calls.get(1).sendResponse(createDelivery("", 1, 60_000));
    calls
        .get(0)
        .sendResponse(Response.newBuilder().setComplete(CompleteResponse.getDefaultInstance()));

    waitUntil(() -> !server.getRequests(ACK).isEmpty());
    assertThat(server.getRequests(NACK)).isEmpty();
  }

  @Test
  void pollEndsWhileItsCompletionIsStuckAndTheNextCompletionHasNone() throws Exception {
    List<FakeServer.OpenCall> calls = startCompletionWithPoll();

    waitUntil(() -> server.cancelledCallIds.contains(calls.get(1).request().getCallId()));

    calls
        .get(0)
        .sendResponse(Response.newBuilder().setComplete(CompleteResponse.getDefaultInstance()));
    server.takeCall().sendResponse(createTaskAmongIdleConsumers());
    FakeServer.OpenCall completion = server.takeCall();
    completion.sendResponse(
        Response.newBuilder().setComplete(CompleteResponse.getDefaultInstance()));
    assertThat(completion.request().getComplete().hasNext()).isTrue();
  }

  @Test
  void pollThatFailsWhileItsCompletionIsStuckIsRetriedAfterTheCompletion() throws Exception {
    server.answersCancelledDequeues = false;
    List<FakeServer.OpenCall> calls = startCompletionWithPoll();
    FakeServer.OpenCall poll = calls.get(1);
    waitUntil(() -> server.cancelledCallIds.contains(poll.request().getCallId()));

    poll.fail(FailureCode.UNAVAILABLE);
    calls
        .get(0)
        .sendResponse(Response.newBuilder().setComplete(CompleteResponse.getDefaultInstance()));

    FakeServer.OpenCall retry = server.takeCall();
    server.answersCancelledDequeues = true;
    assertThat(retry.request().getDequeue().getRequestId())
        .isEqualTo(poll.request().getDequeue().getRequestId());
  }

  @Test
  void messageOfThePollIsRefundedIfItsCompletionIsRefused() throws Exception {
    List<FakeServer.OpenCall> calls = startCompletionWithPoll();

    calls.get(1).sendResponse(createDelivery("", 1, 60_000));
    calls.get(0).fail(FailureCode.INVALID_ARGUMENT);

    waitUntil(
        () ->
            server.getRequests(NACK).stream().anyMatch(nack -> nack.getNack().getRefundAttempt()));
    assertThat(server.getRequests(ACK)).isEmpty();
  }

  /** Returns the open completion and the open poll. */
  private List<FakeServer.OpenCall> startCompletionWithPoll() throws Exception {
    server.removeHandler(COMPLETE);
    startWorker(message -> new Completion());
    server.takeCall().sendResponse(createTaskAmongIdleConsumers());
    return List.of(server.takeCall(), server.takeCall());
  }

  private static Response.Builder createTaskAmongIdleConsumers() {
    Response.Builder task = createDelivery("key", 1, 60_000);
    task.getDequeueBuilder().setIdlePartition(5);
    return task;
  }

  @Test
  void returnAfterLocalExpiryIsNotCompleted() throws Exception {
    assertNotCompleted(
        message -> {
          suspendMachine(MINUTE);
          return new Completion();
        });
  }

  @Test
  void returnWithInterruptStatusIsNotCompleted() throws Exception {
    assertNotCompleted(
        message -> {
          Thread.currentThread().interrupt();
          return new Completion();
        });
  }

  @Test
  void returnAfterHandlersFailedNackIsNotCompleted() throws Exception {
    server.setHandler(NACK, request -> createFailure(FailureCode.PERMISSION_DENIED));
    assertNotCompleted(
        message -> {
          message.nack(Duration.ZERO);
          return new Completion();
        });
  }

  @Test
  void errorIsStoredWithinItsLimit() throws Exception {
    startWorker(
        message -> {
          throw new StackOverflowError("\uD800" + "€".repeat(2_000));
        });

    server.takeCall().sendResponse(createDelivery("key", 1, 60_000));
    server.takeCall();

    NackRequest nack = server.getRequests(NACK).get(0).getNack();
    assertThat(nack.getError()).startsWith("java.lang.StackOverflowError: ?€").endsWith("€");
    assertThat(nack.getErrorBytes().size()).isLessThanOrEqualTo(Limits.MAX_ERROR_BYTES);
    assertThat(nack.getRefundAttempt()).isFalse();
  }

  @Test
  void taskTimeoutInterruptsHandlerAndFailsAttempt() throws Exception {
    startWorkerWithTaskTimeout(message -> new CompletableFuture<Completion>().get(), MINUTE);

    server.takeCall().sendResponse(createDelivery("key", 1, 60_000));
    assertThat(server.takeCall().request().hasDequeue()).isTrue();

    NackRequest nack = server.getRequests(NACK).get(0).getNack();
    assertThat(nack.getError()).contains("task timeout of 100 ms");
    assertThat(nack.getRefundAttempt()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void uninterruptibleHandlerKeepsItsKeyUntilItReturns(boolean drains) throws Exception {
    CompletableFuture<Completion> result = new CompletableFuture<>();
    server.setHandler(
        EXTEND, request -> Response.newBuilder().setExtend(createReceiptsResponse(2_000)));
    CountDownLatch started = new CountDownLatch(1);
    Handler handler =
        message -> {
          started.countDown();
          return result.join();
        };
    worker =
        Worker.newBuilder(createClient().getQueue("queue"), handler)
            .setVisibility(Duration.ofSeconds(2))
            .setTaskTimeout(drains ? MINUTE : Duration.ofMillis(100))
            .setKillDelay(ChronoUnit.FOREVER.getDuration())
            .start();

    server.takeCall().sendResponse(createDelivery("key", 1, 2_000));
    started.await();
    if (drains) {
      new Thread(() -> worker.drain(Duration.ZERO)).start();
    }
    try {
      waitUntil(() -> server.getRequests(EXTEND).size() > 4);
      assertThat(server.getRequests(NACK)).isEmpty();
    } finally {
      result.complete(new Completion());
    }

    waitUntil(() -> !server.getRequests(NACK).isEmpty());
    assertThat(server.getRequests(NACK).get(0).getNack().getRefundAttempt()).isEqualTo(drains);
    assertThat(server.getRequests(COMPLETE)).isEmpty();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void subprocessesEndBeforeTheNack() throws Exception {
    CompletableFuture<String> grandchildId = new CompletableFuture<>();
    CompletableFuture<String> commandAtNack = new CompletableFuture<>();
    server.setHandler(
        NACK,
        request -> {
          commandAtNack.complete(
              ProcessHandle.of(Long.parseLong(grandchildId.join()))
                  .flatMap(process -> process.info().command())
                  .orElse(""));
          return Response.newBuilder().setNack(createReceiptsResponse(0));
        });
    Handler handler =
        message -> {
          String script = "trap '' TERM; sleep 60 & echo $!; wait";
          Process process = new ProcessBuilder("sh", "-c", script).start();
          grandchildId.complete(process.inputReader().readLine());
          process.waitFor();
          return new Completion();
        };
    Process unrelated = new ProcessBuilder("sleep", "60").start();
    try {
      worker =
          Worker.newBuilder(createClient().getQueue("queue"), handler)
              .setKillDelay(Duration.ofSeconds(4))
              .start();
      server.takeCall().sendResponse(createDelivery("key", 1, 60_000));
      grandchildId.get();
      worker.drain(Duration.ZERO);

      assertThat(commandAtNack.get()).isEmpty();
      assertThat(unrelated.isAlive()).isTrue();
    } finally {
      unrelated.destroyForcibly();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"handler", "thread"})
  void processHaltsIfItsHandlerIgnoresTheInterrupt(String blockedWork) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                "-cp",
                System.getProperty("java.class.path"),
                HangingWorker.class.getName(),
                server.getEndpoint(),
                blockedWork)
            .start();
    try {
      server.takeCall().sendResponse(createDelivery("key", 1, 60_000));

      assertThat(process.waitFor()).isEqualTo(124);
      assertThat(server.getRequests(NACK)).isEmpty();
    } finally {
      process.destroyForcibly();
    }
  }

  static final class HangingWorker {
    private HangingWorker() {}

    public static void main(String[] arguments) {
      WorkQueue queue = new WaylineClient(arguments[0]).getQueue("queue");
      CompletableFuture<Completion> result = new CompletableFuture<>();
      Handler threadHandler =
          message -> {
            new Thread(() -> result.join()).start();
            return result.get();
          };
      Worker.newBuilder(
              queue, arguments[1].equals("thread") ? threadHandler : message -> result.join())
          .setTaskTimeout(Duration.ofMillis(100))
          .setKillDelay(Duration.ofMillis(100))
          .start();
    }
  }

  @Test
  void storedErrorHasTheRootCauseAndBackoffOmitsUncountedAttempts() throws Exception {
    Exception failure = new IOException("root cause");
    for (int index = 0; index < 30; index++) {
      failure = new IllegalStateException("long text ".repeat(1_000), failure);
    }
    Exception outermost = failure;
    startWorker(
        message -> {
          throw outermost;
        });

    Response.Builder delivery = createDelivery("key", 12, 60_000);
    delivery.getDequeueBuilder().getMessagesBuilder(0).setUncountedAttempts(10);
    server.takeCall().sendResponse(delivery);
    server.takeCall();

    NackRequest nack = server.getRequests(NACK).get(0).getNack();
    assertThat(nack.getError()).contains("Caused by: java.io.IOException: root cause");
    assertThat(nack.getDelayMs()).isBetween(1_000, 2_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void progressIsOnlyTheStateThatTheMessageWrote(boolean isProgress) throws Exception {
    // The handle then reads the state that came with the task.
    Metadata trailers = new Metadata();
    trailers.put(Failures.TRAILER, Failures.create(FailureCode.PERMISSION_DENIED, "denied"));
    server.getHandler = stream -> stream.onError(Status.PERMISSION_DENIED.asException(trailers));
    CompletableFuture<Optional<State>> progress = new CompletableFuture<>();
    startWorker(
        message -> {
          progress.complete(message.getCheckpoint().getProgress().getOrThrow());
          return new Completion();
        });

    ByteString data = ByteString.copyFromUtf8("2");
    Response.Builder delivery = createDelivery("key", 2, 60_000);
    delivery
        .getDequeueBuilder()
        .getMessagesBuilder(0)
        .getStateBuilder()
        .setVersion(5)
        .setData(data)
        .setSha256(StateTransfers.computeSha256(data))
        .setIsProgress(isProgress);
    server.takeCall().sendResponse(delivery);

    assertThat(progress.get().isPresent()).isEqualTo(isProgress);
  }

  @Test
  void denialThroughAProxyIsUnknownButStopsTheWorker() {
    server.isBehindProxy = true;
    server.setHandler(DEQUEUE, request -> createFailure(FailureCode.PERMISSION_DENIED));
    startWorker(message -> new Completion());

    assertThatThrownBy(worker::awaitTermination)
        .isInstanceOfSatisfying(
            WaylineException.class, failure -> assertThat(failure.isOutcomeUnknown()).isTrue())
        .hasMessageStartingWith("PERMISSION_DENIED");
  }

  @Test
  void pauseGrowsOnlyWithFailuresOfDistinctMessages() {
    FailureBackoff backoff = new FailureBackoff();
    IntStream.range(0, 100).forEach(index -> backoff.recordFailure("m0"));
    assertThat(backoff.drawPause()).isZero();

    IntStream.range(0, 100).forEach(index -> backoff.recordFailure("m" + index));
    assertThat(backoff.drawPause()).isBetween(Duration.ofSeconds(16), Duration.ofSeconds(32));

    backoff.recordSuccess();
    assertThat(backoff.drawPause()).isZero();
  }

  @Test
  void workerWhoseTasksKeepFailingPauses() throws Exception {
    server.setHandler(
        DEQUEUE,
        request -> {
          Response.Builder response = createDelivery("key", 1, 60_000);
          response
              .getDequeueBuilder()
              .getMessagesBuilder(0)
              .setMessageId("m" + request.getCallId());
          return response;
        });
    long startNanos = System.nanoTime();
    startWorker(message -> null);

    waitUntil(() -> server.getRequests(NACK).size() >= 6);

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(250 + 500 + 1_000));
  }

  private void startWorkerWithTaskTimeout(Handler handler, Duration visibility) {
    worker =
        Worker.newBuilder(createClient().getQueue("queue"), handler)
            .setVisibility(visibility)
            .setTaskTimeout(Duration.ofMillis(100))
            .start();
  }

  private void assertNotCompleted(Handler handler) throws InterruptedException {
    startWorker(handler);
    server.takeCall().sendResponse(createDelivery("key", 1, 60_000));

    assertThat(server.takeCall().request().hasDequeue()).isTrue();
    assertThat(server.getRequests(COMPLETE)).isEmpty();
    assertThat(server.getRequests(NACK)).isNotEmpty();
  }

  private void startWorker(Handler handler) {
    worker =
        Worker.newBuilder(createClient().getQueue("queue"), handler).setVisibility(MINUTE).start();
  }
}
