package dev.wayline.core.runtime;

import static java.util.Objects.requireNonNull;

import dev.wayline.core.proto.DataObject;
import dev.wayline.core.proto.Payload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Counts the bytes that a root references in each of its data objects. */
final class SpaceMap {
  private static final double MAX_SPARSE_FRACTION = 0.85;

  private final Map<Long, Usage> usageByNonce = new HashMap<>();
  private final List<Usage> possiblyUnreferenced = new ArrayList<>();
  private long storedBytes;
  private long liveBytes;

  /** The references into one object. */
  static final class Usage {
    final DataObject object;

    /** Includes entries that no longer reference the object. */
    final List<EntryId> entryIds = new ArrayList<>();

    long liveBytes;
    boolean isCorrupted;

    Usage(DataObject object) {
      this.object = object;
    }

    double getLiveFraction() {
      return liveBytes / (double) object.getSize();
    }
  }

  /** Registers a new object, so that it is deleted even if nothing comes to reference it. */
  Usage registerObject(DataObject object) {
    Usage usage = usageByNonce.get(object.getNonce());
    if (usage == null) {
      usage = new Usage(object);
      usageByNonce.put(object.getNonce(), usage);
      possiblyUnreferenced.add(usage);
      storedBytes += object.getSize();
    }
    return usage;
  }

  void addReference(Payload payload, @Nullable EntryId entryId) {
    if (payload.hasObject()) {
      Usage usage = registerObject(payload.getObject());
      usage.liveBytes += payload.getLength();
      liveBytes += payload.getLength();
      if (entryId != null) {
        usage.entryIds.add(entryId);
      }
    }
  }

  void removeReference(Payload payload) {
    if (payload.hasObject()) {
      Usage usage = requireNonNull(usageByNonce.get(payload.getObject().getNonce()));
      usage.liveBytes -= payload.getLength();
      liveBytes -= payload.getLength();
      if (usage.liveBytes == 0) {
        possiblyUnreferenced.add(usage);
      }
    }
  }

  boolean containsObject(long nonce) {
    return usageByNonce.containsKey(nonce);
  }

  long getStoredBytes() {
    return storedBytes;
  }

  long getLiveBytes() {
    return liveBytes;
  }

  /** Forgets and returns the objects that have no reference. */
  List<DataObject> removeUnreferenced() {
    List<DataObject> objects = new ArrayList<>();
    for (Usage usage : possiblyUnreferenced) {
      if (usage.liveBytes == 0 && usageByNonce.remove(usage.object.getNonce()) != null) {
        storedBytes -= usage.object.getSize();
        objects.add(usage.object);
      }
    }
    possiblyUnreferenced.clear();
    return objects;
  }

  /** Returns the partly dead objects, with the lowest live fraction first. */
  List<Usage> findSparseObjects() {
    return usageByNonce.values().stream()
        .filter(usage -> usage.liveBytes > 0 && !usage.isCorrupted)
        .filter(usage -> usage.getLiveFraction() < MAX_SPARSE_FRACTION)
        .sorted(Comparator.comparingDouble(Usage::getLiveFraction))
        .toList();
  }
}
