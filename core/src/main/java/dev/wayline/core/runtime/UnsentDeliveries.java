package dev.wayline.core.runtime;

import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.table.RowKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Tells a load of a root which deliveries this process has claimed in an earlier load, and never
 * sent. That holds only for a version that the process wrote or loaded itself: another owner
 * commits before it sends a delivery, so that version is then stale, and this load will commit
 * nothing.
 */
public final class UnsentDeliveries {
  /** Bounds the memory of a root whose loads keep failing. */
  private static final int MAX_EARLIER_VERSION_COUNT = 16;

  /** The last version that is known to be stored, and the later ones that may be. */
  private final List<Version> versions = new ArrayList<>(2);

  /** For the versions of earlier loads that are newer than the loaded one, which is then stale. */
  private final SequencedMap<Version, Set<Id>> idsByEarlierVersion = new LinkedHashMap<>(0);

  private final List<Supplier<Set<Id>>> sources = new ArrayList<>(0);
  private Set<Id> inheritedIds = Set.of();

  /** One attempt of the delivery row with {@code key}. */
  public record Id(RowKey key, int attempt) {}

  private record Version(long sequence, long commitId) {}

  UnsentDeliveries(RootVersion loaded) {
    addVersion(loaded);
  }

  /** Returns whether the loaded version has this delivery in flight, although it was never sent. */
  public boolean contains(Id id) {
    return inheritedIds.contains(id);
  }

  /**
   * {@code source} returns unsent deliveries of this load, and keeps open replies from sending
   * them.
   */
  public void addSource(Supplier<Set<Id>> source) {
    sources.add(source);
  }

  void inheritFrom(UnsentDeliveries previous) {
    Version loaded = versions.getFirst();
    idsByEarlierVersion.putAll(previous.idsByEarlierVersion);
    if (previous.versions.getLast().sequence >= loaded.sequence) {
      Set<Id> ids = new HashSet<>();
      previous.sources.forEach(source -> ids.addAll(source.get()));
      if (!ids.isEmpty()) {
        previous.versions.forEach(version -> idsByEarlierVersion.put(version, ids));
      }
    }
    inheritedIds = idsByEarlierVersion.getOrDefault(loaded, Set.of());
    idsByEarlierVersion.keySet().removeIf(version -> version.sequence <= loaded.sequence);
    while (idsByEarlierVersion.size() > MAX_EARLIER_VERSION_COUNT) {
      idsByEarlierVersion.pollFirstEntry();
    }
  }

  void addVersion(RootVersion header) {
    versions.add(new Version(header.getSequence(), header.getCommitId()));
  }

  void markConfirmed(long sequence) {
    versions.removeIf(version -> version.sequence < sequence);
    idsByEarlierVersion.clear();
    inheritedIds = Set.of();
  }
}
