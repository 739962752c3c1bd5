package dev.wayline.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Preconditions;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** What the translation between JSON and the binary encoding needs of a field's descriptor. */
final class JsonField {
  private static final JsonField[] NO_FIELDS = {};
  private static final Map<Descriptor, JsonField[]> FIELDS_BY_TYPE = new ConcurrentHashMap<>();

  final FieldDescriptor descriptor;
  final int number;
  final FieldDescriptor.Type type;
  final boolean isRepeated;
  final boolean isMap;
  final boolean isPacked;

  /** Whether the binary encoding must have the field even if its value is zero. */
  final boolean keepsZero;

  /** The field's bit among those of its message, and the bits of the fields that it excludes. */
  final long mask;

  final long conflictMask;

  /** The quoted name and a colon. */
  final String prefix;

  /** The JSON of the field when the encoding omits it, or null to omit it too. */
  final @Nullable String zeroValue;

  /** The fields of its message or map entry. */
  final JsonField[] children;

  private final byte[] name;
  private final byte[] camelCaseName;

  JsonField(FieldDescriptor field) {
    Preconditions.checkArgument(field.getIndex() < Long.SIZE, "%s has no bit in a mask", field);
    descriptor = field;
    number = field.getNumber();
    type = field.getType();
    isRepeated = field.isRepeated();
    isMap = field.isMapField();
    isPacked = field.isPacked();
    keepsZero = isRepeated || field.hasPresence();
    mask = 1L << field.getIndex();
    OneofDescriptor oneof = field.getContainingOneof();
    conflictMask =
        oneof == null ? mask : oneof.getFields().stream().mapToLong(f -> 1L << f.getIndex()).sum();
    prefix = '"' + field.getName() + "\":";
    zeroValue = field.hasPresence() ? null : formatZeroValue(field);
    children =
        type == FieldDescriptor.Type.MESSAGE ? describeFields(field.getMessageType()) : NO_FIELDS;
    name = field.getName().getBytes(UTF_8);
    camelCaseName = field.getJsonName().getBytes(UTF_8);
  }

  /** Returns the fields of {@code type}, in the order of their numbers. */
  static JsonField[] listFields(Descriptor type) {
    return FIELDS_BY_TYPE.computeIfAbsent(type, JsonField::describeFields);
  }

  /** Returns the field whose snake-case or camel-case name is in this range of {@code text}. */
  static @Nullable JsonField findField(JsonField[] fields, byte[] text, int start, int end) {
    for (JsonField field : fields) {
      if (matchesName(field.name, text, start, end)
          || matchesName(field.camelCaseName, text, start, end)) {
        return field;
      }
    }
    return null;
  }

  String getName() {
    return descriptor.getName();
  }

  private static boolean matchesName(byte[] name, byte[] text, int start, int end) {
    return name.length == end - start && Arrays.equals(name, 0, name.length, text, start, end);
  }

  private static JsonField[] describeFields(Descriptor type) {
    return type.getFields().stream()
        .sorted(Comparator.comparingInt(FieldDescriptor::getNumber))
        .map(JsonField::new)
        .toArray(JsonField[]::new);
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
