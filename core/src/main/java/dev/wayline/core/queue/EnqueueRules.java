package dev.wayline.core.queue;

import com.google.common.collect.Iterables;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.NewRun;
import dev.wayline.core.proto.QueueEntry;
import java.util.List;

/**
 * What a partition does with new messages, as pure functions of its stored state. Opening it and
 * writing an item take time, so the {@link Enqueuer} asks again after each.
 */
final class EnqueueRules {
  private EnqueueRules() {}

  /** The next step of an enqueue that has no record. */
  sealed interface Decision {}

  /** Record that the request continues at {@code partitionIndex}. */
  record Redirect(int partitionIndex) implements Decision {}

  /** Get a newer catalog entry, which covers this partition. */
  record Open() implements Decision {}

  /** Store the messages. */
  record Append() implements Decision {}

  static Decision decideEnqueue(
      QueueRoutes routes,
      int partitionIndex,
      long closedVersion,
      boolean isOverloaded,
      Command.Enqueue enqueue) {
    QueueEntry queue = routes.entry();
    // A request that was routed by an old partition count would add to the overload.
    boolean isMovable =
        enqueue.getCommonKey().isEmpty()
            ? enqueue.getIsUnpinned()
            : enqueue.getStatedPartitionCount() < queue.getPartitionCount();
    if (isRetired(queue, partitionIndex) || (isMovable && isOverloaded)) {
      int targetIndex =
          routes.selectIndex(
              queue.getPartitionCount(), enqueue.getSelector(), enqueue.getCommonKey());
      if (targetIndex != partitionIndex) {
        return new Redirect(targetIndex);
      }
    }
    return mayStore(queue, partitionIndex, closedVersion, enqueue.getRunsList())
        ? new Append()
        : new Open();
  }

  /** Returns whether the partition is only being drained. */
  static boolean isRetired(QueueEntry queue, int partitionIndex) {
    return queue.getVersion() > 0 && partitionIndex >= queue.getPartitionCount();
  }

  /** Returns whether the queue's span covers the partition, and will while that has a message. */
  static boolean isInSpan(QueueEntry queue, int partitionIndex, long closedVersion) {
    return partitionIndex < queue.getSpan() && queue.getVersion() > closedVersion;
  }

  /** A deleted queue still takes its moved messages, which its purge then finds. */
  static boolean mayStore(
      QueueEntry queue, int partitionIndex, long closedVersion, List<NewRun> runs) {
    return isInSpan(queue, partitionIndex, closedVersion)
        && (!queue.getDeleted() || Iterables.all(runs, NewRun::hasMove));
  }
}
