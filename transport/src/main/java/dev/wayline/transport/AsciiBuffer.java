package dev.wayline.transport;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Arrays;

/**
 * Reusable text whose bytes can be hashed or sent in place, unlike a {@link StringBuilder}'s. Each
 * character becomes its low byte. Not thread-safe.
 */
public final class AsciiBuffer {
  private static final String HEX_DIGITS = "0123456789abcdef";

  private byte[] bytes = new byte[512];
  private int length;

  @CanIgnoreReturnValue
  public AsciiBuffer clear() {
    length = 0;
    return this;
  }

  @CanIgnoreReturnValue
  public AsciiBuffer append(char character) {
    int offset = extendBy(1);
    bytes[offset] = (byte) character;
    return this;
  }

  @CanIgnoreReturnValue
  @SuppressWarnings("deprecation") // It is the only copy of a string that allocates nothing.
  public AsciiBuffer append(String text) {
    int offset = extendBy(text.length());
    text.getBytes(0, text.length(), bytes, offset);
    return this;
  }

  @CanIgnoreReturnValue
  public AsciiBuffer append(AsciiBuffer other) {
    int offset = extendBy(other.length);
    System.arraycopy(other.bytes, 0, bytes, offset, length - offset);
    return this;
  }

  @CanIgnoreReturnValue
  public AsciiBuffer appendHex(byte[] data) {
    int offset = extendBy(2 * data.length);
    for (byte value : data) {
      bytes[offset++] = (byte) HEX_DIGITS.charAt((value >> 4) & 0xf);
      bytes[offset++] = (byte) HEX_DIGITS.charAt(value & 0xf);
    }
    return this;
  }

  /** Returns an array that starts with the text, and is valid until the next change. */
  public byte[] getArray() {
    return bytes;
  }

  public int getLength() {
    return length;
  }

  /** Returns the offset of the added bytes. */
  private int extendBy(int byteCount) {
    int offset = length;
    length += byteCount;
    if (length > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * length);
    }
    return offset;
  }
}
