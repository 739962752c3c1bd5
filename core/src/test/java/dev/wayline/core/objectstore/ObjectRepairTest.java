package dev.wayline.core.objectstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.table.RootCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ObjectRepairTest {
  private static final int VERSION_OFFSET = 4;

  /** The CRC32C polynomial. XORed into a message at any offset, it leaves the checksum the same. */
  private static final byte[] UNDETECTED_DAMAGE = {(byte) 0xf1, 0x76, (byte) 0xec, 0x05, 0x01};

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void correctsAnyByteExceptTheFormatVersion(boolean hasFingerprint) {
    ByteString body = encodeRoot(hasFingerprint);
    String tag = hasFingerprint ? "opaque" : Digests.computeMd5Hex(body);
    for (int offset = 0; offset < body.size(); offset++) {
      for (byte mask : new byte[] {0x01, 0x5a, (byte) 0x80, (byte) 0xff}) {
        ByteString damaged = damageBytes(body, offset, mask);

        assertThat(ObjectRepair.repairIfDamaged("root", new Found(damaged, tag)))
            .as("offset %d, mask %d", offset, mask)
            .isEqualTo(new Found(offset == VERSION_OFFSET ? damaged : body, tag));
      }
    }
  }

  @Test
  void correctsNothingWithoutAnIndependentHash() {
    Found found = new Found(damageBytes(encodeRoot(false), 16, (byte) 1), "opaque");

    assertThat(ObjectRepair.repairIfDamaged("root", found)).isEqualTo(found);
  }

  @Test
  void rejectsDamageWithTheChecksumOfOneDamagedByte() throws CorruptObjectException {
    ByteString body = encodeRoot(true);
    ByteString undetected = damageBytes(body, 17, UNDETECTED_DAMAGE);
    Envelope.decodeObject(undetected);
    Found found = new Found(damageBytes(undetected, 15, (byte) 1), Digests.computeMd5Hex(body));

    assertThat(ObjectRepair.repairIfDamaged("root", found)).isEqualTo(found);
  }

  @Test
  void correctsARangeOnlyIfItsFingerprintMatches() throws CorruptObjectException {
    ByteString data = ByteString.copyFromUtf8("the rows of one block");
    int checksum = Digests.computeCrc32c(data);
    long fingerprint = ObjectRepair.computeFingerprint(data);
    ByteString damaged = damageBytes(data, 0, (byte) 0xff);
    ByteString imitation = damageBytes(damaged, 5, UNDETECTED_DAMAGE);

    assertThat(ObjectRepair.verifyOrRepairRange(damaged, 0, checksum, fingerprint)).isEqualTo(data);
    assertThatThrownBy(() -> ObjectRepair.verifyOrRepairRange(damaged, 0, checksum, 0))
        .isInstanceOf(CorruptObjectException.class);
    assertThatThrownBy(() -> ObjectRepair.verifyOrRepairRange(imitation, 0, checksum, fingerprint))
        .isInstanceOf(CorruptObjectException.class);
  }

  private static ByteString encodeRoot(boolean hasFingerprint) {
    RootVersion.Builder root = RootVersion.newBuilder().setSequence(9).setCommitId(7);
    return hasFingerprint
        ? RootCodec.encodeRoot(root)
        : Envelope.encodeObject(Envelope.Kind.ROOT, root.build());
  }

  private static ByteString damageBytes(ByteString data, int offset, byte... masks) {
    byte[] bytes = data.toByteArray();
    for (int index = 0; index < masks.length; index++) {
      bytes[offset + index] ^= masks[index];
    }
    return ByteString.copyFrom(bytes);
  }
}
