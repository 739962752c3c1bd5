package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;

import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.AcquireResponse;
import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.GetClusterTimeRequest;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.GetQueueRequest;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.RedriveQueueRequest;
import dev.wayline.api.v1.ReleaseRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.ResumeQueueRequest;
import dev.wayline.checker.HistoryRecorder;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Verifies, once faults have stopped, that the cluster makes progress and has lost nothing. */
final class Audit {
  private static final long PROGRESS_TIMEOUT_MILLIS = 180_000;
  private static final int MAX_CLEANUP_INTERVAL_COUNT = 10;
  private static final int MAX_HINT_COUNT = 1_000;

  private final VirtualScheduler scheduler;
  private final Cluster cluster;
  private final Clients clients;
  // Either kind of consumer must reach every partition by itself.
  private final boolean namesPartitions;

  Audit(VirtualScheduler scheduler, Cluster cluster, Clients clients) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.clients = clients;
    this.namesPartitions = scheduler.getRandom().nextBoolean();
  }

  /** Waits for the leases that would outlast the other checks' timeouts. */
  void awaitLongLeases(Set<String> keys) {
    long remainingMillis = 0;
    for (String key : keys) {
      Response lease = clients.createCall(GetLeaseRequest.newBuilder().setKey(key)).awaitSuccess();
      remainingMillis = Math.max(remainingMillis, lease.getGetLease().getRemainingMs());
    }
    scheduler.runForMillis(Math.max(0, remainingMillis - Limits.DEFAULT_TTL_MILLIS));
  }

  /** Consumes only {@code queue}: follow-ups must arrive although nobody polls their source. */
  void awaitFollowUps(String queue, Set<ByteString> expectedBodies) {
    Set<ByteString> missingBodies = new LinkedHashSet<>(expectedBodies);
    long deadlineMillis = scheduler.getMillis() + PROGRESS_TIMEOUT_MILLIS;
    while (!missingBodies.isEmpty()) {
      verify(
          scheduler.getMillis() < deadlineMillis,
          "No progress: follow-up %s does not arrive while its source queue has no consumer",
          missingBodies.iterator().next().substring(0, 8).toStringUtf8());
      consumeMessages(queue, 10_000).forEach(missingBodies::remove);
    }
  }

  /** Consumes until two passes in a row find nothing, because a follow-up can elude one pass. */
  void drainQueues(List<String> queues) {
    // Creates deleted queues again, so that the tasks that their purges left can be counted.
    for (String queue : queues) {
      var settings = QueueSettings.newBuilder().setOrderedByKey(false).setMaxInFlight(0);
      var configure = ConfigureQueueRequest.newBuilder().setQueue(queue).setSettings(settings);
      if (clients.createCall(configure).awaitSuccess().getConfigureQueue().hasPauseReason()) {
        clients.createCall(ResumeQueueRequest.newBuilder().setQueue(queue)).awaitSuccess();
      }
    }
    long progressMillis = scheduler.getMillis();
    for (int emptyPassCount = 0; emptyPassCount < 2; emptyPassCount++) {
      for (String queue : queues) {
        for (var status = getQueue(queue); countMessages(status) > 0; status = getQueue(queue)) {
          emptyPassCount = -1;
          if (consumePartitions(status)) {
            progressMillis = scheduler.getMillis();
          }
          verify(
              scheduler.getMillis() - progressMillis < PROGRESS_TIMEOUT_MILLIS,
              "No progress: the queue does not drain: %s",
              status);
        }
      }
    }
  }

  /** Verifies that a release wakes a consumer whose only task waits for that key. */
  void awaitWakeUp(String queue, String key) {
    var acquire = AcquireRequest.newBuilder().setKey(key).setWaitMs(Limits.MAX_WAIT_MILLIS);
    long token = clients.createCall(acquire).awaitSuccess().getAcquire().getToken();
    ByteString body = clients.createPayload(HistoryRecorder.BODY_ID_BYTES);
    EnqueueRequest.Builder enqueue = EnqueueRequest.newBuilder().setQueue(queue).setPartition(0);
    enqueue.addMessagesBuilder().setKey(key).setBody(body);
    var release = ReleaseRequest.newBuilder().setKey(key).setToken(token);
    scheduler.scheduleMillis(500, () -> clients.createCall(enqueue).start(_ -> {}));
    scheduler.scheduleMillis(
        scheduler.getRandom().nextInt(1_000), () -> clients.createCall(release).start(_ -> {}));
    verify(
        consumeMessages(queue, 5_000).contains(body),
        "No progress: a waiting consumer of %s did not get the task of the released key %s",
        queue,
        key);
  }

  /** Verifies that a purge ends the poll on the key of a blocked task. */
  void verifyPurgeEndsWatch(String queue, String key) {
    var acquire = AcquireRequest.newBuilder().setKey(key).setWaitMs(Limits.MAX_WAIT_MILLIS);
    long token = clients.createCall(acquire).awaitSuccess().getAcquire().getToken();
    EnqueueRequest.Builder enqueue = EnqueueRequest.newBuilder().setQueue(queue).setPartition(0);
    enqueue
        .addMessagesBuilder()
        .setKey(key)
        .setBody(clients.createPayload(HistoryRecorder.BODY_ID_BYTES));
    clients.createCall(enqueue).awaitSuccess();
    verify(consumeMessages(queue, 500).isEmpty(), "A task of the held key %s was delivered", key);
    clients.createCall(PurgeQueueRequest.newBuilder().setQueue(queue)).awaitSuccess();
    verify(
        !cluster.getNetwork().keyWatches.isWatched(key),
        "The purged queue %s still polls key %s",
        queue,
        key);
    clients.createCall(ReleaseRequest.newBuilder().setKey(key).setToken(token)).awaitSuccess();
  }

  /** Acquires each key, and reads its state. No wrong clock may have locked generated IDs out. */
  void readKeys(List<String> keys) {
    clients.createCall(GetClusterTimeRequest.newBuilder()).awaitSuccess();
    for (String key : keys) {
      var acquire = AcquireRequest.newBuilder().setKey(key).setWaitMs(Limits.MAX_WAIT_MILLIS);
      Supplier<ClientCall> call =
          () -> clients.createCall(acquire).withIdKind(ClientCall.IdKind.GENERATED);
      Response response = call.get().awaitResponse();
      // The first call can meet a root that knows a later time than the servers do.
      if (response.getFailure().hasClusterTimeMs()) {
        response = call.get().awaitResponse();
      }
      verify(response.hasAcquire(), "No progress: acquiring %s failed with %s", key, response);
      AcquireResponse grant = response.getAcquire();
      if (grant.hasState()) {
        clients
            .createCall(GetStateRequest.newBuilder().setKey(key))
            .withStreaming(true)
            .awaitSuccess();
      }
      clients
          .createCall(ReleaseRequest.newBuilder().setKey(key).setToken(grant.getToken()))
          .awaitSuccess();
    }
  }

  void awaitCleanup() {
    long timeoutMillis =
        PROGRESS_TIMEOUT_MILLIS
            + (long) MAX_CLEANUP_INTERVAL_COUNT * cluster.getScenario().cleanupIntervalMillis();
    long deadlineMillis = scheduler.getMillis() + timeoutMillis;
    BucketInvariants bucket = cluster.getBucket();
    for (var orphans = bucket.findOrphans(); !orphans.isEmpty(); orphans = bucket.findOrphans()) {
      verify(scheduler.getMillis() < deadlineMillis, "Orphans remain after cleanup: %s", orphans);
      scheduler.runForMillis(2_000);
    }
    // Background commits keep adding entries, which are deleted seconds later.
    Set<String> entries = bucket.findLogOrphans();
    deadlineMillis = scheduler.getMillis() + timeoutMillis;
    for (; !entries.isEmpty(); entries.retainAll(bucket.findLogOrphans())) {
      verify(scheduler.getMillis() < deadlineMillis, "Orphans remain after cleanup: %s", entries);
      scheduler.runForMillis(2_000);
    }
  }

  /** Dequeues from partition 0 or where its hints lead, acknowledges, and returns the bodies. */
  List<ByteString> consumeMessages(String queue, int waitMillis) {
    return consumeMessages(
        DequeueRequest.newBuilder().setQueue(queue).setPartition(0).setWaitMs(waitMillis));
  }

  private List<ByteString> consumeMessages(DequeueRequest.Builder dequeue) {
    String queue = dequeue.getQueue();
    DequeueResponse result =
        clients.createCall(dequeue.setMaxMessages(100)).awaitSuccess().getDequeue();
    for (int hintCount = 0; dequeue.hasPartition() && result.hasHintPartition(); hintCount++) {
      verify(hintCount < MAX_HINT_COUNT, "No progress: the hints of %s form a cycle", queue);
      dequeue.setPartition(result.getHintPartition());
      result = clients.createCall(dequeue).awaitSuccess().getDequeue();
    }
    List<Delivery> deliveries = result.getMessagesList();
    if (!deliveries.isEmpty()) {
      AckRequest.Builder ack = AckRequest.newBuilder().setQueue(queue);
      deliveries.forEach(delivery -> ack.addReceipts(delivery.getReceipt()));
      clients.createCall(ack).withDeliveries(deliveries).awaitSuccess();
    }
    return deliveries.stream().map(Delivery::getBody).toList();
  }

  private boolean consumePartitions(GetQueueResponse status) {
    String queue = status.getQueue();
    if (status.getDeadCount() > 0) {
      redriveDeadLetters(queue, status.getDeadCount());
    }
    boolean hasConsumed = false;
    DequeueRequest.Builder dequeue = DequeueRequest.newBuilder().setQueue(queue).setWaitMs(2_000);
    if (namesPartitions) {
      dequeue.setPartition(0);
    }
    while (!consumeMessages(dequeue).isEmpty()) {
      hasConsumed = true;
    }
    return hasConsumed;
  }

  private void redriveDeadLetters(String queue, long minCount) {
    RedriveQueueRequest.Builder redrive = RedriveQueueRequest.newBuilder().setQueue(queue);
    if (minCount < Limits.MAX_MESSAGE_PAGE_SIZE / 2 && scheduler.getRandom().nextBoolean()) {
      MessageOperator.listAllMessages(clients, queue, "dead", 7)
          .forEach(message -> redrive.addMessageIds(message.getMessageId()));
      verify(
          redrive.getMessageIdsCount() > 0, "A listing has none of the dead letters of %s", queue);
    }
    long count = clients.createCall(redrive).awaitSuccess().getRedriveQueue().getMessageCount();
    verify(
        count >= Math.max(minCount, redrive.getMessageIdsCount()),
        "%s redrove %s of at least %s dead letters",
        redrive,
        count,
        minCount);
  }

  private GetQueueResponse getQueue(String queue) {
    return clients
        .createCall(GetQueueRequest.newBuilder().setQueue(queue))
        .awaitSuccess()
        .getGetQueue();
  }

  private static long countMessages(GetQueueResponse status) {
    return status.getReadyCount()
        + status.getInFlightCount()
        + status.getDelayedCount()
        + status.getDeadCount()
        + status.getOutgoingCount();
  }
}
