package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Forward;
import dev.wayline.core.proto.PartitionRef;

/**
 * Tracks the long polls that partitions have open on the keys of other servers. A poll that
 * outlives its reason retains memory, and takes a turn on the key.
 */
final class KeyWatches {
  /** A partition has one poll on a key; a loop may also pass on those of other servers. */
  private static final int MAX_COUNT_PER_KEY = 3;

  private final Multiset<WatchId> openWatches = HashMultiset.create();

  private record WatchId(VirtualLoop loop, String key, PartitionRef partition) {}

  /** Counts {@code forward} if it starts a poll, and returns a function to run when it ends. */
  Runnable recordForward(VirtualLoop loop, Forward forward) {
    Command command = forward.getCommand();
    if (!command.hasAwaitRelease()
        || command.getWaitMs() == 0
        || forward.getHopCount() > 1
        || forward.getElapsedMs() > 0) {
      return () -> {};
    }
    WatchId id = new WatchId(loop, command.getKey(), command.getAwaitRelease());
    if (openWatches.add(id, 1) == MAX_COUNT_PER_KEY) {
      // In a new task, because a root would recover from an exception in its own.
      loop.execute(
          () ->
              verify(
                  openWatches.count(id) <= MAX_COUNT_PER_KEY,
                  "Loop %s has %s open polls of one partition on key %s",
                  loop,
                  openWatches.count(id),
                  id.key));
    }
    return () -> openWatches.remove(id);
  }

  boolean isWatched(String key) {
    return openWatches.stream()
        .anyMatch(id -> id.key.equals(key) && id.loop.getProcess().isAlive());
  }
}
