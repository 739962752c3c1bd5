package dev.wayline.simulation;

import com.google.common.primitives.Longs;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import dev.wayline.core.port.ObjectStore;
import java.nio.charset.StandardCharsets;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Formats the lines of a trace. */
final class TraceFormat {
  private static final TextFormat.Printer PRINTER = TextFormat.printer().emittingSingleLine(true);
  private static final Pattern PADDING_OR_DIGEST = Pattern.compile("\\.{4,}|sha256: \"\\w{64}\" ");
  private static final Pattern BODY_ID = Pattern.compile("(?<=message )\\d{19}");

  private TraceFormat() {}

  static String formatLine(long nowMicros, Object actor, Object... parts) {
    StringBuilder line = new StringBuilder("%11.6f %-10s".formatted(nowMicros / 1e6, actor));
    for (Object part : parts) {
      line.append(' ').append(formatPart(part));
    }
    return PADDING_OR_DIGEST.matcher(line).replaceAll("");
  }

  /** Shows each message's numeric body ID as the text with which it appears in a trace. */
  static String decodeBodyIds(String description) {
    return BODY_ID
        .matcher(description)
        .replaceAll(
            match ->
                new String(
                        Longs.toByteArray(Long.parseLong(match.group())), StandardCharsets.US_ASCII)
                    .replace(".", ""));
  }

  private static String formatPart(Object part) {
    return switch (part) {
      case Message message -> PRINTER.printToString(message).strip();
      case Supplier<?> supplier -> formatSuppliedPart(supplier);
      case ObjectStore.Found found -> "Found[tag=" + found.tag() + "]";
      default -> part.toString();
    };
  }

  private static String formatSuppliedPart(Supplier<?> supplier) {
    try {
      return String.valueOf(supplier.get()).replaceAll("\\s+", " ");
    } catch (IllegalArgumentException e) {
      // UnindexedWriterFence stores an unreadable rollback marker, and tracing must not change the
      // run.
      return e.toString();
    }
  }
}
