package dev.wayline.client;

import static dev.wayline.api.v1.Request.OperationCase.ACQUIRE;
import static dev.wayline.api.v1.Request.OperationCase.DELETE_STATE;
import static dev.wayline.api.v1.Request.OperationCase.PUT_STATE;
import static dev.wayline.api.v1.Request.OperationCase.RELEASE;
import static dev.wayline.api.v1.Request.OperationCase.RENEW;
import static dev.wayline.client.FakeServer.createFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.DeleteStateResponse;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.PutStateResponse;
import dev.wayline.api.v1.ReleaseResponse;
import dev.wayline.api.v1.RenewResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.client.FakeServer.OpenCall;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class LeaseTest extends ClientTestBase {
  private static final Duration TTL = Duration.ofSeconds(2);

  @BeforeEach
  void scriptRelease() {
    server.setHandler(
        RELEASE, request -> Response.newBuilder().setRelease(ReleaseResponse.getDefaultInstance()));
  }

  @Test
  void leaseRenewsItselfUntilClosed() throws Exception {
    server.setHandler(RENEW, request -> createRenewal(2_000));
    Lease lease = acquireLease(TTL);

    waitUntil(() -> server.getRequests(RENEW).size() >= 4);
    assertThat(lease.isValid()).isTrue();
    lease.close();
    lease.close();
    int requestCount = server.requests.size();
    Thread.sleep(1_000);

    assertThat(lease.isValid()).isFalse();
    assertThat(lease.renewer.loss).isNotDone();
    assertThat(server.getRequests(RELEASE)).hasSize(1);
    assertThat(server.requests).hasSize(requestCount);
  }

  @Test
  void renewalWaitsWhileAReleaseHasHalfOfTheTtl() throws Exception {
    server.setHandler(RENEW, request -> createRenewal(2_000));
    Lease lease = acquireLease(TTL);
    long expiryNanos =
        System.nanoTime() + lease.renewer.peekRemainingTime().orElseThrow().toNanos();
    lease.renewer.beginEnding();

    waitUntil(() -> !server.getRequests(RENEW).isEmpty());
    assertThat(Duration.ofNanos(expiryNanos - System.nanoTime()))
        .isLessThanOrEqualTo(TTL.dividedBy(2));
  }

  @Test
  void lossIsSignalledWithoutServerAndLateRenewalDoesNotUndoIt() throws Exception {
    Lease lease = acquireLease(TTL);
    OpenCall renewal = server.takeCall();

    awaitLoss(lease);
    renewal.sendResponse(createRenewal(60_000));
    // Responses are ordered, so this round trip proves that the renewal's has been processed.
    lease.client.call(createAcquireRequest(0));

    assertThat(lease.isValid()).isFalse();
  }

  @Test
  void fencedRenewalSignalsLossBeforeExpiry() throws Exception {
    server.setHandler(ACQUIRE, request -> createGrant(1_800_000));
    Lease lease = createClient().tryAcquireLease("key", Duration.ofHours(1)).getOrThrow();

    server.takeCall().fail(FailureCode.FENCED);
    awaitLoss(lease);

    assertThat(lease.isValid()).isFalse();
  }

  @Test
  void nearlyExpiredGrantIsRenewedBeforeItIsReturned() throws Exception {
    server.setHandler(ACQUIRE, request -> createGrant(1));
    server.setHandler(RENEW, request -> createRenewal(60_000));

    try (Lease lease = createClient().tryAcquireLease("key", MINUTE).getOrThrow()) {
      assertThat(lease.getRemainingTime()).isGreaterThan(Duration.ofSeconds(20));
    }
  }

  @Test
  void expiredGrantIsRefused() throws Exception {
    server.setHandler(ACQUIRE, request -> createGrant(0));
    server.setHandler(RENEW, request -> createFailure(FailureCode.FENCED));

    assertThat(createClient().tryAcquireLease("key", TTL).isRefusedWith(FailureCode.FENCED))
        .isTrue();
  }

  @Test
  void grantThatArrivesAfterInterruptIsReleased() throws Exception {
    WaylineClient client = createClient();
    Future<?> caller = startThread(() -> client.acquireLease("key", MINUTE, MINUTE));
    OpenCall call = server.takeCall();

    caller.cancel(true);
    waitUntil(() -> server.cancelledCallIds.contains(call.request().getCallId()));
    call.sendResponse(createGrant(60_000));

    waitUntil(() -> !server.getRequests(RELEASE).isEmpty());
    assertThat(server.getRequests(RELEASE).get(0).getRelease().getToken()).isEqualTo(7);
  }

  @Test
  void longWaitSpansCallsWithOneWaiterId() throws Exception {
    WaylineClient client = createClient();
    Future<Outcome<Lease>> caller =
        startThread(() -> client.acquireLease("key", MINUTE, Duration.ofSeconds(Long.MAX_VALUE)));
    OpenCall first = server.takeCall();
    first.fail(FailureCode.LEASE_HELD);
    OpenCall second = server.takeCall();
    second.sendResponse(createGrant(60_000));
    caller.get().getOrThrow().close();

    AcquireRequest original = first.request().getAcquire();
    AcquireRequest next = second.request().getAcquire();
    assertThat(next.getWaitMs()).isEqualTo(Limits.MAX_WAIT_MILLIS);
    assertThat(next.getWaiterId())
        .isNotEmpty()
        .isEqualTo(original.getWaiterId())
        .isEqualTo(original.getRequestId());
    assertThat(next.getRequestId()).isNotEqualTo(original.getRequestId());
  }

  @Test
  void longWaitOutlastsAFailedCallAndItsRefusalDoesNotSettleThatCall() throws Exception {
    // Unlike an outage, this failure ends its call at once.
    Response.Builder unknown = createFailure(FailureCode.OUTCOME_UNKNOWN);
    unknown.getFailureBuilder().setClusterTimeMs(FakeServer.CLUSTER_TIME_MILLIS);
    server.setHandler(
        ACQUIRE,
        request ->
            switch (server.getRequests(ACQUIRE).size()) {
              case 1, 3 -> unknown;
              case 2 -> createGrant(60_000);
              default -> createFailure(FailureCode.PERMISSION_DENIED);
            });
    WaylineClient client = createClient();

    client.acquireLease("key", MINUTE, Duration.ofHours(1)).getOrThrow().close();

    assertThat(client.acquireLease("key", MINUTE, Duration.ofHours(1)))
        .isInstanceOf(Outcome.Unknown.class);
    assertThat(server.getRequests(ACQUIRE)).hasSize(4);
  }

  @Test
  void writesAreNumberedAndFinalWriteReleases() throws Exception {
    server.setHandler(
        PUT_STATE,
        request -> Response.newBuilder().setPutState(PutStateResponse.getDefaultInstance()));
    server.setHandler(
        DELETE_STATE,
        request -> Response.newBuilder().setDeleteState(DeleteStateResponse.getDefaultInstance()));

    try (Lease lease = acquireLease(MINUTE)) {
      lease.getCheckpoint().putState(StateSource.ofUtf8("a"), 0).getOrThrow();
      lease.getCheckpoint().deleteState().getOrThrow();
      lease.releaseWithState(StateSource.ofUtf8("b")).getOrThrow();
    }

    List<PutStateRequest> puts =
        server.getRequests(PUT_STATE).stream().map(Request::getPutState).toList();
    assertThat(puts).extracting(PutStateRequest::getSequence).containsExactly(2L, 4L);
    assertThat(puts).extracting(PutStateRequest::getRelease).containsExactly(false, true);
    assertThat(puts).extracting(PutStateRequest::hasExpectedVersion).containsExactly(true, false);
    assertThat(server.getRequests(DELETE_STATE).get(0).getDeleteState().getSequence()).isEqualTo(3);
    assertThat(server.getRequests(RELEASE)).isEmpty();
  }

  @Test
  void refusedFinalWriteIsFollowedByReleaseOnClose() throws Exception {
    server.setHandler(PUT_STATE, request -> createFailure(FailureCode.TOO_LARGE));

    try (Lease lease = acquireLease(MINUTE)) {
      lease.releaseWithState(StateSource.ofUtf8("a"));
    }

    assertThat(server.getRequests(RELEASE)).hasSize(1);
  }

  @Test
  void ttlOutsideLimitsIsRejected() {
    assertThatThrownBy(() -> createClient().tryAcquireLease("key", Duration.ZERO))
        .hasMessage("ttl is 0 ms; it must be between 100 and 86400000 ms");
  }

  @Test
  void leaseExpiresDuringSuspensionButNotAtWallClockStep() throws Exception {
    Duration ttl = Duration.ofHours(1);
    server.setHandler(ACQUIRE, request -> createGrant((int) ttl.toMillis()));
    Lease lease = createClient().tryAcquireLease("key", ttl).getOrThrow();
    CountDownLatch loss = new CountDownLatch(1);
    lease.addLossListener(loss::countDown);

    wallOffsetMillis.set(ttl.toMillis());
    assertThat(lease.isValid()).isTrue();

    suspendMachine(ttl);
    assertThat(lease.isValid()).isFalse();
    loss.await();
  }

  private Lease acquireLease(Duration ttl) throws InterruptedException {
    server.setHandler(ACQUIRE, request -> createGrant(request.getAcquire().getTtlMs()));
    return createClient().tryAcquireLease("key", ttl).getOrThrow();
  }

  private static void awaitLoss(Lease lease) throws InterruptedException {
    CountDownLatch loss = new CountDownLatch(1);
    lease.addLossListener(loss::countDown);
    loss.await();
  }

  private static Response.Builder createRenewal(int validForMillis) {
    return Response.newBuilder().setRenew(RenewResponse.newBuilder().setValidForMs(validForMillis));
  }
}
