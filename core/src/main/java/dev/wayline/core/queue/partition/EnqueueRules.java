package dev.wayline.core.queue.partition;

import com.google.common.collect.Iterables;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.NewBatch;
import dev.wayline.core.proto.QueueEntry;
import java.util.List;

/**
 * What a partition does with new messages, as pure functions of its stored state. Opening it and
 * writing an item take time, so the {@code Enqueuer} asks again after each.
 */
public final class EnqueueRules {
  private EnqueueRules() {}

  /** The next step of an enqueue that has no record. */
  public sealed interface Decision {}

  /** Record that the request continues at {@code partitionIndex}. */
  public record Redirect(int partitionIndex) implements Decision {}

  /** Get a newer catalog entry, which covers this partition. */
  public record Open() implements Decision {}

  /** Store the messages. */
  public record Append() implements Decision {}

  public static Decision decideEnqueue(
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
    return mayStore(queue, partitionIndex, closedVersion, enqueue.getBatchesList())
        ? new Append()
        : new Open();
  }

  /** Returns whether the partition is only being drained. */
  static boolean isRetired(QueueEntry queue, int partitionIndex) {
    return queue.getVersion() > 0 && partitionIndex >= queue.getPartitionCount();
  }

  /**
   * Returns whether the queue's index limit covers the partition, and will while that has a
   * message.
   */
  static boolean isInIndexLimit(QueueEntry queue, int partitionIndex, long closedVersion) {
    return partitionIndex < queue.getPartitionIndexLimit() && queue.getVersion() > closedVersion;
  }

  /** A deleted queue still takes its moved messages, which its purge then finds. */
  public static boolean mayStore(
      QueueEntry queue, int partitionIndex, long closedVersion, List<NewBatch> batches) {
    return isInIndexLimit(queue, partitionIndex, closedVersion)
        && (!queue.getDeleted() || Iterables.all(batches, NewBatch::hasMove));
  }
}
