package dev.wayline.core.table;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.proto.Entry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A key and its entry. It is encoded and decoded on demand and once, so commits and merges only
 * copy bytes.
 *
 * <pre>key length (2) | key | Entry</pre>
 */
public final class Row {
  private static final Entry TOMBSTONE = Entry.newBuilder().setTombstone(true).build();
  private static final ByteString ENCODED_TOMBSTONE = TOMBSTONE.toByteString();

  private final RowKey key;
  private final int size;
  private final boolean isTombstone;
  private @Nullable Entry entry;
  private @Nullable ByteString encoded;

  public Row(RowKey key, Entry entry) {
    this.key = key;
    this.entry = entry;
    size = getEntryOffset() + entry.getSerializedSize();
    isTombstone = entry.hasTombstone();
  }

  Row(ByteString encoded) {
    int keyLength = Ints.fromBytes((byte) 0, (byte) 0, encoded.byteAt(0), encoded.byteAt(1));
    this.key = RowKey.copyOf(encoded.substring(Short.BYTES, Short.BYTES + keyLength));
    this.encoded = encoded;
    size = encoded.size();
    isTombstone =
        size == getEntryOffset() + ENCODED_TOMBSTONE.size() && encoded.endsWith(ENCODED_TOMBSTONE);
  }

  static Row createTombstone(RowKey key) {
    return new Row(key, TOMBSTONE);
  }

  public RowKey getKey() {
    return key;
  }

  /** Returns the entry, or throws if it has a kind or a field that this release does not know. */
  public Entry getEntry() {
    if (entry == null) {
      try {
        entry =
            Envelope.parseKnownFields(
                requireNonNull(encoded).substring(getEntryOffset()), Entry.parser());
      } catch (CorruptObjectException e) {
        throw new IllegalStateException("The row " + key + " cannot be used: " + e.getMessage(), e);
      }
    }
    return entry;
  }

  void detachFromBlock() {
    encoded = UnsafeByteOperations.unsafeWrap(getEncoded().toByteArray());
  }

  boolean isTombstone() {
    return isTombstone;
  }

  int getSize() {
    return size;
  }

  ByteString getEncoded() {
    if (encoded == null) {
      byte[] bytes = new byte[getSize()];
      ByteBuffer.wrap(bytes).putShort((short) key.bytes.length).put(key.bytes);
      try {
        getEntry()
            .writeTo(
                CodedOutputStream.newInstance(
                    bytes, getEntryOffset(), bytes.length - getEntryOffset()));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      encoded = UnsafeByteOperations.unsafeWrap(bytes);
    }
    return encoded;
  }

  private int getEntryOffset() {
    return Short.BYTES + key.bytes.length;
  }
}
