package dev.wayline.core.queue.admin;

import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.queue.delivery.DeliveryScheduler;
import dev.wayline.core.queue.partition.Partition;
import java.util.function.Consumer;

/**
 * Creates a deleted queue again if messages stay in one of its partitions: because the deletion was
 * interrupted before its purge, or because a task that was in flight has failed. The partition must
 * not purge them by itself, since some may have been acknowledged after the deletion's deadline.
 */
public final class QueueReopener {
  /** Outlasts the deletion's attempt, and its first retries. */
  private static final long DELAY_MILLIS = 30_000;

  private final Partition partition;
  private final DeliveryScheduler scheduler;
  private final Consumer<QueueEntry> onQueueEntry;
  private boolean isRunning;

  public QueueReopener(
      Partition partition, DeliveryScheduler scheduler, Consumer<QueueEntry> onQueueEntry) {
    this.partition = partition;
    this.scheduler = scheduler;
    this.onQueueEntry = onQueueEntry;
  }

  public boolean isRunning() {
    return isRunning;
  }

  public void startIfNeeded() {
    if (!isRunning && hasUnlistedMessages()) {
      isRunning = true;
      long version = partition.getQueue().getVersion();
      // The commit proves that no other server has purged the messages.
      partition.scope.scheduleTask(
          DELAY_MILLIS, () -> partition.root.afterCommit(() -> reopenQueue(version)));
    }
  }

  private boolean hasUnlistedMessages() {
    return partition.getQueue().getDeleted() && scheduler.countStored() > 0;
  }

  private void reopenQueue(long version) {
    if (!hasUnlistedMessages() || partition.getQueue().getVersion() != version) {
      isRunning = false;
      return;
    }
    partition.sendCommand(
        RootId.CATALOG,
        Command.newBuilder().setOpenPartition(partition.getIndex()),
        reply -> {
          isRunning = false;
          reply.getQueuesList().forEach(onQueueEntry);
        });
  }
}
