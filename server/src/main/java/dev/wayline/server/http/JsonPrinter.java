package dev.wayline.server.http;

import static com.google.common.collect.ImmutableList.toImmutableList;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.MapEntry;
import com.google.protobuf.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Prints messages by the proto3 JSON mapping, with their original field names and zero values. It
 * writes straight into the socket's buffer, where JsonFormat would make four copies on the heap.
 */
final class JsonPrinter {
  private static final JsonFactory FACTORY =
      new JsonFactoryBuilder().enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8).build();
  private static final Map<Descriptor, ImmutableList<Field>> FIELDS_BY_TYPE =
      new ConcurrentHashMap<>();

  private record Field(FieldDescriptor descriptor, SerializedString name, boolean hasPresence) {}

  private JsonPrinter() {}

  static ByteBuf printMessage(Message message) {
    ByteBuf buffer = ByteBufAllocator.DEFAULT.ioBuffer(message.getSerializedSize() / 3 * 4 + 512);
    try (JsonGenerator output =
        FACTORY.createGenerator((OutputStream) new ByteBufOutputStream(buffer))) {
      writeMessage(message, output);
      output.writeRaw('\n');
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return buffer;
  }

  private static void writeMessage(Message message, JsonGenerator output) throws IOException {
    output.writeStartObject();
    for (Field field :
        FIELDS_BY_TYPE.computeIfAbsent(message.getDescriptorForType(), JsonPrinter::listFields)) {
      if (!field.hasPresence || message.hasField(field.descriptor)) {
        output.writeFieldName(field.name);
        writeField(field.descriptor, message.getField(field.descriptor), output);
      }
    }
    output.writeEndObject();
  }

  private static void writeField(FieldDescriptor field, Object value, JsonGenerator output)
      throws IOException {
    if (!(value instanceof List<?> elements)) {
      writeValue(field, value, output);
    } else if (field.isMapField()) {
      output.writeStartObject();
      for (Object element : elements) {
        MapEntry<?, ?> entry = (MapEntry<?, ?>) element;
        output.writeFieldName(entry.getKey().toString());
        writeValue(field.getMessageType().findFieldByName("value"), entry.getValue(), output);
      }
      output.writeEndObject();
    } else {
      output.writeStartArray();
      for (Object element : elements) {
        writeValue(field, element, output);
      }
      output.writeEndArray();
    }
  }

  private static void writeValue(FieldDescriptor field, Object value, JsonGenerator output)
      throws IOException {
    switch (field.getType()) {
      case MESSAGE -> writeMessage((Message) value, output);
      case STRING -> output.writeString((String) value);
      case BOOL -> output.writeBoolean((Boolean) value);
      case UINT32 -> output.writeNumber(Integer.toUnsignedLong((Integer) value));
      case UINT64 -> output.writeString(Long.toUnsignedString((Long) value));
      case ENUM -> output.writeString(((EnumValueDescriptor) value).getName());
      case BYTES -> {
        byte[] text = Base64.getEncoder().encode(((ByteString) value).toByteArray());
        output.writeRawUTF8String(text, 0, text.length);
      }
      default -> throw new IllegalStateException(field + " has the type " + field.getType());
    }
  }

  private static ImmutableList<Field> listFields(Descriptor type) {
    return type.getFields().stream()
        .sorted(Comparator.comparingInt(FieldDescriptor::getNumber))
        .map(field -> new Field(field, new SerializedString(field.getName()), field.hasPresence()))
        .collect(toImmutableList());
  }
}
