package dev.wayline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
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

  /** Release 0.3.0 counted a staged value as metadata. */
  @Test
  void salvagesARootOfFeatureLevel2() {
    RootVersion.Builder root = createRoot(false, false).setFeatureLevel(2);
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
    byte[] body =
        Envelope.encodeObject(Envelope.Kind.ROOT, root.setMetadataCrc32C(0).build()).toByteArray();

    CRC32C expected = new CRC32C();
    for (int offset = Envelope.HEADER_BYTES; offset < body.length - Integer.BYTES; offset++) {
      if (!isInValue(body, offset, HELD_VALUE) && !isInValue(body, offset, FREE_VALUE)) {
        expected.update(body[offset]);
      }
    }
    root.setMetadataCrc32C((int) expected.getValue());
    body = Envelope.encodeObject(Envelope.Kind.ROOT, root.build()).toByteArray();
    body[Bytes.indexOf(body, FREE_VALUE.toByteArray())] ^= 1;

    assertThat(RootCodec.salvageRoot(ByteString.copyFrom(body)))
        .extracting(RootVersion::getPaged)
        .isEqualTo(createRoot(false, true).getPaged());
  }

  @Test
  void doesNotSalvageANewerFormat() {
    ByteString body = RootCodec.encodeRoot(createRoot(false, false));

    assertThat(RootCodec.salvageRoot(Envelope.withFormatVersion(body, Envelope.FORMAT_VERSION + 1)))
        .isNull();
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
