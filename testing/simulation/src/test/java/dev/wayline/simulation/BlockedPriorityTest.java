package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Request;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The priorities of tasks that wait for one key. */
final class BlockedPriorityTest {
  private static final String KEY = "key";

  @ParameterizedTest
  @EnumSource
  void highestPriorityGoesFirstAndNoneStarvesAcrossARestart(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    script.acquireKeys(List.of(KEY));
    ByteString lowBody = enqueueBlockedTasks(script, "low", 1).getFirst();
    ByteString normalBody = enqueueBlockedTasks(script, "normal", 1).getFirst();
    List<ByteString> expectedBodies = new ArrayList<>(enqueueBlockedTasks(script, "high", 40));
    expectedBodies.add(16, normalBody);
    expectedBodies.add(32, lowBody);
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.createRelease(KEY, 1).awaitSuccess();

    List<ByteString> bodies = script.startConsumer();
    script.scheduler.runForMillis(60_000);

    assertThat(bodies).isEqualTo(expectedBodies);
  }

  @ParameterizedTest
  @EnumSource
  void taskOfAReleasedKeyFollowsAHigherPriorityOfAnotherKey(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    script.acquireKeys(List.of(KEY));
    enqueueBlockedTasks(script, "low", 1);
    for (String key : List.of("first", "second")) {
      NewMessage high = script.createMessage(key).toBuilder().setPriority("high").build();
      script.createEnqueue(QUEUE, List.of(high)).awaitSuccess();
    }
    script.createRelease(KEY, 1).awaitSuccess();
    script.scheduler.runForMillis(5_000);

    List<String> keys = dequeueKeys(script, 3);

    assertThat(keys).containsExactly("first", "second", KEY);
  }

  @ParameterizedTest
  @EnumSource
  void tasksOfAReleasedKeyPrecedeALowerPriorityAfterARestart(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    script.acquireKeys(List.of(KEY));
    List<ByteString> expectedBodies = new ArrayList<>(enqueueBlockedTasks(script, "high", 10));
    expectedBodies.addAll(script.enqueueMessages(List.of("first", "second")));
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.createRelease(KEY, 1).awaitSuccess();
    assertThat(script.getStatistics().getBlockedCount()).isZero();

    List<ByteString> bodies = script.startConsumer();
    script.scheduler.runForMillis(20_000);

    assertThat(bodies).isEqualTo(expectedBodies);
  }

  @ParameterizedTest
  @EnumSource
  void lowTaskOfAContendedKeyDoesNotStarve(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    script.acquireKeys(List.of(KEY));
    enqueueBlockedTasks(script, "low", 1);
    List<NewMessage> high =
        IntStream.range(0, 60)
            .mapToObj(_ -> script.createMessage("").toBuilder().setPriority("high").build())
            .toList();
    script.createEnqueue(QUEUE, high).awaitSuccess();
    script.createRelease(KEY, 1).awaitSuccess();
    assertThat(dequeueKeys(script, 32)).doesNotContain(KEY);
    script.clients.createCall(AcquireRequest.newBuilder().setKey(KEY)).awaitSuccess();
    assertThat(dequeueKeys(script, 2)).doesNotContain(KEY);

    script.createRelease(KEY, 2).awaitSuccess();

    assertThat(dequeueKeys(script, 2)).contains(KEY);
  }

  @ParameterizedTest
  @EnumSource
  void highTaskBehindHeldKeysPrecedesALowerPriority(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    // The refusals of the first tasks make the partition set the next ones aside.
    script.acquireKeys(List.of("a", "b", "c"));
    for (String key : List.of("a", "b", "c", KEY)) {
      NewMessage high = script.createMessage(key).toBuilder().setPriority("high").build();
      script.createEnqueue(QUEUE, List.of(high)).awaitSuccess();
    }
    script.enqueueMessage("");

    assertThat(dequeueKeys(script, 2)).containsExactly(KEY, "");
  }

  @Test
  void returnedLowTaskDoesNotDelayAHighTaskOfItsKey() {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
    String keyRoot = ObjectNames.getRootName(RootId.forKey(script.cluster.getFormat(), KEY));
    script.cluster.setStoreRequestFilter(
        (_, request) -> !request.isWrite() || !request.names().contains(keyRoot));
    List<ByteString> taskBodies = new ArrayList<>();
    for (String priority : List.of("low", "high")) {
      taskBodies.addAll(enqueueMessages(script, priority, List.of(KEY)));
      script.sendUnrecorded(
          Request.newBuilder().setTimeoutMs(400).setDequeue(newDequeue(QUEUE).setWaitMs(0)));
    }
    script.cluster.setStoreRequestFilter((_, _) -> true);
    script.scheduler.runForMillis(8_000);
    script.enqueueMessages(Collections.nCopies(5, ""));

    List<ByteString> bodies = script.startConsumer();
    script.measureMillisUntil(() -> bodies.size() == 7);

    assertThat(bodies.getFirst()).isEqualTo(taskBodies.getLast());
  }

