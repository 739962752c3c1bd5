package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;

import com.google.common.base.VerifyException;
import com.google.protobuf.ByteString;
import dev.wayline.core.commitlog.StoredEntry;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.LogPosition;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.table.RootReplay;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;

/**
 * Follows the bucket's commit logs, and so knows the newest version of each shard. It verifies that
 * no write or deletion takes a shard back.
 */
final class StoredLogs {
  private final Map<String, StoredEntry> entriesByName = new HashMap<>();
  private final Map<RootId, LoggedRoot> loggedRoots = new LinkedHashMap<>();

  /** A root whose stored object names a log. */
  private final class LoggedRoot {
    final LogPosition position;
    final RootReplay replay;
    long nextIndex;

    LoggedRoot(RootId root, RootVersion checkpoint) {
      position = checkpoint.getLogPosition();
      replay = new RootReplay(root.index(), checkpoint);
      nextIndex = position.getIndex();
    }

    /** Applies the next entry, if it is stored and is no fence. */
    boolean tryAdvance() {
      StoredEntry entry =
          entriesByName.get(ObjectNames.getLogEntryName(position.getLogId(), nextIndex));
      if (entry == null || entry.isFence()) {
        return false;
      }
      try {
        entry.applyTo(replay);
      } catch (CorruptObjectException e) {
        throw new VerifyException("A delta at " + position + " is unreadable", e);
      }
      nextIndex++;
      return true;
    }
  }

  /** Returns the newest version of {@code root}, whose object is now {@code stored}. */
  RootVersion putRoot(RootId root, RootVersion stored) {
    LoggedRoot previous = loggedRoots.remove(root);
    RootVersion newest = stored;
    if (stored.hasLogPosition()) {
      LoggedRoot logged = new LoggedRoot(root, stored);
      loggedRoots.put(root, logged);
      while (logged.tryAdvance()) {
        newest = logged.replay.buildVersion();
      }
    }
    verify(
        previous == null || newest.getSequence() >= previous.replay.getSequence(),
        "A CAS of %s omits versions that its log has",
        root);
    return newest;
  }

  /** Passes each version that becomes the newest of its root to {@code onVersion}. */
  void addEntry(String name, ByteString body, BiConsumer<RootId, RootVersion> onVersion) {
    try {
      StoredEntry entry = StoredEntry.decodeEntry(body);
      verify(entry.isIntact(), "Log entry %s is damaged", name);
      StoredEntry previous = entriesByName.put(name, entry);
      verify(previous == null || previous.equals(entry), "Log entry %s changed", name);
    } catch (CorruptObjectException e) {
      throw new VerifyException("Log entry " + name + " is unreadable", e);
    }
    loggedRoots.forEach(
        (root, logged) -> {
          for (long sequence = logged.replay.getSequence();
              logged.tryAdvance();
              sequence = logged.replay.getSequence()) {
            if (logged.replay.getSequence() > sequence) {
              onVersion.accept(root, logged.replay.buildVersion());
            }
          }
        });
  }

  /** Returns false if {@code name} is no stored entry. */
  boolean tryDeleteEntry(String name) {
    if (entriesByName.remove(name) == null) {
      return false;
    }
    verify(!isNeeded(name), "Dangling reference: %s was deleted while a root needs it", name);
    return true;
  }

  /** Returns the entries that no root needs. A dead writer's fences stay for ever. */
  List<String> findOrphans() {
    return entriesByName.entrySet().stream()
        .filter(entry -> !entry.getValue().isFence() && !isNeeded(entry.getKey()))
        .map(Map.Entry::getKey)
        .toList();
  }

  void clear() {
    entriesByName.clear();
    loggedRoots.clear();
  }

  private boolean isNeeded(String name) {
    LogPosition entry = Objects.requireNonNull(ObjectNames.parseLogEntryName(name));
    return loggedRoots.values().stream()
        .anyMatch(
            logged ->
                logged.position.getLogId() == entry.getLogId()
                    && logged.position.getIndex() <= entry.getIndex());
  }
}
