package dev.wayline.simulator.model;

import java.nio.ByteBuffer;

final class HeapBody implements Body {
  private final byte[] bytes;

  HeapBody(byte[] bytes) {
    this.bytes = bytes;
  }

  @Override
  public int getSize() {
    return bytes.length;
  }

  @Override
  public void read(int offset, ByteBuffer destination) {
    destination.put(bytes, offset, destination.remaining());
  }
}
