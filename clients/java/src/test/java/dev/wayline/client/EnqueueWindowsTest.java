package dev.wayline.client;

import static dev.wayline.api.v1.Request.OperationCase.ENQUEUE;
import static dev.wayline.client.ConcurrencyLimit.INITIAL_LIMIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.EnqueueResponse;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.client.FakeServer.OpenCall;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts with a full window of unanswered enqueues. */
final class EnqueueWindowsTest extends ClientTestBase {
  private static final Request REQUEST = createEnqueue("flooded");

  private ExchangeClient client;
  private OpenCall openCall;
  private Future<Reply> lastReply;

  @BeforeEach
  void fillWindow() throws InterruptedException {
    client = createClient().getExchangeClient();
    for (int count = 0; count < INITIAL_LIMIT; count++) {
      lastReply = client.send(REQUEST);
    }
    // A round trip for each call could outlast the first call's attempt, which would be retried.
    for (int count = 0; count < INITIAL_LIMIT; count++) {
      openCall = server.takeCall();
    }
  }

  @Test
  void waitingEnqueueBlocksNoOtherQueueAndGetsTheNewPartitionCount() throws Exception {
    client.send(REQUEST, reply -> {});
    client.send(createEnqueue("other"), reply -> {});
    assertThat(server.takeCall().request().getEnqueue().getQueue()).isEqualTo("other");

    openCall.sendResponse(
        Response.newBuilder().setEnqueue(EnqueueResponse.newBuilder().setPartitionCount(7)));

    assertThat(server.takeCall().request().getEnqueue().getPartitionCount()).isEqualTo(7);
  }

  @Test
  void congestedResponseFreesNoSlot() throws Exception {
    client.send(REQUEST, reply -> {});
    openCall.sendResponse(
        Response.newBuilder().setEnqueue(EnqueueResponse.newBuilder().setIsCongested(true)));
    lastReply.get();

    client.send(createEnqueue("other"), reply -> {});

    assertThat(server.takeCall().request().getEnqueue().getQueue()).isEqualTo("other");
  }

  @Test
  void waitingEnqueueTimesOutAsNotApplied() throws Exception {
    CompletableFuture<Reply> reply = new CompletableFuture<>();

    client.send(REQUEST, Duration.ofMillis(100), reply::complete);

    assertFailsUnsent(reply, FailureCode.OVERLOADED);
  }

  @Test
  void cancellationEndsAWaitingEnqueue() throws Exception {
    CompletableFuture<Reply> reply = new CompletableFuture<>();

    client.send(REQUEST, reply::complete).cancel();

    assertFailsUnsent(reply, FailureCode.UNAVAILABLE);
  }

  @Test
  void closeEndsAWaitingEnqueue() throws Exception {
    Future<Reply> reply = client.send(REQUEST);

    client.close();

    assertFailsUnsent(reply, FailureCode.UNAVAILABLE);
  }

  @Test
  void longQueueOfCallsThatEndAtOnceIsDrained() throws Exception {
    int waitingCount = 20_000;
    Dispatcher dispatcher = new Dispatcher(createOptions().build());
    AtomicReference<EnqueueWindows> windows = new AtomicReference<>();
    List<RetryingCall> sentCalls = new ArrayList<>();
    windows.set(
        new EnqueueWindows(
            dispatcher.loop,
            call -> {
              sentCalls.add(call);
              // As the dispatcher does with a call that has expired during a pause.
              if (sentCalls.size() > INITIAL_LIMIT) {
                windows.get().endCall(call);
              }
            }));
    Runnable drain =
        () -> {
          for (int count = 0; count < INITIAL_LIMIT + waitingCount; count++) {
            windows.get().startCall(RetryingCall.createInternal(dispatcher, REQUEST, reply -> {}));
          }
          windows.get().endCall(sentCalls.get(0));
        };

    try {
      dispatcher.loop.submit(drain).get();
    } finally {
      dispatcher.loop.execute(dispatcher::close);
    }

    assertThat(sentCalls.size()).isEqualTo(INITIAL_LIMIT + waitingCount);
  }

  private void assertFailsUnsent(Future<Reply> reply, FailureCode expectedCode) throws Exception {
    assertThat(reply.get().response().getFailure().getCode()).isEqualTo(expectedCode);
    assertThat(server.getRequests(ENQUEUE)).hasSize(INITIAL_LIMIT);
  }

  private static Request createEnqueue(String queue) {
    return Request.newBuilder().setEnqueue(EnqueueRequest.newBuilder().setQueue(queue)).build();
  }
}
