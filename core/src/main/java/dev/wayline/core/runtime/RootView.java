package dev.wayline.core.runtime;

import dev.wayline.core.memory.StateMemory;
import dev.wayline.core.metrics.Counters;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.CoreLimits;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.KeyRange;
import dev.wayline.core.table.MemoryAccount;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.Table;
import java.util.random.RandomGenerator;

/**
 * What a rule has of its {@link Root}: the rows, which it changes in place, the clocks and the
 * limits. Everything else that it wants done goes to {@link #getEffects}.
 */
public interface RootView {
  RootId getId();

  Format getFormat();

  /** Returns the keys that the root owns, or has the names of. They change only with a load. */
  KeyRange getKeyRange();

  Table getTable();

  MemoryAccount getMemory();

  Deduplicator getDeduplicator();

  /** A key's own root has none. */
  UnsentDeliveries getUnsentDeliveries();

  Effects getEffects();

  JobRegistry getJobs();

  Topology getTopology();

  /** Only for the runtime, which {@code ArchitectureTest} checks. */
  Storage getStorage();

  /** Returns the root's logical clock, on which leases expire. */
  long getClockMillis();

  long getNumberFloor();

  long getTimeFloor();

  long getDeliveryNonce();

  boolean isConfirmed();

  long getTerm();

  long putNewRevision(RowKey key, Entry entry);

  /** Returns the monotonic time at which the logical clock reaches {@code clockMillis}. */
  long toMonotonicMillis(long clockMillis);

  default long getMonotonicMillis() {
    return getStorage().loop().getMonotonicMillis();
  }

  default long getClusterTimeMillis() {
    return getStorage().clusterClock().getTimeMillis(getStorage().loop());
  }

  default RandomGenerator getRandom() {
    return getStorage().loop().getRandom();
  }

  default StateMemory getStateMemory() {
    return getStorage().stateMemory();
  }

  default Counters getCounters() {
    return getStorage().counters();
  }

  default CoreLimits getLimits() {
    return getStorage().config().limits();
  }

  default FeatureLevel getFeatureLevel() {
    return getStorage().featureLevel();
  }

  default boolean isStorePacingWrites() {
    return getStorage().store().isPacingWrites();
  }
}
