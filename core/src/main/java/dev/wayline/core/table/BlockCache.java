package dev.wayline.core.table;

import static java.util.Objects.requireNonNull;

import dev.wayline.core.proto.SegmentRef;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One loop's segment indexes and blocks, each evicted in least recently used order. They have
 * separate capacities, so that a scan never evicts the filters.
 */
public final class BlockCache {
  final Region<BlockIndex> indexes;
  final Region<Block> blocks;

  /** The start of an index or a block. */
  record Address(long nonce, int offset) {
    static Address ofIndex(SegmentRef segment) {
      return of(segment, segment.getIndex().getOffset());
    }

    static Address of(SegmentRef segment, int offset) {
      return new Address(segment.getIndex().getObject().getNonce(), offset);
    }

    // The generated methods are method handle chains, which the server's inlining limits leave
    // slow.
    @Override
    public int hashCode() {
      return (int) nonce + offset;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Address address && nonce == address.nonce && offset == address.offset;
    }
  }

  static final class Region<V> {
    private final SequencedMap<Address, V> values = new LinkedHashMap<>(16, 0.75f, true);
    private final ToIntFunction<V> weigher;
    private final Consumer<V> onRemoval;
    final long capacityBytes;
    private long usedBytes;

    Region(long capacityBytes, ToIntFunction<V> weigher, Consumer<V> onRemoval) {
      this.capacityBytes = capacityBytes;
      this.weigher = weigher;
      this.onRemoval = onRemoval;
    }

    @Nullable V get(Address address) {
      return values.get(address);
    }

    void put(Address address, V value) {
      remove(address);
      values.put(address, value);
      usedBytes += weigher.applyAsInt(value);
      while (usedBytes > capacityBytes) {
        remove(requireNonNull(values.firstEntry()).getKey());
      }
    }

    void remove(Address address) {
      V value = values.remove(address);
      if (value != null) {
        usedBytes -= weigher.applyAsInt(value);
        onRemoval.accept(value);
      }
    }

    boolean hasFreeSpace() {
      return usedBytes < capacityBytes - capacityBytes / 8;
    }
  }

  public BlockCache(long capacityBytes) {
    indexes =
        new Region<>(capacityBytes / 3, BlockIndex::estimateMemoryBytes, BlockIndex::removeLink);
    blocks =
        new Region<>(capacityBytes - capacityBytes / 3, block -> block.getSize() + 160, _ -> {});
  }

  public long getUsedBytes() {
    return indexes.usedBytes + blocks.usedBytes;
  }

  void removeSegment(SegmentRef segment) {
    BlockIndex index = indexes.get(Address.ofIndex(segment));
    for (int block = 0; index != null && block < index.getBlockCount(); block++) {
      blocks.remove(Address.of(segment, index.getOffset(block)));
    }
    indexes.remove(Address.ofIndex(segment));
  }
}
