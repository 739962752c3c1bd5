package dev.wayline.core.table;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.core.async.TaskScope;
import dev.wayline.core.objectstore.PayloadReader.Extent;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.proto.DataObject;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.RootVersion;
import java.util.List;
import java.util.function.Consumer;

/** Everything that a root stores, in mutable form: a loaded version plus the changes since. */
public final class RootContent {
  /** The objects of an empty root, its cache and its state machines. */
  private static final int ROOT_MEMORY_BYTES = 3000;

  private final RootId id;
  private final Storage storage;
  private final MemoryAccount memory;
  private final SpaceMap space;
  private final Table table;
  private final RequestRecords records;
  private final ObjectStager stager;
  private long sequence;

  /** The next version without its content, and the objects to delete once it is committed. */
  public record NextVersion(RootVersion.Builder version, List<DataObject> unreferenced) {}

  /** Creates content that is usable once a {@link ContentLoader} has succeeded. */
  public RootContent(
      RootId id,
      Storage storage,
      TaskScope scope,
      BlockCache cache,
      RootVersion version,
      long minEpoch) {
    this.id = id;
    this.storage = storage;
    sequence = version.getSequence();
    memory = new MemoryAccount(storage.stateMemory());
    memory.addBytes(ROOT_MEMORY_BYTES);
    space = new SpaceMap(memory);
    WorkRows work = new WorkRows(storage.stateMemory(), id.isSingleKey() ? ROOT_MEMORY_BYTES : 0);
    table = new Table(version, space, new SegmentFetcher(id, storage, scope, cache), memory, work);
    records = new RequestRecords(space, memory, version.getRequestHorizonMs());
    // A new writer must not publish what an earlier one staged: cleanup may have deleted it.
    stager =
        new ObjectStager(
            id, storage, scope, space, cache, Math.max(version.getEpoch(), minEpoch) + 1);
    for (Layer layer : Iterables.concat(table.resident.layers, table.paged.layers)) {
      layer.getSegments().forEach(space::addSegment);
    }
  }

  public RootId getId() {
    return id;
  }

  public long getSequence() {
    return sequence;
  }

  public Table getTable() {
    return table;
  }

  public RequestRecords getRecords() {
    return records;
  }

  public ObjectStager getStager() {
    return stager;
  }

  public MemoryAccount getMemory() {
    return memory;
  }

  public boolean hasDataObjects() {
    return space.getStoredBytes() > 0;
  }

  public void readPayload(
      Payload payload, Extent extent, Consumer<ByteString> onData, Consumer<Failure> onFailure) {
    storage.reader().readPayload(id, payload, extent, onData, onFailure);
  }

  public NextVersion buildNextVersion(long clockMillis) {
    records.removeExpired(clockMillis);
    table.saveResident();
    List<DataObject> unreferenced = space.saveChanges(table.resident);
    RootVersion.Builder version =
        RootVersion.newBuilder()
            .setSequence(++sequence)
            .setEpoch(stager.getEpoch())
            .setClockMs(clockMillis)
            .setFeatureLevel(storage.featureLevel().getActiveLevel());
    return new NextVersion(version, unreferenced);
  }

  /**
   * Completes the {@code version} that {@link #buildNextVersion} has just returned. If that names a
   * log, deltas may follow it.
   */
  public RootVersion.Builder addContent(RootVersion.Builder version) {
    table.resident.setRecordingChanges(version.hasLogPosition());
    table.paged.setRecordingChanges(version.hasLogPosition());
    records.addToVersion(version);
    return version.setResident(table.resident.toStored()).setPaged(table.paged.toStored());
  }

  /**
   * As {@link #addContent}, with only the changes since the last version; see {@link RootReplay}.
   */
  public RootVersion.Builder addChanges(RootVersion.Builder version) {
    boolean hasStructure =
        table.resident.hasNewLayers() || table.paged.hasNewLayers() || records.hasNewStructure();
    if (hasStructure) {
      records.addToVersion(version);
    } else {
      records.addAppendedToVersion(version);
    }
    version
        .getDeltaBuilder()
        .setHasStructure(hasStructure)
        .addAllRemovedResidentKeys(
            table.resident.takeChanges(version.getResidentBuilder(), hasStructure))
        .addAllRemovedPagedKeys(table.paged.takeChanges(version.getPagedBuilder(), hasStructure));
    return version;
  }

  public void close() {
    table.close();
    memory.close();
  }
}
