package dev.wayline.store;

import dev.wayline.store.http.BucketSettings;
import dev.wayline.store.http.HttpObjectStore;
import dev.wayline.store.s3.S3ObjectStore;
import dev.wayline.transport.FutureStore;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/** The requests of the probe and of {@code doctor} that {@code ObjectStore} lacks. */
final class StoreQueries {
  private StoreQueries() {}

  /** As {@link S3ObjectStore#fetchMinioWriteQuorum}. */
  static CompletableFuture<OptionalInt> fetchMinioWriteQuorum(FutureStore store, String name) {
    return store.callAdapter(
        S3ObjectStore.class,
        (adapter, callback) -> adapter.fetchMinioWriteQuorum(name, callback),
        OptionalInt.of(0));
  }

  /** As {@link S3ObjectStore#selectChecksums}. */
  static CompletableFuture<Boolean> selectChecksums(FutureStore store, String name) {
    return store.callAdapter(
        S3ObjectStore.class, (adapter, callback) -> adapter.selectChecksums(name, callback), true);
  }

  /** As {@link HttpObjectStore#fetchBucketSettings}. */
  static CompletableFuture<Optional<BucketSettings>> fetchBucketSettings(
      FutureStore store, String name) {
    return store.callAdapter(
        HttpObjectStore.class,
        (adapter, callback) -> adapter.fetchBucketSettings(name, callback),
        Optional.of(BucketSettings.DEFAULT));
  }
}
