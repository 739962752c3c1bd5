package dev.wayline.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Protobuf encodes an unpaired surrogate as '?', which would map two names to one. */
final class RequestText {
  private RequestText() {}

  /** Returns the name of a field of {@code message}, at any depth, that UTF-8 cannot encode. */
  static @Nullable String findInvalidField(Message message) {
    for (Map.Entry<FieldDescriptor, Object> field : message.getAllFields().entrySet()) {
      List<?> values = field.getValue() instanceof List<?> list ? list : List.of(field.getValue());
      for (Object value : values) {
        if (value instanceof String text && !UTF_8.newEncoder().canEncode(text)) {
          return field.getKey().getName();
        }
        String name = value instanceof Message nested ? findInvalidField(nested) : null;
        if (name != null) {
          return name;
        }
      }
    }
    return null;
  }
}
