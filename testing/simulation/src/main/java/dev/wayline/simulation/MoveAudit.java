package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;

import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.DeleteMessagesRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.GetQueueRequest;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.checker.HistoryRecorder;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Races the moves of a backlog with the calls that must account for every message. */
final class MoveAudit {
  private static final String QUEUE = "backlog";
  private static final String UNUSED_ID = "0-999999";
  private static final int MAX_RACE_MILLIS = 300;

  private final VirtualScheduler scheduler;
  private final RandomSource random;
  private final Clients clients;

  MoveAudit(VirtualScheduler scheduler, Clients clients) {
    this.scheduler = scheduler;
    this.random = scheduler.getRandom();
    this.clients = clients;
  }

  /** Lets a queue with a backlog grow, and meanwhile counts, lists and removes its messages. */
  void verifyCountsAndPurge() {
    int messageCount = random.nextInt(4, 30);
    EnqueueRequest.Builder enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE);
    for (int index = 0; index < messageCount; index++) {
      enqueue
          .addMessagesBuilder()
          .setKey("backlog" + index)
          .setBody(clients.createPayload(HistoryRecorder.BODY_ID_BYTES));
    }
    Set<String> ids =
        new LinkedHashSet<>(
            clients.createCall(enqueue).awaitSuccess().getEnqueue().getMessageIdsList());
    var configure =
        ConfigureQueueRequest.newBuilder()
            .setQueue(QUEUE)
            .setSettings(QueueSettings.newBuilder().setPartitions(4));
    clients.createCall(configure).start(_ -> {});
    scheduler.runForMillis(random.drawLogUniform(1, MAX_RACE_MILLIS));

    while (random.nextBoolean()) {
      switch (random.nextInt(3)) {
        case 0 -> verifyListing(ids);
        case 1 -> deleteSomeMessages(ids);
        default -> {}
      }
      verifyReadyCount(ids.size());
    }
    long purgedCount =
        clients
            .createCall(PurgeQueueRequest.newBuilder().setQueue(QUEUE))
            .awaitSuccess()
            .getPurgeQueue()
            .getMessageCount();
    verify(purgedCount == ids.size(), "A purge removed %s of %s messages", purgedCount, ids.size());
    verifyReadyCount(0);
  }

  private void verifyListing(Set<String> expectedIds) {
    Set<String> listedIds = new TreeSet<>();
    MessageOperator.listAllMessages(clients, QUEUE, "ready", random.drawLogUniform(1, 40))
        .forEach(message -> listedIds.add(message.getMessageId()));
    verify(
        listedIds.equals(expectedIds),
        "A listing has %s, but the queue has %s",
        listedIds,
        expectedIds);
  }

  private void deleteSomeMessages(Set<String> ids) {
    List<String> selectedIds = ids.stream().filter(_ -> random.drawBoolean(0.3)).toList();
    var delete =
        DeleteMessagesRequest.newBuilder()
            .setQueue(QUEUE)
            .addAllMessageIds(selectedIds)
            .addMessageIds(UNUSED_ID);
    List<String> deletedIds =
        clients.createCall(delete).awaitSuccess().getDeleteMessages().getMessageIdsList();
    verify(selectedIds.equals(deletedIds), "A deletion removed %s of %s", deletedIds, selectedIds);
    selectedIds.forEach(ids::remove);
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
