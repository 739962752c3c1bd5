package dev.wayline.server.http;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import dev.wayline.transport.ByteBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Base64;

/**
 * Prints messages by the proto3 JSON mapping, with their original field names and zero values. It
 * translates a message's binary encoding, whose fields are in the order of their numbers, because
 * reading each field by reflection costs more. See journal/decisions/json-transcoding.md.
 */
public final class JsonPrinter {
  private final byte[] encoding;
  private final CodedInputStream input;
  private final ByteBuilder output;

  private JsonPrinter(byte[] encoding) {
    this.encoding = encoding;
    this.input = CodedInputStream.newInstance(encoding);
    this.output = new ByteBuilder(encoding.length / 3 * 5 + 384);
  }

  public static ByteString printMessage(Message message) {
    JsonPrinter printer = new JsonPrinter(message.toByteArray());
    try {
      printer.writeMessage(
          JsonField.listFields(message.getDescriptorForType()), printer.encoding.length);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    ByteBuilder json = printer.output.append('\n');
    return UnsafeByteOperations.unsafeWrap(json.getArray(), 0, json.getLength());
  }

  private void writeMessage(JsonField[] fields, int byteCount) throws IOException {
    int outerLimit = input.pushLimit(byteCount);
    output.append('{');
    input.readTag();
    for (JsonField field : fields) {
      if (isAtField(field)) {
        output.append(field.prefix);
        writeField(field);
      } else if (field.zeroValue != null) {
        output.append(field.prefix).append(field.zeroValue).append(',');
      }
    }
    writeCloser('}');
    // Unknown fields, which a newer server may have added, come last.
    input.skipRawBytes(input.getBytesUntilLimit());
    input.popLimit(outerLimit);
  }

  private boolean isAtField(JsonField field) {
    return WireFormat.getTagFieldNumber(input.getLastTag()) == field.number;
  }

  /** Prints all values of {@code field} and a comma, and reads the tag after them. */
  private void writeField(JsonField field) throws IOException {
    if (!field.isRepeated) {
      writeValue(field);
      input.readTag();
      return;
    }
    output.append(field.isMap ? '{' : '[');
    for (; isAtField(field); input.readTag()) {
      if (field.isMap) {
        writeMapEntry(field.children[1]);
      } else if (field.isPacked) {
        writePackedValues(field);
      } else {
        writeValue(field);
      }
    }
    writeCloser(field.isMap ? '}' : ']');
    output.append(',');
  }

  /** Replaces the comma after the last element, if there is one. */
  private void writeCloser(char closer) {
    int lastIndex = output.getLength() - 1;
    if (output.getArray()[lastIndex] == ',') {
      output.getArray()[lastIndex] = (byte) closer;
    } else {
      output.append(closer);
    }
  }

  /** An entry's encoding always has its key and its value, even if they are empty. */
  private void writeMapEntry(JsonField valueField) throws IOException {
    input.readRawVarint32();
    input.readTag();
    writeString();
    output.append(':');
    input.readTag();
    writeValue(valueField);
  }

  private void writePackedValues(JsonField field) throws IOException {
    int outerLimit = input.pushLimit(input.readRawVarint32());
    while (!input.isAtEnd()) {
      writeValue(field);
    }
    input.popLimit(outerLimit);
  }

  /** Prints one value and a comma. */
  private void writeValue(JsonField field) throws IOException {
    switch (field.type) {
      case MESSAGE -> writeMessage(field.children, input.readRawVarint32());
      case BOOL -> output.append(Boolean.toString(input.readBool()));
      case UINT32 -> output.append(Long.toString(Integer.toUnsignedLong(input.readUInt32())));
      case UINT64 -> writeQuoted(Long.toUnsignedString(input.readUInt64()));
      case DOUBLE -> output.append(Double.toString(input.readDouble()));
      case ENUM ->
          writeQuoted(
              field
                  .descriptor
                  .getEnumType()
                  .findValueByNumberCreatingIfUnknown(input.readEnum())
                  .getName());
      case STRING -> writeString();
      case BYTES -> {
        int byteCount = input.readRawVarint32();
        byte[] text =
            Base64.getEncoder()
                .encode(ByteBuffer.wrap(encoding, skipValue(byteCount), byteCount))
                .array();
        output.append('"').append(text, 0, text.length).append('"');
      }
      default -> throw new IllegalStateException(field.descriptor + " has the type " + field.type);
    }
    output.append(',');
  }

  private void writeQuoted(String asciiText) {
    output.append('"').append(asciiText).append('"');
  }

  private void writeString() throws IOException {
    int byteCount = input.readRawVarint32();
    int start = skipValue(byteCount);
    int end = start + byteCount;
    output.append('"');
    while (start < end) {
      int special = JsonText.findSpecialByte(encoding, start, end);
      output.append(encoding, start, special - start);
      if (special < end) {
        int index = JsonText.ESCAPED_CHARACTERS.indexOf(encoding[special]);
        if (index >= 0) {
          output.append('\\').append(JsonText.ESCAPE_LETTERS.charAt(index));
        } else {
          output.append("\\u00").appendHex(encoding[special]);
        }
      }
      start = special + 1;
    }
    output.append('"');
  }

  /** Passes over {@code byteCount} bytes, and returns their offset in {@link #encoding}. */
  private int skipValue(int byteCount) throws IOException {
    input.skipRawBytes(byteCount);
    return input.getTotalBytesRead() - byteCount;
  }
}
