package dev.wayline.core.frontend;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.core.frontend.ChunkCache.Subscriber;
import dev.wayline.core.frontend.ChunkCache.Subscription;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.Storage;
import org.jspecify.annotations.Nullable;

/**
 * Fetches chunks into the shared cache, for the readers on one loop.
 *
 * @param waiters the readers for whose next chunk the cache has no memory
 */
record ChunkLoader(Storage storage, ChunkCache cache, AdmissionQueue waiters) {
  /** What the state pointer says of a chunk. */
  record ChunkPointer(String name, int maxBytes, int crc32c) {}

  /** Subscribes to a chunk and fetches it if needed, or returns false for lack of memory. */
  boolean tryLoadChunk(ChunkPointer chunk, boolean isReadAhead, Subscriber subscriber) {
    long nowMillis = storage.loop().getMonotonicMillis();
    Subscription subscription =
        cache.subscribe(chunk.name, chunk.maxBytes, isReadAhead, nowMillis, subscriber);
    if (subscription == Subscription.MUST_FETCH) {
      storage
          .store()
          .getData(
              chunk.name,
              null,
              chunk.maxBytes,
              body -> verifyChunk(chunk, body),
              data -> finishFetch(chunk, data, null),
              failure -> finishFetch(chunk, null, failure));
    }
    return subscription != Subscription.NO_MEMORY;
  }

  private static ByteString verifyChunk(ChunkPointer chunk, ByteString body)
      throws CorruptObjectException {
    ByteString data = Envelope.decodeObject(body).payloads();
    if (Digests.computeCrc32c(data) != chunk.crc32c) {
      throw new CorruptObjectException("its checksum differs from the state pointer's");
    }
    return data;
  }

  private void finishFetch(
      ChunkPointer chunk, @Nullable ByteString data, @Nullable Failure failure) {
    cache
        .finishFetch(chunk.name, data, storage.loop().getMonotonicMillis())
        .forEach(subscriber -> subscriber.onFetched(failure));
  }
}
