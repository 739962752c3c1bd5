package dev.wayline.core.queue.delivery;

import dev.wayline.core.async.Pipeline;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.proto.Command;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.runtime.BackgroundJob;
import dev.wayline.core.task.KeyClient;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Marks the leases of a cancelled group's running tasks, so that their renewals report the cancel
 * without asking this partition. A new owner marks them again.
 */
final class CancelNotifier extends BackgroundJob {
  private static final int CONCURRENCY = 256;

  private final Partition partition;
  private final KeyClient keys;
  private final DeliveryTable deliveries;
  private final Set<DeliveryRow> notifiedTasks = new HashSet<>(0);

  CancelNotifier(Partition partition, KeyClient keys, DeliveryTable deliveries) {
    super(partition.jobs);
    this.partition = partition;
    this.keys = keys;
    this.deliveries = deliveries;
  }

  @Override
  protected boolean hasWork() {
    notifiedTasks.removeIf(task -> !task.isInFlight());
    return partition.groups.countCancelledMessages() > 0
        && partition.root.getFeatureLevel().isActive(FeatureLevel.RELEASE_0_5)
        && !listUnnotifiedTasks().isEmpty();
  }

  /** The registry's next check repeats the commands that have failed. */
  @Override
  protected void startRun() {
    Pipeline.runSteps(listUnnotifiedTasks(), CONCURRENCY, this::notifyTask, this::finishRun);
  }

  private List<DeliveryRow> listUnnotifiedTasks() {
    return deliveries.listRows().stream()
        .filter(row -> row.isTask() && row.isInFlight() && !notifiedTasks.contains(row))
        .filter(task -> partition.groups.isCancelled(task.getContent()))
        .toList();
  }

  private void notifyTask(DeliveryRow task, Runnable onDone) {
    // The nonce keeps a stale version of this root from marking another delivery.
    Command.Holder.Builder holder =
        partition.getHolder(task.sequence, task.token).toBuilder().setDeliveryNonce(task.nonce);
    keys.queryKey(
        task.key,
        Command.newBuilder().setCancelTask(holder),
        answer -> {
          if (!answer.reply().hasFailure()) {
            notifiedTasks.add(task);
          }
          onDone.run();
        });
  }
}
