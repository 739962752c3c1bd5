package dev.wayline.core.membership;

import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.ObjectStore.Page;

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
  private boolean isReading;

  /** Must be created before the object is written. */
  StoreClock(Storage storage) {
    this.storage = storage;
    this.createdMillis = storage.loop().getMonotonicMillis();
  }

  void startRead(String objectName) {
    readStartMillis = storage.loop().getMonotonicMillis();
    isReading = true;
    storage
        .store()
        .listObjects(
            objectName,
            null,
            (result, _) -> {
              isReading = false;
              if (result instanceof Page page && !page.objects().isEmpty()) {
                modifiedWallMillis = page.objects().getFirst().modifiedWallMillis();
              }
              return true;
            });
  }

  boolean isReading() {
    return isReading && storage.loop().getMonotonicMillis() < readStartMillis + TIMEOUT_MILLIS;
  }

  /**
   * Returns this server's wall time, or the store's if that is certainly earlier.
   *
   * @param savedMillis a past cluster time, or 0. A store's time before it is ignored
   */
  long selectWallMillis(long savedMillis) {
    long nowMillis = storage.loop().getMonotonicMillis();
    long wallMillis = storage.loop().getWallMillis();
    long maxStoreMillis = modifiedWallMillis + RESOLUTION_MILLIS + nowMillis - createdMillis;
    boolean isWallAhead =
        savedMillis > 0 && savedMillis <= maxStoreMillis && maxStoreMillis < wallMillis;
    return isWallAhead ? modifiedWallMillis + nowMillis - readStartMillis : wallMillis;
  }
}
