package dev.wayline.server.connection;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.ByteToMessageDecoder;

/** Copies a handshake's few bytes. Netty would keep the whole buffer of a padded TLS record. */
public enum ExactCumulator implements ByteToMessageDecoder.Cumulator {
  INSTANCE;

  @Override
  public ByteBuf cumulate(ByteBufAllocator allocator, ByteBuf cumulation, ByteBuf input) {
    try {
      ByteBuf copy = allocator.buffer(cumulation.readableBytes() + input.readableBytes());
      copy.writeBytes(cumulation).writeBytes(input);
      cumulation.release();
      return copy;
    } finally {
      input.release();
    }
  }
}
