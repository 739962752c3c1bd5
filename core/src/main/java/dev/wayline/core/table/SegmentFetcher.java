package dev.wayline.core.table;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.core.async.TaskScope;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.ObjectRepair;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.ObjectStore.Range;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.SegmentIndex;
import dev.wayline.core.proto.SegmentRef;
import dev.wayline.core.table.BlockCache.Address;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Reads and verifies the indexes and blocks of one root. Readers of one range share a request. */
final class SegmentFetcher {
  final BlockCache cache;
  private final RootId root;
  private final Storage storage;
  private final TaskScope scope;
  private final Map<Fetch, List<Reader>> readersByFetch = new HashMap<>(0);

  /**
   * A missing block, or the segment's index if {@code index} is null.
   *
   * @param isAligned reads the aligned range of {@code readAheadBytes} around the block, instead of
   *     the blocks after it, so that the ranges of concurrent lookups do not overlap
   */
  record Miss(
      SegmentRef segment,
      @Nullable BlockIndex index,
      int block,
      int readAheadBytes,
      boolean isAligned) {
    Address getAddress() {
      return index == null ? Address.ofIndex(segment) : Address.of(segment, index.getOffset(block));
    }
  }

  /** Indexes and blocks that their holder can use whatever the cache evicts. */
  record Parts(Map<Address, BlockIndex> indexes, Map<Address, Block> blocks) {
    Parts() {
      this(new HashMap<>(), new HashMap<>());
    }
  }

  /** A read in flight. No block of an aligned one is required, since its readers differ in that. */
  private record Fetch(Address start, boolean isAligned) {}

  private record Reader(Consumer<Parts> onParts, Consumer<Failure> onFailure) {}

  SegmentFetcher(RootId root, Storage storage, TaskScope scope, BlockCache cache) {
    this.root = root;
    this.storage = storage;
    this.scope = scope;
    this.cache = cache;
  }

  /** Returns the read-ahead of a lookup. A request costs more than bytes, but evictions do too. */
  int getLookupReadAheadBytes() {
    return cache.blocks.hasFreeSpace() ? storage.config().limits().segmentBytes() / 8 : 0;
  }

  void fetchParts(Miss miss, Consumer<Parts> onParts, Consumer<Failure> onFailure) {
    if (!miss.isAligned) {
      fetchRange(miss, onParts, onFailure);
      return;
    }
    fetchRange(
        miss,
        parts -> {
          if (parts.blocks.containsKey(miss.getAddress())) {
            onParts.accept(parts);
          } else {
            // The block was damaged. Its own read repeats until that proves to be in the store.
            fetchRange(
                new Miss(miss.segment, miss.index, miss.block, 0, false), onParts, onFailure);
          }
        },
        onFailure);
  }

  private void fetchRange(Miss miss, Consumer<Parts> onParts, Consumer<Failure> onFailure) {
    Range range = selectRange(miss);
    Fetch fetch =
        new Fetch(
            miss.isAligned ? Address.of(miss.segment, (int) range.offset()) : miss.getAddress(),
            miss.isAligned);
    List<Reader> readers = readersByFetch.computeIfAbsent(fetch, _ -> new ArrayList<>());
    readers.add(new Reader(scope.guardCallback(onParts), scope.guardCallback(onFailure)));
    if (readers.size() > 1) {
      return;
    }
    storage.counters().incrementCounter(Counter.SEGMENT_READS);
    storage
        .store()
        .getData(
            ObjectNames.getDataName(root, miss.segment.getIndex().getObject()),
            range,
            range.length(),
            data ->
                decodeParts(
                    miss.segment,
                    miss.index,
                    range,
                    data,
                    block -> miss.index != null && !miss.isAligned && block == miss.block),
            parts -> {
              readersByFetch.remove(fetch);
              parts.indexes.forEach(cache.indexes::put);
              parts.blocks.forEach(cache.blocks::put);
              readers.forEach(reader -> reader.onParts.accept(parts));
            },
            failure -> {
              readersByFetch.remove(fetch);
              readers.forEach(reader -> reader.onFailure.accept(failure));
            });
  }

  private static Range selectRange(Miss miss) {
    BlockIndex index = miss.index;
    if (index == null) {
      Payload location = miss.segment.getIndex();
      int blockBytes =
          miss.segment.getBlockBytes() <= miss.readAheadBytes ? miss.segment.getBlockBytes() : 0;
      return new Range(location.getOffset() - blockBytes, location.getLength() + blockBytes);
    }
    int minOffset = index.getOffset(miss.block);
    if (miss.isAligned) {
      minOffset -= (minOffset - index.getOffset(0)) % miss.readAheadBytes;
    }
    int start = miss.block;
    while (start > 0 && index.getOffset(start - 1) >= minOffset) {
      start--;
    }
    int end = miss.block + 1;
    while (end < index.getBlockCount() && index.getOffset(end) - minOffset < miss.readAheadBytes) {
      end++;
    }
    return new Range(index.getOffset(start), index.getOffset(end) - index.getOffset(start));
  }

  /**
   * Decodes the blocks in {@code range}, and the index at its end unless that is known. A damaged
   * block is omitted unless it {@code isRequired}, so that reading ahead fails no other block.
   */
  static Parts decodeParts(
      SegmentRef segment,
      @Nullable BlockIndex knownIndex,
      Range range,
      ByteString data,
      IntPredicate isRequired)
      throws CorruptObjectException {
    if (data.size() != range.length()) {
      throw new CorruptObjectException(
          "it ends before offset " + (range.offset() + range.length()));
    }
    Parts parts = new Parts();
    int start = (int) range.offset();
    BlockIndex index = knownIndex;
    if (index == null) {
      Payload location = segment.getIndex();
      ByteString encoded =
          ObjectRepair.verifyOrRepairRange(
              data.substring(location.getOffset() - start),
              location.getOffset(),
              location.getCrc32C(),
              segment.getIndexFingerprint());
      index = new BlockIndex(segment, Envelope.parseKnownFields(encoded, SegmentIndex.parser()));
      parts.indexes.put(Address.ofIndex(segment), index);
    }
    for (int block = 0; block < index.getBlockCount(); block++) {
      int offset = index.getOffset(block);
      int end = index.getOffset(block + 1);
      if (offset >= start && end <= start + data.size()) {
        ByteString encoded = data.substring(offset - start, end - start);
        try {
          int checksum = index.getChecksum(block);
          long fingerprint = index.getBlockFingerprint(block);
          encoded = ObjectRepair.verifyOrRepairRange(encoded, offset, checksum, fingerprint);
          parts.blocks.put(Address.of(segment, offset), new Block(encoded.toByteArray()));
        } catch (CorruptObjectException e) {
          if (isRequired.test(block)) {
            throw e;
          }
        }
      }
    }
    return parts;
  }
}
