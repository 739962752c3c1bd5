package dev.wayline.integration.faults;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static dev.wayline.integration.support.Requests.LONG_TTL_MILLIS;
import static dev.wayline.integration.support.Requests.createAck;
import static dev.wayline.integration.support.Requests.createAcquire;
import static dev.wayline.integration.support.Requests.createComplete;
import static dev.wayline.integration.support.Requests.createDequeue;
import static dev.wayline.integration.support.Requests.createEnqueue;
import static dev.wayline.integration.support.Requests.createExtend;
import static dev.wayline.integration.support.Requests.createGetLease;
import static dev.wayline.integration.support.Requests.createGetQueue;
import static dev.wayline.integration.support.Requests.createGetState;
import static dev.wayline.integration.support.Requests.createNack;
import static dev.wayline.integration.support.Requests.createPutState;
import static dev.wayline.integration.support.Requests.createRelease;
import static dev.wayline.integration.support.Requests.setRequestIdIfAbsent;
import static dev.wayline.integration.support.Requests.setSequence;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.DeleteStateRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetLeaseResponse;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.KeyDescription;
import dev.wayline.api.v1.ListKeysRequest;
import dev.wayline.api.v1.ListKeysResponse;
import dev.wayline.api.v1.ListQueuesRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.QueueDescription;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.RedriveQueueRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.State;
import dev.wayline.cluster.LocalCluster;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.integration.support.Waits;
import dev.wayline.simulator.model.WriteRule;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Writes and verifies a bucket with every stored structure. The buckets of earlier releases have
 * this content, so its names, values and request IDs must not change.
 *
 * <p>A root's logical clock stops while no server runs, so leases and request records do not expire
 * in an archive. The verification sends some requests again, and expects their first results.
 */
record SampleBucket(LocalCluster cluster, TestClient client) {
  /** In the future, so that the delayed message is not due when a server starts. */
  private static final Instant WALL_TIME = Instant.parse("2100-01-01T00:00:00Z");

  private static final int DELAY_MILLIS = 86_400_000;
  private static final int KEY_COUNT = 24;
  private static final int BATCH_SIZE = 100;
  private static final int ACKNOWLEDGED_COUNT = 5;
  private static final String LARGE_VALUE = "two chunks ".repeat(500_000);
  private static final List<String> BODIES =
      IntStream.range(0, 1000).mapToObj(index -> "message " + index + ".".repeat(200)).toList();
  private static final QueueSettings SETTINGS =
      QueueSettings.newBuilder().setPartitions(2).setMaxAttempts(1).build();

  /** Each names a queue with one task, and the task's key. */
  private static final List<String> TASK_NAMES =
      List.of("queued", "running", "completed", "handed-over", "relayed");

  void writeContent() {
    setWallTime(WALL_TIME);
    writeKeys();
    writeMessages();
    writeTasks();
    Waits.pollUntil(
        () -> cluster.getStore().listObjects(""),
        objects -> objects.stream().noneMatch(object -> object.name().contains("/probe/")));
  }

  void verifyContent() {
    verifyKeyListing();
    verifyKeys();
    verifyMessages();
    verifyTasks();
    var list = Request.newBuilder().setListQueues(ListQueuesRequest.getDefaultInstance());
    assertThat(client.runRequest(list.build()).getListQueues().getQueuesList())
        .map(QueueDescription::getQueue)
        .hasSize(4 + 2 * TASK_NAMES.size())
        .contains("ready", "in-flight", "delayed", "dead")
        .containsAll(TASK_NAMES);
  }

  /** Verifies what a restore keeps. It fences the earlier leases, and raises new tokens. */
  void verifyRestoredContent() {
    client.assertRefused(createAcquire("held"), FailureCode.LEASE_HELD);
    assertState("large", LARGE_VALUE);
    for (int index = 0; index < KEY_COUNT; index++) {
      String key = "größe/" + index;
      assertState(key, key.repeat(4000));
      assertThat(client.acquireToken(key)).isGreaterThan(1L << 40);
    }
    assertThat(getQueue("ready").getReadyCount()).isEqualTo(BODIES.size());
    assertThat(getQueue("dead").getDeadCount()).isEqualTo(1);
    assertThat(getQueue("delayed").getDelayedCount()).isEqualTo(1);
    for (String name : List.of("completed", "handed-over", "relayed")) {
      assertState(name, "checkpoint of " + name);
      Waits.pollUntil(
          () -> getQueue(name), queue -> queue.getInFlightCount() + queue.getOutgoingCount() == 0);
      assertOnlyMessage("after-" + name, "follow-up of " + name);
    }
  }