  @ParameterizedTest
  @EnumSource
  void highTaskOfAKeyReservedForAnIdleQueuePrecedesALowerPriority(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    script.acquireKeys(List.of(KEY));
    script.createEnqueue("idle", List.of(script.createMessage(KEY))).awaitSuccess();
    assertThat(script.dequeueMessages(newDequeue("idle").setWaitMs(500))).isEmpty();
    enqueueBlockedTasks(script, "high", 1);
    script.enqueueMessage("");
    script.createRelease(KEY, 1).awaitSuccess();

    assertThat(dequeueKeys(script, 2)).containsExactly(KEY, "");
  }

  @ParameterizedTest
  @EnumSource
  void overlappingReservationsStarveNoPriority(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    List<String> keys = IntStream.range(0, 60).mapToObj(index -> KEY + index).toList();
    script.acquireKeys(keys);
    script.createEnqueue("idle", keys.stream().map(script::createMessage).toList()).awaitSuccess();
    assertThat(script.dequeueMessages(newDequeue("idle").setWaitMs(3_000))).isEmpty();
    var _ = enqueueMessages(script, "high", keys);
    assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(3_000))).isEmpty();
    List<List<ByteString>> bodies = Stream.generate(script::startConsumer).limit(8).toList();

    List<ByteString> expectedBodies = List.of();
    for (String key : keys) {
      script.createRelease(key, 1).start(_ -> {});
      script.scheduler.runForMillis(200);
      if (key.equals(keys.get(2))) {
        expectedBodies = script.enqueueMessages(Collections.nCopies(20, ""));
      }
    }

    assertThat(bodies.stream().flatMap(List::stream)).containsAll(expectedBodies);
  }

  @ParameterizedTest
  @EnumSource
  void tasksOfHeldKeysSpendNoCredits(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    script.acquireKeys(List.of("a", "b", "c"));
    script.enqueueMessages(List.of("a", "b", "c", KEY));
    enqueueMessages(script, "high", Collections.nCopies(80, ""));

    assertThat(dequeueKeys(script, 81).indexOf(KEY)).isEqualTo(16);
  }

  @ParameterizedTest
  @CsvSource({"high, normal", "normal, high"})
  void arrivingTasksOfHeldKeysStarveNoPriority(String taskPriority, String readyPriority) {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
    script.configureQueue(QueueSettings.newBuilder().setMaxInFlight(1_000));
    List<String> keys = IntStream.range(0, 3_000).mapToObj(index -> KEY + index).toList();
    script.acquireKeys(keys);
    List<ByteString> expectedBodies =
        enqueueMessages(script, readyPriority, Collections.nCopies(60, ""));
    List<ByteString> bodies = script.startConsumer();

    for (String key : keys) {
      NewMessage task = script.createMessage(key).toBuilder().setPriority(taskPriority).build();
      script.createEnqueue(QUEUE, List.of(task)).start(_ -> {});
      script.scheduler.runForMillis(10);
      if (bodies.size() == expectedBodies.size()) {
        break;
      }
    }

    assertThat(bodies).isEqualTo(expectedBodies);
  }

  @Test
  void highTaskRegainsItsPriorityAfterASlowCheckOfItsKey() {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
    script.acquireKeys(List.of("a", "b"));
    enqueueMessages(script, "high", List.of("a", "b", KEY));
    script.enqueueMessages(List.of("", ""));
    String keyRoot = ObjectNames.getRootName(RootId.forKey(script.cluster.getFormat(), KEY));
    long endMillis = script.scheduler.getMillis() + 2_000;
    script.cluster.setStoreRequestFilter(
        (_, request) ->
            !request.names().contains(keyRoot) || script.scheduler.getMillis() > endMillis);

    assertThat(dequeueKeys(script, 1)).containsExactly("");
    script.scheduler.runForMillis(10_000);
    assertThat(dequeueKeys(script, 2)).containsExactly(KEY, "");
  }

  /** The checks of the held keys use up the time for which other priorities wait. */
  @Test
  void highTaskPrecedesALowerPriorityAfterItsCheckWhileTasksOfHeldKeysArrive() {
    // One message can be on its way, and one has the lower priority's turn.
    assertThat(countOvertakingMessages(/* heldKeyCount= */ 0, /* countStartMillis= */ 0))
        .isLessThanOrEqualTo(2);
    assertThat(countOvertakingMessages(/* heldKeyCount= */ 500, /* countStartMillis= */ 600))
        .isBetween(0, 2);
  }

  /** Counts the normal messages that overtake a high task whose key's check takes under 1 s. */
  private static int countOvertakingMessages(int heldKeyCount, int countStartMillis) {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
    script.configureQueue(QueueSettings.newBuilder().setMaxInFlight(1_000));
    List<String> keys = IntStream.range(0, heldKeyCount).mapToObj(index -> KEY + index).toList();
    script.acquireKeys(Stream.concat(keys.stream(), Stream.of("a", "b")).toList());
    enqueueMessages(script, "normal", Collections.nCopies(1_000, ""));
    List<ByteString> bodies = script.startConsumer();
    for (String key : keys) {
      NewMessage task = script.createMessage(key).toBuilder().setPriority("high").build();
      script.createEnqueue(QUEUE, List.of(task)).start(_ -> {});
      script.scheduler.runForMillis(10);
    }
    String keyRoot = ObjectNames.getRootName(RootId.forKey(script.cluster.getFormat(), KEY));
    long endMillis = script.scheduler.getMillis() + 600;
    script.cluster.setStoreRequestFilter(
        (_, request) ->
            !request.names().contains(keyRoot) || script.scheduler.getMillis() > endMillis);

    ByteString freeBody = enqueueMessages(script, "high", List.of("a", "b", KEY)).getLast();
    script.scheduler.runForMillis(countStartMillis);
    int startIndex = bodies.size();
    script.measureMillisUntil(() -> bodies.contains(freeBody));
    return bodies.indexOf(freeBody) - startIndex;
  }

  @Test
  void unblockedTasksFollowAHigherPriorityOnAFullServer() {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
    // The limit keeps the backlog in one partition.
    script.configureQueue(QueueSettings.newBuilder().setMaxInFlight(1));
    List<String> keys = IntStream.range(0, 200).mapToObj(index -> KEY.repeat(300) + index).toList();
    script.acquireKeys(keys);
    enqueueMessages(script, "low", keys);
    assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(3_000))).isEmpty();
    // A full server admits about 500 deliveries from a reserve.
    int highCount = 800;
    enqueueMessages(script, "high", Collections.nCopies(highCount, ""));
    keys.forEach(key -> script.createRelease(key, 1).start(_ -> {}));
    script.measureMillisUntil(script.clients::isIdle);
    script.cluster.setScenario(script.cluster.getScenario().withStateBytes(100_000));
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(10_000);
    // This loads the partition, which then wakes the keys.
    script.getStatistics();
    script.scheduler.runForMillis(5_000);

    List<String> deliveredKeys = new ArrayList<>();
    script.startConsumer(
        newDequeue(QUEUE),
        deliveries -> {
          deliveredKeys.add(deliveries.getFirst().getKey());
          return script.createAck(QUEUE, deliveries);
        });
    script.measureMillisUntil(() -> deliveredKeys.size() >= highCount);

    int lowCount = deliveredKeys.size() - Collections.frequency(deliveredKeys, "");
    assertThat(lowCount).isLessThanOrEqualTo(highCount / 32);
  }

  private static List<String> dequeueKeys(ScriptedCluster script, int count) {
    return IntStream.range(0, count)
        .mapToObj(_ -> script.dequeueMessages(newDequeue(QUEUE)).getFirst().getKey())
        .toList();
  }

  private static List<ByteString> enqueueBlockedTasks(
      ScriptedCluster script, String priority, int count) {
    List<ByteString> bodies = enqueueMessages(script, priority, Collections.nCopies(count, KEY));
    assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(1_000))).isEmpty();
    return bodies;
  }

  private static List<ByteString> enqueueMessages(
      ScriptedCluster script, String priority, List<String> keys) {
    List<NewMessage> tasks =
        keys.stream()
            .map(key -> script.createMessage(key).toBuilder().setPriority(priority).build())
            .toList();
    script.createEnqueue(QUEUE, tasks).awaitSuccess();
    return tasks.stream().map(NewMessage::getBody).toList();
  }
}
