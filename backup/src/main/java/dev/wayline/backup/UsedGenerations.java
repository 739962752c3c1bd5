package dev.wayline.backup;

import com.google.common.primitives.Longs;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.runtime.NumberFloors;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Finds the highest generation that a bucket's roots have used. The format has a lower one if the
 * store has lost it, or if it has gone back by itself. Thread-safe.
 */
final class UsedGenerations {
  private final AtomicLong maxNumber = new AtomicLong();

  /** Each load of a root takes an epoch in the present generation. */
  void recordVersion(RootVersion version) {
    maxNumber.accumulateAndGet(version.getEpoch(), Math::max);
  }

  /** A restore into another layout starts the epochs again, but keeps these numbers. */
  void recordEntry(Entry entry) {
    maxNumber.accumulateAndGet(
        Longs.max(
            entry.getKey().getToken(),
            entry.getKey().getVersion(),
            entry.getPartition().getLastSequence(),
            entry.getQueue().getVersion(),
            entry.getMemberCounts().getRevision(),
            NumberFloors.getGenerationStart(entry.getGroup().getRecoveryGeneration())),
        Math::max);
  }

  int getMaxGeneration() {
    return NumberFloors.getGeneration(maxNumber.get());
  }
}
