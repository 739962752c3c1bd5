package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.core.port.Layout;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A limit starves no queue and no priority. Two of these cases are known issues. */
final class LimitStarvationTest {
  private static final String LIMIT = "geocoder";

  /** A queue that cannot deliver never starts its turn, so it keeps the only unit. */
  @ParameterizedTest
  @CsvSource({"OBJECTS, false", "OBJECTS, true", "PACKED, false", "PACKED, true"})
  void queueThatWaitsForOneLimitLeavesAnotherToOtherQueues(Layout layout, boolean hasBlockedQueue) {
    ScriptedCluster script = new ScriptedCluster(layout, 1, _ -> {});
    LimitedQueues queues = new LimitedQueues(script.simulation);
    queues.putLimit(LimitedQueues.newConcurrency("warehouse", 1));
    queues.putLimit(LimitedQueues.newConcurrency(LIMIT, 1));
    queues.fillQueue("loads", 1, 1, "warehouse");
    queues.startWorkers("loads", 1, 1, () -> 600_000);
    script.measureMillisUntil(() -> queues.countMessages("loads") == 1);
    queues.fillQueue("addresses", 1, hasBlockedQueue ? 10 : 0, "warehouse", LIMIT);
    queues.fillQueue("lookups", 1, 200, LIMIT);

    queues.startWorkers("addresses", 1, 1, () -> 500);
    queues.startWorkers("lookups", 1, 1, () -> 500);
    script.scheduler.runForMillis(10_000);
    long startMillis = script.scheduler.getMillis();
    script.scheduler.runForMillis(30_000);

    assertThat(queues.countMessages("addresses")).isZero();
    int deliveryCount = queues.listDeliveries(startMillis, "lookups").size();
    KnownIssue.expectFailureIf(
        hasBlockedQueue, () -> assertThat(deliveryCount).isGreaterThanOrEqualTo(10));
  }

  /** A single new task must not go directly to a waiter whose backlog only lacks a quota. */
  @ParameterizedTest
  @ValueSource(ints = {2, 1})
  void newLowTasksDoNotOvertakeAHighBacklogUnderASharedLimit(int batchSize) {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS, 1, _ -> {});
    LimitedQueues queues = new LimitedQueues(script.simulation);
    queues.putLimit(LimitedQueues.newRate(LIMIT, 2, 1));
    queues.fillQueue(QUEUE, 1, 0, LIMIT);
    List<String> highIds =
        queues.awaitCall(createEnqueue(queues, "high", 200)).getEnqueue().getMessageIdsList();

    queues.startWorkers(QUEUE, 4, 1, () -> 10);
    repeatLowEnqueue(queues, batchSize);
    repeatLowEnqueue(queues, batchSize);
    script.scheduler.runForMillis(30_000);

    List<String> deliveredIds = listDeliveredIds(queues);
    assertThat(deliveredIds).hasSizeBetween(20, highIds.size());
    long lowCount = deliveredIds.stream().filter(id -> !highIds.contains(id)).count();
    // One low task is due after every 32 high ones.
    assertThat(lowCount).isLessThanOrEqualTo(1 + deliveredIds.size() / 32);
  }

  /** The partitions take turns at the limit's units, whatever priorities they have. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void highTasksOvertakeTheBacklogsOfOtherPartitionsUnderALimit(boolean hasLimit) {
    ScriptedCluster script = new ScriptedCluster(Layout.PACKED, 1, _ -> {});
    LimitedQueues queues = new LimitedQueues(script.simulation);
    queues.putLimit(LimitedQueues.newConcurrency(LIMIT, 2));
    queues.fillQueue(QUEUE, 64, 0, hasLimit ? new String[] {LIMIT} : new String[0]);
    assertThat(queues.awaitCall(createEnqueue(queues, "normal", 3_000)).hasEnqueue()).isTrue();
    queues.startWorkers(QUEUE, hasLimit ? 5 : 2, 1, () -> 200);
    script.scheduler.runForMillis(10_000);

    // Their keys put them into more partitions than get a turn in the time allowed.
    List<String> highIds =
        queues.awaitCall(createEnqueue(queues, "high", 20)).getEnqueue().getMessageIdsList();
    assertThat(highIds).hasSize(20);
    int earlierCount = listDeliveredIds(queues).size();
    script.measureMillisUntil(() -> queues.listDeliveries(0, QUEUE).size() >= earlierCount + 60);

    List<String> deliveredIds = listDeliveredIds(queues);
    KnownIssue.expectFailureIf(
        hasLimit, () -> assertThat(highIds).filteredOn(id -> !deliveredIds.contains(id)).isEmpty());
  }

  private static List<String> listDeliveredIds(LimitedQueues queues) {
    return queues.listDeliveries(0, QUEUE).stream()
        .map(LimitedQueues.ObservedDelivery::messageId)
        .toList();
  }

  private static void repeatLowEnqueue(LimitedQueues queues, int batchSize) {
    queues.startCall(
        createEnqueue(queues, "low", batchSize).build(),
        (_, _) -> repeatLowEnqueue(queues, batchSize));
  }

  /** Each task has a key of its own. */
  private static Request.Builder createEnqueue(LimitedQueues queues, String priority, int count) {
    String requestId = queues.createRequestId();
    var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE).setRequestId(requestId);
    for (int index = 0; index < count; index++) {
      enqueue
          .addMessagesBuilder()
          .setKey(requestId + "/" + index)
          .setPriority(priority)
          .setBody(ByteString.copyFromUtf8(priority));
    }
    return Request.newBuilder().setEnqueue(enqueue);
  }
}
