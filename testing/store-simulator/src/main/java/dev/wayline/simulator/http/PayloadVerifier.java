package dev.wayline.simulator.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import java.util.Base64;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decodes a request's payload, and verifies it against the checksum headers. */
@SuppressWarnings("deprecation") // S3 prescribes MD5 and SHA-1.
final class PayloadVerifier {
  private static final AsciiString CONTENT_SHA256 = AsciiString.cached("x-amz-content-sha256");
  private static final Map<AsciiString, HashFunction> CHECKSUM_HEADERS =
      Map.of(
          AsciiString.cached("x-amz-checksum-crc32"), Hashing.crc32(),
          AsciiString.cached("x-amz-checksum-crc32c"), Hashing.crc32c(),
          AsciiString.cached("x-amz-checksum-sha1"), Hashing.sha1(),
          AsciiString.cached("x-amz-checksum-sha256"), Hashing.sha256());

  private PayloadVerifier() {}

  /** Returns the hexadecimal MD5 of the decoded payload, if it is needed or was declared. */
  static @Nullable String verifyPayload(
      HttpHeaders headers, ByteBuf payload, boolean needsMd5, boolean verifiesOnlyMd5) {
    String signedHash = headers.get(CONTENT_SHA256, "UNSIGNED-PAYLOAD");
    if (signedHash.startsWith("STREAMING-")) {
      decodeChunks(payload, headers);
    } else if (!verifiesOnlyMd5
        && !signedHash.equals("UNSIGNED-PAYLOAD")
        && !signedHash.equals(Hashing.sha256().hashBytes(payload.nioBuffer()).toString())) {
      throw createMismatch("XAmzContentSHA256Mismatch", CONTENT_SHA256, signedHash);
    }
    CHECKSUM_HEADERS.forEach(
        (header, function) -> {
          if (!verifiesOnlyMd5 && headers.contains(header)) {
            verifyHeader(headers, header, function.hashBytes(payload.nioBuffer()));
          }
        });
    if (!needsMd5 && !headers.contains(HttpHeaderNames.CONTENT_MD5)) {
      return null;
    }
    HashCode md5 = Hashing.md5().hashBytes(payload.nioBuffer());
    verifyHeader(headers, HttpHeaderNames.CONTENT_MD5, md5);
    return md5.toString();
  }

  static boolean hasChecksum(HttpHeaders headers) {
    return headers.contains(HttpHeaderNames.CONTENT_MD5)
        || CHECKSUM_HEADERS.keySet().stream().anyMatch(headers::contains);
  }

  private static void verifyHeader(HttpHeaders headers, AsciiString header, HashCode actual) {
    String declared = headers.get(header);
    // S3's CRCs are big-endian, and Guava's are little-endian.
    byte[] bytes = actual.bits() == 32 ? Ints.toByteArray(actual.asInt()) : actual.asBytes();
    if (declared != null && !declared.equals(Base64.getEncoder().encodeToString(bytes))) {
      throw createMismatch("BadDigest", header, declared);
    }
  }

  private static S3Exception createMismatch(String code, AsciiString header, String declared) {
    return new S3Exception(400, code, header + " '" + declared + "' does not match the body");
  }

  /**
   * Decodes the SDKs' default {@code aws-chunked} encoding, and adds its trailers to the headers.
   */
  private static void decodeChunks(ByteBuf payload, HttpHeaders headers) {
    ByteBuf encoded = payload.copy();
    try {
      payload.clear();
      for (int size = readChunkSize(encoded); size != 0; size = readChunkSize(encoded)) {
        payload.writeBytes(encoded, size);
        encoded.skipBytes(2);
      }
      for (String line = readLine(encoded); !line.isEmpty(); line = readLine(encoded)) {
        String[] trailer = line.split(":", 2);
        headers.set(trailer[0], trailer[1].strip());
      }
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new S3Exception(400, "IncompleteBody", "the aws-chunked encoding is malformed");
    } finally {
      encoded.release();
    }
  }

  private static int readChunkSize(ByteBuf input) {
    return Integer.parseInt(readLine(input).split(";", 2)[0], 16);
  }

  private static String readLine(ByteBuf input) {
    return input.readString(input.bytesBefore((byte) '\n') + 1, US_ASCII).strip();
  }
}
