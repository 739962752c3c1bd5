package dev.wayline.backup;

import com.google.protobuf.ByteString;
import dev.wayline.core.commitlog.LogCodec;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.proto.LogEntry;
import dev.wayline.core.proto.LogPosition;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.table.RootReplay;

/** Reads the versions that follow a shard's checkpoint in a commit log. */
final class StoredLog {
  private StoredLog() {}

  /**
   * Returns the newest version of a root whose confirmed object is {@code stored}. As a server
   * does, it ends the log with a fence, since a 404 would not prove the end.
   */
  static RootVersion replayLog(BlockingStore store, RootId root, RootVersion stored) {
    if (!stored.hasLogPosition()) {
      return stored;
    }
    RootReplay replay = new RootReplay(root, stored);
    LogPosition position = stored.getLogPosition();
    for (long index = position.getIndex(); ; index++) {
      LogEntry entry = readOrFence(store, ObjectNames.getLogEntryName(position.getLogId(), index));
      if (LogCodec.isFence(entry)) {
        return replay.buildVersion();
      }
      replay.applyEntry(entry);
    }
  }

  private static LogEntry readOrFence(BlockingStore store, String name) {
    Found found = store.findObject(name);
    ByteString body = found != null ? found.body() : store.createObject(name, LogCodec.FENCE);
    return BlockingStore.decodeObject(name, body, Envelope.Kind.LOG_ENTRY, LogEntry.parser());
  }
}
