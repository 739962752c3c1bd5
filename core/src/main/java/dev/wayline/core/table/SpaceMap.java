package dev.wayline.core.table;

import static com.google.common.base.Preconditions.checkState;

import dev.wayline.core.proto.DataObject;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.ObjectUsage;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.SegmentRef;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts the bytes that a root references in each of its data objects. The payloads' counts are
 * stored as resident rows, because most rows that hold payloads are never loaded. Those of segments
 * and request records follow from the root object.
 */
final class SpaceMap {
  private static final int USAGE_MEMORY_BYTES = 180;

  private final Map<Long, Usage> usageByNonce = new HashMap<>(0);
  private final List<Usage> changedUsages = new ArrayList<>(0);
  private final MemoryAccount memory;
  private long storedBytes;
  private long liveBytes;

  /** The references into one object. */
  static final class Usage {
    final DataObject object;
    long payloadBytes;
    long structureBytes;
    long nextEvacuationMillis = Long.MIN_VALUE;
    private long savedPayloadBytes;
    private boolean isChanged;

    Usage(DataObject object) {
      this.object = object;
    }

    double getLiveFraction() {
      return (payloadBytes + structureBytes) / (double) object.getSize();
    }
  }

  SpaceMap(MemoryAccount memory) {
    this.memory = memory;
  }

  /** Registers an object. The next commit deletes it unless something references it by then. */
  Usage registerObject(DataObject object) {
    Usage usage = usageByNonce.get(object.getNonce());
    if (usage == null) {
      usage = new Usage(object);
      usageByNonce.put(object.getNonce(), usage);
      storedBytes += object.getSize();
      memory.addBytes(USAGE_MEMORY_BYTES);
    }
    if (!usage.isChanged) {
      usage.isChanged = true;
      changedUsages.add(usage);
    }
    return usage;
  }

  void loadUsage(ObjectUsage saved) {
    addBytes(saved.getObject(), saved.getPayloadBytes(), 0).savedPayloadBytes =
        saved.getPayloadBytes();
  }

  void replacePayload(Payload previous, Payload next) {
    // Most changes keep the payload, and the lookups would cost several cache misses.
    if (next.getLength() == previous.getLength() && next.getObject().equals(previous.getObject())) {
      return;
    }
    if (next.hasObject()) {
      // An object that the map has forgotten is deleted after the commit that forgot it.
      long nonce = next.getObject().getNonce();
      checkState(containsObject(nonce), "object %s is referenced after its release", nonce);
      addBytes(next.getObject(), next.getLength(), 0);
    }
    if (previous.hasObject()) {
      addBytes(previous.getObject(), -previous.getLength(), 0);
    }
  }

  void addSegment(SegmentRef segment) {
    addBytes(segment.getIndex().getObject(), 0, segment.getBlockBytes());
  }

  void removeSegment(SegmentRef segment) {
    addBytes(segment.getIndex().getObject(), 0, -segment.getBlockBytes());
  }

  void addRecordPart(Payload part) {
    addBytes(part.getObject(), 0, part.getLength());
  }

  void removeRecordPart(Payload part) {
    addBytes(part.getObject(), 0, -part.getLength());
  }

  /** Keeps an object that nothing references yet, until {@link #releaseObject}. */
  void retainObject(DataObject object) {
    addBytes(object, 0, 1);
  }

  void releaseObject(DataObject object) {
    addBytes(object, 0, -1);
  }

  /** Notes that the stored counts, which must all be 0 now, have been dropped with their tree. */
  void forgetSavedCounts() {
    for (Usage usage : usageByNonce.values()) {
      checkState(usage.payloadBytes == 0, "object %s has a payload", usage.object.getNonce());
      usage.savedPayloadBytes = 0;
    }
  }

  boolean containsObject(long nonce) {
    return usageByNonce.containsKey(nonce);
  }

  Collection<Usage> getUsages() {
    return usageByNonce.values();
  }

  long getStoredBytes() {
    return storedBytes;
  }

  long getLiveBytes() {
    return liveBytes;
  }

  /**
   * Stores the changed counts in {@code tree}, and forgets and returns the unreferenced objects.
   */
  List<DataObject> saveChanges(Tree tree) {
    List<DataObject> unreferenced = new ArrayList<>(0);
    for (Usage usage : changedUsages) {
      usage.isChanged = false;
      if (usage.payloadBytes != usage.savedPayloadBytes) {
        tree.putRow(createRow(usage), usage.savedPayloadBytes > 0);
        usage.savedPayloadBytes = usage.payloadBytes;
      }
      if (usage.payloadBytes + usage.structureBytes == 0) {
        usageByNonce.remove(usage.object.getNonce());
        storedBytes -= usage.object.getSize();
        memory.addBytes(-USAGE_MEMORY_BYTES);
        unreferenced.add(usage.object);
      }
    }
    changedUsages.clear();
    return unreferenced;
  }

  static Row createRow(Usage usage) {
    RowKey key = RowKind.USAGE.toKey().withLong(usage.object.getNonce());
    if (usage.payloadBytes == 0) {
      return Row.createTombstone(key);
    }
    ObjectUsage.Builder saved =
        ObjectUsage.newBuilder().setObject(usage.object).setPayloadBytes(usage.payloadBytes);
    return new Row(key, Entry.newBuilder().setUsage(saved).build());
  }

  private Usage addBytes(DataObject object, long payloadBytes, long structureBytes) {
    Usage usage = registerObject(object);
    usage.payloadBytes += payloadBytes;
    usage.structureBytes += structureBytes;
    liveBytes += payloadBytes + structureBytes;
    // A count that is too low would delete a live object.
    checkState(
        usage.payloadBytes >= 0 && usage.structureBytes >= 0,
        "object %s was released twice",
        object.getNonce());
    return usage;
  }
}
