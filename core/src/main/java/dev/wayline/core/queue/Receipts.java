package dev.wayline.core.queue;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.wayline.core.storage.Digests;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** The text forms of message IDs, receipts and other references that clients hand back. */
public final class Receipts {
  private Receipts() {}

  public static String formatMessageId(int partition, long sequence) {
    return partition + "-" + sequence;
  }

  /** Adds a checksum, which detects a damaged text and one from another {@code scope}. */
  public static String encode(String scope, MessageLite reference) {
    ByteString data = reference.toByteString();
    ByteBuffer buffer =
        ByteBuffer.allocate(Integer.BYTES + data.size()).putInt(computeChecksum(scope, data));
    data.copyTo(buffer);
    return HexFormat.of().formatHex(buffer.array());
  }

  /** Returns null unless {@code text} came from {@link #encode} with the same scope. */
  public static <T> @Nullable T decode(String scope, String text, Parser<T> parser) {
    try {
      ByteBuffer buffer = ByteBuffer.wrap(HexFormat.of().parseHex(text));
      int checksum = buffer.getInt();
      ByteString data = ByteString.copyFrom(buffer);
      return checksum == computeChecksum(scope, data) ? parser.parseFrom(data) : null;
    } catch (IllegalArgumentException
        | BufferUnderflowException
        | InvalidProtocolBufferException e) {
      return null;
    }
  }

  private static int computeChecksum(String scope, ByteString data) {
    return Digests.computeCrc32c(data) ^ scope.hashCode();
  }
}
