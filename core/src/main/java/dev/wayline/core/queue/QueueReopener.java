package dev.wayline.core.queue;

import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.QueueEntry;
import java.util.function.Consumer;

/**
 * Creates a deleted queue again if messages stay in one of its partitions: because the deletion was
 * interrupted before its purge, or because a task that was in flight has failed. The partition must
 * not purge them by itself, since some may have been acknowledged after the deletion's deadline.
 */
final class QueueReopener {
  /** Outlasts the deletion's attempt, and its first retries. */
  private static final long DELAY_MILLIS = 30_000;

  private final Partition partition;
  private final Backlog backlog;
  private final Consumer<QueueEntry> onQueueEntry;
  private boolean isRunning;

  QueueReopener(Partition partition, Backlog backlog, Consumer<QueueEntry> onQueueEntry) {
    this.partition = partition;
    this.backlog = backlog;
    this.onQueueEntry = onQueueEntry;
  }

  boolean isRunning() {
    return isRunning;
  }

  void startIfNeeded() {
    if (!isRunning && hasUnlistedMessages()) {
      isRunning = true;
      long version = partition.getQueue().getVersion();
      // The commit proves that no other server has purged the messages.
      partition.scope.scheduleTask(
          DELAY_MILLIS, () -> partition.root.afterCommit(() -> reopenQueue(version)));
    }
  }

  private boolean hasUnlistedMessages() {
    return partition.getQueue().getDeleted() && backlog.countStored() > 0;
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
