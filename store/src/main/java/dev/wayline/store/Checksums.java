package dev.wayline.store;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The checksums of the S3 protocol. */
final class Checksums {
  private Checksums() {}

  /** Returns the CRC32C in big-endian order. */
  static byte[] computeCrc32c(ByteString body) {
    Crc32cOutput output = new Crc32cOutput();
    try {
      UnsafeByteOperations.unsafeWriteTo(body, output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Ints.toByteArray((int) output.crc.getValue());
  }

  @SuppressWarnings("deprecation") // S3 prescribes MD5.
  static byte[] computeMd5(ByteString body) {
    return Hashing.md5().hashBytes(body.toByteArray()).asBytes();
  }

  /** Reads a rope's arrays directly. Its streams and read-only buffers would cost a copy. */
  private static final class Crc32cOutput extends ByteOutput {
    final CRC32C crc = new CRC32C();

    @Override
    public void write(byte value) {
      crc.update(value);
    }

    @Override
    public void write(byte[] value, int offset, int length) {
      crc.update(value, offset, length);
    }

    @Override
    public void write(ByteBuffer value) {
      crc.update(value);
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