  private void writeKeys() {
    writeHeldKey();
    client.runRequest(createPutState("large", client.acquireToken("large"), LARGE_VALUE));
    client.runRequest(createPutState("deleted", client.acquireToken("deleted"), "value"));
    var delete =
        DeleteStateRequest.newBuilder()
            .setKey("deleted")
            .setToken(client.readToken("deleted"))
            .setSequence(2);
    client.runRequest(Request.newBuilder().setDeleteState(delete).build());
    for (int index = 0; index < KEY_COUNT; index++) {
      String key = "größe/" + index;
      client.runRequest(createPutState(key, client.acquireToken(key), key.repeat(4000)));
      client.runRequest(createRelease(key, client.readToken(key)));
    }
  }

  private void writeHeldKey() {
    Request.Builder acquire = createAcquire("held").toBuilder();
    acquire.getAcquireBuilder().setOwner("holder");
    long token = runRequest(acquire.build(), "acquire").getAcquire().getToken();
    assertThat(token).isPositive().isEqualTo(client.readToken("held"));
    assertThat(runRequest(createPutState("held", token, "small"), "put").getPutState().getVersion())
        .isEqualTo(1);
  }

  /** Precedes the acquisitions, which would add a name that the one-time scan has missed. */
  private void verifyKeyListing() {
    Request list = Request.newBuilder().setListKeys(ListKeysRequest.getDefaultInstance()).build();
    ListKeysResponse page =
        Waits.pollUntil(() -> client.runRequest(list).getListKeys(), keys -> !keys.getIncomplete());
    List<String> expectedKeys = new ArrayList<>(List.of("held", "large", "deleted"));
    IntStream.range(0, KEY_COUNT).forEach(index -> expectedKeys.add("größe/" + index));
    expectedKeys.addAll(TASK_NAMES);
    expectedKeys.remove("queued");
    assertThat(page.getKeysList())
        .map(KeyDescription::getKey)
        .containsExactlyInAnyOrderElementsOf(expectedKeys);
  }

  private void verifyKeys() {
    GetLeaseResponse lease = client.runRequest(createGetLease("held")).getGetLease();
    assertThat(lease.getOwner()).isEqualTo("holder");
    assertThat(lease.getRemainingMs()).isBetween(LONG_TTL_MILLIS / 2, LONG_TTL_MILLIS);
    client.assertRefused(createAcquire("held"), FailureCode.LEASE_HELD);
    assertState("held", "small");
    writeHeldKey();
    verifyRequestIdsOfHeldKey();

    assertState("large", LARGE_VALUE);
    client.assertRefused(createGetState("deleted"), FailureCode.NOT_FOUND);
    Request put = setSequence(createPutState("deleted", client.readToken("deleted"), "new"), 3);
    assertThat(client.runRequest(put).getPutState().getVersion()).isEqualTo(3);
    for (int index = 0; index < KEY_COUNT; index++) {
      String key = "größe/" + index;
      assertState(key, key.repeat(4000));
      assertTokenRises(key);
    }
  }

  private void assertTokenRises(String key) {
    long storedToken = client.readToken(key);
    assertThat(storedToken).isPositive().isLessThan(client.acquireToken(key));
  }

  /** Reuses the IDs of {@link #writeHeldKey}. A retry may change the conditions of a write. */
  private void verifyRequestIdsOfHeldKey() {
    long token = client.readToken("held");
    Request.Builder retry = createPutState("held", token, "small").toBuilder();
    retry.getPutStateBuilder().setExpectedVersion(1).setMaxVersion(1);
    assertThat(runRequest(retry.build(), "put").getPutState().getVersion()).isEqualTo(1);
    Request.Builder otherAcquire = createAcquire("held").toBuilder();
    otherAcquire.getAcquireBuilder().setOwner("other");
    client.assertRefused(
        setRequestIdIfAbsent(otherAcquire.build(), "acquire"), FailureCode.REQUEST_ID_CONFLICT);
    client.assertRefused(
        setRequestIdIfAbsent(createPutState("held", token, "x"), "put"),
        FailureCode.REQUEST_ID_CONFLICT);
  }

