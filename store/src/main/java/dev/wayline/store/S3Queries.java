package dev.wayline.store;

import dev.wayline.transport.FutureStore;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/** The requests of the probe and of {@code doctor} that only an S3 store has. */
final class S3Queries {
  private S3Queries() {}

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

  /** As {@link S3ObjectStore#fetchWriteHeaders}. */
  static CompletableFuture<Optional<ResponseHead>> fetchWriteHeaders(
      FutureStore store, String name) {
    return store.callAdapter(
        S3ObjectStore.class,
        (adapter, callback) -> adapter.fetchWriteHeaders(name, callback),
        Optional.of(ResponseHead.EMPTY));
  }
}
