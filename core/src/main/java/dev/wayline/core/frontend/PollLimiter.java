package dev.wayline.core.frontend;

import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.Response;
import dev.wayline.core.catalog.QueueRoutes;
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
  }

  PollLimiter(IntSupplier maxOpenCount, int minRoutedLimit) {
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
      attempt.awaitWaitEnd(
          () -> {
            polls.waiting.remove(poll);
            attempt.sendResponse(
                Response.newBuilder().setDequeue(DequeueResponse.getDefaultInstance()));
          });
    }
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
