package dev.wayline.core.membership;

import dev.wayline.core.async.Priority;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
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
  private long savedTimeMillis;
  private long savedWallMillis;

  public ClockRecorder(Storage storage) {
    this.storage = storage;
  }

  /** Returns the highest cluster time that has been read or written, or 0. */
  long getSavedTimeMillis() {
    return savedTimeMillis;
  }

  /** Returns the wall time of the server that saved {@link #getSavedTimeMillis}, at that moment. */
  long getSavedWallMillis() {
    return savedWallMillis;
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
    ClockReadings readings = storage.processClocks().exportReadings(storage.loop());
    updateSavedTime(
        storage.clusterClock().getTimeMillis(storage.loop()), storage.loop().getWallMillis());
    readings =
        readings.toBuilder()
            .setClusterTimeMs(savedTimeMillis)
            .setWallOffsetMs(savedWallMillis - savedTimeMillis)
            .build();
    storage
        .store()
        .putObject(
            ObjectNames.CLOCKS,
            Envelope.encodeObject(Envelope.Kind.CLOCKS, readings),
            new Unconditional(),
            Priority.NORMAL,
            (result, _) -> !(result instanceof Failed))
        .setTimeout(INTERVAL_MILLIS, () -> {});
  }

  private void updateSavedTime(long timeMillis, long wallMillis) {
    if (timeMillis > savedTimeMillis) {
      savedTimeMillis = timeMillis;
      savedWallMillis = wallMillis;
    }
  }

  private void importReadings(Found found) {
    try {
      ClockReadings readings =
          Envelope.decodeObject(found.body(), Envelope.Kind.CLOCKS, ClockReadings.parser());
      storage.processClocks().importReadings(storage.loop(), readings);
      updateSavedTime(
          readings.getClusterTimeMs(), readings.getClusterTimeMs() + readings.getWallOffsetMs());
    } catch (CorruptObjectException e) {
      storage.store().reportCorruption(ObjectNames.CLOCKS, e.getMessage());
    }
  }
}
