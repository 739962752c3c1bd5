package dev.wayline.transport;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Arrays;

/**
 * A growing array whose bytes can be hashed, parsed or sent in place, unlike a {@link
 * StringBuilder}'s. An appended character becomes its low byte. Not thread-safe.
 */
public final class ByteBuilder {
  private static final String HEX_DIGITS = "0123456789abcdef";

  private byte[] bytes;
  private int length;

  public ByteBuilder(int capacity) {
    bytes = new byte[capacity];
  }

  @CanIgnoreReturnValue
  public ByteBuilder clear() {
    length = 0;
    return this;
  }

  @CanIgnoreReturnValue
  public ByteBuilder append(char character) {
    int offset = extendBy(1);
    bytes[offset] = (byte) character;
    return this;
  }

  @CanIgnoreReturnValue
  @SuppressWarnings("deprecation") // It is the only copy of a string that allocates nothing.
  public ByteBuilder append(String text) {
    int offset = extendBy(text.length());
    text.getBytes(0, text.length(), bytes, offset);
    return this;
  }

  @CanIgnoreReturnValue
  public ByteBuilder append(ByteBuilder other) {
    return append(other.bytes, 0, other.length);
  }

  @CanIgnoreReturnValue
  public ByteBuilder append(byte[] data, int start, int byteCount) {
    int offset = extendBy(byteCount);
    System.arraycopy(data, start, bytes, offset, byteCount);
    return this;
  }

  @CanIgnoreReturnValue
  public ByteBuilder appendHex(byte... data) {
    int offset = extendBy(2 * data.length);
    for (byte value : data) {
      bytes[offset++] = (byte) HEX_DIGITS.charAt((value >> 4) & 0xf);
      bytes[offset++] = (byte) HEX_DIGITS.charAt(value & 0xf);
    }
    return this;
  }

  /** Returns an array that starts with the bytes, and is valid until the next change. */
  public byte[] getArray() {
    return bytes;
  }

  public int getLength() {
    return length;
  }

  /** Returns the offset of the added bytes, which the caller must set. */
  public int extendBy(int byteCount) {
    int offset = length;
    length += byteCount;
    if (length > bytes.length) {
      bytes = Arrays.copyOf(bytes, length + length / 4 + 64);
    }
    return offset;
  }
}
