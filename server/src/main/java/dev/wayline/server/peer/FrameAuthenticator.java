package dev.wayline.server.peer;

import com.google.common.primitives.Longs;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * The authentication tags of one direction of one connection. Each tag covers its sequence number,
 * so no part of a frame can be repeated, omitted or reordered.
 */
final class FrameAuthenticator {
  /** Has empty tags, for TLS. */
  static final FrameAuthenticator NONE = new FrameAuthenticator(null);

  private static final String ALGORITHM = "HmacSHA256";
  private static final int TAG_BYTES = 16;

  private final @Nullable Mac mac;
  private long sequenceNumber;

  private FrameAuthenticator(@Nullable Mac mac) {
    this.mac = mac;
  }

  static FrameAuthenticator createForKey(byte[] sessionKey) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(sessionKey, ALGORITHM));
      return new FrameAuthenticator(mac);
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("The JDK lacks " + ALGORITHM, exception);
    }
  }

  int getTagBytes() {
    return mac == null ? 0 : TAG_BYTES;
  }

  /** Appends the tag of the last {@code byteCount} bytes of {@code output}. */
  void appendTag(ByteBuf output, int byteCount) {
    if (mac != null) {
      output.writeBytes(
          computeTag(mac, output.nioBuffer(output.writerIndex() - byteCount, byteCount)));
    }
  }

  /**
   * Verifies the tag after the next {@code byteCount} bytes of {@code input}, and consumes none.
   */
  void verifyTag(ByteBuf input, int byteCount) throws IOException {
    if (mac != null) {
      byte[] tag = new byte[TAG_BYTES];
      input.getBytes(input.readerIndex() + byteCount, tag);
      if (!MessageDigest.isEqual(
          tag, computeTag(mac, input.nioBuffer(input.readerIndex(), byteCount)))) {
        throw new IOException("a frame has a wrong authentication tag: it changed in transit");
      }
    }
  }

  private byte[] computeTag(Mac keyedMac, ByteBuffer data) {
    keyedMac.update(Longs.toByteArray(sequenceNumber++));
    keyedMac.update(data);
    return Arrays.copyOf(keyedMac.doFinal(), TAG_BYTES);
  }
}
