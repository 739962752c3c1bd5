package dev.wayline.simulator.http;

import dev.wayline.simulator.model.Body;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;

/** A body in pooled direct memory, which the garbage collector never copies. */
record BufferBody(ByteBuf buffer) implements Body {
  @Override
  public int getSize() {
    return buffer.writerIndex();
  }

  @Override
  public void read(int offset, ByteBuffer destination) {
    destination.put(buffer.nioBuffer(offset, destination.remaining()));
  }

  @Override
  public void retain() {
    buffer.retain();
  }

  @Override
  public void release() {
    buffer.release();
  }
}
