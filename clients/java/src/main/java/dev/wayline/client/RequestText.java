package dev.wayline.client;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.wayline.api.v1.Request;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Protobuf encodes an unpaired surrogate as '?', which would map two names to one. */
final class RequestText {
  /** Every call is checked, and reading a field by reflection is slow. */
  private static final Map<Descriptor, List<FieldDescriptor>> TEXT_FIELDS_BY_TYPE =
      new ConcurrentHashMap<>();

  private RequestText() {}

  /** Returns the name of a field of {@code request}, at any depth, that UTF-8 cannot encode. */
  static @Nullable String findInvalidField(Request request) {
    FieldDescriptor operation =
        Request.getDescriptor().findFieldByNumber(request.getOperationCase().getNumber());
    return operation == null ? null : findInValue(operation, request.getField(operation));
  }

  private static @Nullable String findInMessage(Message message) {
    for (FieldDescriptor field :
        TEXT_FIELDS_BY_TYPE.computeIfAbsent(
            message.getDescriptorForType(), RequestText::listTextFields)) {
      String name = findInValue(field, message.getField(field));
      if (name != null) {
        return name;
      }
    }
    return null;
  }

  private static @Nullable String findInValue(FieldDescriptor field, Object value) {
    if (value instanceof String text) {
      return hasUnpairedSurrogate(text) ? field.getName() : null;
    } else if (value instanceof Message nested) {
      return nested.getSerializedSize() == 0 ? null : findInMessage(nested);
    }
    for (Object element : (List<?>) value) {
      String name = findInValue(field, element);
      if (name != null) {
        return name;
      }
    }
    return null;
  }

  private static List<FieldDescriptor> listTextFields(Descriptor type) {
    return type.getFields().stream()
        .filter(
            field ->
                field.getJavaType() == FieldDescriptor.JavaType.STRING
                    || field.getJavaType() == FieldDescriptor.JavaType.MESSAGE)
        .toList();
  }

  private static boolean hasUnpairedSurrogate(String text) {
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        return true;
      }
      index += Character.charCount(codePoint);
    }
    return false;
  }
}
