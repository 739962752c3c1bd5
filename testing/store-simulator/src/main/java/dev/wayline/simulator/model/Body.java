package dev.wayline.simulator.model;

import java.nio.ByteBuffer;

/** The immutable content of an object. Content outside the heap is reference-counted. */
public interface Body {
  /** Wraps {@code bytes} without copying them. The result needs no reference counting. */
  static Body of(byte[] bytes) {
    return new HeapBody(bytes);
  }

  int getSize();

  /** Fills the remainder of {@code destination} with the bytes from {@code offset}. */
  void read(int offset, ByteBuffer destination);

  default byte[] readBytes(int offset, int length) {
    byte[] bytes = new byte[length];
    read(offset, ByteBuffer.wrap(bytes));
    return bytes;
  }

  default void retain() {}

  default void release() {}
}
