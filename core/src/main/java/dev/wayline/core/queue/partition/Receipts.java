package dev.wayline.core.queue.partition;

import com.google.common.primitives.Ints;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.proto.Receipt;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The text forms of message IDs and receipts. */
public final class Receipts {
  private Receipts() {}

  /** Adds a checksum, which detects a damaged text. */
  public static String encodeReceipt(String queue, Receipt receipt) {
    byte[] data = new byte[Integer.BYTES + receipt.getSerializedSize()];
    try {
      receipt.writeTo(
          CodedOutputStream.newInstance(data, Integer.BYTES, data.length - Integer.BYTES));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ByteBuffer.wrap(data).putInt(computeChecksum(queue, data));
    return HexFormat.of().formatHex(data);
  }

  /** Returns null unless {@code text} came from {@link #encodeReceipt} with the same queue. */
  public static @Nullable Receipt decodeReceipt(String queue, String text) {
    Receipt.Builder receipt = decodeReceipt(queue, Digests.hashText(queue), text);
    return receipt == null ? null : receipt.build();
  }

  /** As {@link #decodeReceipt(String, String)}, for a caller that has the queue's digest. */
  public static Receipt.@Nullable Builder decodeReceipt(String queue, Digest digest, String text) {
    try {
      byte[] data = HexFormat.of().parseHex(text);
      if (data.length < Integer.BYTES || Ints.fromByteArray(data) != computeChecksum(queue, data)) {
        return null;
      }
      Receipt.Builder receipt =
          Receipt.newBuilder().mergeFrom(data, Integer.BYTES, data.length - Integer.BYTES);
      return !receipt.hasQueueDigest() || receipt.getQueueDigest() == digest.high()
          ? receipt.clearQueueDigest()
          : null;
    } catch (IllegalArgumentException | InvalidProtocolBufferException e) {
      return null;
    }
  }

  /** Different names can have one hash code, but earlier releases verify nothing else. */
  private static int computeChecksum(String queue, byte[] data) {
    CRC32C checksum = new CRC32C();
    checksum.update(data, Integer.BYTES, data.length - Integer.BYTES);
    return (int) checksum.getValue() ^ queue.hashCode();
  }
}
