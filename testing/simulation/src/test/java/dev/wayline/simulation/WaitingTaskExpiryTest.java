package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.CreateGroupRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.QueueEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** No key expires while a task has it, wherever that task waits. */
@ParameterizedClass
@EnumSource(Layout.class)
final class WaitingTaskExpiryTest {
  private static final int RETENTION_MILLIS = 10_000;
  private static final String OTHER_QUEUE = "other";

  private final ScriptedCluster scripted;
  private final ScriptedKeys keys;
  private final Cluster cluster;

  WaitingTaskExpiryTest(Layout layout) {
    scripted = new ScriptedCluster(layout);
    keys = new ScriptedKeys(scripted);
    cluster = scripted.cluster;
    keys.putPolicy("k", 0, RETENTION_MILLIS);
  }

  @Test
  void tasksKeepTheirKeysUntilAPurge() {
    List<String> names = List.of("k/dead", "k/delayed", "k/queued", "k/retried");
    names.forEach(key -> keys.writeState(key, 100));
    keys.writeState("k/idle", 100);
    scripted.configureQueue(QueueSettings.newBuilder().setMaxAttempts(2));
    scripted.enqueueMessage("k/dead");
    scripted.createNack(dequeueTask(), 0).awaitSuccess();
    scripted.createNack(dequeueTask(), 0).awaitSuccess();
    scripted.enqueueMessage("k/retried");
    scripted.createNack(dequeueTask(), 600_000).awaitSuccess();
    NewMessage delayed =
        scripted.createMessage("k/delayed").toBuilder().setDelayMs(600_000).build();
    scripted.createEnqueue(QUEUE, List.of(delayed)).awaitSuccess();
    // The batch is large enough to leave its root object.
    scripted.enqueueMessages(
        IntStream.range(0, 5_000).mapToObj(index -> index == 4_000 ? "k/queued" : "").toList());
    keys.restartServers();

    scripted.scheduler.runForMillis(4 * RETENTION_MILLIS);
    assertThat(scripted.getStatistics().getDeadCount()).isEqualTo(1);
    assertThat(keys.listKeys()).isEqualTo(names).allMatch(keys::hasState);

    keys.awaitSuccess(PurgeQueueRequest.newBuilder().setQueue(QUEUE));
    scripted.scheduler.runForMillis(3 * RETENTION_MILLIS);
    assertThat(keys.listKeys()).isEmpty();
  }

  @Test
  void followUpOfAnOpenGroupKeepsItsKey() {
    keys.writeState("k/report", 100);
    keys.writeState("k/idle", 100);
    keys.awaitSuccess(
        CreateGroupRequest.newBuilder().setGroup("g").addFollowUps(createFollowUp("k/report")));

    scripted.scheduler.runForMillis(4 * RETENTION_MILLIS);
    assertThat(keys.listKeys()).containsExactly("k/report");
  }

  @Test
  void followUpInATaskResultKeepsItsKey() {
    keys.writeState("k/next", 100);
    keys.writeState("k/idle", 100);
    scripted.enqueueMessage(findKeyInAnotherRoot());
    Delivery task = dequeueTask();
    cluster.getNetwork().setResultTransferDelayMillis(10 * RETENTION_MILLIS);
    completeTask(task, "k/next");

    scripted.scheduler.runForMillis(4 * RETENTION_MILLIS);
    assertThat(scripted.getStatistics().getInFlightCount()).isEqualTo(1);
    assertThat(keys.listKeys()).contains("k/next").doesNotContain("k/idle");
  }

  @Test
  void noKeyExpiresWhileAPartitionCannotConfirmItsAnswer() {
    keys.writeState("k/idle", 100);
    scripted.enqueueMessage("");
    String partitionName = ObjectNames.getRootName(getPartitionRoot(QUEUE));
    cluster.setStoreRequestFilter((_, request) -> !request.names().contains(partitionName));
    scripted.scheduler.runForMillis(4 * RETENTION_MILLIS);
    assertThat(keys.hasState("k/idle")).isTrue();

    cluster.setStoreRequestFilter((_, _) -> true);
    scripted.scheduler.runForMillis(6 * RETENTION_MILLIS);
    assertThat(keys.hasState("k/idle")).isFalse();
  }

  /** The enqueues are 20 ms apart and span the pass, so some follow the partition's answer. */
  @Test
  void stateThatIsReadAfterAnEnqueueStays() {
    List<String> names = IntStream.range(0, 200).mapToObj(index -> "k/" + index).toList();
    keys.putPolicy("k", 0, 0);
    names.forEach(key -> keys.writeState(key, 100));
    scripted.enqueueMessage("");
    scripted.scheduler.runForMillis(RETENTION_MILLIS);
    keys.putPolicy("k", 0, RETENTION_MILLIS);
    scripted.scheduler.runForMillis(RETENTION_MILLIS - 1_000);

    List<String> readKeys = new ArrayList<>();
    for (String key : names) {
      ClientCall read = scripted.clients.createCall(GetStateRequest.newBuilder().setKey(key));
      scripted
          .createEnqueue(QUEUE, List.of(scripted.createMessage(key)))
          .start(
              _ ->
                  read.start(
                      response -> {
                        if (response.hasGetState()) {
                          readKeys.add(key);
                        }
                      }));
      scripted.scheduler.runForMillis(20);
    }

    scripted.scheduler.runForMillis(2 * RETENTION_MILLIS);
    assertThat(readKeys).isNotEmpty().hasSizeLessThan(names.size()).allMatch(keys::hasState);
  }

  @Test
  void keyThatIsReadConstantlyExpires() {
    keys.writeState("k/polled", 100);
    long deadlineMillis = scripted.scheduler.getMillis() + 2 * RETENTION_MILLIS;
    while (keys.hasState("k/polled")) {
      assertThat(scripted.scheduler.getMillis()).isLessThan(deadlineMillis);
    }
  }

  private Delivery dequeueTask() {
    return scripted.dequeueMessages(ScriptedCluster.newDequeue(QUEUE)).getFirst();
  }

  private FollowUp.Builder createFollowUp(String key) {
    return FollowUp.newBuilder()
        .setQueue(OTHER_QUEUE)
        .setKey(key)
        .setBody(scripted.clients.createPayload(100));
  }

  private void completeTask(Delivery task, String followUpKey) {
    var complete = CompleteRequest.newBuilder().setQueue(QUEUE).setReceipt(task.getReceipt());
    scripted
        .clients
        .createCall(complete.addFollowUps(createFollowUp(followUpKey)))
        .withDeliveries(List.of(task))
        .awaitSuccess();
  }

  /** Returns a key whose root is not that of the queue's partition. */
  private String findKeyInAnotherRoot() {
    return IntStream.range(0, 100)
        .mapToObj(index -> "source/" + index)
        .filter(key -> !RootId.forKey(cluster.getFormat(), key).equals(getPartitionRoot(QUEUE)))
        .findFirst()
        .orElseThrow();
  }

  private RootId getPartitionRoot(String queue) {
    return QueueRoutes.of(cluster.getFormat(), QueueEntry.newBuilder().setName(queue).build())
        .getRoot(0);
  }
}
