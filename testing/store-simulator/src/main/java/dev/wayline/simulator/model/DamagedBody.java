package dev.wayline.simulator.model;

import java.nio.ByteBuffer;

/** A view of {@code source} in which one bit of the byte at {@code damagedOffset} is flipped. */
record DamagedBody(Body source, int damagedOffset) implements Body {
  @Override
  public int getSize() {
    return source.getSize();
  }

  @Override
  public void read(int offset, ByteBuffer destination) {
    int index = destination.position() + damagedOffset - offset;
    source.read(offset, destination);
    if (damagedOffset >= offset && index < destination.limit()) {
      destination.put(index, (byte) (destination.get(index) ^ 1));
    }
  }

  @Override
  public void retain() {
    source.retain();
  }

  @Override
  public void release() {
    source.release();
  }
}
