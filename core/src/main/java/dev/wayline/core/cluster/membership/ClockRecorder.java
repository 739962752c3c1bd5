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
import dev.wayline.core.port.ObjectStore.Unconditional;
import dev.wayline.core.proto.ClockReadings;

/**
 * Keeps the clock readings in the bucket, for the servers that start after every server has
 * stopped. A reading stays true for ever, so a stale or overwritten version only delays expiries.
 */
public final class ClockRecorder {
  /** After a total crash, this, a start and the commits of an expiry make it under 3 s late. */
  private static final long INTERVAL_MILLIS = 1500;

  /** A read may be stale, and the next one may reach another replica. */
  private static final int READ_COUNT = 3;

  private final Storage storage;
  private int readCount;
  private long nextWriteMillis;
  private ClockChecks.Reading saved = ClockChecks.Reading.NONE;

  public ClockRecorder(Storage storage) {
    this.storage = storage;
  }

  /** Returns the reading with the highest cluster time that has been read or written. */
  ClockChecks.Reading getSavedReading() {
    return saved;
  }

  boolean isLoaded() {
    return readCount >= READ_COUNT;
  }

  public void loadReadings() {
    storage
        .store()
        .getObject(
            ObjectNames.CLOCKS,
            Priority.URGENT,
            (result, _) -> {
              if (result instanceof Found found) {
                importReadings(found);
              }
              readCount += result instanceof Failed ? 0 : 1;
              return isLoaded();
            });
  }

  /** One server writes for all, also while idle: a root that is not loaded can have a deadline. */
  void countTick(boolean isWriter) {
    if (isWriter && storage.loop().getMonotonicMillis() >= nextWriteMillis) {
      saveReadings();
    }
  }

  void saveReadings() {
    if (!isLoaded()) {
      return;
    }
    nextWriteMillis = storage.loop().getMonotonicMillis() + INTERVAL_MILLIS;
    ClockReadings.Builder readings =
        storage.processClocks().exportReadings(storage.loop()).toBuilder();
    updateSavedReading(storage.readClocks());
    readings
        .setClusterTimeMs(saved.clusterMillis())
        .setWallOffsetMs(saved.wallMillis() - saved.clusterMillis());
    if (storage.featureLevel().isActive(FeatureLevel.RELEASE_0_5)) {
      readings.setStoreTimeMs(saved.storeMillis());
    }
    storage
        .store()
        .putObject(
            ObjectNames.CLOCKS,
            Envelope.encodeObject(Envelope.Kind.CLOCKS, readings.build()),
            new Unconditional(),
            Priority.NORMAL,
            (result, _) -> !(result instanceof Failed))
        .setTimeout(INTERVAL_MILLIS, () -> {});
  }

  private void updateSavedReading(ClockChecks.Reading reading) {
    if (reading.clusterMillis() > saved.clusterMillis()) {
      saved = reading;
    }
  }

  private void importReadings(Found found) {
    try {
      ClockReadings readings =
          Envelope.decodeObject(found.body(), Envelope.Kind.CLOCKS, ClockReadings.parser());
      storage.processClocks().importReadings(storage.loop(), readings);
      updateSavedReading(
          new ClockChecks.Reading(
              readings.getClusterTimeMs(),
              readings.getClusterTimeMs() + readings.getWallOffsetMs(),
              readings.getStoreTimeMs()));
    } catch (CorruptObjectException e) {
      storage.store().reportCorruption(ObjectNames.CLOCKS, e.getMessage());
    }
  }
}
