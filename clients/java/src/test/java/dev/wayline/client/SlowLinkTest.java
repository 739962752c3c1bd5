package dev.wayline.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.EnqueueResponse;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SlowLinkTest extends ClientTestBase {
  @Test
  void attemptMayLastAsLongAsItsConnectionMayBeSilent() throws Exception {
    Dispatcher dispatcher = new Dispatcher(createOptions().build());
    RetryingCall call =
        new RetryingCall(dispatcher, createAcquireRequest(0), MINUTE, null, reply -> {});
    beginAttempt(dispatcher, call);

    assertThat(isExpiredAfter(call, /* pingTimeoutCount= */ 0, /* seconds= */ 20)).isTrue();
    assertThat(isExpiredAfter(call, /* pingTimeoutCount= */ 5, /* seconds= */ 20)).isFalse();
    assertThat(isExpiredAfter(call, /* pingTimeoutCount= */ 0, /* seconds= */ 33)).isTrue();
    // This is within the grace period of 64 s, but after the call's timeout.
    assertThat(isExpiredAfter(call, /* pingTimeoutCount= */ 1, /* seconds= */ 61)).isTrue();
  }

  @Test
  void renewalOvertakesABacklogOfEnqueues() throws Exception {
    int enqueueCount = 48;
    AtomicInteger arrivalCount = new AtomicInteger();
    CompletableFuture<Integer> renewalIndex = new CompletableFuture<>();
    server.setHandler(
        Request.OperationCase.ENQUEUE,
        request -> {
          arrivalCount.incrementAndGet();
          return Response.newBuilder().setEnqueue(EnqueueResponse.getDefaultInstance());
        });
    server.setHandler(
        Request.OperationCase.RENEW,
        request -> {
          renewalIndex.complete(arrivalCount.get());
          return FakeServer.createFailure(FailureCode.FENCED);
        });
    Request.Builder enqueue = Request.newBuilder();
    enqueue
        .getEnqueueBuilder()
        .addMessagesBuilder()
        .setBody(ByteString.copyFrom(new byte[1 << 20]));
    Request.Builder renewal = Request.newBuilder();
    renewal.getRenewBuilder().setKey("key");
    ExchangeClient client = createClient().getExchangeClient();
    client.send(enqueue.build()).get();

    // From the event loop, all of the calls start before the first has been written.
    client
        .getEventLoop()
        .execute(
            () -> {
              for (int count = 0; count < enqueueCount; count++) {
                client.send(enqueue.build(), reply -> {});
              }
              client.send(renewal.build(), reply -> {});
            });

    assertThat(renewalIndex.get()).isLessThan(enqueueCount);
  }

  @Test
  void transferMayKeepItsConnectionSilentAfterTwoPingTimeouts() throws Exception {
    Dispatcher dispatcher = new Dispatcher(createOptions().build());
    RetryingCall call =
        new RetryingCall(
            dispatcher,
            createAcquireRequest(0),
            MINUTE,
            (channel, request, callback) -> {},
            reply -> {});
    beginAttempt(dispatcher, call);
    long laterNanos = call.getSentNanos() + SECONDS.toNanos(100);

    call.recordPingTimeout();
    assertThat(call.isInGracePeriod(laterNanos)).isFalse();
    call.recordPingTimeout();
    assertThat(call.isInGracePeriod(laterNanos)).isTrue();
  }

  /** A retry after the end of the wait has a {@code wait_ms} of 1. */
  @ParameterizedTest
  @CsvSource({"10000,false", "1,true"})
  void waitForStateKeepsASilentConnectionOnlyOnceItHasEnded(int waitMillis, boolean expected)
      throws Exception {
    Dispatcher dispatcher = new Dispatcher(createOptions().build());
    Request.Builder request = Request.newBuilder();
    request.getGetStateBuilder().setKey("key").setWaitMs(waitMillis);
    RetryingCall call =
        new RetryingCall(
            dispatcher, request.build(), MINUTE, (channel, sent, callback) -> {}, reply -> {});
    beginAttempt(dispatcher, call);

    call.recordPingTimeout();
    call.recordPingTimeout();

    assertThat(call.isInGracePeriod(call.getSentNanos() + SECONDS.toNanos(5))).isEqualTo(expected);
  }

  /** Closes {@code dispatcher} too, so that only the test uses {@code call}. */
  private void beginAttempt(Dispatcher dispatcher, RetryingCall call) throws Exception {
    Runnable begin =
        () -> {
          call.beginAttempt(
              dispatcher.openConnection(new Endpoint(dispatcher, server.getEndpoint())), 1);
          dispatcher.close();
        };
    dispatcher.loop.submit(begin).get();
  }

  /** Adds {@code pingTimeoutCount} ping timeouts first. */
  private static boolean isExpiredAfter(RetryingCall call, int pingTimeoutCount, int seconds) {
    for (int index = 0; index < pingTimeoutCount; index++) {
      call.recordPingTimeout();
    }
    return call.isAttemptExpired(call.getSentNanos() + SECONDS.toNanos(seconds));
  }
}
