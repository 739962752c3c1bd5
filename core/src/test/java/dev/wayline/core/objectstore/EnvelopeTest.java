package dev.wayline.core.objectstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.RootVersion;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EnvelopeTest {
  private static final RootVersion VERSION =
      RootVersion.newBuilder().setSequence(7).setCommitId(42).build();
  private static final ByteString BODY =
      Envelope.encodeObject(
          Envelope.Kind.ROOT, List.of(ByteString.copyFromUtf8("payload")), VERSION);

  @Test
  void decodesWhatItEncoded() throws CorruptObjectException {
    assertThat(Envelope.decodeObject(BODY).payloads().toStringUtf8()).isEqualTo("payload");
    assertThat(Envelope.decodeObject(BODY, Envelope.Kind.ROOT, RootVersion.parser()))
        .isEqualTo(VERSION);
  }

  @Test
  void rejectsEveryFlippedBitAndEveryTruncation() {
    for (int bit = 0; bit < BODY.size() * Byte.SIZE; bit++) {
      byte[] damaged = BODY.toByteArray();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      ByteString truncated = BODY.substring(0, bit / Byte.SIZE);
      assertThatThrownBy(() -> Envelope.decodeObject(ByteString.copyFrom(damaged)))
          .isInstanceOf(CorruptObjectException.class);
      assertThatThrownBy(() -> Envelope.decodeObject(truncated))
          .isInstanceOf(CorruptObjectException.class);
    }
  }

  @Test
  void refusesNewerFormatVersionByName() {
    byte[] newer = BODY.toByteArray();
    newer[4] = Envelope.FORMAT_VERSION + 1;
    assertThatThrownBy(() -> Envelope.decodeObject(ByteString.copyFrom(newer)))
        .hasMessageContaining("format version 3");
  }

  @Test
  void refusesAnotherKind() {
    assertThatThrownBy(() -> Envelope.decodeObject(BODY, Envelope.Kind.FORMAT, Format.parser()))
        .hasMessageContaining("ROOT");
  }

  @Test
  void reportsRandomContentWithValidChecksumAsCorrupt() {
    Random random = new Random(1);
    int rejectedCount = 0;
    for (int round = 0; round < 20_000; round++) {
      byte[] bytes = BODY.toByteArray();
      for (int change = 0; change < 3; change++) {
        bytes[9 + random.nextInt(bytes.length - 9)] = (byte) random.nextInt();
      }
      ByteBuffer.wrap(bytes)
          .putInt(5, Digests.computeCrc32c(ByteString.copyFrom(bytes).substring(9)));
      try {
        Envelope.decodeObject(ByteString.copyFrom(bytes), Envelope.Kind.ROOT, RootVersion.parser());
      } catch (CorruptObjectException e) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isBetween(1000, 19_999);
  }
}
