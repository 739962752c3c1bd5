package dev.wayline.core.queue.admin;

import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.queue.delivery.DeliveryScheduler;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.runtime.BackgroundJob;
import java.util.function.Consumer;

/**
 * Creates a deleted queue again if messages stay in one of its partitions: because the deletion was
 * interrupted before its purge, or because a task that was in flight has failed. The partition must
 * not purge them by itself, since some may have been acknowledged after the deletion's deadline.
 */
public final class QueueReopener extends BackgroundJob {
  /** Outlasts the deletion's attempt, and its first retries. */
  private static final long DELAY_MILLIS = 32_000;

  private static final long CHECK_MILLIS = 2000;

  private final Partition partition;
  private final DeliveryScheduler scheduler;
  private final Consumer<QueueEntry> onQueueEntry;

  public QueueReopener(
      Partition partition, DeliveryScheduler scheduler, Consumer<QueueEntry> onQueueEntry) {
    super(partition.jobs);
    this.partition = partition;
    this.scheduler = scheduler;
    this.onQueueEntry = onQueueEntry;
  }

  @Override
  protected boolean hasWork() {
    return partition.getQueue().getDeleted() && scheduler.countStored() > 0;
  }

  @Override
  protected void startRun() {
    continueRun(partition.getQueue().getVersion(), DELAY_MILLIS);
  }

  private void continueRun(long version, long remainingMillis) {
    if (!hasWork() || partition.getQueue().getVersion() != version) {
      finishRun();
    } else if (remainingMillis > 0) {
      partition.effects.scheduleTask(
          CHECK_MILLIS, () -> continueRun(version, remainingMillis - CHECK_MILLIS));
    } else if (remainingMillis == 0) {
      // The commit proves that no other server has purged the messages.
      partition.effects.afterCommit(() -> continueRun(version, -1));
    } else {
      partition.sendCommand(
          RootId.CATALOG,
          Command.newBuilder().setOpenPartition(partition.getIndex()),
          reply -> {
            finishRun();
            reply.getQueuesList().forEach(onQueueEntry);
          });
    }
  }
}