  private void writeMessages() {
    enqueueBodies("ready");
    client.runRequest(createNack("ready", client.receiveMessage("ready", LONG_TTL_MILLIS)));

    enqueueBodies("in-flight");
    List<Delivery> deliveries = dequeueBodies();
    // These commits split all batches but the last and move their rows to a segment, and the
    // acknowledgements add tombstones.
    for (int index = 0; index < deliveries.size() - BATCH_SIZE / 2; index += BATCH_SIZE / 2) {
      client.runRequest(createExtend("in-flight", deliveries.get(index), LONG_TTL_MILLIS));
    }
    deliveries
        .subList(0, ACKNOWLEDGED_COUNT)
        .forEach(delivery -> client.runRequest(createAck("in-flight", delivery)));

    var delayed = NewMessage.newBuilder().setBody(copyFromUtf8("late")).setDelayMs(DELAY_MILLIS);
    client.runRequest(createEnqueue("delayed", delayed));

    var configure = ConfigureQueueRequest.newBuilder().setQueue("dead").setSettings(SETTINGS);
    client.runRequest(Request.newBuilder().setConfigureQueue(configure).build());
    client.runRequest(createEnqueue("dead", "failed"));
    client.runRequest(createNack("dead", client.receiveMessage("dead", LONG_TTL_MILLIS)));
  }

  private void enqueueBodies(String queue) {
    for (List<String> batch : Lists.partition(BODIES, BATCH_SIZE)) {
      runRequest(
          createEnqueue(queue, Lists.transform(batch, ByteString::copyFromUtf8)), batch.getFirst());
    }
  }

  private List<Delivery> dequeueBodies() {
    Request dequeue = createDequeue("in-flight", BATCH_SIZE / 2, LONG_TTL_MILLIS, 0);
    return IntStream.range(0, 2 * BODIES.size() / BATCH_SIZE)
        .mapToObj(index -> runRequest(dequeue, "dequeue " + index).getDequeue().getMessagesList())
        .flatMap(List::stream)
        .toList();
  }

  private void verifyMessages() {
    assertThat(getQueue("ready").getReadyCount()).isEqualTo(BODIES.size());
    enqueueBodies("ready");
    client.assertRefused(
        setRequestIdIfAbsent(createEnqueue("ready", "other"), BODIES.getFirst()),
        FailureCode.REQUEST_ID_CONFLICT);
    client.assertRefused(
        setRequestIdIfAbsent(createDequeue("in-flight", 1, LONG_TTL_MILLIS, 0), "dequeue 0"),
        FailureCode.REQUEST_ID_CONFLICT);
    List<Delivery> ready = new ArrayList<>();
    while (getQueue("ready").getReadyCount() > 0) {
      Request dequeue = createDequeue("ready", BODIES.size(), LONG_TTL_MILLIS, 60_000);
      assertThat(ready.addAll(client.runRequest(dequeue).getDequeue().getMessagesList())).isTrue();
    }
    assertThat(ready)
        .map(delivery -> delivery.getBody().toStringUtf8())
        .containsExactlyInAnyOrderElementsOf(BODIES);

    assertThat(getQueue("in-flight").getInFlightCount())
        .isEqualTo(BODIES.size() - ACKNOWLEDGED_COUNT);
    assertThat(client.drainQueue("in-flight")).isEmpty();
    List<Delivery> deliveries = dequeueBodies();
    assertThat(deliveries)
        .map(delivery -> delivery.getBody().toStringUtf8())
        .isEqualTo(BODIES.subList(ACKNOWLEDGED_COUNT, BODIES.size()));
    client.runRequest(createAck("in-flight", deliveries.getFirst()));

    assertThat(getQueue("dead").getSettings()).isEqualTo(SETTINGS);
    assertThat(getQueue("dead").getDeadCount()).isEqualTo(1);
    var redrive = RedriveQueueRequest.newBuilder().setQueue("dead");
    client.runRequest(Request.newBuilder().setRedriveQueue(redrive).build());
    assertOnlyMessage("dead", "failed");

    assertThat(getQueue("delayed").getDelayedCount()).isEqualTo(1);
    assertThat(client.drainQueue("delayed")).isEmpty();
    setWallTime(WALL_TIME.plusMillis(2L * DELAY_MILLIS));
    assertOnlyMessage("delayed", "late");
  }

