package dev.wayline.core.catalog;

import dev.wayline.api.Failures;
import dev.wayline.core.async.Join;
import dev.wayline.core.async.Pipeline;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.PendingIndexLimit;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.BackgroundJob;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Sends the entry of a configured or deleted queue to its partitions, since the client's call can
 * end before it has. Until all of them have committed it, the entry also has a resident row.
 *
 * <p>A larger index limit is announced too, and leaves the catalog only once partition 0 has
 * committed it. Otherwise a message could be stored outside the index limit that partition 0
 * searches.
 */
final class QueueAnnouncer extends BackgroundJob {
  /** Lets the client's call go first, so that a deletion and its purge usually share a commit. */
  private static final long DELAY_MILLIS = 1000;

  private static final int CONCURRENCY = 16;

  private final Root root;
  private final CommandSender sender;

  /** The entries whose rows' removals are not committed yet. It outlives a reload of the root. */
  private final Set<QueueEntry> announcedQueues;

  /** The versions whose spans partition 0 may lack. Each of these queues has a resident row. */
  private final Map<String, Long> unconfirmedVersionsByName = new HashMap<>();

  QueueAnnouncer(Root root, CommandSender sender, Set<QueueEntry> announcedQueues) {
    super(root.getJobs());
    this.root = root;
    this.sender = sender;
    this.announcedQueues = announcedQueues;
    repeatRemovals();
    for (Row row : root.getTable().listResident(RowKind.QUEUE.toKey())) {
      markIndexLimitUnconfirmed(row.getEntry().getQueue());
    }
    startIfNeeded();
  }

  /** Any change replaces a pending entry. Only growth or {@code needsAnnouncement} adds one. */
  void recordChange(RowKey key, QueueEntry previous, QueueEntry queue, boolean needsAnnouncement) {
    if (queue.getPartitionIndexLimit() > previous.getPartitionIndexLimit()) {
      markIndexLimitUnconfirmed(queue);
    }
    if (needsAnnouncement
        || unconfirmedVersionsByName.containsKey(queue.getName())
        || root.getTable().getResident(key) != null) {
      root.getTable().putResident(key, Entry.newBuilder().setQueue(queue).build());
      startIfNeeded();
    }
  }

  /**
   * Runs {@code onConfirmed} once others may learn the committed entry {@code queue}. The callbacks
   * run even if the root has been closed.
   */
  void confirmIndexLimit(QueueEntry queue, Runnable onConfirmed, Runnable onUnavailable) {
    if (!unconfirmedVersionsByName.containsKey(queue.getName())) {
      onConfirmed.run();
      return;
    }
    sender.sendCommand(
        QueueRoutes.of(root.getFormat(), queue).getRoot(0),
        // Partition 0 would pass the entry itself on before it has committed it.
        QueueDirectory.newCommand(queue.getName())
            .setUpdateQueue(Command.Empty.getDefaultInstance())
            .setPendingIndexLimit(
                PendingIndexLimit.newBuilder()
                    .setVersion(queue.getVersion())
                    .setPartitionIndexLimit(queue.getPartitionIndexLimit())),
        reply -> {
          if (!reply.hasFailure()) {
            unconfirmedVersionsByName.computeIfPresent(
                queue.getName(), (_, version) -> version > queue.getVersion() ? version : null);
          }
          // A damaged partition 0 must not stop the others.
          if (Failures.isRetryable(reply.getFailure().getCode())) {
            onUnavailable.run();
          } else {
            onConfirmed.run();
          }
        });
  }

  private void markIndexLimitUnconfirmed(QueueEntry queue) {
    // Every dequeue carries at least version 1.
    if (queue.getPartitionIndexLimit() > 1 && queue.getVersion() > 1) {
      unconfirmedVersionsByName.put(queue.getName(), queue.getVersion());
    }
  }

  /** If a lost CAS led to another round, two owners would undo each other's removals for ever. */
  private void repeatRemovals() {
    Set<QueueEntry> queues = Set.copyOf(announcedQueues);
    announcedQueues.clear();
    for (Row row : root.getTable().listResident(RowKind.QUEUE.toKey())) {
      if (queues.contains(row.getEntry().getQueue())) {
        removeRow(row);
      }
    }
  }

  private void removeRow(Row row) {
    QueueEntry queue = row.getEntry().getQueue();
    announcedQueues.add(queue);
    root.getTable().removeResident(row.getKey());
    root.afterCommit(() -> announcedQueues.remove(queue));
  }

  @Override
  protected boolean hasWork() {
    return !root.getTable().listResident(RowKind.QUEUE.toKey()).isEmpty();
  }

  @Override
  protected void startRun() {
    List<Row> rows = root.getTable().listResident(RowKind.QUEUE.toKey());
    // Partitions may learn only a committed entry.
    root.afterCommit(() -> root.getScope().scheduleTask(DELAY_MILLIS, () -> runRound(rows)));
  }

  private void runRound(List<Row> rows) {
    Pipeline.runSteps(
        rows,
        CONCURRENCY,
        this::announceEntry,
        () -> {
          finishRun();
          startIfNeeded();
        });
  }

  private void announceEntry(Row row, Runnable onDone) {
    confirmIndexLimit(
        row.getEntry().getQueue(),
        () -> root.getScope().executeTask(() -> updateAllPartitions(row, onDone)),
        () -> root.getScope().executeTask(onDone));
  }

  private void updateAllPartitions(Row row, Runnable onDone) {
    QueueEntry queue = row.getEntry().getQueue();
    Command update =
        Command.newBuilder()
            .setQueue(queue)
            .setUpdateQueue(Command.Empty.getDefaultInstance())
            .build();
    QueueRoutes routes = QueueRoutes.of(root.getFormat(), queue);
    Join.<Integer, Reply>runAll(
        IntStream.range(0, queue.getPartitionIndexLimit()).boxed().toList(),
        (index, onReply, _) ->
            sender.sendCommand(routes.getRoot(index), update.toBuilder(), onReply),
        root.getScope()
            .guardCallback(
                replies -> {
                  if (replies.stream().noneMatch(Reply::hasFailure)
                      && row.getEntry().equals(root.getTable().getResident(row.getKey()))) {
                    removeRow(row);
                  }
                  onDone.run();
                }),
        _ -> {});
  }
}
