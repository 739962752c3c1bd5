package dev.wayline.server.grpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.WireFormat;
import dev.wayline.server.gateway.RequestMemory;
import dev.wayline.server.security.RefusedException;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Examines one message's encoding before it is parsed, without creating any of its values. */
final class WireScanner {
  private static final Map<Descriptor, @Nullable Field[]> FIELDS_BY_TYPE =
      new ConcurrentHashMap<>();

  private final CodedInputStream input;
  private int fieldCount;
  private boolean isCanonical = true;

  /**
   * What a scan needs of a field's descriptor.
   *
   * @param canonicalTag 0 if the scan cannot tell whether a value is canonical
   * @param invalidBits those of a varint that parsing could drop or extend
   * @param oneofBit identifies the field's oneof, or is 0
   * @param nestedFields those of a message field's type, by number
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared or changed.
  private record Field(
      int canonicalTag,
      long invalidBits,
      boolean isRepeated,
      boolean hasPresence,
      long oneofBit,
      @Nullable Field @Nullable [] nestedFields) {}

  WireScanner(byte[] encoding, Descriptor type) throws IOException, RefusedException {
    input = CodedInputStream.newInstance(encoding);
    scanMessage(FIELDS_BY_TYPE.computeIfAbsent(type, WireScanner::indexFields));
  }

  /** Returns the number of values that parsing would create. */
  int getFieldCount() {
    return fieldCount;
  }

  /** Returns true only if encoding the parsed message would give the same bytes. */
  boolean isCanonical() {
    return isCanonical;
  }

  private void scanMessage(@Nullable Field[] fields) throws IOException, RefusedException {
    int previousTag = 0;
    long oneofBits = 0;
    while (!input.isAtEnd()) {
      RequestMemory.checkFieldCount(++fieldCount);
      int start = input.getTotalBytesRead();
      int tag = input.readTag();
      int number = WireFormat.getTagFieldNumber(tag);
      Field field = number < fields.length ? fields[number] : null;
      int wireType = WireFormat.getTagWireType(tag);
      if (field == null
          || (wireType != WireFormat.WIRETYPE_VARINT
              && wireType != WireFormat.WIRETYPE_LENGTH_DELIMITED)) {
        isCanonical = false;
        input.skipField(tag);
        continue;
      }
      long value = input.readRawVarint64();
      isCanonical &=
          tag == field.canonicalTag
              && (tag > previousTag || (tag == previousTag && field.isRepeated))
              && (oneofBits & field.oneofBit) == 0
              && (value != 0 || field.hasPresence || field.isRepeated)
              && (value & field.invalidBits) == 0
              && input.getTotalBytesRead() - start
                  == CodedOutputStream.computeUInt32SizeNoTag(tag)
                      + CodedOutputStream.computeUInt64SizeNoTag(value);
      previousTag = tag;
      oneofBits |= field.oneofBit;
      if (wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        scanContent(field, (int) value);
      }
    }
  }

  private void scanContent(Field field, int byteCount) throws IOException, RefusedException {
    if (field.nestedFields == null) {
      input.skipRawBytes(byteCount);
    } else {
      int outerLimit = input.pushLimit(byteCount);
      scanMessage(field.nestedFields);
      input.popLimit(outerLimit);
    }
  }

  /** {@code type} must not contain itself. */
  private static @Nullable Field[] indexFields(Descriptor type) {
    int maxNumber = type.getFields().stream().mapToInt(FieldDescriptor::getNumber).max().orElse(0);
    @Nullable Field[] fields = new Field[maxNumber + 1];
    type.getFields().forEach(field -> fields[field.getNumber()] = describeField(field));
    return fields;
  }

  private static Field describeField(FieldDescriptor field) {
    OneofDescriptor oneof = field.getRealContainingOneof();
    int tag = field.getNumber() << 3 | field.getLiteType().getWireType();
    return new Field(
        // A map's entries can have any order, and repeated numbers two encodings.
        field.isMapField() || field.isPackable() ? 0 : tag,
        switch (field.getJavaType()) {
          case LONG -> 0;
          case BOOLEAN -> ~1L;
          default -> ~(long) Integer.MAX_VALUE;
        },
        field.isRepeated(),
        field.hasPresence(),
        oneof == null ? 0 : 1L << oneof.getIndex(),
        field.getType() == FieldDescriptor.Type.MESSAGE
            ? indexFields(field.getMessageType())
            : null);
  }
}
