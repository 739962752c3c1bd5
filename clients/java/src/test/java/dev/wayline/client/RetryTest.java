package dev.wayline.client;

import static dev.wayline.api.v1.Request.OperationCase.ACQUIRE;
import static dev.wayline.api.v1.Request.OperationCase.ENQUEUE;
import static dev.wayline.api.v1.Request.OperationCase.GET_LEASE;
import static dev.wayline.client.FakeServer.createFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.RenewResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.client.FakeServer.OpenCall;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class RetryTest extends ClientTestBase {
  @Test
  void retryKeepsRequestIdClearsFirstAttemptAndShortensWait() throws Exception {
    Future<Reply> reply = createClient().getExchangeClient().send(createAcquireRequest(20_000));
    OpenCall first = server.takeCall();
    first.fail(FailureCode.OUTCOME_UNKNOWN);
    OpenCall second = server.takeCall();
    second.sendResponse(createGrant(1_000));

    AcquireRequest original = first.request().getAcquire();
    AcquireRequest retry = second.request().getAcquire();
    assertThat(original.getFirstAttempt()).isTrue();
    assertThat(retry.getFirstAttempt()).isFalse();
    assertThat(retry.getRequestId()).isNotEmpty().isEqualTo(original.getRequestId());
    assertThat(retry.getWaitMs()).isLessThan(original.getWaitMs());
    assertThat(reply.get().toOutcome()).isInstanceOf(Outcome.Applied.class);
  }

  @Test
  void callerSuppliedRequestIdIsNotMarkedAsFirstAttempt() throws Exception {
    Request request =
        Request.newBuilder().setEnqueue(EnqueueRequest.newBuilder().setRequestId("mine")).build();
    createClient().getExchangeClient().send(request, reply -> {});

    assertThat(server.takeCall().request().getEnqueue()).isEqualTo(request.getEnqueue());
  }

  @Test
  void everyOperationWithRequestIdFieldIsTreatedAsMutation() {
    for (var field : Request.getDescriptor().getOneofs().get(0).getFields()) {
      Request.Builder request = Request.newBuilder();
      request.setField(field, request.getField(field));
      if (field.getMessageType().findFieldByName("request_id") == null) {
        assertThat(RetryFields.readFrom(request.build())).isNull();
      } else {
        RetryFields expected = new RetryFields("id", true, 0);
        expected.writeTo(request);
        assertThat(request.hasField(field)).isTrue();
        assertThat(RetryFields.readFrom(request.build())).isEqualTo(expected);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "UNAVAILABLE",
        "OVERLOADED",
        "PERMISSION_DENIED",
        "DATA_CORRUPTED",
        "INVALID_ARGUMENT",
        "TOO_LARGE"
      })
  void outcomeStaysUnknownWhenRetriesDoNotSettleIt(FailureCode code) throws Exception {
    server.setHandler(
        ACQUIRE,
        request ->
            request.getAcquire().getFirstAttempt()
                ? createFailure(FailureCode.OUTCOME_UNKNOWN)
                : createFinalFailure(code));

    Outcome<Response> outcome = createClient().call(createAcquireRequest(0));

    assertThat(server.requests).hasSize(2);
    assertThat(((Outcome.Unknown<Response>) outcome).requestId())
        .isEqualTo(server.requests.element().getAcquire().getRequestId());
  }

  @ParameterizedTest
  @EnumSource(names = {"UNAVAILABLE", "OVERLOADED", "PERMISSION_DENIED", "DATA_CORRUPTED"})
  void outcomeStaysUnknownWhenCallersRepeatIsNotAccepted(FailureCode code) throws Exception {
    server.setHandler(ENQUEUE, request -> createFinalFailure(code));

    assertThat(createClient().getQueue("queue").enqueue(List.of(), "sent-before"))
        .isInstanceOf(Outcome.Unknown.class);
  }

  @Test
  void recordedRefusalSettlesUnknownOutcome() throws Exception {
    Future<Reply> reply = createClient().getExchangeClient().send(createAcquireRequest(0));
    server.takeCall().fail(FailureCode.OUTCOME_UNKNOWN);
    server.takeCall().fail(FailureCode.LEASE_HELD);

    assertThat(reply.get().toOutcome().isRefusedWith(FailureCode.LEASE_HELD)).isTrue();
  }

  @Test
  void readIsNeverUnknown() throws Exception {
    server.setHandler(GET_LEASE, request -> createFinalFailure(FailureCode.OUTCOME_UNKNOWN));

    assertThat(createClient().getLease("key").isRefusedWith(FailureCode.UNAVAILABLE)).isTrue();
  }

  @Test
  void unansweredCallEndsAsUnknownAtItsTimeout() throws Exception {
    WaylineClient client = createClient();
    server.setHandler(GET_LEASE, request -> createFailure(FailureCode.NOT_FOUND));
    client.getLease("opens-the-connection");
    CompletableFuture<Reply> reply = new CompletableFuture<>();

    client
        .getExchangeClient()
        .send(createAcquireRequest(0), Duration.ofMillis(300), reply::complete);

    assertThat(reply.get().toOutcome()).isInstanceOf(Outcome.Unknown.class);
    assertThat(server.takeCall().request().getTimeoutMs()).isBetween(1, 300);
  }

  @Test
  void observerSeesEachAttemptAndRetryWaitsForServerHint() throws Exception {
    List<Attempt> sent = new CopyOnWriteArrayList<>();
    List<Response> received = new CopyOnWriteArrayList<>();
    AttemptObserver observer =
        new AttemptObserver() {
          @Override
          public void onSent(Attempt attempt) {
            sent.add(attempt);
          }

          @Override
          public void onReceived(Attempt attempt, Response response) {
            received.add(response);
          }
        };
    Future<Reply> reply =
        createClient(createOptions().setAttemptObserver(observer))
            .getExchangeClient()
            .send(createAcquireRequest(0));
    server.takeCall().fail(FailureCode.OVERLOADED);
    server.takeCall().sendResponse(createGrant(1_000));

    assertThat(reply.get().getValidUntilNanos(1_000))
        .isEqualTo(sent.get(1).sentNanos() + 980_000_000);
    assertThat(sent.get(1).sentNanos() - sent.get(0).sentNanos()).isGreaterThan(500_000_000);
    assertThat(received).extracting(Response::hasFailure).containsExactly(true, false);
  }

  @Test
  void concurrentCallsShareOneBatch() throws Exception {
    server.setHandler(ACQUIRE, request -> createGrant(1_000));
    ExchangeClient client = createClient().getExchangeClient();
    CountDownLatch replies = new CountDownLatch(500);

    client
        .getEventLoop()
        .execute(
            () -> {
              for (int index = 0; index < 500; index++) {
                client.send(createAcquireRequest(0), reply -> replies.countDown());
              }
            });
    replies.await();

    // The first batch reads the cluster time.
    assertThat(server.batchCount).hasValue(2);
    assertThat(server.requests)
        .extracting(request -> request.getAcquire().getRequestId())
        .hasSize(500)
        .doesNotHaveDuplicates();
  }

  @Test
  void oversizedRequestIsRefusedWithoutBeingSent() throws Exception {
    ByteString body = ByteString.copyFrom(new byte[Limits.MAX_FRAME_BYTES]);

    Outcome<String> outcome = createClient().getQueue("queue").enqueueMessage(body);

    assertThat(outcome.isRefusedWith(FailureCode.TOO_LARGE)).isTrue();
    assertThat(server.requests).isEmpty();
  }

  @Test
  void closeEndsOpenCallAsUnknownAndRefusesLaterCalls() throws Exception {
    WaylineClient client = createClient();
    Future<Reply> reply = client.getExchangeClient().send(createAcquireRequest(60_000));
    server.takeCall();

    client.close();

    assertThat(reply.get().toOutcome()).isInstanceOf(Outcome.Unknown.class);
    assertThatThrownBy(client.getLease("key")::getOrThrow)
        .hasMessage("UNAVAILABLE: the client is closed");
  }

  @Test
  void failingServerReceivesAboutOneRetryPerTenCalls() throws Exception {
    Response.Builder overloaded =
        Response.newBuilder().setFailure(Failure.newBuilder().setCode(FailureCode.OVERLOADED));
    Semaphore firstAttempts = new Semaphore(0);
    server.setHandler(
        ACQUIRE,
        request -> {
          firstAttempts.release(request.getAcquire().getFirstAttempt() ? 1 : 0);
          return overloaded.clone();
        });
    ExchangeClient client = createClient().getExchangeClient();
    CountDownLatch replies = new CountDownLatch(2_000);
    client.send(createAcquireRequest(0), reply -> {});
    firstAttempts.acquire();

    for (int index = 0; index < 2_000; index++) {
      client.send(createAcquireRequest(0), Duration.ofSeconds(1), reply -> replies.countDown());
      firstAttempts.acquire();
    }
    replies.await();

    // Without the budget, each call would make about five retries.
    assertThat(server.requests.size() - 2_000).isBetween(100, 800);
  }

  @Test
  void renewalsAreRetriedOutsideTheBudget() throws Exception {
    AtomicInteger attemptCount = new AtomicInteger();
    server.setHandler(
        Request.OperationCase.RENEW,
        request ->
            attemptCount.incrementAndGet() % 2 == 1
                ? Response.newBuilder()
                    .setFailure(Failure.newBuilder().setCode(FailureCode.OVERLOADED))
                : Response.newBuilder().setRenew(RenewResponse.getDefaultInstance()));
    WaylineClient client = createClient();
    Request renewal =
        Request.newBuilder().setRenew(RenewRequest.newBuilder().setKey("key")).build();

    // The budget would end after about 25 retries, and the next call would time out in its window.
    for (int index = 0; index < 35; index++) {
      CompletableFuture<Reply> reply = new CompletableFuture<>();
      client
          .getExchangeClient()
          .send(renewal, index == 0 ? MINUTE : Duration.ofSeconds(5), reply::complete);
      assertThat(reply.get().response().hasRenew()).isTrue();
    }
  }

  @Test
  void budgetAllowsTenPercentPlusReserveForAttemptsInFlight() {
    RetryBudget budget = new RetryBudget(0);
    for (int index = 0; index < 10_000; index++) {
      budget.recordFirstAttempt(300, 0);
    }

    assertThat(IntStream.range(0, 10_000).filter(index -> budget.tryAcquireRetry(0)).count())
        .isEqualTo(1_000 + 20 + 2 * 300);
    assertThat(budget.tryAcquireRetry(TimeUnit.SECONDS.toNanos(10))).isTrue();
  }

  @Test
  void exhaustedBudgetAllowsAProbeAndTenRetriesForItsSuccess() {
    RetryBudget budget = new RetryBudget(0);
    assertThat(countRetries(budget, 0)).isEqualTo(20);
    assertThat(countRetries(budget, 499)).isZero();
    assertThat(countRetries(budget, 500)).isOne();

    budget.recordSuccessfulRetry();

    assertThat(countRetries(budget, 600)).isEqualTo(10);
  }

  private static long countRetries(RetryBudget budget, long nowMillis) {
    long nowNanos = TimeUnit.MILLISECONDS.toNanos(nowMillis);
    return IntStream.range(0, 100).filter(index -> budget.tryAcquireRetry(nowNanos)).count();
  }

  /** The hint exceeds the call's timeout, so that this attempt is the last. */
  private static Response.Builder createFinalFailure(FailureCode code) {
    return Response.newBuilder()
        .setFailure(Failures.create(code, "scripted").toBuilder().setRetryAfterMs(60_000));
  }
}
