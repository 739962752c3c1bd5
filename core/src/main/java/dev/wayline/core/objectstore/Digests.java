package dev.wayline.core.objectstore;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** Checksums and hashes that read a {@link ByteString} without copying it. */
public final class Digests {
  /** Never updated. A clone costs less than a search of the security providers. */
  private static final MessageDigest EMPTY_SHA256 = createDigest("SHA-256");

  private Digests() {}

  /** The first 128 bits of a SHA-256. */
  public record Digest(long high, long low) {
    public static Digest parseHex(String hex) {
      return new Digest(
          HexFormat.fromHexDigitsToLong(hex, 0, 16), HexFormat.fromHexDigitsToLong(hex, 16, 32));
    }

    public String toHex() {
      return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
    }
  }

  public static Digest hashText(String text) {
    ByteBuffer hash = ByteBuffer.wrap(createSha256().digest(text.getBytes(StandardCharsets.UTF_8)));
    return new Digest(hash.getLong(), hash.getLong());
  }

  public static int computeCrc32c(ByteString... parts) {
    CRC32C checksum = new CRC32C();
    for (ByteString part : parts) {
      visitArrays(part, checksum::update);
    }
    return (int) checksum.getValue();
  }

  public static String computeMd5Hex(ByteString data) {
    MessageDigest digest = createDigest("MD5");
    updateDigest(digest, data);
    return HexFormat.of().formatHex(digest.digest());
  }

  public static MessageDigest createSha256() {
    try {
      return (MessageDigest) EMPTY_SHA256.clone();
    } catch (CloneNotSupportedException e) {
      return createDigest("SHA-256");
    }
  }

  public static void updateDigest(MessageDigest digest, ByteString data) {
    visitArrays(data, digest::update);
  }

  public static String formatHex(ByteString data) {
    return HexFormat.of().formatHex(data.toByteArray());
  }

  /** The SplitMix64 finalizer: a bijection in which each input bit affects every output bit. */
  public static long mixBits(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }

  private static MessageDigest createDigest(String algorithm) {
    try {
      return MessageDigest.getInstance(algorithm);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  // The JDK copies a read-only buffer before hashing it, and ByteString offers no other view.
  static void visitArrays(ByteString data, Consumer<ByteBuffer> visitor) {
    try {
      UnsafeByteOperations.unsafeWriteTo(data, new VisitingOutput(visitor));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static final class VisitingOutput extends ByteOutput {
    private final Consumer<ByteBuffer> visitor;

    VisitingOutput(Consumer<ByteBuffer> visitor) {
      this.visitor = visitor;
    }

    @Override
    public void write(byte value) {
      write(new byte[] {value}, 0, 1);
    }

    @Override
    public void write(byte[] value, int offset, int length) {
      write(ByteBuffer.wrap(value, offset, length));
    }

    @Override
    public void write(ByteBuffer value) {
      visitor.accept(value);
    }

    @Override
    public void writeLazy(byte[] value, int offset, int length) {
      write(value, offset, length);
    }

    @Override
    public void writeLazy(ByteBuffer value) {
      write(value);
    }
  }
}
