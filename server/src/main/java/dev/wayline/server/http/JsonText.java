package dev.wayline.server.http;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Finds the bytes that a JSON string cannot contain without an escape. */
final class JsonText {
  /** The characters with a short escape, and at the same indexes the letters of those escapes. */
  static final String ESCAPED_CHARACTERS = "\"\\/\b\f\n\r\t";

  static final String ESCAPE_LETTERS = "\"\\/bfnrt";

  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private JsonText() {}

  /**
   * Returns the index of the first quotation mark, backslash or control character, or {@code end}.
   * It tests 8 bytes at once, because most of a body is base64.
   */
  static int findSpecialByte(byte[] text, int start, int end) {
    int index = start;
    for (; index <= end - Long.BYTES; index += Long.BYTES) {
      long word = (long) LONG_VIEW.get(text, index);
      // A byte's high bit is set after a subtraction that borrows. Only later bytes can be wrong.
      long borrows =
          ((word ^ (EACH_BYTE * '"')) - EACH_BYTE)
              | ((word ^ (EACH_BYTE * '\\')) - EACH_BYTE)
              | (word - EACH_BYTE * ' ');
      long matches = borrows & ~word & (EACH_BYTE << 7);
      if (matches != 0) {
        return index + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
      }
    }
    while (index < end
        && text[index] != '"'
        && text[index] != '\\'
        && (text[index] & 0xff) >= ' ') {
      index++;
    }
    return index;
  }
}
