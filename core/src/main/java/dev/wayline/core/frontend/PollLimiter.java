package dev.wayline.core.frontend;

import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.Response;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.proto.Command;
import dev.wayline.core.queue.HeldPollCounts;
import dev.wayline.core.runtime.CommandSender;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.IntSupplier;

/**
 * Limits the long polls that one loop has open on one partition. The others wait here, in order.
 * All consumers of a new queue start at partition 0, whose loop cannot take 300,000 calls at once.
 */
final class PollLimiter {
  /** Clients call the owner of any later partition, so its polls pass through few loops. */
  private final int minRoutedLimit;

  private final Storage storage;
  private final CommandSender sender;

  private final IntSupplier maxOpenCount;
  private final Map<PartitionId, PartitionPolls> partitions = new HashMap<>();

  /** A dequeue that has not been sent. */
  interface Poll {
    /** Sends the dequeue, and runs {@code onEnd} when it has its reply. */
    void sendDequeue(Runnable onEnd);

    /** Returns whether it has answered the consumer with another partition to poll. */
    boolean tryRedirect();
  }

  private record PartitionId(String queue, int index) {}

  private static final class PartitionPolls {
    final SequencedSet<Poll> waiting = new LinkedHashSet<>();
    int openCount;
    boolean isReporting;
  }

  PollLimiter(Storage storage, CommandSender sender, IntSupplier maxOpenCount, int minRoutedLimit) {
    this.storage = storage;
    this.sender = sender;
    this.minRoutedLimit = minRoutedLimit;
    this.maxOpenCount = maxOpenCount;
  }

  void submitPoll(Attempt attempt, QueueRoutes queue, int index, Poll poll) {
    PartitionId id = new PartitionId(queue.entry().getName(), index);
    PartitionPolls polls = partitions.computeIfAbsent(id, _ -> new PartitionPolls());
    // A retry may have deliveries to replay.
    if (polls.openCount < getLimit(id) || !attempt.isFirstLongPoll()) {
      polls.openCount++;
      poll.sendDequeue(() -> sendNextPoll(id, polls));
    } else if (!poll.tryRedirect()) {
      polls.waiting.add(poll);
      if (!polls.isReporting && storage.featureLevel().isActive(FeatureLevel.RELEASE_0_3)) {
        scheduleReport(queue, index, polls, storage.loop().getRandom().nextLong());
      }
      attempt.awaitWaitEnd(
          () -> {
            polls.waiting.remove(poll);
            attempt.sendResponse(
                Response.newBuilder().setDequeue(DequeueResponse.getDefaultInstance()));
          });
    }
  }

  /** Reports the waiting polls for {@code consumer_count}, until their number is 0. */
  private void scheduleReport(QueueRoutes queue, int index, PartitionPolls polls, long senderId) {
    polls.isReporting = true;
    Runnable sendReport =
        () -> {
          Command.HeldPolls.Builder report =
              Command.HeldPolls.newBuilder()
                  .setSenderId(senderId)
                  .setPollCount(polls.waiting.size());
          sender.sendCommand(
              queue.getRoot(index),
              Command.newBuilder().setQueue(queue.entry()).setReportHeldPolls(report),
              _ -> {});
          polls.isReporting = false;
          if (!polls.waiting.isEmpty()) {
            scheduleReport(queue, index, polls, senderId);
          }
        };
    storage.loop().schedule(HeldPollCounts.REPORT_INTERVAL_MILLIS, sendReport);
  }

  private int getLimit(PartitionId id) {
    return Math.max(maxOpenCount.getAsInt(), id.index == 0 ? 0 : minRoutedLimit);
  }

  private void sendNextPoll(PartitionId id, PartitionPolls polls) {
    while (!polls.waiting.isEmpty()) {
      if (polls.waiting.getFirst().tryRedirect()) {
        polls.waiting.removeFirst();
      } else if (polls.openCount > getLimit(id)) {
        break;
      } else {
        polls.waiting.removeFirst().sendDequeue(() -> sendNextPoll(id, polls));
        return;
      }
    }
    if (--polls.openCount == 0) {
      partitions.remove(id);
    }
  }
}
