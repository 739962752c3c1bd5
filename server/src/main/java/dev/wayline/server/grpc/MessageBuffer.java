package dev.wayline.server.grpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import dev.wayline.server.gateway.RequestMemory;
import dev.wayline.server.security.RefusedException;
import io.netty.buffer.ByteBuf;
import java.io.IOException;

/**
 * Collects and parses one protobuf message. It reserves the memory for each step beforehand. The
 * message's byte strings are slices of the buffer, so one that outlives the reservation needs
 * {@link Payloads#compactSlice}.
 */
final class MessageBuffer {
  private final RequestMemory memory;
  private final byte[] bytes;
  private int byteCount;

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
      memory.reserveFor(
          bytes.length,
          countFields(CodedInputStream.newInstance(bytes), prototype.getDescriptorForType()));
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

  /** Counts the values that parsing would create, without creating any. */
  private static int countFields(CodedInputStream input, Descriptor type)
      throws IOException, RefusedException {
    int fieldCount = 0;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      FieldDescriptor field =
          WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED
              ? type.findFieldByNumber(WireFormat.getTagFieldNumber(tag))
              : null;
      if (field != null && field.getType() == FieldDescriptor.Type.MESSAGE) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        fieldCount += countFields(input, field.getMessageType());
        input.popLimit(outerLimit);
      } else {
        input.skipField(tag);
      }
      RequestMemory.checkFieldCount(++fieldCount);
    }
    return fieldCount;
  }
}
