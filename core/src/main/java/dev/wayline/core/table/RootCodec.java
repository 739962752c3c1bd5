package dev.wayline.core.table;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Chars;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.ObjectRepair;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyState;
import dev.wayline.core.proto.Lease;
import dev.wayline.core.proto.NewState;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.proto.RootVersionOrBuilder;
import dev.wayline.core.proto.StateValue;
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
 * therefore known to be intact, and a holder can replace the value. See
 * journal/decisions/damaged-values.md.
 */
public final class RootCodec {
  /** A server treats it like an absent root. Creating it proves the absence. */
  public static final ByteString EMPTY_ROOT =
      Envelope.encodeObject(Envelope.Kind.ROOT, RootVersion.getDefaultInstance());

  private static final Payload DAMAGED = Payload.newBuilder().setIsDamaged(true).build();

  private static final int FINGERPRINT_FIELD_BYTES =
      CodedOutputStream.computeFixed64Size(RootVersion.FINGERPRINT_FIELD_NUMBER, 0);

  private static final int[] VALUE_PATH = {Payload.DATA_FIELD_NUMBER};
  private static final int[] STAGED_VALUE_PATH = {
    KeyState.LEASE_FIELD_NUMBER, Lease.STAGED_VALUES_FIELD_NUMBER, NewState.DATA_FIELD_NUMBER
  };

  private RootCodec() {}

  public static ByteString encodeRoot(RootVersion.Builder version) {
    // A restore and a recovery also rewrite roots that have no fingerprint yet.
    version.setFeatureLevel(Math.max(version.getFeatureLevel(), FeatureLevel.OLDEST));
    RootVersion message = version.setFingerprint(0).setMetadataCrc32C(0).build();
    return Envelope.encodeObject(
        Envelope.Kind.ROOT, List.of(), message, body -> storeChecksums(body, message));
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
          || version.getMetadataCrc32C() != computeChecksum(body.toByteArray(), version)) {
        return null;
      }
      markDamagedValues(version.getResidentBuilder());
      markDamagedValues(version.getPagedBuilder());
      return version.build();
    } catch (CorruptObjectException | IOException malformed) {
      return null;
    }
  }

  private static void storeChecksums(byte[] body, RootVersion version) {
    try {
      ByteBuffer.wrap(body)
          .order(ByteOrder.LITTLE_ENDIAN)
          .putInt(getChecksumOffset(body, version), computeChecksum(body, version));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    // A delta is repaired with its log entry, which has a fingerprint of its own.
    if (!version.hasDelta()) {
      ObjectRepair.storeFingerprint(body);
    }
  }

  private static int getChecksumOffset(byte[] body, RootVersionOrBuilder version) {
    return body.length - Integer.BYTES - (version.hasFingerprint() ? FINGERPRINT_FIELD_BYTES : 0);
  }

  /** Runs for each commit, so it finds the values without decoding the rows. */
  private static int computeChecksum(byte[] body, RootVersionOrBuilder version) throws IOException {
    CRC32C checksum = new CRC32C();
    ByteBuffer remainder = ByteBuffer.wrap(body).position(Envelope.HEADER_BYTES);
    CodedInputStream input = CodedInputStream.newInstance(body);
    input.skipRawBytes(Envelope.HEADER_BYTES);
    Runnable omitValue =
        () -> {
          checksum.update(remainder.limit(input.getTotalBytesRead()));
          remainder.limit(body.length).position(getLimitOffset(input));
        };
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
        if (tryEnterKeyEntry(input)) {
          visitValues(input, version.hasFingerprint(), omitValue);
        }
        input.popLimit(treeEnd);
        input.skipRawBytes(rowEnd - input.getTotalBytesRead());
      }
      input.popLimit(rootLimit);
    }
    checksum.update(
        remainder.limit(Math.max(remainder.position(), getChecksumOffset(body, version))));
    return (int) checksum.getValue();
  }

  /** Moves from the start of a row to its entry, if it is a key's row. */
  private static boolean tryEnterKeyEntry(CodedInputStream input) throws IOException {
    int keyBytes = Chars.fromBytes(input.readRawByte(), input.readRawByte());
    if (input.readRawByte() != RowKind.KEY.code) {
      return false;
    }
    input.skipRawBytes(keyBytes - 1);
    return true;
  }

  /** Runs {@code onValue} with {@code input} limited to each inline value of a key's entry. */
  private static void visitValues(CodedInputStream input, boolean includesStaged, Runnable onValue)
      throws IOException {
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      int fieldNumber = WireFormat.getTagFieldNumber(tag);
      if (fieldNumber == Entry.PAYLOAD_FIELD_NUMBER) {
        visitFields(input, VALUE_PATH, 0, onValue);
      } else if (fieldNumber == Entry.KEY_FIELD_NUMBER && includesStaged) {
        visitFields(input, STAGED_VALUE_PATH, 0, onValue);
      } else {
        var _ = input.skipField(tag);
      }
    }
  }

  /** Enters the field whose tag was just read, and follows {@code path} from {@code depth} on. */
  private static void visitFields(CodedInputStream input, int[] path, int depth, Runnable onValue)
      throws IOException {
    int outerLimit = input.pushLimit(input.readRawVarint32());
    if (depth == path.length) {
      onValue.run();
      input.skipRawBytes(input.getBytesUntilLimit());
    }
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      if (WireFormat.getTagFieldNumber(tag) == path[depth]) {
        visitFields(input, path, depth + 1, onValue);
      } else {
        var _ = input.skipField(tag);
      }
    }
    input.popLimit(outerLimit);
  }

  private static int getLimitOffset(CodedInputStream input) {
    return input.getTotalBytesRead() + input.getBytesUntilLimit();
  }

  /** A damaged staged value is dropped, so a completion that names it is refused. */
  private static void markDamagedValues(StoredTree.Builder tree) {
    for (int index = 0; index < tree.getRowsCount(); index++) {
      ByteString encoded = tree.getRows(index);
      Entry entry = new Row(encoded).getEntry();
      Entry.Builder salvaged = entry.toBuilder();
      if (entry.hasKey() && isDamaged(entry.getPayload().getData(), entry.getKey().getValue())) {
        salvaged.setPayload(DAMAGED);
      }
      List<NewState> stagedValues = entry.getKey().getLease().getStagedValuesList();
      for (int stagedIndex = stagedValues.size() - 1; stagedIndex >= 0; stagedIndex--) {
        NewState staged = stagedValues.get(stagedIndex);
        if (isDamaged(staged.getData(), staged.getValue())) {
          salvaged.getKeyBuilder().getLeaseBuilder().removeStagedValues(stagedIndex);
        }
      }
      if (!salvaged.build().equals(entry)) {
        ByteString key = encoded.substring(0, Row.getKeyEnd(encoded.toByteArray(), 0));
        tree.setRows(index, key.concat(salvaged.build().toByteString()));
      }
    }
  }

  private static boolean isDamaged(ByteString data, StateValue value) {
    return !data.isEmpty()
        && !Arrays.equals(
            Hashing.sha256().hashBytes(data.toByteArray()).asBytes(),
            value.getSha256().toByteArray());
  }
}
