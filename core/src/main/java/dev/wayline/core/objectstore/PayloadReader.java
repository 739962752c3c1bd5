package dev.wayline.core.objectstore;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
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
  private final Map<Fetch, List<Read>> pendingReads = new HashMap<>();

  /** How much of a payload's object to fetch after a cache miss. */
  public enum Extent {
    RANGE,
    OBJECT,
    /**
     * The whole object if it is small and evicts nothing, since a request costs more than bytes.
     */
    ADAPTIVE
  }

  private record Fetch(long nonce, @Nullable Range range) {}

  private record Read(
      RootId root, Payload payload, Consumer<ByteString> onData, Consumer<Failure> onFailure) {}

  PayloadReader(StoreClient store, long cacheBytes) {
    this.store = store;
    this.cache = new ObjectCache(cacheBytes);
  }

  public void readPayload(
      RootId root,
      Payload payload,
      Extent extent,
      Consumer<ByteString> onData,
      Consumer<Failure> onFailure) {
    if (!payload.hasObject()) {
      onData.accept(payload.getData());
      return;
    }
    Read read = new Read(root, payload, onData, onFailure);
    ByteString cached = cache.getPayload(payload);
    if (cached != null) {
      verifyRead(read, cached);
      return;
    }
    DataObject object = payload.getObject();
    boolean isWhole =
        extent == Extent.OBJECT
            || (extent == Extent.ADAPTIVE
                && object.getSize() <= MAX_READ_AHEAD_BYTES
                && cache.hasFreeSpace());
    Fetch fetch =
        new Fetch(
            object.getNonce(),
            isWhole ? null : new Range(payload.getOffset(), payload.getLength()));
    List<Read> reads = pendingReads.computeIfAbsent(fetch, _ -> new ArrayList<>());
    reads.add(read);
    if (reads.size() > 1) {
      return;
    }
    store.getData(
        ObjectNames.getDataName(root, object),
        fetch.range,
        isWhole ? object.getSize() : payload.getLength(),
        data -> {
          pendingReads.remove(fetch);
          int offset = isWhole ? 0 : payload.getOffset();
          cache.putRange(fetch.nonce, offset, data);
          for (Read waiting : reads) {
            int start = waiting.payload.getOffset() - offset;
            int end = start + waiting.payload.getLength();
            verifyRead(waiting, end <= data.size() ? data.substring(start, end) : null);
          }
        },
        failure -> {
          pendingReads.remove(fetch);
          reads.forEach(waiting -> waiting.onFailure.accept(failure));
        });
  }

  /** Caches an object that this server wrote, which the store may not return for a while. */
  public void addToCache(DataObject object, ByteString body) {
    cache.putRange(object.getNonce(), 0, body);
  }

  /** Caches verified bytes again, before their parts are read one by one. */
  public void keepInCache(Payload payload, ByteString data) {
    if (payload.hasObject() && !cache.containsPayload(payload)) {
      cache.putRange(payload.getObject().getNonce(), payload.getOffset(), data);
    }
  }

  public void removeFromCache(DataObject object) {
    cache.removeObject(object.getNonce());
  }

  private void verifyRead(Read read, @Nullable ByteString data) {
    if (data != null && Digests.computeCrc32c(data) == read.payload.getCrc32C()) {
      read.onData.accept(data);
      return;
    }
    removeFromCache(read.payload.getObject());
    String name = ObjectNames.getDataName(read.root, read.payload.getObject());
    read.onFailure.accept(
        store.reportCorruption(
            name, "the checksum at offset " + read.payload.getOffset() + " does not match"));
  }
}
