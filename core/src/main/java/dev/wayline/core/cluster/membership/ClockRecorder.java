package dev.wayline.core.cluster.membership;

import dev.wayline.core.async.Priority;
import dev.wayline.core.clock.ClockChecks;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.GetResult;
import dev.wayline.core.port.ObjectStore.NotFound;
import dev.wayline.core.proto.ClockReadings;
import dev.wayline.core.proto.ServingList;
import java.util.function.BiConsumer;

/**
 * Keeps the clock readings in the bucket, for the servers that start after every server has
 * stopped. A reading stays true for ever, so a stale or overwritten version only delays expiries.
 */
public final class ClockRecorder {
  /** A read may be stale, and the next one may reach another replica. */
  private static final int READ_COUNT = 3;

  private final Storage storage;
  private int readCount;
  private long writerProcessId;
  private ClockChecks.Reading saved = ClockChecks.Reading.NONE;

  public ClockRecorder(Storage storage) {
    this.storage = storage;
  }

  /** Returns the reading with the highest cluster time that has been read or written. */
  ClockChecks.Reading getSavedReading() {
    return saved;
  }

  /** Returns the process that wrote the version of the last read, or 0. */
  long getWriterProcessId() {
    return writerProcessId;
  }

  boolean isLoaded() {
    return readCount >= READ_COUNT;
  }

  public void loadReadings() {
    loadReadings((_, _) -> {});
  }

  void loadReadings(BiConsumer<ServingList, String> onList) {
    storage
        .store()
        .getObject(
            ObjectNames.CLOCKS,
            Priority.URGENT,
            (result, _) -> {
              importRead(result, onList);
              readCount += result instanceof Failed ? 0 : 1;
              return isLoaded();
            });
  }

  ClockReadings.Builder exportReadings() {
    ClockReadings.Builder readings =
        storage.processClocks().exportReadings(storage.loop()).toBuilder();
    updateSavedReading(storage.readClocks());
    readings
        .setClusterTimeMs(saved.clusterMillis())
        .setWallOffsetMs(saved.wallMillis() - saved.clusterMillis());
    if (storage.featureLevel().isActive(FeatureLevel.RELEASE_0_5)) {
      readings.setStoreTimeMs(saved.storeMillis());
    }
    return readings;
  }

  /** Passes the serving list and the tag to {@code onList}. A missing object has an empty tag. */
  void importRead(GetResult result, BiConsumer<ServingList, String> onList) {
    writerProcessId = 0;
    if (result instanceof Found found) {
      onList.accept(importReadings(found), found.tag());
    } else if (result instanceof NotFound) {
      onList.accept(ServingList.getDefaultInstance(), "");
    }
  }

  private void updateSavedReading(ClockChecks.Reading reading) {
    if (reading.clusterMillis() > saved.clusterMillis()) {
      saved = reading;
    }
  }

  private ServingList importReadings(Found found) {
    try {
      ClockReadings readings =
          Envelope.decodeObject(found.body(), Envelope.Kind.CLOCKS, ClockReadings.parser());
      storage.processClocks().importReadings(storage.loop(), readings);
      writerProcessId =
          readings.getReadingsCount() > 0 ? readings.getReadings(0).getProcessId() : 0;
      updateSavedReading(
          new ClockChecks.Reading(
              readings.getClusterTimeMs(),
              readings.getClusterTimeMs() + readings.getWallOffsetMs(),
              readings.getStoreTimeMs()));
      return readings.getServing();
    } catch (CorruptObjectException e) {
      storage.store().reportCorruption(ObjectNames.CLOCKS, e.getMessage());
      return ServingList.getDefaultInstance();
    }
  }
}
