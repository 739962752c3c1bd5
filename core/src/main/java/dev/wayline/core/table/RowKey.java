package dev.wayline.core.table;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.wayline.core.objectstore.Digests.Digest;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** An immutable byte string. Rows are sorted by it, with unsigned bytes and big-endian numbers. */
@SuppressWarnings("InconsistentHashCode") // The fingerprint is a function of the bytes.
public final class RowKey implements Comparable<RowKey> {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  static final RowKey MIN = new RowKey(new byte[0]);
  static final RowKey MAX = new RowKey(new byte[] {-1});

  final byte[] bytes;

  /** The first 8 bytes, padded with zeros. They decide most comparisons without a cache miss. */
  final long prefix;

  private long fingerprint;

  RowKey(byte[] bytes) {
    this.bytes = bytes;
    prefix = readPrefix(bytes, 0, bytes.length);
  }

  static long readPrefix(byte[] array, int start, int end) {
    if (end - start >= Long.BYTES) {
      return (long) LONGS.get(array, start);
    }
    long padded = 0;
    for (int index = start; index < end; index++) {
      padded |= Byte.toUnsignedLong(array[index]) << (Long.SIZE - Byte.SIZE * (index - start + 1));
    }
    return padded;
  }

  /** Returns a hash that is part of the storage format. */
  static long computeFingerprint(byte[] array, int start, int end) {
    return Hashing.farmHashFingerprint64().hashBytes(array, start, end - start).asLong();
  }

  public static RowKey copyOf(ByteString bytes) {
    return new RowKey(bytes.toByteArray());
  }

  public RowKey withByte(int value) {
    return new RowKey(extendBy(1).put((byte) value).array());
  }

  public RowKey withInt(int value) {
    return new RowKey(extendBy(Integer.BYTES).putInt(value).array());
  }

  public RowKey withLong(long value) {
    byte[] extended = Arrays.copyOf(bytes, bytes.length + Long.BYTES);
    LONGS.set(extended, bytes.length, value);
    return new RowKey(extended);
  }

  public RowKey withDigest(Digest digest) {
    byte[] extended = Arrays.copyOf(bytes, bytes.length + 2 * Long.BYTES);
    LONGS.set(extended, bytes.length, digest.high());
    LONGS.set(extended, bytes.length + Long.BYTES, digest.low());
    return new RowKey(extended);
  }

  public RowKey withBytes(ByteString suffix) {
    return new RowKey(Bytes.concat(bytes, suffix.toByteArray()));
  }

  /** Returns the lowest key above this one. */
  public RowKey getSuccessor() {
    return withByte(0);
  }

  /** Returns the lowest key above all those that start with this one. */
  public RowKey getPrefixEnd() {
    int length = bytes.length;
    while (bytes[length - 1] == -1) {
      length--;
    }
    byte[] end = Arrays.copyOf(bytes, length);
    end[length - 1]++;
    return new RowKey(end);
  }

  public boolean startsWith(RowKey prefix) {
    int length = prefix.bytes.length;
    return bytes.length >= length && Arrays.equals(bytes, 0, length, prefix.bytes, 0, length);
  }

  /** Returns the digest that follows the kind. */
  public Digest getDigest() {
    return new Digest((long) LONGS.get(bytes, 1), (long) LONGS.get(bytes, 1 + Long.BYTES));
  }

  public long getLastLong() {
    return (long) LONGS.get(bytes, bytes.length - Long.BYTES);
  }

  public ByteString getSuffixAfter(RowKey prefix) {
    return ByteString.copyFrom(bytes, prefix.bytes.length, bytes.length - prefix.bytes.length);
  }

  public ByteString toByteString() {
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  long getFingerprint() {
    if (fingerprint == 0) {
      fingerprint = computeFingerprint(bytes, 0, bytes.length);
    }
    return fingerprint;
  }

  @Override
  public int compareTo(RowKey other) {
    return prefix != other.prefix
        ? Long.compareUnsigned(prefix, other.prefix)
        : Arrays.compareUnsigned(bytes, other.bytes);
  }

  public boolean isBefore(RowKey other) {
    return compareTo(other) < 0;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RowKey key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    // Arrays.hashCode collides on consecutive big-endian numbers.
    return Long.hashCode(getFingerprint());
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(bytes);
  }

  private ByteBuffer extendBy(int byteCount) {
    return ByteBuffer.wrap(Arrays.copyOf(bytes, bytes.length + byteCount)).position(bytes.length);
  }
}
