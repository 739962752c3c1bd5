package dev.wayline.server.http;

import static com.google.common.collect.ImmutableList.toImmutableList;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import com.google.common.collect.ImmutableList;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Prints messages by the proto3 JSON mapping, with their original field names and zero values. It
 * translates a message's binary encoding, whose fields are in the order of their numbers, because
 * reading each field by reflection costs more. See journal/measurements/transport-cpu.md.
 */
public final class JsonPrinter {
  private static final JsonFactory FACTORY = new JsonFactory();
  private static final Map<Descriptor, ImmutableList<Field>> FIELDS_BY_TYPE =
      new ConcurrentHashMap<>();

  private final byte[] encoding;
  private final CodedInputStream input;
  private final JsonGenerator output;

  /**
   * How one field is printed.
   *
   * @param zeroValue the JSON of the field when the encoding omits it, or null to omit it too
   * @param children the fields of its message or map entry
   */
  private record Field(
      FieldDescriptor descriptor,
      int number,
      FieldDescriptor.Type type,
      boolean isRepeated,
      SerializedString name,
      @Nullable SerializedString zeroValue,
      ImmutableList<Field> children) {}

  private JsonPrinter(byte[] encoding, JsonGenerator output) {
    this.encoding = encoding;
    this.input = CodedInputStream.newInstance(encoding);
    this.output = output;
  }

  public static ByteBuf printMessage(Message message) {
    byte[] encoding = message.toByteArray();
    ByteBuf buffer = ByteBufAllocator.DEFAULT.ioBuffer(encoding.length / 3 * 5 + 512);
    try (JsonGenerator output =
        FACTORY.createGenerator((OutputStream) new ByteBufOutputStream(buffer))) {
      new JsonPrinter(encoding, output)
          .writeMessage(
              FIELDS_BY_TYPE.computeIfAbsent(
                  message.getDescriptorForType(), JsonPrinter::listFields),
              encoding.length);
      output.writeRaw('\n');
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return buffer;
  }

  private void writeMessage(List<Field> fields, int byteCount) throws IOException {
    int outerLimit = input.pushLimit(byteCount);
    output.writeStartObject();
    input.readTag();
    for (Field field : fields) {
      if (isAtField(field)) {
        output.writeFieldName(field.name);
        writeField(field);
      } else if (field.zeroValue != null) {
        output.writeFieldName(field.name);
        output.writeRawValue(field.zeroValue);
      }
    }
    output.writeEndObject();
    // Unknown fields, which a newer server may have added, come last.
    input.skipRawBytes(input.getBytesUntilLimit());
    input.popLimit(outerLimit);
  }

  private boolean isAtField(Field field) {
    return WireFormat.getTagFieldNumber(input.getLastTag()) == field.number;
  }

  /** Prints all values of {@code field}, and reads the tag after them. */
  private void writeField(Field field) throws IOException {
    if (!field.isRepeated) {
      writeValue(field);
      input.readTag();
    } else if (field.descriptor.isMapField()) {
      output.writeStartObject();
      for (; isAtField(field); input.readTag()) {
        writeMapEntry(field.children.getLast());
      }
      output.writeEndObject();
    } else {
      output.writeStartArray();
      for (; isAtField(field); input.readTag()) {
        if (field.descriptor.isPacked()) {
          writePackedValues(field);
        } else {
          writeValue(field);
        }
      }
      output.writeEndArray();
    }
  }

  /** An entry's encoding always has its key and its value, even if they are empty. */
  private void writeMapEntry(Field valueField) throws IOException {
    input.readRawVarint32();
    input.readTag();
    output.writeFieldName(input.readString());
    input.readTag();
    writeValue(valueField);
  }

  private void writePackedValues(Field field) throws IOException {
    int outerLimit = input.pushLimit(input.readRawVarint32());
    while (!input.isAtEnd()) {
      writeValue(field);
    }
    input.popLimit(outerLimit);
  }

  private void writeValue(Field field) throws IOException {
    switch (field.type) {
      case MESSAGE -> writeMessage(field.children, input.readRawVarint32());
      case BOOL -> output.writeBoolean(input.readBool());
      case UINT32 -> output.writeNumber(Integer.toUnsignedLong(input.readUInt32()));
      case UINT64 -> output.writeString(Long.toUnsignedString(input.readUInt64()));
      case ENUM ->
          output.writeString(
              field
                  .descriptor
                  .getEnumType()
                  .findValueByNumberCreatingIfUnknown(input.readEnum())
                  .getName());
      case STRING -> {
        int byteCount = input.readRawVarint32();
        output.writeUTF8String(encoding, skipValue(byteCount), byteCount);
      }
      case BYTES -> {
        int byteCount = input.readRawVarint32();
        byte[] text =
            Base64.getEncoder()
                .encode(ByteBuffer.wrap(encoding, skipValue(byteCount), byteCount))
                .array();
        output.writeRawUTF8String(text, 0, text.length);
      }
      default -> throw new IllegalStateException(field.descriptor + " has the type " + field.type);
    }
  }

  /** Passes over {@code byteCount} bytes, and returns their offset in {@link #encoding}. */
  private int skipValue(int byteCount) throws IOException {
    input.skipRawBytes(byteCount);
    return input.getTotalBytesRead() - byteCount;
  }

  private static ImmutableList<Field> listFields(Descriptor type) {
    return type.getFields().stream()
        .sorted(Comparator.comparingInt(FieldDescriptor::getNumber))
        .map(JsonPrinter::describeField)
        .collect(toImmutableList());
  }

  private static Field describeField(FieldDescriptor field) {
    return new Field(
        field,
        field.getNumber(),
        field.getType(),
        field.isRepeated(),
        new SerializedString(field.getName()),
        field.hasPresence() ? null : new SerializedString(formatZeroValue(field)),
        field.getType() == FieldDescriptor.Type.MESSAGE
            ? listFields(field.getMessageType())
            : ImmutableList.of());
  }

  private static String formatZeroValue(FieldDescriptor field) {
    if (field.isRepeated()) {
      return field.isMapField() ? "{}" : "[]";
    }
    return switch (field.getType()) {
      case STRING, BYTES -> "\"\"";
      case UINT64, ENUM -> "\"" + field.getDefaultValue() + '"';
      default -> field.getDefaultValue().toString();
    };
  }
}
