package dev.wayline.core.membership;

import dev.wayline.core.async.Priority;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.Page;
import dev.wayline.core.proto.RootVersion;
import java.util.function.LongConsumer;

/**
 * The store's wall clock, as the listing of an object that this process has just written shows it.
 * It checks this server's wall clock, which otherwise alone tells for how long no server ran.
 */
final class StoreClock {
  private static final long TIMEOUT_MILLIS = 1000;

  /** S3 truncates modification times to seconds. */
  private static final long RESOLUTION_MILLIS = 1000;

  /** Two clocks drift apart by less than the elapsed time divided by this. */
  private static final long DRIFT_DIVISOR = 1000;

  private final Storage storage;
  private final long createdMillis;
  private long readStartMillis;
  private long modifiedWallMillis;
  private long clocksModifiedWallMillis = Long.MAX_VALUE;
  private long catalogTimeMillis;
  private long catalogModifiedWallMillis;
  private int pendingReadCount;

  /** Must be created before the object is written. */
  StoreClock(Storage storage) {
    this.storage = storage;
    this.createdMillis = storage.loop().getMonotonicMillis();
  }

  void startRead(String objectName) {
    readStartMillis = storage.loop().getMonotonicMillis();
    readModifiedTime(objectName, millis -> modifiedWallMillis = millis);
    readModifiedTime(ObjectNames.CLOCKS, millis -> clocksModifiedWallMillis = millis);
  }

  /**
   * For a bucket whose {@code clocks} has no cluster time. Each root has that of its last write.
   */
  void startCatalogRead(String objectName) {
    readStartMillis = storage.loop().getMonotonicMillis();
    String catalogName = ObjectNames.getRootName(RootId.CATALOG);
    pendingReadCount++;
    storage
        .store()
        .getObject(
            catalogName,
            Priority.URGENT,
            (result, _) -> {
              pendingReadCount--;
              catalogTimeMillis = result instanceof Found found ? parseClusterTime(found) : 0;
              if (catalogTimeMillis > 0) {
                readModifiedTime(objectName, millis -> modifiedWallMillis = millis);
                readModifiedTime(catalogName, millis -> catalogModifiedWallMillis = millis);
              }
              return true;
            });
  }

  boolean isReading() {
    return pendingReadCount > 0
        && storage.loop().getMonotonicMillis() < readStartMillis + TIMEOUT_MILLIS;
  }

  /**
   * Returns the time since {@code clocks} was saved: by the servers' wall clocks, or by the store's
   * if that is certainly less. A clock that has gone back is ignored.
   */
  long estimateDowntimeMillis(long savedWallMillis) {
    long nowMillis = storage.loop().getMonotonicMillis();
    long wallElapsedMillis = storage.loop().getWallMillis() - savedWallMillis;
    // The listed version can be newer than the one that was read, or have been stored late.
    long intervalMillis = modifiedWallMillis - Math.min(savedWallMillis, clocksModifiedWallMillis);
    long maxElapsedMillis = intervalMillis + RESOLUTION_MILLIS + nowMillis - createdMillis;
    boolean usesStoreClock =
        maxElapsedMillis >= 0 && (wallElapsedMillis < 0 || maxElapsedMillis < wallElapsedMillis);
    long minElapsedMillis = intervalMillis - RESOLUTION_MILLIS + nowMillis - readStartMillis;
    return Math.max(0, usesStoreClock ? minElapsedMillis : wallElapsedMillis);
  }

  /**
   * Returns the wall time, unless it is certainly ahead of the catalog's cluster time plus the time
   * since that was written. Then it returns that sum.
   */
  long limitWallTimeByCatalog(long wallMillis) {
    // The listed version can be newer than the one that was read, or have been stored late.
    long intervalMillis =
        modifiedWallMillis - Math.min(catalogTimeMillis, catalogModifiedWallMillis);
    if (catalogModifiedWallMillis <= 0 || intervalMillis < -RESOLUTION_MILLIS) {
      return wallMillis;
    }
    long nowMillis = storage.loop().getMonotonicMillis();
    // The catalog can be old, and other roots can have a cluster time that has drifted since.
    long errorMillis = RESOLUTION_MILLIS + intervalMillis / DRIFT_DIVISOR;
    long maxElapsedMillis = intervalMillis + errorMillis + nowMillis - createdMillis;
    long minElapsedMillis = intervalMillis - RESOLUTION_MILLIS + nowMillis - readStartMillis;
    return wallMillis > catalogTimeMillis + maxElapsedMillis
        ? catalogTimeMillis + Math.max(0, minElapsedMillis)
        : wallMillis;
  }

  private static long parseClusterTime(Found root) {
    try {
      return Envelope.decodeObject(root.body(), Envelope.Kind.ROOT, RootVersion.parser())
          .getClusterTimeMs();
    } catch (CorruptObjectException e) {
      return 0; // The root's load reports it.
    }
  }

  private void readModifiedTime(String objectName, LongConsumer onTime) {
    pendingReadCount++;
    storage
        .store()
        .listObjects(
            objectName,
            null,
            (result, _) -> {
              pendingReadCount--;
              if (result instanceof Page page && !page.objects().isEmpty()) {
                onTime.accept(page.objects().getFirst().modifiedWallMillis());
              }
              return true;
            });
  }
}
