package dev.wayline.core.gc;

import dev.wayline.core.async.Pipeline;
import dev.wayline.core.async.Priority;
import dev.wayline.core.commitlog.ServerLogs;
import dev.wayline.core.commitlog.StoredEntry;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.ShardMap;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.GetResult;
import dev.wayline.core.port.ObjectStore.ListedObject;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.LogPosition;
import dev.wayline.core.runtime.CommandSender;
import java.util.ArrayList;
import java.util.List;

/**
 * Deletes the listed entries that no shard needs, which their writer left when it lost its roots. A
 * read first proves that an object is no fence, and that any later checkpoint is beyond it. Fences
 * stop only their log's writer, so that deletes them too once it has closed the log.
 */
final class LogCollector {
  private static final int CONCURRENCY = 16;

  private final Storage storage;
  private final ServerLogs logs;
  private final CommandSender sender;
  private final List<LogPosition> entries = new ArrayList<>();

  LogCollector(Storage storage, ServerLogs logs, CommandSender sender) {
    this.logs = logs;
    this.storage = storage;
    this.sender = sender;
  }

  void collectEntries(List<ListedObject> objects, Runnable onDone) {
    Runnable deleteEntries =
        () -> {
          for (LogPosition entry : entries) {
            storage
                .deleter()
                .deleteObject(ObjectNames.getLogEntryName(entry.getLogId(), entry.getIndex()));
          }
          onDone.run();
        };
    Pipeline.runSteps(objects, CONCURRENCY, this::readEntry, () -> queryShards(deleteEntries));
  }

  /** The catalog's reply covers every shard that can have a delta in the entries. */
  private void queryShards(Runnable onDone) {
    if (entries.isEmpty()) {
      onDone.run();
      return;
    }
    sender.sendCommand(
        RootId.CATALOG,
        ShardMap.createQuery(),
        reply -> {
          if (reply.hasFailure()) {
            entries.clear();
          }
          Pipeline.runSteps(
              sender.getShardMap().listShards(), CONCURRENCY, this::keepNeededEntries, onDone);
        });
  }

  private void readEntry(ListedObject object, Runnable onDone) {
    LogPosition position = ObjectNames.parseLogEntryName(object.name());
    if (position != null && logs.hasClosed(position.getLogId())) {
      entries.add(position);
      onDone.run();
      return;
    }
    if (position == null || object.size() == StoredEntry.FENCE_BODY.size()) {
      onDone.run();
      return;
    }
    storage
        .store()
        .getObject(
            object.name(),
            Priority.NORMAL,
            (result, _) -> {
              if (isEntry(result)) {
                entries.add(position);
              }
              onDone.run();
              return true;
            });
  }

  private static boolean isEntry(GetResult result) {
    try {
      return result instanceof Found found && !StoredEntry.decodeEntry(found.body()).isFence();
    } catch (CorruptObjectException e) {
      return false; // It may be a fence.
    }
  }

  private void keepNeededEntries(RootId shard, Runnable onDone) {
    if (entries.isEmpty()) {
      onDone.run();
      return;
    }
    sender.sendCommand(
        shard,
        Command.newBuilder().setConfirm(Command.Empty.getDefaultInstance()),
        reply -> {
          if (reply.hasFailure()) {
            entries.clear();
          }
          for (LogPosition needed : reply.getLogPositionsList()) {
            entries.removeIf(
                entry ->
                    entry.getLogId() == needed.getLogId() && entry.getIndex() >= needed.getIndex());
          }
          onDone.run();
        });
  }
}
