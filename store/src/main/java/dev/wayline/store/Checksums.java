package dev.wayline.store;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.zip.CRC32C;

/** Checksums of bodies, computed without flattening a rope. */
final class Checksums {
  private Checksums() {}

  /** Returns the CRC32C in big-endian order. */
  static byte[] computeCrc32c(ByteString body) {
    CRC32C crc = new CRC32C();
    body.asReadOnlyByteBufferList().forEach(crc::update);
    return Ints.toByteArray((int) crc.getValue());
  }

  static byte[] computeMd5(ByteString body) {
    try {
      MessageDigest digest = MessageDigest.getInstance("MD5");
      body.asReadOnlyByteBufferList().forEach(digest::update);
      return digest.digest();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK has no MD5 provider", e);
    }
  }
}
