package dev.wayline.cli;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.MapEntry;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Formats results for scripts (JSON) and for terminals. Every line ends with a newline. */
final class Output {
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

  private Output() {}

  /** Returns the JSON that the HTTP interface gives for {@code message}. */
  static String formatJson(Message message) throws IOException {
    return JsonFormat.printer()
            .preservingProtoFieldNames()
            .alwaysPrintFieldsWithNoPresence()
            .omittingInsignificantWhitespace()
            .print(message)
        + "\n";
  }

  /** Returns a {@code name: value} line for each field, with nested messages indented. */
  static String formatFields(Message message) {
    StringBuilder text = new StringBuilder();
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      Object value = message.getField(field);
      if (value instanceof List<?> elements) {
        elements.forEach(element -> text.append(formatField(field.getName(), element)));
      } else if (field.hasPresence() ? message.hasField(field) : !value.equals("")) {
        text.append(formatField(field.getName(), value));
      }
    }
    return text.toString();
  }

  static <T> String formatTable(
      List<String> header, List<T> items, Function<T, List<Object>> getCells) {
    List<List<String>> rows = new ArrayList<>(List.of(header));
    for (T item : items) {
      rows.add(getCells.apply(item).stream().map(Output::formatValue).toList());
    }
    int[] widths = new int[header.size()];
    for (List<String> row : rows) {
      for (int column = 0; column < widths.length; column++) {
        widths[column] = Math.max(widths[column], row.get(column).length());
      }
    }
    StringBuilder text = new StringBuilder();
    for (List<String> row : rows) {
      for (int column = 0; column < widths.length - 1; column++) {
        text.append(row.get(column)).repeat(' ', widths[column] - row.get(column).length() + 2);
      }
      text.append(row.getLast()).append('\n');
    }
    return text.toString();
  }

  /** Keeps users' text from adding lines or sending control sequences to the terminal. */
  static String escapeControls(String text) {
    return CONTROL_CHARACTER
        .matcher(text)
        .replaceAll(match -> "\\\\x%02x".formatted((int) match.group().charAt(0)));
  }

  private static String formatField(String name, Object value) {
    return switch (value) {
      case MapEntry<?, ?> entry -> formatField(name, entry.getKey() + "=" + entry.getValue());
      case Message nested -> name + ":\n" + formatFields(nested).indent(2);
      default -> name + ": " + formatValue(value) + "\n";
    };
  }

  static String formatValue(Object value) {
    if (value instanceof ByteString bytes) {
      return bytes.isValidUtf8()
          ? escapeControls(bytes.toStringUtf8())
          : "base64:" + Base64.getEncoder().encodeToString(bytes.toByteArray());
    }
    return escapeControls(value.toString());
  }
}
