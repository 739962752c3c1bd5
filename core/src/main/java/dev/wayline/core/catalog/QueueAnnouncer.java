package dev.wayline.core.catalog;

import dev.wayline.core.async.Join;
import dev.wayline.core.async.Pipeline;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Sends the entry of a configured or deleted queue to its partitions, since the client's call can
 * end before it has. Until all of them have committed it, the entry also has a resident row.
 */
final class QueueAnnouncer {
  /** Lets the client's call go first, so that a deletion and its purge usually share a commit. */
  private static final long DELAY_MILLIS = 1000;

  private static final int CONCURRENCY = 16;

  private final Root root;
  private final CommandSender sender;
  private boolean isRunning;

  QueueAnnouncer(Root root, CommandSender sender) {
    this.root = root;
    this.sender = sender;
    scheduleRoundIfNeeded();
  }

  boolean isRunning() {
    return isRunning;
  }

  /** Any change replaces a pending entry, but only one that {@code needsAnnouncement} adds one. */
  void recordChange(RowKey key, QueueEntry queue, boolean needsAnnouncement) {
    if (needsAnnouncement || root.getTable().getResident(key) != null) {
      root.getTable().putResident(key, Entry.newBuilder().setQueue(queue).build());
      scheduleRoundIfNeeded();
    }
  }

  private void scheduleRoundIfNeeded() {
    List<Row> rows = isRunning ? List.of() : root.getTable().listResident(RowKind.QUEUE.toKey());
    if (!rows.isEmpty()) {
      isRunning = true;
      // Partitions may learn only a committed entry.
      root.afterCommit(() -> root.getScope().scheduleTask(DELAY_MILLIS, () -> runRound(rows)));
    }
  }

  private void runRound(List<Row> rows) {
    Pipeline.runSteps(
        rows,
        CONCURRENCY,
        this::announceEntry,
        () -> {
          isRunning = false;
          scheduleRoundIfNeeded();
        });
  }

  private void announceEntry(Row row, Runnable onDone) {
    QueueEntry queue = row.getEntry().getQueue();
    Command update =
        Command.newBuilder()
            .setQueue(queue)
            .setUpdateQueue(Command.Empty.getDefaultInstance())
            .build();
    QueueRoutes routes = QueueRoutes.of(root.getFormat(), queue);
    Join.<Integer, Reply>runAll(
        IntStream.range(0, queue.getSpan()).boxed().toList(),
        (index, onReply, _) ->
            sender.sendCommand(routes.getRoot(index), update.toBuilder(), onReply),
        root.getScope()
            .guardCallback(
                replies -> {
                  if (replies.stream().noneMatch(Reply::hasFailure)
                      && row.getEntry().equals(root.getTable().getResident(row.getKey()))) {
                    root.getTable().removeResident(row.getKey());
                    root.requestCommit();
                  }
                  onDone.run();
                }),
        _ -> {});
  }
}
