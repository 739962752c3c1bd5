package dev.wayline.core.table;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Chars;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.proto.DataObject;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Payload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A key and its entry. It is encoded and decoded on demand and once, so commits and merges only
 * copy bytes.
 *
 * <pre>key length (2) | key | Entry</pre>
 */
public final class Row {
  static final int KEY_OFFSET = Short.BYTES;

  private static final Entry TOMBSTONE = Entry.newBuilder().setTombstone(true).build();
  private static final byte[] ENCODED_TOMBSTONE = TOMBSTONE.toByteArray();

  private final RowKey key;
  private final int size;
  private final boolean isTombstone;
  private @Nullable Entry entry;

  /** Has the encoded row at {@code offset}. It can be a whole block. */
  private byte @Nullable [] array;

  private int offset;

  public Row(RowKey key, Entry entry) {
    this.key = key;
    this.entry = entry;
    size = getEntryOffset() + entry.getSerializedSize();
    isTombstone = entry.hasTombstone();
  }

  Row(ByteString encoded) {
    this(encoded.toByteArray(), 0, encoded.size());
  }

  Row(byte[] array, int offset, int size) {
    int keyEnd = getKeyEnd(array, offset);
    this.key = new RowKey(Arrays.copyOfRange(array, offset + KEY_OFFSET, keyEnd));
    this.array = array;
    this.offset = offset;
    this.size = size;
    isTombstone = isTombstoneEntry(array, keyEnd, offset + size);
  }

  static int getKeyEnd(byte[] array, int rowStart) {
    return rowStart + KEY_OFFSET + Chars.fromBytes(array[rowStart], array[rowStart + 1]);
  }

  static boolean isTombstoneEntry(byte[] array, int entryStart, int entryEnd) {
    return Arrays.equals(
        array, entryStart, entryEnd, ENCODED_TOMBSTONE, 0, ENCODED_TOMBSTONE.length);
  }

  /** Returns {@code payload.object.nonce} of an encoded entry, without decoding the rest. */
  static long readPayloadNonce(byte[] array, int entryStart, int entryEnd) {
    CodedInputStream input = CodedInputStream.newInstance(array, entryStart, entryEnd - entryStart);
    try {
      return tryEnterMessage(input, Entry.PAYLOAD_FIELD_NUMBER)
              && tryEnterMessage(input, Payload.OBJECT_FIELD_NUMBER)
              && trySeekField(input, DataObject.NONCE_FIELD_NUMBER)
          ? input.readFixed64()
          : 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static boolean tryEnterMessage(CodedInputStream input, int fieldNumber) throws IOException {
    boolean isFound = trySeekField(input, fieldNumber);
    if (isFound) {
      var _ = input.pushLimit(input.readRawVarint32());
    }
    return isFound;
  }

  private static boolean trySeekField(CodedInputStream input, int fieldNumber) throws IOException {
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      if (WireFormat.getTagFieldNumber(tag) == fieldNumber) {
        return true;
      }
      var _ = input.skipField(tag);
    }
    return false;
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
                UnsafeByteOperations.unsafeWrap(
                    requireNonNull(array), offset + getEntryOffset(), size - getEntryOffset()),
                Entry.parser());
      } catch (CorruptObjectException e) {
        throw new IllegalStateException("The row " + key + " cannot be used: " + e.getMessage(), e);
      }
    }
    return entry;
  }

  boolean isTombstone() {
    return isTombstone;
  }

  int getSize() {
    return size;
  }

  ByteString getEncoded() {
    if (array == null) {
      byte[] encoded = new byte[size];
      writeTo(encoded, 0);
      array = encoded;
    }
    return UnsafeByteOperations.unsafeWrap(array, offset, size);
  }

  void writeTo(byte[] target, int targetOffset) {
    if (array != null) {
      System.arraycopy(array, offset, target, targetOffset, size);
      return;
    }
    ByteBuffer.wrap(target, targetOffset, size).putShort((short) key.bytes.length).put(key.bytes);
    try {
      getEntry()
          .writeTo(
              CodedOutputStream.newInstance(
                  target, targetOffset + getEntryOffset(), size - getEntryOffset()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private int getEntryOffset() {
    return KEY_OFFSET + key.bytes.length;
  }
}
