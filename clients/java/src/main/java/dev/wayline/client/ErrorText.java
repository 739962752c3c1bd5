package dev.wayline.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.wayline.api.Limits;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CodingErrorAction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** The text that is stored with a message when its attempt fails. */
final class ErrorText {
  private static final int MAX_ERROR_COUNT = 8;
  private static final int MAX_SUMMARY_BYTES = Limits.MAX_ERROR_BYTES * 3 / 4;

  private ErrorText() {}

  /** Every cause precedes the stack trace, so that truncation keeps it. */
  static String describeFailure(Throwable failure) {
    List<String> lines = new ArrayList<>();
    addLines(lines, "", failure, Collections.newSetFromMap(new IdentityHashMap<>()));
    if (lines.size() > MAX_ERROR_COUNT) {
      lines.subList(MAX_ERROR_COUNT / 2, lines.size() - MAX_ERROR_COUNT / 2).clear();
    }
    StringWriter text = new StringWriter();
    PrintWriter writer = new PrintWriter(text);
    if (lines.size() > 1) {
      lines.forEach(line -> writer.println(truncateText(line, MAX_SUMMARY_BYTES / lines.size())));
      writer.println();
    }
    failure.printStackTrace(writer);
    return text.toString();
  }

  /** The encoder stops at the last whole character that fits. */
  static String truncateText(String text, int maxBytes) {
    ByteBuffer buffer = ByteBuffer.allocate(maxBytes);
    UTF_8
        .newEncoder()
        .onMalformedInput(CodingErrorAction.REPLACE)
        .encode(CharBuffer.wrap(text), buffer, /* endOfInput= */ true);
    return new String(buffer.array(), 0, buffer.position(), UTF_8);
  }

  private static void addLines(
      List<String> lines, String label, Throwable failure, Set<Throwable> visited) {
    if (!visited.add(failure)) {
      return;
    }
    lines.add(label + failure);
    for (Throwable suppressed : failure.getSuppressed()) {
      addLines(lines, "Suppressed: ", suppressed, visited);
    }
    Throwable cause = failure.getCause();
    if (cause != null) {
      addLines(lines, "Caused by: ", cause, visited);
    }
  }
}
