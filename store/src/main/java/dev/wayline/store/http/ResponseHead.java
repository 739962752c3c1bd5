package dev.wayline.store.http;

import java.net.ProtocolException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The status line and the headers of an HTTP/1.x response. It keeps their text and searches that,
 * because a client reads few of a store's headers.
 */
public final class ResponseHead {
  /** A success without headers. */
  public static final ResponseHead EMPTY = new ResponseHead("HTTP/1.1 200\r\n", 200, new int[0], 0);

  private static final String VERSION_PREFIX = "HTTP/1.";
  private static final int STATUS_OFFSET = "HTTP/1.1 ".length();
  private static final int STATUS_END = STATUS_OFFSET + 3;

  private final String text;
  private final int status;

  /** For each header: where its line starts, and where its colon is. */
  private final int[] offsets;

  private final int offsetCount;

  private ResponseHead(String text, int status, int[] offsets, int offsetCount) {
    this.text = text;
    this.status = status;
    this.offsets = offsets;
    this.offsetCount = offsetCount;
  }

  /** Parses {@code text}, which ends with the CRLF of its last line that is not empty. */
  public static ResponseHead parseText(String text) throws ProtocolException {
    int lineStart = findNextLine(text, 0);
    if (!text.startsWith(VERSION_PREFIX)
        || lineStart < STATUS_END + 2
        || text.charAt(STATUS_OFFSET - 1) != ' '
        || text.charAt(STATUS_END) > ' ') {
      throw new ProtocolException("the status line is invalid");
    }
    int status = (int) parseNumber(text.substring(STATUS_OFFSET, STATUS_END), 10);
    int[] offsets = new int[16];
    int offsetCount = 0;
    while (lineStart < text.length()) {
      int nextStart = findNextLine(text, lineStart);
      int colon = text.indexOf(':', lineStart, nextStart);
      // A name with white space around it would hide a length from this parser, but not a proxy.
      if (colon <= lineStart || text.charAt(lineStart) <= ' ' || text.charAt(colon - 1) <= ' ') {
        throw new ProtocolException("a header has no valid name");
      }
      if (offsetCount == offsets.length) {
        offsets = Arrays.copyOf(offsets, 2 * offsetCount);
      }
      offsets[offsetCount++] = lineStart;
      offsets[offsetCount++] = colon;
      lineStart = nextStart;
    }
    return new ResponseHead(text, status, offsets, offsetCount);
  }

  /** Parses a number without a sign. */
  static long parseNumber(String digits, int radix) throws ProtocolException {
    try {
      long number = Long.parseLong(digits, radix);
      if (digits.charAt(0) >= '0') {
        return number;
      }
    } catch (NumberFormatException e) {
      // Reported below.
    }
    throw new ProtocolException("a status or a length is not a number");
  }

  private static int findNextLine(String text, int lineStart) throws ProtocolException {
    int lineFeed = text.indexOf('\n', lineStart);
    if (lineFeed <= lineStart || text.charAt(lineFeed - 1) != '\r') {
      throw new ProtocolException("a line does not end with CRLF");
    }
    return lineFeed + 1;
  }

  public int getStatus() {
    return status;
  }

  /** Returns the value of a header. Those of a repeated one are joined by commas. */
  public @Nullable String findHeader(String name) {
    String value = null;
    for (int index = 0; index < offsetCount; index += 2) {
      int start = offsets[index];
      int colon = offsets[index + 1];
      if (colon - start == name.length()
          && text.regionMatches(true, start, name, 0, colon - start)) {
        int valueStart = text.charAt(colon + 1) == ' ' ? colon + 2 : colon + 1;
        String part = text.substring(valueStart, text.indexOf('\r', colon)).trim();
        value = value == null || value.equals(part) ? part : value + ',' + part;
      }
    }
    return value;
  }

  public String getHeader(String name, String defaultValue) {
    String value = findHeader(name);
    return value == null ? defaultValue : value;
  }

  /** Returns whether the store keeps the connection open after this response. */
  boolean isKeepAlive() {
    return text.charAt(VERSION_PREFIX.length()) == '0'
        ? hasConnectionOption("keep-alive")
        : !hasConnectionOption("close");
  }

  private boolean hasConnectionOption(String option) {
    String options = findHeader("connection");
    return options != null
        && Arrays.stream(options.split(",")).anyMatch(part -> part.trim().equalsIgnoreCase(option));
  }
}
