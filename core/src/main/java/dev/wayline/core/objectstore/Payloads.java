package dev.wayline.core.objectstore;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.wayline.core.proto.DataObject;
import dev.wayline.core.proto.Payload;
import java.nio.ByteBuffer;
import java.util.List;

/** Creates {@link Payload} messages. */
public final class Payloads {
  private Payloads() {}

  public static Payload createInline(ByteString data) {
    return Payload.newBuilder().setData(data).build();
  }

  public static int getSize(Payload payload) {
    return payload.getLength() + payload.getData().size();
  }

  /** Returns {@code data}, or a copy if it would keep over a third more than its size in memory. */
  public static ByteString compactSlice(ByteString data) {
    long[] retainedBytes = {0};
    Digests.visitArrays(data, part -> retainedBytes[0] += part.capacity());
    return 3 * retainedBytes[0] <= 4L * data.size()
        ? data
        : UnsafeByteOperations.unsafeWrap(data.toByteArray());
  }

  public static void verifyChecksum(ByteString data, int expectedCrc32c, int offset)
      throws CorruptObjectException {
    if (Digests.computeCrc32c(data) != expectedCrc32c) {
      throw new CorruptObjectException("the checksum at offset " + offset + " does not match");
    }
  }

  /** Copies {@code parts} into one array, which is parsed and sliced faster than a rope. */
  public static ByteString concatenateParts(List<ByteString> parts) {
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    int byteCount = 0;
    for (ByteString part : parts) {
      byteCount += part.size();
    }
    ByteBuffer buffer = ByteBuffer.allocate(byteCount);
    parts.forEach(part -> part.copyTo(buffer));
    return UnsafeByteOperations.unsafeWrap(buffer.flip());
  }

  /** Returns a reference to {@code data}, which is stored at {@code offset} of {@code object}. */
  public static Payload createReference(DataObject object, int offset, ByteString data) {
    if (data.isEmpty()) {
      return Payload.getDefaultInstance();
    }
    return Payload.newBuilder()
        .setObject(object)
        .setOffset(offset)
        .setLength(data.size())
        .setCrc32C(Digests.computeCrc32c(data))
        .build();
  }
}
