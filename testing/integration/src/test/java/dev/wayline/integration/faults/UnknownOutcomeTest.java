package dev.wayline.integration.faults;

import static dev.wayline.integration.support.Requests.LONG_TTL_MILLIS;
import static dev.wayline.integration.support.Requests.createAck;
import static dev.wayline.integration.support.Requests.createAcquire;
import static dev.wayline.integration.support.Requests.createDequeue;
import static dev.wayline.integration.support.Requests.createEnqueue;
import static dev.wayline.integration.support.Requests.createGetQueue;
import static dev.wayline.integration.support.Requests.createPutState;
import static dev.wayline.integration.support.Requests.createRelease;
import static dev.wayline.integration.support.Requests.setRequestIdIfAbsent;
import static dev.wayline.integration.support.Requests.setSequence;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.State;
import dev.wayline.core.port.Layout;
import dev.wayline.integration.support.Waits;
import dev.wayline.simulator.model.Faults;
import dev.wayline.simulator.model.Profile;
import dev.wayline.simulator.model.TagKind;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class UnknownOutcomeTest extends ClusterFixture {
  private static final int WORKER_COUNT = 24;
  private static final int CYCLE_COUNT = 2;

  /** Longer than a server's timeout for a store request. */
  private static final int LATE_WRITE_MILLIS = 15_000;

  /** Too short for a server to always repair a lost write before it has to answer. */
  private static final int FIRST_ATTEMPT_TIMEOUT_MILLIS = 200;

  private final Map<String, Long> lastTokens = new ConcurrentHashMap<>();
  private final AtomicInteger unknownReplyCount = new AtomicInteger();

  @ParameterizedTest
  @CsvSource({"OBJECTS, MD5", "OBJECTS, OPAQUE", "PACKED, MD5", "PACKED, OPAQUE"})
  void eachRequestTakesEffectOnceAndEachReplyIsTrue(Layout layout, TagKind tagKind)
      throws InterruptedException {
    startCluster(createOptions(layout).setProfile(Profile.S3_EXPRESS).setTagKind(tagKind));
    cluster
        .getStore()
        .setFaults(Faults.NONE.withUnknownWrites(0.2).withLateWriteDelay(LATE_WRITE_MILLIS));
    EnqueueLedger ledger = new EnqueueLedger("never-retried");

    Waits.runConcurrently(
        WORKER_COUNT,
        index -> {
          for (int number = 1; number <= CYCLE_COUNT; number++) {
            runCycle("worker-" + index, number);
            for (int i = 0; i < 5; i++) {
              ledger.sendEnqueue(this::sendFirstAttempt);
            }
          }
        });
    cluster.getStore().setFaults(Faults.NONE);
    // The audit sees the store after the last late write, and no server's cache.
    Thread.sleep(LATE_WRITE_MILLIS);
    cluster.killServers();
    cluster.startServers();

    assertThat(unknownReplyCount).hasPositiveValue();
    ledger.assertDeliveries(client);
    Waits.runConcurrently(WORKER_COUNT, index -> assertFinalState("worker-" + index));
  }

  /** The write gets a 412 for its own success, and no read can tell the server that it applied. */
  @ParameterizedTest
  @EnumSource
  void repeatedWriteIsNotReportedAsNotApplied(Layout layout) {
    startCluster(createOptions(layout).setServerCount(1));
    long token = client.acquireToken("key");
    client.runRequest(createPutState("key", token, "first"));
    client.runRequest(createEnqueue("queue", "first"));

    assertRepeatedWriteIsUnknown(
        createEnqueue("queue", "second"),
        () -> client.runRequest(createGetQueue("queue")).getGetQueue().getReadyCount());
    assertRepeatedWriteIsUnknown(
        setSequence(createPutState("key", token, "second"), 2),
        () -> client.readState("key").getVersion());
  }

  private void assertRepeatedWriteIsUnknown(Request request, LongSupplier effectCount) {
    long initialCount = effectCount.getAsLong();
    // On a slow machine, an attempt can reach its timeout before its write is sent.
    Response response =
        Waits.pollUntil(
            () -> {
              cluster.getStore().setFaults(Faults.NONE.withRepeatedWrites(1).withReadErrors(1));
              Response attempt = client.sendAttempt(request.toBuilder().setTimeoutMs(1000).build());
              cluster.getStore().setFaults(Faults.NONE);
              return attempt;
            },
            _ -> effectCount.getAsLong() > initialCount);
    assertThat(response.getFailure().getCode())
        .as("the response to an applied %s: %s", request.getOperationCase(), response)
        .isEqualTo(FailureCode.OUTCOME_UNKNOWN);
    assertThat(effectCount.getAsLong()).isEqualTo(initialCount + 1);
  }

  /**
   * A second effect would change the token, skip a version, refuse a replay, or leave a message.
   */
  private void runCycle(String name, int number) {
    String text = "cycle-" + number;
    String messageId = runWithReplays(createEnqueue(name, text)).getEnqueue().getMessageIds(0);
    Delivery message =
        Waits.pollUntil(
                () -> runWithReplays(createDequeue(name, 2, LONG_TTL_MILLIS, 0)).getDequeue(),
                response -> response.getMessagesCount() > 0)
            .getMessages(0);
    assertThat(message.getMessageId()).isEqualTo(messageId);
    assertThat(message.getAttempt()).isEqualTo(1);
    long token = runWithReplays(createAcquire(name)).getAcquire().getToken();
    Long previousToken = lastTokens.put(name, token);
    assertThat(token).isGreaterThan(previousToken == null ? 0 : previousToken);
    assertThat(runWithReplays(createPutState(name, token, text)).getPutState().getVersion())
        .isEqualTo(number);
    runWithReplays(createRelease(name, token));
    runWithReplays(createAck(name, message));
  }

  /** Sends {@code operation} with a short timeout, and then through every server at once. */
  private Response runWithReplays(Request operation) {
    Request request = setRequestIdIfAbsent(operation);
    Set<Response> results = ConcurrentHashMap.newKeySet();
    Response first = sendFirstAttempt(request);
    if (!TestClient.isRetryable(first)) {
      results.add(clearAttemptFields(first));
    }
    Waits.runConcurrently(
        SERVER_COUNT,
        index -> results.add(clearAttemptFields(client.selectServer(index).runRequest(request))));
    assertThat(results).hasSize(1);
    return Iterables.getOnlyElement(results);
  }

  private Response sendFirstAttempt(Request request) {
    Response response =
        client.sendAttempt(request.toBuilder().setTimeoutMs(FIRST_ATTEMPT_TIMEOUT_MILLIS).build());
    if (response.getFailure().getCode() == FailureCode.OUTCOME_UNKNOWN) {
      unknownReplyCount.incrementAndGet();
    }
    return response;
  }

  /** Removes {@code valid_for_ms} and {@code is_congested}, in which a replay may differ. */
  private static Response clearAttemptFields(Response response) {
    Response.Builder result = response.toBuilder();
    if (result.hasAcquire()) {
      result.getAcquireBuilder().clearValidForMs();
    } else if (result.hasEnqueue()) {
      result.getEnqueueBuilder().clearIsCongested();
    } else if (result.hasDequeue()) {
      result
          .getDequeueBuilder()
          .clearOwnerHint()
          .getMessagesBuilderList()
          .forEach(Delivery.Builder::clearValidForMs);
    }
    return result.build();
  }

  private void assertFinalState(String name) {
    State state = client.readState(name);
    assertThat(state.getVersion()).isEqualTo(CYCLE_COUNT);
    assertThat(state.getData().toStringUtf8()).isEqualTo("cycle-" + CYCLE_COUNT);
    assertThat(client.readToken(name))
        .isEqualTo(lastTokens.get(name))
        .isLessThan(client.acquireToken(name));
    GetQueueResponse queue = client.runRequest(createGetQueue(name)).getGetQueue();
    assertThat(queue.getReadyCount() + queue.getInFlightCount()).isZero();
  }
}
