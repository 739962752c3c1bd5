package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;

import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.GetQueueRequest;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.checker.HistoryRecorder;

/** Races the moves of a backlog with the calls that must account for every message. */
final class MoveAudit {
  private static final String QUEUE = "backlog";
  private static final int MAX_RACE_MILLIS = 300;

  private final VirtualScheduler scheduler;
  private final RandomSource random;
  private final Clients clients;

  MoveAudit(VirtualScheduler scheduler, Clients clients) {
    this.scheduler = scheduler;
    this.random = scheduler.getRandom();
    this.clients = clients;
  }

  /** Lets a queue with a backlog grow, and meanwhile counts and then purges it. */
  void verifyCountsAndPurge() {
    int messageCount = random.nextInt(4, 30);
    EnqueueRequest.Builder enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE);
    for (int index = 0; index < messageCount; index++) {
      enqueue
          .addMessagesBuilder()
          .setKey("backlog" + index)
          .setBody(clients.createPayload(HistoryRecorder.BODY_ID_BYTES));
    }
    clients.createCall(enqueue).awaitSuccess();
    var configure =
        ConfigureQueueRequest.newBuilder()
            .setQueue(QUEUE)
            .setSettings(QueueSettings.newBuilder().setPartitions(4));
    clients.createCall(configure).start(_ -> {});
    scheduler.runForMillis(random.drawLogUniform(1, MAX_RACE_MILLIS));

    while (random.nextBoolean()) {
      verifyReadyCount(messageCount);
    }
    long purgedCount =
        clients
            .createCall(PurgeQueueRequest.newBuilder().setQueue(QUEUE))
            .awaitSuccess()
            .getPurgeQueue()
            .getMessageCount();
    verify(
        purgedCount == messageCount,
        "A purge removed %s of %s messages",
        purgedCount,
        messageCount);
    verifyReadyCount(0);
  }

  private void verifyReadyCount(int expectedCount) {
    long readyCount =
        clients
            .createCall(GetQueueRequest.newBuilder().setQueue(QUEUE))
            .awaitSuccess()
            .getGetQueue()
            .getReadyCount();
    verify(
        readyCount == expectedCount,
        "ready_count is %s, but the queue has %s messages",
        readyCount,
        expectedCount);
  }
}
