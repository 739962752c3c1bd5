package dev.wayline.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.server.http.FieldValues.InvalidFieldException;
import dev.wayline.server.security.RefusedException;
import dev.wayline.transport.ByteBuilder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * Reads the tokens of RFC 8259 from a body. The text of a token is a range of bytes, which is in
 * the body unless it had escapes. Whether that is valid UTF-8 is for the caller to check.
 */
final class JsonReader {
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);
  static final Pattern NUMBER =
      Pattern.compile("-?(0|[1-9][0-9]*+)(\\.[0-9]++)?([eE][+-]?[0-9]++)?");
  private static final int END = -1;

  private final byte[] body;
  private int position;

  /** The text of the last string, number or literal. */
  byte[] text;

  int textStart;
  int textEnd;

  JsonReader(byte[] body) {
    this.body = body;
    this.text = body;
    int markBytes = BYTE_ORDER_MARK.length;
    boolean hasMark =
        Arrays.equals(body, 0, Math.min(body.length, markBytes), BYTE_ORDER_MARK, 0, markBytes);
    position = hasMark ? markBytes : 0;
  }

  /** Skips {@code symbol} if it comes next. */
  boolean trySkip(char symbol) {
    boolean isNext = peekByte() == symbol;
    position += isNext ? 1 : 0;
    return isNext;
  }

  /** Returns whether an object or an array, which ends with {@code closer}, has another element. */
  boolean hasElement(char closer, boolean isFirst) throws RefusedException {
    if (trySkip(closer)) {
      return false;
    }
    if (!isFirst && !trySkip(',')) {
      throw createSyntaxError();
    }
    return true;
  }

  /** Reads a member's name as the text, and its colon. */
  void readName() throws RefusedException, InvalidFieldException {
    if (!trySkip('"')) {
      throw createSyntaxError();
    }
    readString();
    if (!trySkip(':')) {
      throw createSyntaxError();
    }
  }

  boolean trySkipNull() {
    return peekByte() == 'n' && trySkipWord("null");
  }

  /**
   * Reads a string, a number or a boolean as the text. For any other value it returns false, and
   * the text is that value's first token.
   */
  boolean tryReadScalar() throws RefusedException, InvalidFieldException {
    if (trySkip('"')) {
      readString();
      return true;
    }
    int start = position;
    boolean isScalar = !trySkip('{') && !trySkip('[') && !trySkipNull();
    if (isScalar && !trySkipWord("true") && !trySkipWord("false")) {
      skipNumber();
    }
    setText(body, start, position);
    return isScalar;
  }

  String getText() {
    return new String(text, textStart, textEnd - textStart, UTF_8);
  }

  void checkEnd() throws RefusedException {
    if (peekByte() != END) {
      throw createSyntaxError();
    }
  }

  private int peekByte() {
    for (; position < body.length; position++) {
      int next = body[position] & 0xff;
      if (next != ' ' && next != '\n' && next != '\r' && next != '\t') {
        return next;
      }
    }
    return END;
  }

  private boolean trySkipWord(String word) {
    for (int index = 0; index < word.length(); index++) {
      if (position + index == body.length || body[position + index] != word.charAt(index)) {
        return false;
      }
    }
    position += word.length();
    return true;
  }

  private void skipNumber() throws RefusedException {
    int start = position;
    boolean hasOnlyDigits = true;
    for (; position < body.length; position++) {
      if (body[position] < '0' || body[position] > '9') {
        if ("+-.eE".indexOf(body[position]) < 0) {
          break;
        }
        hasOnlyDigits = false;
      }
    }
    int length = position - start;
    boolean isValid =
        hasOnlyDigits
            ? length == 1 || (length > 1 && body[start] != '0')
            : NUMBER.matcher(new String(body, start, length, ISO_8859_1)).matches();
    if (!isValid) {
      throw createSyntaxError();
    }
  }

  /** Reads from after the opening quotation mark. */
  private void readString() throws RefusedException, InvalidFieldException {
    ByteBuilder unescaped = null;
    while (true) {
      int start = position;
      position = JsonText.findSpecialByte(body, start, body.length);
      int special = position < body.length ? body[position] : END;
      if (special == '"' && unescaped == null) {
        setText(body, start, position++);
        return;
      }
      if (special != '"' && special != '\\') {
        throw createSyntaxError();
      }
      if (unescaped == null) {
        unescaped = new ByteBuilder(position - start + 64);
      }
      unescaped.append(body, start, position++ - start);
      if (special == '"') {
        setText(unescaped.getArray(), 0, unescaped.getLength());
        return;
      }
      byte[] character = readEscape().getBytes(UTF_8);
      unescaped.append(character, 0, character.length);
    }
  }

  /** Reads from after the backslash. */
  private String readEscape() throws RefusedException, InvalidFieldException {
    int index = position < body.length ? JsonText.ESCAPE_LETTERS.indexOf(body[position]) : -1;
    if (index >= 0) {
      position++;
      return JsonText.ESCAPED_CHARACTERS.substring(index, index + 1);
    }
    char first = readCodeUnit();
    if (!Character.isSurrogate(first)) {
      return String.valueOf(first);
    }
    char second = trySkipWord("\\u") ? readHexDigits() : 0;
    // An unpaired surrogate would be stored as '?', which would map two keys to one.
    if (!Character.isSurrogatePair(first, second)) {
      throw new InvalidFieldException("a string has an unpaired surrogate");
    }
    return "" + first + second;
  }

  private char readCodeUnit() throws RefusedException {
    if (!trySkipWord("u")) {
      throw createSyntaxError();
    }
    return readHexDigits();
  }

  private char readHexDigits() throws RefusedException {
    int value = 0;
    for (int count = 0; count < 4; count++) {
      if (position == body.length || !HexFormat.isHexDigit(body[position] & 0xff)) {
        throw createSyntaxError();
      }
      value = 16 * value + HexFormat.fromHexDigit(body[position++]);
    }
    return (char) value;
  }

  private void setText(byte[] array, int start, int end) {
    text = array;
    textStart = start;
    textEnd = end;
  }

  private RefusedException createSyntaxError() {
    int lineNumber = 1;
    int lineStart = 0;
    for (int index = 0; index < position; index++) {
      if (body[index] == '\n') {
        lineNumber++;
        lineStart = index + 1;
      }
    }
    return new RefusedException(
        FailureCode.INVALID_ARGUMENT,
        "The body is not valid JSON at line %d column %d."
            .formatted(lineNumber, position - lineStart + 1));
  }
}
