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

  /** From this size, {@link #getEncoded} refers to an inline payload instead of copying it. */
  private static final int MIN_SHARED_BYTES = 256;

  private static final Entry TOMBSTONE = Entry.newBuilder().setTombstone(true).build();
  private static final byte[] ENCODED_TOMBSTONE = TOMBSTONE.toByteArray();

  private final RowKey key;
  private final int size;
  private final boolean isTombstone;
  private @Nullable Entry entry;

  /** Has the encoded row at {@code offset}. It can be a whole block. */
  private byte @Nullable [] array;

  private int offset;

  private @Nullable ByteString encoded;

  public Row(RowKey key, Entry entry) {
    this.key = key;
    this.entry = entry;
    size = getEntryOffset() + entry.getSerializedSize();
    isTombstone = entry.hasTombstone();
  }

  Row(ByteString stored) {
    this(stored.toByteArray(), 0, stored.size());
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
    if (encoded == null) {
      encoded = array == null && canSharePayload() ? encodeWithSharedPayload() : encodeInArray();
    }
    return encoded;
  }

  void writeTo(byte[] target, int targetOffset) {
    if (array != null) {
      System.arraycopy(array, offset, target, targetOffset, size);
      return;
    }
    try {
      getEntry().writeTo(writeKey(target, targetOffset, size));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ByteString encodeInArray() {
    if (array == null) {
      byte[] bytes = new byte[size];
      writeTo(bytes, 0);
      array = bytes;
    }
    return UnsafeByteOperations.unsafeWrap(array, offset, size);
  }

  private boolean canSharePayload() {
    Payload payload = getEntry().getPayload();
    return payload.getData().size() >= MIN_SHARED_BYTES
        && payload.getSerializedSize()
            == CodedOutputStream.computeBytesSize(Payload.DATA_FIELD_NUMBER, payload.getData());
  }

  /** Puts the payload's data last, which a parser accepts, so that it needs no copy. */
  private ByteString encodeWithSharedPayload() {
    Payload payload = getEntry().getPayload();
    ByteString data = payload.getData();
    byte[] head = new byte[size - data.size()];
    CodedOutputStream output = writeKey(head, 0, head.length);
    try {
      getEntry().toBuilder().clearPayload().build().writeTo(output);
      output.writeTag(Entry.PAYLOAD_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
      output.writeUInt32NoTag(payload.getSerializedSize());
      output.writeTag(Payload.DATA_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
      output.writeUInt32NoTag(data.size());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    output.checkNoSpaceLeft();
    return UnsafeByteOperations.unsafeWrap(head).concat(data);
  }

  /** Returns the output for the rest of {@code byteCount} bytes. */
  private CodedOutputStream writeKey(byte[] target, int targetOffset, int byteCount) {
    target[targetOffset] = (byte) (key.bytes.length >> Byte.SIZE);
    target[targetOffset + 1] = (byte) key.bytes.length;
    System.arraycopy(key.bytes, 0, target, targetOffset + KEY_OFFSET, key.bytes.length);
    return CodedOutputStream.newInstance(
        target, targetOffset + getEntryOffset(), byteCount - getEntryOffset());
  }

  private int getEntryOffset() {
    return KEY_OFFSET + key.bytes.length;
  }
}
