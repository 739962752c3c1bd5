package dev.wayline.server.http;

import com.google.common.base.Utf8;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import dev.wayline.server.gateway.ZeroFields;
import dev.wayline.server.security.RefusedException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Converts the names and texts of a JSON body or a query, by the proto3 JSON mapping. */
final class FieldValues {
  /** Longer numbers and larger exponents would take seconds to convert. */
  private static final int MAX_DIGIT_COUNT = 100;

  private static final Map<Descriptor, Map<String, FieldDescriptor>> FIELDS_BY_TYPE =
      new ConcurrentHashMap<>();

  /** A name or value does not match the message's type. */
  static final class InvalidFieldException extends Exception {
    InvalidFieldException(String message) {
      super(message, null, false, false);
    }

    InvalidFieldException(FieldDescriptor field, String expectation, String text) {
      this(
          "'%s' must be %s, not %s"
              .formatted(field.getName(), expectation, RefusedException.abbreviateText(text)));
    }
  }

  private FieldValues() {}

  /** Returns the field of {@code type} with this snake-case or camel-case {@code name}. */
  static FieldDescriptor findField(Descriptor type, String name) throws InvalidFieldException {
    FieldDescriptor field =
        FIELDS_BY_TYPE.computeIfAbsent(type, FieldValues::indexFields).get(name);
    if (field == null) {
      throw new InvalidFieldException(
          type.getName() + " has no field '" + RefusedException.abbreviateText(name) + "'");
    }
    return field;
  }

  /** Returns one bit, which all fields of a oneof share. */
  static long getConflictMask(FieldDescriptor field) {
    OneofDescriptor oneof = field.getContainingOneof();
    return 1L << (oneof == null ? field : oneof.getField(0)).getIndex();
  }

  /** Throws if {@code message} already has {@code field}, or another field of its oneof. */
  static void checkUnset(Message.Builder message, FieldDescriptor field)
      throws InvalidFieldException {
    if (field.isRepeated() ? message.getRepeatedFieldCount(field) > 0 : message.hasField(field)) {
      throw new InvalidFieldException("'" + field.getName() + "' is set twice");
    }
    if (field.getRealContainingOneof() != null && message.hasOneof(field.getContainingOneof())) {
      throw new InvalidFieldException(
          "'%s' excludes '%s'"
              .formatted(
                  field.getName(),
                  message.getOneofFieldDescriptor(field.getContainingOneof()).getName()));
    }
  }

  static Object parseScalar(FieldDescriptor field, String text) throws InvalidFieldException {
    return switch (field.getType()) {
      case STRING -> checkText(field, text);
      case BYTES -> parseBase64(field, text);
      case UINT32 -> (Object) checkZero(field, (int) parseUnsigned(field, text, Integer.SIZE));
      case UINT64 -> (Object) parseUnsigned(field, text, Long.SIZE);
      case ENUM -> parseEnum(field, text);
      case BOOL -> {
        if (!text.equals("true") && !text.equals("false")) {
          throw new InvalidFieldException(field, "true or false", text);
        }
        yield text.equals("true");
      }
      case MESSAGE -> throw new InvalidFieldException(field, "a JSON object", text);
      default -> throw new IllegalStateException(field + " has the type " + field.getType());
    };
  }

  private static int checkZero(FieldDescriptor field, int value) throws InvalidFieldException {
    // It has no presence, so after parsing its zero is indistinguishable from the default.
    if (value == 0 && field.getName().equals(RequestParser.TIMEOUT_PARAMETER)) {
      throw new InvalidFieldException(ZeroFields.describeRefusal(field.getName()));
    }
    return value;
  }

  /** An unpaired surrogate would be stored as '?', which would map two keys to one. */
  private static String checkText(FieldDescriptor field, String text) throws InvalidFieldException {
    try {
      var _ = Utf8.encodedLength(text);
      return text;
    } catch (IllegalArgumentException exception) {
      throw new InvalidFieldException("'" + field.getName() + "' has an unpaired surrogate");
    }
  }

  private static ByteString parseBase64(FieldDescriptor field, String text)
      throws InvalidFieldException {
    boolean isUrlSafe = text.indexOf('-') >= 0 || text.indexOf('_') >= 0;
    try {
      return UnsafeByteOperations.unsafeWrap(
          (isUrlSafe ? Base64.getUrlDecoder() : Base64.getDecoder()).decode(text));
    } catch (IllegalArgumentException exception) {
      throw new InvalidFieldException("'" + field.getName() + "' must be base64");
    }
  }

  private static long parseUnsigned(FieldDescriptor field, String text, int bitCount)
      throws InvalidFieldException {
    Long value = Longs.tryParse(text);
    if (value != null && value >= 0 && (bitCount == Long.SIZE || value >> bitCount == 0)) {
      return value;
    }
    InvalidFieldException refusal =
        new InvalidFieldException(field, "an unsigned integer of " + bitCount + " bits", text);
    if (text.length() > MAX_DIGIT_COUNT) {
      throw refusal;
    }
    try {
      BigDecimal decimal = new BigDecimal(text);
      if (Math.abs((long) decimal.scale()) > MAX_DIGIT_COUNT) {
        throw refusal;
      }
      BigInteger integer = decimal.toBigIntegerExact();
      if (integer.signum() < 0 || integer.bitLength() > bitCount) {
        throw refusal;
      }
      return integer.longValue();
    } catch (NumberFormatException | ArithmeticException exception) {
      throw refusal;
    }
  }

  private static EnumValueDescriptor parseEnum(FieldDescriptor field, String text)
      throws InvalidFieldException {
    Integer number = Ints.tryParse(text);
    EnumValueDescriptor value =
        number == null
            ? field.getEnumType().findValueByName(text)
            : field.getEnumType().findValueByNumber(number);
    if (value == null) {
      throw new InvalidFieldException(field, "one of " + field.getEnumType().getValues(), text);
    }
    return value;
  }

  private static Map<String, FieldDescriptor> indexFields(Descriptor type) {
    Map<String, FieldDescriptor> fields = new HashMap<>();
    for (FieldDescriptor field : type.getFields()) {
      fields.put(field.getName(), field);
      fields.put(field.getJsonName(), field);
    }
    return fields;
  }
}
