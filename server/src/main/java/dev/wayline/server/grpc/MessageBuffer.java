package dev.wayline.server.grpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import dev.wayline.core.frontend.RequestFingerprints;
import dev.wayline.server.gateway.Operation;
import dev.wayline.server.gateway.RequestMemory;
import dev.wayline.server.security.RefusedException;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.OptionalInt;

/**
 * Collects and parses one protobuf message. It reserves the memory for each step beforehand. The
 * message's byte strings are slices of the buffer, so one that outlives the reservation needs
 * {@link Payloads#compactSlice}.
 */
final class MessageBuffer {
  private final RequestMemory memory;
  private final byte[] bytes;
  private int byteCount;
  private boolean isCanonical;

  MessageBuffer(RequestMemory memory, int expectedBytes) throws RefusedException {
    memory.reserveFor(expectedBytes, 0);
    this.memory = memory;
    this.bytes = new byte[expectedBytes];
  }

  void appendBytes(ByteBuf data, int length) {
    data.readBytes(bytes, byteCount, length);
    byteCount += length;
  }

  @SuppressWarnings("unchecked") // A message's parser returns that message's type.
  <T extends Message> T parseMessage(T prototype) throws RefusedException {
    try {
      WireScanner scanner = new WireScanner(bytes, prototype.getDescriptorForType());
      memory.reserveFor(bytes.length, scanner.getFieldCount());
      isCanonical = scanner.isCanonical();
      CodedInputStream input = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
      input.enableAliasing(true);
      Message message =
          DiscardUnknownFieldsParser.wrap(prototype.getParserForType()).parseFrom(input);
      input.checkLastTagWas(0);
      return (T) message;
    } catch (IOException exception) {
      throw new FramingException(
          "The %s is malformed: %s"
              .formatted(prototype.getDescriptorForType().getName(), exception.getMessage()));
    }
  }

  /** Returns the parsed request's fingerprint, if these bytes give it without a new encoding. */
  OptionalInt findFingerprint(Operation operation) {
    return isCanonical && operation.options().getMutates()
        ? OptionalInt.of(
            RequestFingerprints.computeFingerprint(
                operation.requestField().getNumber(), bytes, bytes.length))
        : OptionalInt.empty();
  }
}
