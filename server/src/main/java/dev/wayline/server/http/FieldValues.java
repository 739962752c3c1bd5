package dev.wayline.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import dev.wayline.server.gateway.ZeroFields;
import dev.wayline.server.security.RefusedException;
import dev.wayline.transport.ByteBuilder;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Base64;

/** Writes the texts of a JSON body or a query in the binary encoding, by the proto3 mapping. */
final class FieldValues {
  /** Longer numbers and larger exponents would take seconds to convert. */
  private static final int MAX_DIGIT_COUNT = 100;

  /** A message's length is written last, as a padded varint of this size. */
  private static final int LENGTH_BYTES = 4;

  private final ByteBuilder output;
  private boolean mayBeUrlSafe;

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

  FieldValues(ByteBuilder output) {
    this.output = output;
  }

  /** Returns the argument for {@link #endMessage}. */
  int startMessage(JsonField field) {
    writeTag(field, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    return output.extendBy(LENGTH_BYTES);
  }

  void endMessage(int lengthOffset) {
    int length = output.getLength() - lengthOffset - LENGTH_BYTES;
    for (int index = 0; index < LENGTH_BYTES; index++) {
      int continuation = index < LENGTH_BYTES - 1 ? 0x80 : 0;
      output.getArray()[lengthOffset + index] =
          (byte) (((length >> (7 * index)) & 0x7f) | continuation);
    }
  }

  /** Writes the value in this range of {@code text}. Returns false if the field is still unset. */
  boolean writeScalar(JsonField field, byte[] text, int start, int end)
      throws InvalidFieldException {
    return switch (field.type) {
      case STRING -> {
        if (!Utf8.isWellFormed(text, start, end - start)) {
          throw new InvalidFieldException("'" + field.getName() + "' is not valid UTF-8");
        }
        yield writeBytes(field, text, start, end - start);
      }
      case BYTES -> {
        ByteBuffer data = decodeBase64(field, text, start, end);
        yield writeBytes(field, data.array(), data.arrayOffset(), data.remaining());
      }
      case DOUBLE -> {
        double value = parseDouble(field.descriptor, new String(text, start, end - start, UTF_8));
        writeTag(field, WireFormat.WIRETYPE_FIXED64);
        byte[] encoding = Longs.toByteArray(Long.reverseBytes(Double.doubleToLongBits(value)));
        output.append(encoding, 0, encoding.length);
        yield value != 0 || field.keepsZero;
      }
      default -> {
        long value = parseNumber(field.descriptor, new String(text, start, end - start, UTF_8));
        writeTag(field, WireFormat.WIRETYPE_VARINT);
        writeVarint(value);
        yield value != 0 || field.keepsZero;
      }
    };
  }

  private boolean writeBytes(JsonField field, byte[] data, int start, int length) {
    writeTag(field, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    writeVarint(length);
    output.append(data, start, length);
    return length > 0 || field.keepsZero;
  }

  private void writeTag(JsonField field, int wireType) {
    writeVarint(((long) field.number << 3) | wireType);
  }

  private void writeVarint(long value) {
    long rest = value;
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      output.append((char) ((rest & 0x7f) | 0x80));
    }
    output.append((char) rest);
  }

  private ByteBuffer decodeBase64(JsonField field, byte[] text, int start, int end)
      throws InvalidFieldException {
    boolean isUrlSafe = false;
    for (int index = start; mayBeUrlSafe && index < end; index++) {
      isUrlSafe |= text[index] == '-' || text[index] == '_';
    }
    try {
      return (isUrlSafe ? Base64.getUrlDecoder() : Base64.getDecoder())
          .decode(ByteBuffer.wrap(text, start, end - start));
    } catch (IllegalArgumentException exception) {
      if (mayBeUrlSafe) {
        throw new InvalidFieldException("'" + field.getName() + "' must be base64");
      }
      // An exception for each of a batch's values would cost more than a search of them.
      mayBeUrlSafe = true;
      return decodeBase64(field, text, start, end);
    }
  }

  private static long parseNumber(FieldDescriptor field, String text) throws InvalidFieldException {
    return switch (field.getType()) {
      case UINT32 -> checkZero(field, parseUnsigned(field, text, Integer.SIZE));
      case UINT64 -> parseUnsigned(field, text, Long.SIZE);
      case ENUM -> parseEnum(field, text).getNumber();
      case BOOL -> {
        if (!text.equals("true") && !text.equals("false")) {
          throw new InvalidFieldException(field, "true or false", text);
        }
        yield text.equals("true") ? 1 : 0;
      }
      case MESSAGE -> throw new InvalidFieldException(field, "a JSON object", text);
      default -> throw new IllegalStateException(field + " has the type " + field.getType());
    };
  }

  private static long checkZero(FieldDescriptor field, long value) throws InvalidFieldException {
    // It has no presence, so after parsing its zero is indistinguishable from the default.
    if (value == 0 && field.getName().equals(RequestParser.TIMEOUT_PARAMETER)) {
      throw new InvalidFieldException(ZeroFields.describeRefusal(field.getName()));
    }
    return value;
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

  private static double parseDouble(FieldDescriptor field, String text)
      throws InvalidFieldException {
    boolean isNumber =
        text.length() <= MAX_DIGIT_COUNT && JsonReader.NUMBER.matcher(text).matches();
    double value = isNumber ? Double.parseDouble(text) : Double.NaN;
    if (!Double.isFinite(value)) {
      throw new InvalidFieldException(field, "a finite number", text);
    }
    return value;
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
}