  private void writeTasks() {
    // In `packed`, partition 0 shares the shard of the key with its queue's name, which stores no
    // result.
    var configure = ConfigureQueueRequest.newBuilder().setQueue("completed").setSettings(SETTINGS);
    client.runRequest(Request.newBuilder().setConfigureQueue(configure).build());
    for (String name : TASK_NAMES) {
      Request.Builder enqueue =
          createEnqueue(name, NewMessage.newBuilder().setKey(name)).toBuilder();
      enqueue.getEnqueueBuilder().setPartition(name.equals("completed") ? 1 : 0);
      client.runRequest(enqueue.build());
    }
    stageCheckpoint(receiveTask("running"));

    completeTask(receiveTask("relayed"));
    Waits.pollUntil(() -> getQueue("after-relayed"), queue -> queue.getReadyCount() == 1);

    Delivery task = receiveTask("completed");
    dropWrites("after-handed-over", 0);
    completeTask(receiveTask("handed-over"));
    Waits.pollUntil(() -> getQueue("handed-over"), queue -> queue.getOutgoingCount() == 1);

    dropWrites("completed", 1);
    completeTask(task);
  }

  private void verifyTasks() {
    assertThat(getQueue("running").getInFlightCount()).isEqualTo(1);
    client.assertRefused(createAcquire("running"), FailureCode.LEASE_HELD);
    completeTask(receiveTask("running"));
    completeTask(receiveTask("queued"));
    for (String name : TASK_NAMES) {
      assertState(name, "checkpoint of " + name);
      Waits.pollUntil(
          () -> getQueue(name),
          queue ->
              queue.getReadyCount() + queue.getInFlightCount() + queue.getOutgoingCount() == 0);
      assertOnlyMessage("after-" + name, "follow-up of " + name);
      assertTokenRises(name);
    }
  }

  private Delivery receiveTask(String queue) {
    return runRequest(createDequeue(queue, 1, LONG_TTL_MILLIS, 60_000), "dequeue")
        .getDequeue()
        .getMessages(0);
  }

  private String stageCheckpoint(Delivery task) {
    Request.Builder put =
        createPutState(task.getKey(), task.getToken(), "checkpoint of " + task.getKey())
            .toBuilder();
    put.getPutStateBuilder().setStage(true);
    return runRequest(put.build(), "stage").getPutState().getStagedState();
  }

  private void completeTask(Delivery task) {
    String name = task.getKey();
    Request.Builder request = createComplete(name, task, "after-" + name).toBuilder();
    CompleteRequest.Builder complete = request.getCompleteBuilder();
    complete.setStagedState(stageCheckpoint(task));
    complete.getFollowUpsBuilder(0).setBody(copyFromUtf8("follow-up of " + name));
    client.runRequest(request.build());
  }

  private void dropWrites(String queue, int partitionIndex) {
    String rootName =
        ObjectNames.getRootName(
            new BucketReader(cluster.getStore()).getPartitionRoot(queue, partitionIndex));
    // Without logs, the other shards continue by CAS.
    String pattern = rootName + "|/log/";
    cluster.getStore().addWriteRule(WriteRule.of(WriteRule.Action.DROP_REQUEST, pattern));
  }

  private void setWallTime(Instant time) {
    cluster.restartWithClockOffset(Duration.between(Instant.now(), time));
  }

  private Response runRequest(Request request, String requestId) {
    return client.runRequest(setRequestIdIfAbsent(request, requestId));
  }

  private GetQueueResponse getQueue(String queue) {
    return client.runRequest(createGetQueue(queue)).getGetQueue();
  }

  private void assertState(String key, String expectedText) {
    State state = client.readState(key);
    assertThat(state.getVersion()).as("the version of %s", key).isEqualTo(1);
    assertThat(state.getData().equals(copyFromUtf8(expectedText)))
        .as("the data of %s", key)
        .isTrue();
  }

  private void assertOnlyMessage(String queue, String expectedBody) {
    assertThat(client.receiveMessage(queue, LONG_TTL_MILLIS).getBody().toStringUtf8())
        .isEqualTo(expectedBody);
    assertThat(getQueue(queue).getReadyCount()).isZero();
  }
}
