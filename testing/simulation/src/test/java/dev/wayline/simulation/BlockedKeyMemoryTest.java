package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.DeleteMessagesRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each key with blocked tasks has a resident row, so no backlog may turn into such keys. */
@ParameterizedClass
@EnumSource(Layout.class)
final class BlockedKeyMemoryTest {
  private static final int BATCH_SIZE = 100;

  /** With open subqueues they take 7 MB, and a server of the small size loads at most 5 MB. */
  private static final int STORED_KEY_COUNT = 3000;

  private static final long SMALL_STATE_BYTES = 1_500_000;

  private final ScriptedCluster script;

  BlockedKeyMemoryTest(Layout layout) {
    script = new ScriptedCluster(layout);
    script.cluster.getBucket().disableChecks();
    // This setting keeps the queue in one partition.
    script.configureQueue(QueueSettings.newBuilder().setMaxInFlight(1000));
  }

  @Test
  void backlogWithSeveralTasksForEachKeyOpensFewKeysAtOnce() {
    int tasksPerKey = 5;
    List<String> keys =
        IntStream.range(0, 1500 * tasksPerKey).mapToObj(i -> "key" + i / tasksPerKey).toList();
    Lists.partition(keys, 1000).forEach(script::enqueueMessages);
    Multiset<String> startedKeys = HashMultiset.create();
    int maxStartedCount = 0;

    for (int doneCount = 0; doneCount < keys.size(); ) {
      List<Delivery> tasks = script.dequeueMessages(newDequeue(QUEUE).setMaxMessages(BATCH_SIZE));
      assertThat(tasks).isNotEmpty();
      script.createAck(QUEUE, tasks).awaitSuccess();
      doneCount += tasks.size();
      tasks.forEach(task -> startedKeys.add(task.getKey()));
      startedKeys.entrySet().removeIf(entry -> entry.getCount() == tasksPerKey);
      maxStartedCount = Math.max(maxStartedCount, startedKeys.elementSet().size());
    }

    assertThat(maxStartedCount).isLessThan(4 * BATCH_SIZE);
  }

