package dev.wayline.core.objectstore;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Payload;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Corrects one damaged byte. A CRC32C locates it, but larger damage can imitate such a byte, so an
 * independent hash must confirm the result. See journal/bugs/store/damaged-root-blocks-shard.md.
 */
public final class ObjectRepair {
  private static final Logger logger = LoggerFactory.getLogger(ObjectRepair.class);
  private static final int REFLECTED_POLYNOMIAL = 0x82f63b78;

  /** By the CRC register's top byte: its contribution to the register one zero byte earlier. */
  private static final int[] REVERSE_TABLE =
      IntStream.range(0, 256).map(value -> reverseByteStep(value << 24)).toArray();

  private ObjectRepair() {}

  public static long computeFingerprint(ByteString data) {
    return Hashing.farmHashFingerprint64().hashBytes(data.toByteArray()).asLong();
  }

  /** Returns whether damage to the payload of {@code entry} would block intact messages too. */
  public static boolean needsFingerprint(Entry entry) {
    return entry.getEnqueuedBatch().getRemainingCount() > 1;
  }

  /** Lets readers correct {@code data}, which is at {@code location}. */
  public static Payload addFingerprint(Payload location, ByteString data) {
    return location.hasObject()
        ? location.toBuilder().setFingerprint(computeFingerprint(data)).build()
        : location;
  }

  /**
   * Returns the range at {@code offset} of an object as it was written, or throws.
   *
   * @param fingerprint 0 if the writer stored none, so that no repair can be confirmed
   */
  public static ByteString verifyOrRepairRange(
      ByteString data, int offset, int expectedCrc32c, long fingerprint)
      throws CorruptObjectException {
    try {
      Payloads.verifyChecksum(data, expectedCrc32c, offset);
      return data;
    } catch (CorruptObjectException e) {
      byte[] bytes = data.toByteArray();
      Predicate<byte[]> isOriginal =
          candidate -> computeFingerprint(ByteString.copyFrom(candidate)) == fingerprint;
      if (fingerprint == 0 || !tryCorrectByte(bytes, 0, expectedCrc32c, isOriginal)) {
        throw e;
      }
      logger.warn("A read of a data object had a damaged byte, which was corrected");
      return UnsafeByteOperations.unsafeWrap(bytes);
    }
  }

  /** Overwrites the last 8 bytes of an envelope with the fingerprint of what precedes them. */
  public static void storeFingerprint(byte[] body) {
    wrapFingerprint(body).putLong(computeEnvelopeFingerprint(body));
  }

  /**
   * Returns an envelope as it was written if that can be proved, and otherwise as it was found. The
   * proof is a fingerprint from {@link #storeFingerprint}, or a tag that is the original's MD5.
   */
  public static Found repairIfDamaged(String name, Found found) {
    if (found.body().size() < Envelope.HEADER_BYTES || Envelope.isIntact(found.body())) {
      return found;
    }
    byte[] body = found.body().toByteArray();
    int storedChecksum = ByteBuffer.wrap(body).getInt(Envelope.CHECKSUM_OFFSET);
    Predicate<byte[]> isOriginal =
        candidate -> {
          Envelope.storeMagicAndChecksum(candidate);
          return hasValidFingerprint(candidate)
              || Digests.computeMd5Hex(UnsafeByteOperations.unsafeWrap(candidate))
                  .equals(found.tag());
        };
    if (!isOriginal.test(body)
        && !tryCorrectByte(body, Envelope.CHECKED_OFFSET, storedChecksum, isOriginal)) {
      return found;
    }
    ByteString repaired = UnsafeByteOperations.unsafeWrap(body);
    if (!Envelope.isIntact(repaired)) {
      return found;
    }
    logger.warn("A read of the object {} had a damaged byte, which was corrected", name);
    return new Found(repaired, found.tag());
  }

  /**
   * Tries each change of one byte that gives {@code bytes}, from {@code startOffset} on, the CRC32C
   * {@code expectedChecksum}. Keeps the first that {@code isOriginal} accepts.
   */
  private static boolean tryCorrectByte(
      byte[] bytes, int startOffset, int expectedChecksum, Predicate<byte[]> isOriginal) {
    // A CRC is linear, so this is the CRC of the damage alone: one byte, and then zeros.
    int syndrome =
        expectedChecksum
            ^ Digests.computeCrc32c(UnsafeByteOperations.unsafeWrap(bytes).substring(startOffset));
    for (int offset = bytes.length - 1; offset >= startOffset && syndrome != 0; offset--) {
      syndrome = (syndrome << Byte.SIZE) ^ REVERSE_TABLE[syndrome >>> 24];
      if (syndrome >>> Byte.SIZE == 0) {
        bytes[offset] ^= (byte) syndrome;
        if (isOriginal.test(bytes)) {
          return true;
        }
        bytes[offset] ^= (byte) syndrome;
      }
    }
    return false;
  }

  private static int reverseByteStep(int register) {
    for (int bit = 0; bit < Byte.SIZE; bit++) {
      register = register < 0 ? ((register ^ REFLECTED_POLYNOMIAL) << 1) | 1 : register << 1;
    }
    return register;
  }

  private static boolean hasValidFingerprint(byte[] body) {
    return body.length >= Envelope.HEADER_BYTES + Long.BYTES
        && wrapFingerprint(body).getLong() == computeEnvelopeFingerprint(body);
  }

  private static ByteBuffer wrapFingerprint(byte[] body) {
    return ByteBuffer.wrap(body).order(ByteOrder.LITTLE_ENDIAN).position(body.length - Long.BYTES);
  }

  private static long computeEnvelopeFingerprint(byte[] body) {
    int length = body.length - Long.BYTES - Envelope.CHECKED_OFFSET;
    return Hashing.farmHashFingerprint64()
        .hashBytes(body, Envelope.CHECKED_OFFSET, length)
        .asLong();
  }
}
