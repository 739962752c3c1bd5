package dev.wayline.client;

import static dev.wayline.api.v1.Request.OperationCase.DEQUEUE;
import static dev.wayline.api.v1.Request.OperationCase.ENQUEUE;
import static dev.wayline.api.v1.Request.OperationCase.GET_CLUSTER_TIME;
import static dev.wayline.client.FakeServer.CLUSTER_TIME_MILLIS;
import static dev.wayline.client.FakeServer.createFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.RequestIds;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.EnqueueResponse;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class RequestIdTest extends ClientTestBase {
  private final Queue<Response.Builder> failures = new ConcurrentLinkedQueue<>();
  private WorkQueue queue;

  @BeforeEach
  void scriptEnqueue() {
    EnqueueResponse enqueued = EnqueueResponse.newBuilder().setPartitionCount(8).build();
    server.setHandler(
        ENQUEUE,
        request ->
            Objects.requireNonNullElse(
                failures.poll(), Response.newBuilder().setEnqueue(enqueued)));
    queue = createClient().getQueue("queue");
  }

  @Test
  void timeIsExtrapolatedAndRefreshedAheadOfItsExpiry() throws Exception {
    queue.enqueue(List.of()).getOrThrow();
    server.setHandler(GET_CLUSTER_TIME, request -> FakeServer.createTime(1_000));
    suspendMachine(Duration.ofSeconds(46));
    queue.enqueue(List.of()).getOrThrow();
    queue.enqueue(List.of()).getOrThrow();
    queue.enqueue(List.of()).getOrThrow();

    assertThat(getIdTimeMillis(1)).isGreaterThan(CLUSTER_TIME_MILLIS + 45_000);
    assertThat(getIdTimeMillis(3)).isBetween(1_000L, 61_000L);
  }

  @Test
  void mutationIsNotSentWithExpiredSample() throws Exception {
    queue.enqueue(List.of()).getOrThrow();
    server.setHandler(GET_CLUSTER_TIME, request -> createFailure(FailureCode.PERMISSION_DENIED));
    suspendMachine(Duration.ofSeconds(61));

    assertThat(queue.enqueue(List.of()).isRefusedWith(FailureCode.PERMISSION_DENIED)).isTrue();
    assertThat(getAttempts()).hasSize(1);
  }

  @Test
  void mutationIsNotSentWithoutATime() throws Exception {
    server.setHandler(GET_CLUSTER_TIME, request -> createFailure(FailureCode.INVALID_ARGUMENT));

    assertThat(queue.enqueue(List.of()).isRefusedWith(FailureCode.INVALID_ARGUMENT)).isTrue();
    assertThat(getAttempts()).isEmpty();
  }

  @Test
  void idFromTheFutureIsKeptAndCorrectsTheClock() throws Exception {
    addTimeRefusal(FailureCode.UNAVAILABLE, 1_000);

    queue.enqueue(List.of()).getOrThrow();
    queue.enqueue(List.of()).getOrThrow();

    assertThat(getAttempts().get(1).getRequestId()).isEqualTo(getAttempts().get(0).getRequestId());
    assertThat(getIdTimeMillis(2)).isBetween(1_000L, 61_000L);
    assertThat(getAttempts())
        .extracting(EnqueueRequest::getFirstAttempt)
        .containsExactly(true, false, true);
  }

  @Test
  void refusedEnqueueKeepsItsIdAndPartitionCount() throws Exception {
    Response.Builder refusal = createFailure(FailureCode.OVERLOADED);
    refusal.getFailureBuilder().setPartitionCount(48);
    failures.add(refusal);
    failures.add(createFailure(FailureCode.PERMISSION_DENIED));

    assertThat(queue.enqueue(List.of())).isInstanceOf(Outcome.Refused.class);
    queue.enqueue(List.of()).getOrThrow();

    assertThat(getAttempts().get(1).getRequestId()).isEqualTo(getAttempts().get(0).getRequestId());
    assertThat(getAttempts())
        .extracting(EnqueueRequest::getPartitionCount)
        .containsExactly(1, 1, 48);
  }

  @Test
  void dequeueThatIsRefusedThroughAProxyEndsAtItsTimeout() throws Exception {
    server.isBehindProxy = true;
    Response.Builder refusal = createFailure(FailureCode.UNAVAILABLE);
    // The retry would be after the call timeout and within the resume timeout.
    refusal.getFailureBuilder().setRetryAfterMs(200_000);
    server.setHandler(DEQUEUE, request -> refusal);

    var outcome = startThread(() -> queue.dequeue(1, MINUTE, Duration.ZERO));

    waitUntil(outcome::isDone);
    assertThat(outcome.get()).isInstanceOf(Outcome.Unknown.class);
  }

  @ParameterizedTest
  @EnumSource(names = {"UNAVAILABLE", "OVERLOADED", "UNAUTHENTICATED", "PERMISSION_DENIED"})
  void enqueueIsUnknownIfOnlyTheRetriesOfAProxyAreRefused(FailureCode code) throws Exception {
    server.isBehindProxy = true;
    Response.Builder refusal = createFailure(code);
    refusal.getFailureBuilder().setRetryAfterMs(3_600_000);
    failures.add(refusal);

    Outcome<?> outcome = queue.enqueue(List.of());

    assertThat(outcome).isInstanceOf(Outcome.Unknown.class);
  }

  @Test
  void refusalIsUnknownIfAProxyIsAssumed() throws Exception {
    failures.add(createFailure(FailureCode.PERMISSION_DENIED));
    WorkQueue proxiedQueue = createClient(createOptions().assumeProxy()).getQueue("queue");

    assertThat(proxiedQueue.enqueue(List.of())).isInstanceOf(Outcome.Unknown.class);
  }

  @Test
  void idThatMayHaveBeenAppliedIsNeverReplaced() throws Exception {
    failures.add(createFailure(FailureCode.OUTCOME_UNKNOWN));
    addTimeRefusal(FailureCode.UNAVAILABLE, 1_000);

    queue.enqueue(List.of()).getOrThrow();

    assertThat(getAttempts())
        .extracting(EnqueueRequest::getRequestId)
        .hasSize(3)
        .containsOnly(getAttempts().get(0).getRequestId());
  }

  @Test
  void idBelowTheHorizonIsUnknownAndCorrectsTheClock() throws Exception {
    addTimeRefusal(FailureCode.OUTCOME_UNKNOWN, 2 * CLUSTER_TIME_MILLIS);

    assertThat(queue.enqueue(List.of())).isInstanceOf(Outcome.Unknown.class);
    queue.enqueue(List.of()).getOrThrow();

    assertThat(getIdTimeMillis(1)).isGreaterThanOrEqualTo(2 * CLUSTER_TIME_MILLIS);
  }

  @Test
  void partitionCountIsPinnedToTheRequestId() throws Exception {
    queue.enqueue(List.of()).getOrThrow();
    queue.enqueue(List.of()).getOrThrow();
    queue.enqueue(List.of(), getAttempts().get(0).getRequestId()).getOrThrow();
    queue.enqueue(List.of(), "chosen-p3").getOrThrow();

    assertThat(getAttempts())
        .extracting(EnqueueRequest::getPartitionCount)
        .containsExactly(1, 8, 1, 0);
  }

  private void addTimeRefusal(FailureCode code, long clusterTimeMillis) {
    Response.Builder refusal = createFailure(code);
    refusal.getFailureBuilder().setClusterTimeMs(clusterTimeMillis);
    failures.add(refusal);
  }

  private List<EnqueueRequest> getAttempts() {
    return server.getRequests(ENQUEUE).stream().map(Request::getEnqueue).toList();
  }

  private long getIdTimeMillis(int attemptIndex) {
    return RequestIds.parseTimeMillis(getAttempts().get(attemptIndex).getRequestId());
  }
}
