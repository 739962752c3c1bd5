package dev.wayline.core.queue.partition;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.proto.Receipt;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** The text forms of message IDs and receipts. */
public final class Receipts {
  private Receipts() {}

  /** Adds a checksum, which detects a damaged text. */
  public static String encodeReceipt(String queue, Receipt receipt) {
    ByteString data = receipt.toByteString();
    ByteBuffer buffer =
        ByteBuffer.allocate(Integer.BYTES + data.size()).putInt(computeChecksum(queue, data));
    data.copyTo(buffer);
    return HexFormat.of().formatHex(buffer.array());
  }

  /** Returns null unless {@code text} came from {@link #encodeReceipt} with the same queue. */
  public static @Nullable Receipt decodeReceipt(String queue, String text) {
    try {
      ByteBuffer buffer = ByteBuffer.wrap(HexFormat.of().parseHex(text));
      int checksum = buffer.getInt();
      ByteString data = ByteString.copyFrom(buffer);
      if (checksum != computeChecksum(queue, data)) {
        return null;
      }
      Receipt receipt = Receipt.parseFrom(data);
      return !receipt.hasQueueDigest() || receipt.getQueueDigest() == Digests.hashText(queue).high()
          ? receipt.toBuilder().clearQueueDigest().build()
          : null;
    } catch (IllegalArgumentException
        | BufferUnderflowException
        | InvalidProtocolBufferException e) {
      return null;
    }
  }

  /** Different names can have one hash code, but earlier releases verify nothing else. */
  private static int computeChecksum(String queue, ByteString data) {
    return Digests.computeCrc32c(data) ^ queue.hashCode();
  }
}
