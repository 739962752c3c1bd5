package dev.wayline.bench.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.collect.Maps;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The proto3 JSON mapping of the load's requests and their results, on a streaming parser. With
 * {@code JsonFormat} it took a sixth of a generator's CPU time.
 */
final class JsonMessages {
  private static final JsonFactory FACTORY = new JsonFactory();

  /** A descriptor's own search concatenates the field's full name. */
  private static final Map<Descriptor, Map<String, FieldDescriptor>> FIELDS_BY_TYPE =
      new ConcurrentHashMap<>();

  private JsonMessages() {}

  /** Translates the binary encoding, which has only the fields that are set. */
  static ByteBuf printMessage(Message message, int omittedFieldNumber) throws IOException {
    byte[] encoding = message.toByteArray();
    var json =
        new ByteArrayOutputStream(encoding.length / 3 * 4 + 512) {
          ByteBuf wrapBytes() {
            return Unpooled.wrappedBuffer(buf, 0, count);
          }
        };
    try (JsonGenerator output = FACTORY.createGenerator(json)) {
      printObject(
          message.getDescriptorForType(),
          omittedFieldNumber,
          CodedInputStream.newInstance(encoding),
          output);
    }
    return json.wrapBytes();
  }

  /** Ignores unknown fields. */
  static Message parseMessage(ByteBuf json, Message.Builder builder) throws IOException {
    try (JsonParser input = FACTORY.createParser((InputStream) new ByteBufInputStream(json))) {
      input.nextToken();
      return parseObject(input, builder);
    }
  }

  private static void printObject(
      Descriptor type, int omittedFieldNumber, CodedInputStream input, JsonGenerator output)
      throws IOException {
    output.writeStartObject();
    for (int tag = input.readTag(); tag != 0; ) {
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      if (field.getNumber() == omittedFieldNumber) {
        input.skipField(tag);
        tag = input.readTag();
      } else if (field.isMapField() || field.isPacked()) {
        throw new IllegalArgumentException("The load cannot print " + field.getFullName());
      } else if (field.isRepeated()) {
        output.writeArrayFieldStart(field.getName());
        for (int elementTag = tag; tag == elementTag; tag = input.readTag()) {
          printValue(field, input, output);
        }
        output.writeEndArray();
      } else {
        output.writeFieldName(field.getName());
        printValue(field, input, output);
        tag = input.readTag();
      }
    }
    output.writeEndObject();
  }

  private static void printValue(
      FieldDescriptor field, CodedInputStream input, JsonGenerator output) throws IOException {
    switch (field.getType()) {
      case STRING -> output.writeString(input.readString());
      case BOOL -> output.writeBoolean(input.readBool());
      case UINT32 -> output.writeNumber(Integer.toUnsignedLong(input.readUInt32()));
      case UINT64 -> output.writeString(Long.toUnsignedString(input.readUInt64()));
      case BYTES -> {
        byte[] base64 = Base64.getEncoder().encode(input.readByteArray());
        output.writeRawUTF8String(base64, 0, base64.length);
      }
      case MESSAGE -> {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        printObject(field.getMessageType(), 0, input, output);
        input.popLimit(outerLimit);
      }
      default -> throw new IllegalArgumentException("The load cannot print " + field.getFullName());
    }
  }

  private static Message parseObject(JsonParser input, Message.Builder builder) throws IOException {
    if (!input.isExpectedStartObjectToken()) {
      throw new IOException("Expected an object for " + builder.getDescriptorForType().getName());
    }
    Map<String, FieldDescriptor> fieldsByName =
        FIELDS_BY_TYPE.computeIfAbsent(
            builder.getDescriptorForType(),
            type -> Maps.uniqueIndex(type.getFields(), FieldDescriptor::getName));
    for (String name; (name = input.nextFieldName()) != null; ) {
      FieldDescriptor field = fieldsByName.get(name);
      input.nextToken();
      if (field == null) {
        input.skipChildren();
      } else if (field.isMapField()) {
        parseMap(input, builder, field);
      } else if (field.isRepeated()) {
        while (input.nextToken() != JsonToken.END_ARRAY) {
          builder.addRepeatedField(field, parseValue(input, builder, field));
        }
      } else {
        Object value = parseValue(input, builder, field);
        // Servers print every zero value, and reflection is slow.
        if (field.hasPresence() || !value.equals(field.getDefaultValue())) {
          builder.setField(field, value);
        }
      }
    }
    return builder.build();
  }

  private static void parseMap(JsonParser input, Message.Builder builder, FieldDescriptor field)
      throws IOException {
    for (String key; (key = input.nextFieldName()) != null; ) {
      input.nextToken();
      Message.Builder entry = builder.newBuilderForField(field);
      FieldDescriptor valueField = field.getMessageType().findFieldByName("value");
      entry.setField(field.getMessageType().findFieldByName("key"), key);
      entry.setField(valueField, parseValue(input, entry, valueField));
      builder.addRepeatedField(field, entry.build());
    }
  }

  private static Object parseValue(JsonParser input, Message.Builder builder, FieldDescriptor field)
      throws IOException {
    return switch (field.getType()) {
      case STRING -> input.getText();
      case BOOL -> input.getBooleanValue();
      case UINT32 -> (int) input.getLongValue();
      case UINT64 -> Long.parseUnsignedLong(input.getText());
      case BYTES -> UnsafeByteOperations.unsafeWrap(input.getBinaryValue());
      case ENUM ->
          Objects.requireNonNullElse(
              field.getEnumType().findValueByName(input.getText()),
              field.getEnumType().getValues().getFirst());
      case MESSAGE -> parseObject(input, builder.newBuilderForField(field));
      default -> throw new IOException("The load cannot parse " + field.getFullName());
    };
  }
}
