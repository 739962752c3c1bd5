package dev.wayline.core.membership;

import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.ObjectStore.Page;
import java.util.function.LongConsumer;

/**
 * The store's wall clock, as the listing of an object that this process has just written shows it.
 * It checks this server's wall clock, which otherwise alone tells for how long no server ran.
 */
final class StoreClock {
  private static final long TIMEOUT_MILLIS = 1000;

  /** S3 truncates modification times to seconds. */
  private static final long RESOLUTION_MILLIS = 1000;

  private final Storage storage;
  private final long createdMillis;
  private long readStartMillis;
  private long modifiedWallMillis;
  private long clocksModifiedWallMillis = Long.MAX_VALUE;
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
