package dev.wayline.core.frontend;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.proto.QueueEntry;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * Limits one loop's open enqueues that state a partition count of 1, or an outdated one. If they
 * all timed out on a saturated partition, no producer would ever learn that the queue has grown.
 */
final class EnqueueLimiter {
  private final IntSupplier maxOpenCount;
  private final Multiset<String> openCounts = HashMultiset.create();

  EnqueueLimiter(IntSupplier maxOpenCount) {
    this.maxOpenCount = maxOpenCount;
  }

  /** Refuses the attempt, or passes {@code send} a function to run when it has its reply. */
  void submitEnqueue(Attempt attempt, QueueEntry queue, int statedCount, Consumer<Runnable> send) {
    String name = queue.getName();
    if (statedCount <= 0 || statedCount >= Math.max(2, queue.getPartitionCount())) {
      send.accept(() -> {});
    } else if (openCounts.count(name) < maxOpenCount.getAsInt()) {
      openCounts.add(name);
      send.accept(() -> openCounts.remove(name));
    } else {
      String message =
          "Queue \""
              + name
              + "\" has too many open enqueues with partition_count "
              + statedCount
              + "; retry";
      attempt.sendFailure(
          Failures.create(FailureCode.OVERLOADED, message).toBuilder()
              .setPartitionCount(queue.getPartitionCount())
              .build());
    }
  }
}
