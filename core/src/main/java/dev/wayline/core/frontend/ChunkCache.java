package dev.wayline.core.frontend;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The verified chunks that all readers of a server share. A chunk's memory is reserved before it is
 * fetched, and its readers share one fetch. Thread-safe.
 *
 * <p>A reader subscribes to the chunks that it needs, and keeps no reference to their bytes.
 * Subscribers protect a chunk only for {@link #PROTECTION_MILLIS}, so slow readers cannot block the
 * others: when memory is short, they fetch their chunk again.
 */
public final class ChunkCache {
  static final long PROTECTION_MILLIS = 1000;
  private static final int MAX_DAMAGED_NAME_COUNT = 1024;

  private final long capacityBytes;
  private final Map<String, Chunk> chunksByName = new LinkedHashMap<>(16, 0.75f, true);
  private final SetMultimap<String, Subscriber> subscribersByName = LinkedHashMultimap.create();
  private final SequencedSet<String> damagedNames = new LinkedHashSet<>();
  private long usedBytes;

  /** A reader of chunks. */
  interface Subscriber {
    /** Runs on the loop that fetched a chunk. {@code failure} is null on success. */
    void onFetched(@Nullable Failure failure);
  }

  enum Admission {
    /** The chunk is cached, or another reader is fetching it. */
    SHARED,
    /** The caller must fetch the chunk, and report the result. */
    MUST_FETCH,
    NO_MEMORY
  }

  private static final class Chunk {
    final String name;

    int reservedBytes;
    @Nullable ByteString data;
    long fetchedMillis;

    Chunk(String name, int reservedBytes) {
      this.name = name;
      this.reservedBytes = reservedBytes;
    }
  }

  public ChunkCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Subscribes to a chunk, also to one that still waits for memory. */
  synchronized void subscribe(String name, Subscriber subscriber) {
    subscribersByName.put(name, subscriber);
  }

  synchronized void unsubscribe(String name, Subscriber subscriber) {
    subscribersByName.remove(name, subscriber);
  }

  /** Reserves a chunk's memory. A read-ahead evicts only chunks that have no subscriber. */
  synchronized Admission admitChunk(
      String name, int maxBytes, boolean isReadAhead, long nowMillis) {
    if (chunksByName.containsKey(name)) {
      return Admission.SHARED;
    }
    if (!evictChunks(Math.min(maxBytes, capacityBytes), isReadAhead, nowMillis)) {
      return Admission.NO_MEMORY;
    }
    chunksByName.put(name, new Chunk(name, maxBytes));
    usedBytes += maxBytes;
    return Admission.MUST_FETCH;
  }

  synchronized @Nullable ByteString getData(String name) {
    Chunk chunk = chunksByName.get(name);
    return chunk == null ? null : chunk.data;
  }

  /** Ends a fetch, whose {@code data} is null if it failed, and returns whom to notify. */
  synchronized List<Subscriber> finishFetch(
      String name, @Nullable ByteString data, long nowMillis) {
    Chunk chunk = requireNonNull(chunksByName.get(name));
    if (data == null) {
      removeChunk(chunk);
    } else {
      damagedNames.remove(name);
      usedBytes += data.size() - chunk.reservedBytes;
      chunk.reservedBytes = data.size();
      chunk.data = data;
      chunk.fetchedMillis = nowMillis;
    }
    return List.copyOf(subscribersByName.get(name));
  }

  /** Remembers, until a fetch of it succeeds, that a chunk has failed its checksum. */
  synchronized void recordDamage(String name) {
    damagedNames.addLast(name);
    if (damagedNames.size() > MAX_DAMAGED_NAME_COUNT) {
      damagedNames.removeFirst();
    }
  }

  synchronized boolean hasDamagedChunks() {
    return !damagedNames.isEmpty();
  }

  synchronized boolean wasDamaged(String name) {
    return damagedNames.contains(name);
  }

  /** Frees {@code neededBytes}, least recently used first, or evicts nothing and returns false. */
  private boolean evictChunks(long neededBytes, boolean isReadAhead, long nowMillis) {
    long missingBytes = usedBytes + neededBytes - capacityBytes;
    List<Chunk> victims = new ArrayList<>();
    for (int pass = 0; pass < (isReadAhead ? 1 : 2); pass++) {
      for (Chunk chunk : chunksByName.values()) {
        if (missingBytes <= 0) {
          break;
        }
        boolean isCandidate =
            !subscribersByName.containsKey(chunk.name)
                ? pass == 0
                : pass == 1 && nowMillis - chunk.fetchedMillis >= PROTECTION_MILLIS;
        if (isCandidate && chunk.data != null) {
          victims.add(chunk);
          missingBytes -= chunk.reservedBytes;
        }
      }
    }
    if (missingBytes > 0) {
      return false;
    }
    victims.forEach(this::removeChunk);
    return true;
  }

  private void removeChunk(Chunk chunk) {
    chunksByName.remove(chunk.name);
    usedBytes -= chunk.reservedBytes;
  }
}
