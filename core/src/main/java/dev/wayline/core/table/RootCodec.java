package dev.wayline.core.table;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Chars;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.proto.StoredTree;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Gives a root a second checksum, which omits the keys' inline values. Those are most of a key's
 * root, and have their own SHA-256. If only they are damaged, the tokens, versions and leases are
 * therefore known to be intact, and a holder can replace the value. See journal/damaged-values.md.
 */
public final class RootCodec {
  private static final Payload DAMAGED = Payload.newBuilder().setIsDamaged(true).build();

  private RootCodec() {}

  public static ByteString encodeRoot(RootVersion.Builder version) {
    if (version.getFeatureLevel() < FeatureLevel.RELEASE_0_3) {
      return Envelope.encodeObject(Envelope.Kind.ROOT, version.build());
    }
    return Envelope.encodeObject(
        Envelope.Kind.ROOT,
        List.of(),
        version.setMetadataCrc32C(0).build(),
        RootCodec::storeChecksum);
  }

  /**
   * Decodes a root that fails its envelope's checksum, and marks its damaged values. Returns null
   * if anything else may be damaged.
   */
  public static @Nullable RootVersion salvageRoot(ByteString body) {
    if (!Envelope.hasCurrentVersion(body)) {
      return null;
    }
    try {
      RootVersion.Builder version =
          Envelope.parseKnownFields(body.substring(Envelope.HEADER_BYTES), RootVersion.parser())
              .toBuilder();
      if (!version.hasMetadataCrc32C()
          || version.getMetadataCrc32C() != computeChecksum(body.toByteArray())) {
        return null;
      }
      markDamagedValues(version.getResidentBuilder());
      markDamagedValues(version.getPagedBuilder());
      return version.build();
    } catch (CorruptObjectException | IOException malformed) {
      return null;
    }
  }

  private static void storeChecksum(byte[] body) {
    try {
      ByteBuffer.wrap(body)
          .order(ByteOrder.LITTLE_ENDIAN)
          .putInt(body.length - Integer.BYTES, computeChecksum(body));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs for each commit, so it finds the values without decoding the rows. */
  private static int computeChecksum(byte[] body) throws IOException {
    CRC32C checksum = new CRC32C();
    int offset = Envelope.HEADER_BYTES;
    CodedInputStream input = CodedInputStream.newInstance(body);
    input.skipRawBytes(offset);
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      int fieldNumber = WireFormat.getTagFieldNumber(tag);
      if (fieldNumber != RootVersion.RESIDENT_FIELD_NUMBER
          && fieldNumber != RootVersion.PAGED_FIELD_NUMBER) {
        var _ = input.skipField(tag);
        continue;
      }
      int rootLimit = input.pushLimit(input.readRawVarint32());
      int treeEnd = getLimitOffset(input);
      while (Row.tryEnterMessage(input, StoredTree.ROWS_FIELD_NUMBER)) {
        int rowEnd = getLimitOffset(input);
        if (tryEnterValue(input)) {
          checksum.update(body, offset, input.getTotalBytesRead() - offset);
          offset = getLimitOffset(input);
        }
        input.popLimit(treeEnd);
        input.skipRawBytes(rowEnd - input.getTotalBytesRead());
      }
      input.popLimit(rootLimit);
    }
    checksum.update(body, offset, Math.max(0, body.length - Integer.BYTES - offset));
    return (int) checksum.getValue();
  }

  /** Moves from the start of a row to its inline value, if it is a key's row and has one. */
  private static boolean tryEnterValue(CodedInputStream input) throws IOException {
    int keyBytes = Chars.fromBytes(input.readRawByte(), input.readRawByte());
    if (input.readRawByte() != RowKind.KEY.code) {
      return false;
    }
    input.skipRawBytes(keyBytes - 1);
    return Row.tryEnterMessage(input, Entry.PAYLOAD_FIELD_NUMBER)
        && Row.tryEnterMessage(input, Payload.DATA_FIELD_NUMBER);
  }

  private static int getLimitOffset(CodedInputStream input) {
    return input.getTotalBytesRead() + input.getBytesUntilLimit();
  }

  private static void markDamagedValues(StoredTree.Builder tree) {
    for (int index = 0; index < tree.getRowsCount(); index++) {
      ByteString encoded = tree.getRows(index);
      Entry entry = new Row(encoded).getEntry();
      if (hasDamagedValue(entry)) {
        ByteString key = encoded.substring(0, Row.getKeyEnd(encoded.toByteArray(), 0));
        tree.setRows(
            index, key.concat(entry.toBuilder().setPayload(DAMAGED).build().toByteString()));
      }
    }
  }

  private static boolean hasDamagedValue(Entry entry) {
    byte[] data = entry.getPayload().getData().toByteArray();
    return entry.hasKey()
        && data.length > 0
        && !Arrays.equals(
            Hashing.sha256().hashBytes(data).asBytes(),
            entry.getKey().getValue().getSha256().toByteArray());
  }
}
