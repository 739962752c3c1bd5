package dev.wayline.core.frontend;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.admission.AdmissionQueue;
import dev.wayline.core.frontend.ChunkCache.Admission;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.objectstore.TransferGroup;
import org.jspecify.annotations.Nullable;

/**
 * Fetches chunks into the shared cache, for the readers on one loop.
 *
 * @param waiters the readers for whose next chunk the cache has no memory
 */
record ChunkLoader(Storage storage, ChunkCache cache, AdmissionQueue waiters) {
  /** What the state pointer says of a chunk. */
  record ChunkPointer(String name, int maxBytes, int crc32c) {}

  /**
   * Fetches a chunk unless it is shared. Returns false for lack of memory, or if a read-ahead would
   * delay other reads.
   */
  boolean tryLoadChunk(ChunkPointer chunk, TransferGroup transfers, boolean isReadAhead) {
    if (isReadAhead && !storage.store().hasIdleReadCapacity(chunk.name)) {
      return false;
    }
    long nowMillis = storage.loop().getMonotonicMillis();
    Admission admission = cache.admitChunk(chunk.name, chunk.maxBytes, isReadAhead, nowMillis);
    if (admission == Admission.MUST_FETCH) {
      storage
          .store()
          .getData(
              chunk.name,
              null,
              chunk.maxBytes,
              transfers,
              body -> verifyChunk(chunk, body),
              data -> finishFetch(chunk, data, null),
              failure -> finishFetch(chunk, null, failure));
    }
    return admission != Admission.NO_MEMORY;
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
    if (failure != null && failure.getCode() == FailureCode.DATA_CORRUPTED) {
      cache.recordDamage(chunk.name);
    }
    cache
        .finishFetch(chunk.name, data, storage.loop().getMonotonicMillis())
        .forEach(subscriber -> subscriber.onFetched(failure));
  }
}