  /** The keys' tasks were all enqueued earlier, but the new ones need not wait for them. */
  @Test
  void manyUnblockedKeysDoNotStarveNewTasks() {
    unblockBacklog(200);
    script.enqueueMessages(List.of("repeated", "repeated", "repeated", "other"));
    List<ByteString> expectedBodies = script.enqueueMessages(List.of("last"));

    assertThat(ackTasks(2 * BATCH_SIZE)).containsAll(expectedBodies);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void tasksOfHeldKeysGiveUnblockedKeysNoTurns(int heldKeyCount) {
    List<String> heldKeys = IntStream.range(0, heldKeyCount).mapToObj(i -> "held" + i).toList();
    script.acquireKeys(heldKeys);
    unblockBacklog(250);
    script.enqueueMessages(
        IntStream.range(0, 1000).mapToObj(i -> heldKeys.get(i * heldKeyCount / 1000)).toList());
    List<ByteString> expectedBodies = script.enqueueMessages(List.of("free"));

    assertThat(ackTasks(3 * BATCH_SIZE)).containsAll(expectedBodies);
  }

  @Test
  void longSubqueueOfOneKeyGivesUnblockedKeysFewTurns() {
    unblockBacklog(250);
    script.enqueueMessages(Collections.nCopies(1000, "repeated"));
    ackTasks(BATCH_SIZE);
    List<ByteString> expectedBodies = script.enqueueMessages(List.of("free"));

    assertThat(ackTasks(7 * BATCH_SIZE)).containsAll(expectedBodies);
  }

  @Test
  void tasksOfHeldKeysTakeOnlyTheShareOfTheirQueue() {
    long stateBytes = 4_000_000;
    List<String> keys = listKeys(2000);
    restartServers(stateBytes * 10);
    script.acquireKeys(keys);
    List<ByteString> expectedBodies = script.enqueueMessages(keys);
    restartServers(stateBytes);

    Response response = null;
    for (int count = 0; count < 20 && (response == null || !isOverloaded(response)); count++) {
      var dequeue = newDequeue(QUEUE).setMaxMessages(BATCH_SIZE).setWaitMs(2000);
      response = script.clients.createCall(dequeue).withRetries(false).awaitResponse();
    }

    assertThat(isOverloaded(response)).as("%s", response).isTrue();
    for (int index = 0; index < 20; index++) {
      var acquire = AcquireRequest.newBuilder().setKey("other" + index).setOwner("other");
      script.clients.createCall(acquire).withRetries(false).awaitSuccess();
    }
    releaseKeys(keys);
    assertThat(ackTasks(keys.size())).containsExactlyInAnyOrderElementsOf(expectedBodies);
  }

  /** The queue's share has no space for a poll of each key, but for their rows. */
  @Test
  void heldKeysBeyondTheShareOfTheirQueueDelayNoFreeKey() {
    List<String> keys = listKeys(750);
    List<ByteString> heldBodies = enqueueBeforeFreeTask(keys);

    assertThat(pollTasks()).extracting(Delivery::getKey).containsExactly("free");

    // The oldest keys have lost their polls.
    releaseKeys(keys.subList(0, 10));
    assertThat(ackTasks(10)).containsExactlyInAnyOrderElementsOf(heldBodies.subList(0, 10));
  }

  @Test
  void heldKeysWhoseRowsExceedTheShareOfTheirQueueDelayNoFreeKey() {
    enqueueBeforeFreeTask(listKeys(4000));

    List<Delivery> tasks = pollTasks();

    KnownIssue.expectFailure(
        () -> assertThat(tasks).extracting(Delivery::getKey).containsExactly("free"));
  }

  @Test
  void partitionWithMoreKeysThanItsServerCanOpenDrainsByPriority() {
    List<String> keys = listKeys(STORED_KEY_COUNT);
    script.acquireKeys(keys);
    List<ByteString> expectedBodies = new ArrayList<>(script.enqueueMessages(keys));
    List<NewMessage> urgentTasks =
        keys.subList(0, 20).stream()
            .map(key -> script.createMessage(key).toBuilder().setPriority("high").build())
            .toList();
    script.createEnqueue(QUEUE, urgentTasks).awaitSuccess();
    List<ByteString> urgentBodies = Lists.transform(urgentTasks, NewMessage::getBody);
    expectedBodies.addAll(urgentBodies);
    blockAllTasks(expectedBodies.size());
    releaseKeys(keys);

    restartServers(SMALL_STATE_BYTES);
    List<ByteString> bodies = ackTasks(expectedBodies.size());

    assertThat(bodies.subList(0, BATCH_SIZE)).containsAll(urgentBodies);
    assertThat(bodies).containsExactlyInAnyOrderElementsOf(expectedBodies);
    assertThat(script.getStatistics().getReadyCount()).isZero();
  }

  @Test
  void partitionWithMoreKeysThanItsServerCanOpenIsEditedAndPurged() {
    List<String> keys = listKeys(STORED_KEY_COUNT);
    script.acquireKeys(keys);
    List<String> ids = new ArrayList<>();
    for (List<String> batchKeys : List.of(keys, keys.subList(0, 20))) {
      var enqueue = script.createEnqueue(QUEUE, Lists.transform(batchKeys, script::createMessage));
      ids.addAll(enqueue.awaitSuccess().getEnqueue().getMessageIdsList().subList(10, 20));
    }
    blockAllTasks(keys.size() + 20);
    releaseKeys(keys);

    restartServers(SMALL_STATE_BYTES);
    var delete = DeleteMessagesRequest.newBuilder().setQueue(QUEUE);
    for (List<String> part : Lists.partition(ids, 10)) {
      long readyCount = script.getStatistics().getReadyCount();
      script.clients.createCall(delete.clone().addAllMessageIds(part)).awaitSuccess();
      restartServers(SMALL_STATE_BYTES);
      assertThat(script.getStatistics().getReadyCount()).isEqualTo(readyCount - part.size());
    }
    script.clients.createCall(PurgeQueueRequest.newBuilder().setQueue(QUEUE)).awaitSuccess();

    restartServers(SMALL_STATE_BYTES);
    assertThat(script.getStatistics().getReadyCount()).isZero();
    List<ByteString> expectedBodies = script.enqueueMessages(keys.subList(0, 10));
    assertThat(ackTasks(10)).containsExactlyInAnyOrderElementsOf(expectedBodies);
  }

  @Test
  void heldKeysDoNotHideFreeOnesFromAFullServer() {
    List<String> keys = listKeys(STORED_KEY_COUNT);
    script.acquireKeys(keys);
    List<ByteString> bodies = script.enqueueMessages(keys);
    blockAllTasks(keys.size());
    releaseKeys(keys.subList(400, 410));

    restartServers(2_000_000);

    assertThat(ackTasks(10)).containsExactlyInAnyOrderElementsOf(bodies.subList(400, 410));
  }

  private static List<String> listKeys(int count) {
    return IntStream.range(0, count).mapToObj(index -> "key" + index).toList();
  }

  private static boolean isOverloaded(Response response) {
    return response.getFailure().getCode() == FailureCode.OVERLOADED;
  }

  /** Leaves {@code keyCount} unblocked keys with 20 tasks each. */
  private void unblockBacklog(int keyCount) {
    List<String> keys = listKeys(keyCount);
    script.acquireKeys(keys);
    for (int round = 0; round < 20; round++) {
      script.enqueueMessages(keys);
    }
    blockAllTasks(20 * keys.size());
    releaseKeys(keys);
  }

  /** Returns the bodies of the tasks of {@code heldKeys}. Each server then has 4 MB for state. */
  private List<ByteString> enqueueBeforeFreeTask(List<String> heldKeys) {
    script.acquireKeys(heldKeys);
    List<ByteString> bodies = script.enqueueMessages(heldKeys);
    script.enqueueMessages(List.of("free"));
    restartServers(4_000_000);
    return bodies;
  }

  /** Returns the tasks of the first of 20 dequeues that has any. */
  private List<Delivery> pollTasks() {
    List<Delivery> tasks = List.of();
    for (int count = 0; count < 20 && tasks.isEmpty(); count++) {
      var dequeue =
          newDequeue(QUEUE).setMaxMessages(BATCH_SIZE).setWaitMs(2000).setVisibilityMs(600_000);
      Response response = script.clients.createCall(dequeue).withRetries(false).awaitResponse();
      tasks = response.getDequeue().getMessagesList();
      script.scheduler.runForMillis(100);
    }
    return tasks;
  }

  private void blockAllTasks(int taskCount) {
    for (int count = 0; script.getStatistics().getBlockedCount() < taskCount; count++) {
      assertThat(count).isLessThan(20);
      assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(3000))).isEmpty();
    }
  }

  private void releaseKeys(List<String> keys) {
    keys.forEach(key -> script.createRelease(key, 1).start(_ -> {}));
    script.measureMillisUntil(script.clients::isIdle);
    script.scheduler.runForMillis(2000);
  }

  private void restartServers(long stateBytes) {
    script.cluster.setScenario(script.cluster.getScenario().withStateBytes(stateBytes));
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(10_000);
  }

  /** Returns the bodies of at least {@code taskCount} tasks, in the order of their delivery. */
  private List<ByteString> ackTasks(int taskCount) {
    List<ByteString> bodies = new ArrayList<>();
    long deadlineMillis = script.scheduler.getMillis() + 300_000;
    while (bodies.size() < taskCount) {
      assertThat(script.scheduler.getMillis()).as("the time").isLessThan(deadlineMillis);
      var dequeue = newDequeue(QUEUE).setMaxMessages(BATCH_SIZE);
      List<Delivery> tasks =
          script.clients.createCall(dequeue).awaitResponse().getDequeue().getMessagesList();
      if (!tasks.isEmpty()) {
        bodies.addAll(Lists.transform(tasks, Delivery::getBody));
        script.createAck(QUEUE, tasks).awaitSuccess();
      }
    }
    return bodies;
  }
}
