package dev.wayline.core.objectstore;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.port.ObjectStore.Range;
import dev.wayline.core.proto.DataObject;
import dev.wayline.core.proto.Payload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Returns the verified bytes of payloads. Concurrent reads of one range share a store request. A
 * callback runs at once when the bytes are inline or cached.
 */
public final class PayloadReader {
  private static final int MAX_READ_AHEAD_BYTES = 2 << 20;

  private final StoreClient store;
  private final ObjectCache cache;
  private final ReadAheadBudget budget;
  private final Map<Fetch, List<Read>> pendingReads = new HashMap<>();

  /** How much of a payload's object to fetch after a cache miss. */
  public enum Extent {
    RANGE,
    OBJECT,
    /**
     * The whole object if it is small and evicts nothing, since a request costs more than bytes.
     */
    ADAPTIVE,
    /** As {@link #ADAPTIVE}, within a {@link ReadAheadBudget}. For payloads in no useful order. */
    PACED
  }

  private record Fetch(long nonce, @Nullable Range range) {
    static Fetch ofObject(Payload payload) {
      return new Fetch(payload.getObject().getNonce(), null);
    }

    static Fetch ofRange(Payload payload) {
      return new Fetch(
          payload.getObject().getNonce(), new Range(payload.getOffset(), payload.getLength()));
    }
  }

  private record Read(
      RootId root, Payload payload, Consumer<ByteString> onData, Consumer<Failure> onFailure) {}

  PayloadReader(StoreClient store, long cacheBytes) {
    this.store = store;
    this.cache = new ObjectCache(cacheBytes);
    this.budget = new ReadAheadBudget(store.loop.getMonotonicMillis());
  }

  public void readPayload(
      RootId root,
      Payload payload,
      Extent extent,
      Consumer<ByteString> onData,
      Consumer<Failure> onFailure) {
    if (payload.getIsDamaged()) {
      onFailure.accept(
          store.reportCorruption(ObjectNames.getRootName(root), "it had a damaged value"));
      return;
    }
    if (!payload.hasObject()) {
      onData.accept(payload.getData());
      return;
    }
    ByteString cached = cache.getPayload(payload);
    if (cached != null && isIntact(payload, cached)) {
      onData.accept(cached);
      return;
    }
    Read read = new Read(root, payload, onData, onFailure);
    if (selectWholeObject(payload, extent)) {
      fetchObject(read);
    } else {
      fetchRange(read);
    }
  }

  /** Caches an object that this server wrote, which the store may not return for a while. */
  public void addToCache(DataObject object, ByteString body) {
    cache.putRange(object.getNonce(), 0, body);
  }

  public long getCacheMemoryBytes() {
    return cache.getMemoryBytes();
  }

  public void removeFromCache(DataObject object) {
    cache.removeObject(object.getNonce());
  }

  private boolean selectWholeObject(Payload payload, Extent extent) {
    int objectBytes = payload.getObject().getSize();
    boolean isCacheable = objectBytes <= MAX_READ_AHEAD_BYTES && cache.hasFreeSpace();
    return switch (extent) {
      case RANGE -> false;
      case OBJECT -> true;
      case ADAPTIVE -> isCacheable;
      case PACED ->
          isCacheable
              && !pendingReads.containsKey(Fetch.ofRange(payload))
              && (pendingReads.containsKey(Fetch.ofObject(payload))
                  || budget.tryAcquireObject(objectBytes, store.loop.getMonotonicMillis()));
    };
  }

  private void fetchObject(Read first) {
    DataObject object = first.payload.getObject();
    Fetch fetch = Fetch.ofObject(first.payload);
    if (tryJoinFetch(fetch, first)) {
      return;
    }
    store.getData(
        ObjectNames.getDataName(first.root, object),
        null,
        object.getSize(),
        body -> {
          Envelope.decodeObject(body);
          return body;
        },
        body -> {
          cache.putRange(fetch.nonce, 0, body);
          takeReads(fetch).forEach(read -> serveFromObject(read, body));
        },
        // A damaged object may still have intact payloads.
        failure ->
            takeReads(fetch)
                .forEach(
                    failure.getCode() == FailureCode.DATA_CORRUPTED
                        ? this::fetchRange
                        : read -> read.onFailure.accept(failure)));
  }

  private void serveFromObject(Read read, ByteString body) {
    int end = Math.min(body.size(), read.payload.getOffset() + read.payload.getLength());
    ByteString data = body.substring(Math.min(end, read.payload.getOffset()), end);
    if (isIntact(read.payload, data)) {
      read.onData.accept(data);
    } else {
      fetchRange(read);
    }
  }

  private void fetchRange(Read first) {
    Payload payload = first.payload;
    Fetch fetch = Fetch.ofRange(payload);
    if (tryJoinFetch(fetch, first)) {
      return;
    }
    store.getData(
        ObjectNames.getDataName(first.root, payload.getObject()),
        fetch.range,
        payload.getLength(),
        data ->
            ObjectRepair.verifyOrRepairRange(
                data, payload.getOffset(), payload.getCrc32C(), payload.getFingerprint()),
        data -> {
          cache.putRange(fetch.nonce, payload.getOffset(), data);
          takeReads(fetch).forEach(read -> read.onData.accept(data));
        },
        failure -> takeReads(fetch).forEach(read -> read.onFailure.accept(failure)));
  }

  /** Adds {@code read} to the waiters of {@code fetch}, and returns whether that has started. */
  private boolean tryJoinFetch(Fetch fetch, Read read) {
    List<Read> reads = pendingReads.computeIfAbsent(fetch, _ -> new ArrayList<>());
    reads.add(read);
    return reads.size() > 1;
  }

  private List<Read> takeReads(Fetch fetch) {
    return requireNonNull(pendingReads.remove(fetch));
  }

  private static boolean isIntact(Payload payload, ByteString data) {
    return Digests.computeCrc32c(data) == payload.getCrc32C();
  }
}
