package dev.wayline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.RootVersion;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class RootCodecTest {
  private static final ByteString HELD_VALUE = ByteString.copyFromUtf8("value of the held key");
  private static final ByteString FREE_VALUE = ByteString.copyFromUtf8("value of the free key");

  @Test
  void salvagesExactlyTheRootsWhoseDamageIsInAValue() {
    byte[] body = RootCodec.encodeRoot(createRoot(false, false)).toByteArray();
    for (int bitIndex = Byte.SIZE * Envelope.HEADER_BYTES;
        bitIndex < Byte.SIZE * body.length;
        bitIndex++) {
      int offset = bitIndex / Byte.SIZE;
      byte[] damaged = body.clone();
      damaged[offset] ^= (byte) (1 << (bitIndex % Byte.SIZE));
      boolean isInHeld = isInValue(body, offset, HELD_VALUE);
      boolean isInFree = isInValue(body, offset, FREE_VALUE);
      boolean isInFingerprint = offset >= body.length - Long.BYTES;

      RootVersion salvaged = RootCodec.salvageRoot(ByteString.copyFrom(damaged));

      assertThat(
              salvaged == null
                  ? null
                  : salvaged.toBuilder().clearMetadataCrc32C().clearFingerprint().build())
          .as("bit %d", bitIndex)
          .isEqualTo(
              isInHeld || isInFree || isInFingerprint
                  ? createRoot(isInHeld, isInFree).build()
                  : null);
    }
  }

  /**
   * Release 0.3.0 counts a staged value as metadata, and must find the checksum that it expects.
   */
  @Test
  void keepsTheChecksumOfFeatureLevel2() throws CorruptObjectException {
    RootVersion.Builder root = createRoot(false, false).setFeatureLevel(FeatureLevel.RELEASE_0_3);
    Entry.Builder entry = Entry.newBuilder();
    entry
        .getKeyBuilder()
        .getLeaseBuilder()
        .addStagedValuesBuilder()
        .setData(ByteString.copyFromUtf8("staged"));
    root.getResidentBuilder()
        .addRows(
            ByteString.copyFrom(new byte[] {0, 1, RowKind.KEY.code})
                .concat(entry.build().toByteString()));
    byte[] body = RootCodec.encodeRoot(root).toByteArray();

    CRC32C expected = new CRC32C();
    for (int offset = Envelope.HEADER_BYTES; offset < body.length - Integer.BYTES; offset++) {
      if (!isInValue(body, offset, HELD_VALUE) && !isInValue(body, offset, FREE_VALUE)) {
        expected.update(body[offset]);
      }
    }
    assertThat(
            Envelope.decodeObject(
                    ByteString.copyFrom(body), Envelope.Kind.ROOT, RootVersion.parser())
                .getMetadataCrc32C())
        .isEqualTo((int) expected.getValue());
  }

  @Test
  void doesNotSalvageANewerFormat() {
    ByteString body = RootCodec.encodeRoot(createRoot(false, false));

    assertThat(RootCodec.salvageRoot(Envelope.withFormatVersion(body, Envelope.FORMAT_VERSION + 1)))
        .isNull();
  }

  @Test
  void addsNoFieldThatThePreviousReleaseWouldRefuse() throws CorruptObjectException {
    ByteString body = RootCodec.encodeRoot(createRoot(false, false).clearFeatureLevel());

    assertThat(
            Envelope.decodeObject(body, Envelope.Kind.ROOT, RootVersion.parser())
                .hasMetadataCrc32C())
        .isFalse();
  }

  private static boolean isInValue(byte[] body, int offset, ByteString value) {
    int start = Bytes.indexOf(body, value.toByteArray());
    return offset >= start && offset < start + value.size();
  }

  private static RootVersion.Builder createRoot(boolean isHeldDamaged, boolean isFreeDamaged) {
    RootVersion.Builder root =
        RootVersion.newBuilder().setSequence(9).setFeatureLevel(FeatureLevel.LATEST);
    root.getResidentBuilder().addRows(encodeRow(HELD_VALUE, isHeldDamaged));
    root.getPagedBuilder().addRows(encodeRow(FREE_VALUE, isFreeDamaged));
    return root;
  }

  private static ByteString encodeRow(ByteString value, boolean isDamaged) {
    Entry.Builder entry = Entry.newBuilder();
    entry.setPayload(
        isDamaged ? Payload.newBuilder().setIsDamaged(true).build() : Payloads.createInline(value));
    entry
        .getKeyBuilder()
        .setToken(7)
        .setVersion(5)
        .getValueBuilder()
        .setSha256(ByteString.copyFrom(Hashing.sha256().hashBytes(value.toByteArray()).asBytes()));
    return ByteString.copyFrom(new byte[] {0, 1, RowKind.KEY.code})
        .concat(entry.build().toByteString());
  }
}
