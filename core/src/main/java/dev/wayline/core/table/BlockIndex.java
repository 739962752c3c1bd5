package dev.wayline.core.table;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.wayline.core.proto.SegmentIndex;
import dev.wayline.core.proto.SegmentRef;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Locates the blocks of one segment, and rules out most keys that it does not have. */
final class BlockIndex {
  /** With one 64-bit word for each probe, 16 bits a key give about 0.5% false positives. */
  private static final int KEYS_PER_FILTER_WORD = 4;

  private static final int FILTER_BITS_PER_PROBE = 5;

  private final long[] filter;
  private final int[] checksums;
  private final long[] blockFingerprints;
  private final RowKey[] lastKeys;
  private final int[] offsets;
  private Runnable unlink = () -> {};

  BlockIndex(SegmentRef segment, SegmentIndex stored) {
    filter = IntStream.range(0, stored.getFilterCount()).mapToLong(stored::getFilter).toArray();
    checksums = Ints.toArray(stored.getCrc32CList());
    blockFingerprints = Longs.toArray(stored.getFingerprintsList());
    lastKeys = stored.getLastKeysList().stream().map(RowKey::copyOf).toArray(RowKey[]::new);
    offsets = new int[lastKeys.length + 1];
    offsets[0] = segment.getIndex().getOffset() - segment.getBlockBytes();
    for (int block = 0; block < lastKeys.length; block++) {
      offsets[block + 1] = offsets[block] + stored.getLengths(block);
    }
  }

  static void addFilter(SegmentIndex.Builder index, long[] fingerprints) {
    long[] words = new long[Math.ceilDiv(fingerprints.length, KEYS_PER_FILTER_WORD)];
    for (long fingerprint : fingerprints) {
      words[selectWord(fingerprint, words.length)] |= computeMask(fingerprint);
    }
    Arrays.stream(words).forEach(index::addFilter);
  }

  /** Stores this index at {@code position} of {@code links}, until {@link #removeLink}. */
  void setLink(@Nullable BlockIndex[] links, int position) {
    if (!equals(links[position])) {
      removeLink();
      links[position] = this;
      unlink = () -> links[position] = null;
    }
  }

  void removeLink() {
    unlink.run();
  }

  boolean mayContain(long fingerprint) {
    long mask = computeMask(fingerprint);
    return (filter[selectWord(fingerprint, filter.length)] & mask) == mask;
  }

  /** Returns the first block that has a key at or above {@code key}, or else the block count. */
  int findBlock(RowKey key) {
    int index = Arrays.binarySearch(lastKeys, key);
    return index >= 0 ? index : -index - 1;
  }

  int getBlockCount() {
    return lastKeys.length;
  }

  /** Returns where a block starts in its object; for the block count, where the last one ends. */
  int getOffset(int block) {
    return offsets[block];
  }

  int getChecksum(int block) {
    return checksums[block];
  }

  /** Returns 0 for a segment from before feature level 3. */
  long getBlockFingerprint(int block) {
    return blockFingerprints.length == 0 ? 0 : blockFingerprints[block];
  }

  int estimateMemoryBytes() {
    return 200
        + Long.BYTES * (filter.length + blockFingerprints.length)
        + (40 + lastKeys[0].bytes.length) * lastKeys.length;
  }

  private static int selectWord(long fingerprint, int wordCount) {
    return (int) (((fingerprint >>> Integer.SIZE) * wordCount) >>> Integer.SIZE);
  }

  private static long computeMask(long fingerprint) {
    long mask = 0;
    for (int probe = 0; probe < FILTER_BITS_PER_PROBE; probe++) {
      mask |= 1L << (fingerprint >>> (6 * probe));
    }
    return mask;
  }
}
