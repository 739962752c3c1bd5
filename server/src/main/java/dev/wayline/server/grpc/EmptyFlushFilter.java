package dev.wayline.server.grpc;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;

/**
 * Netty's HTTP/2 codec flushes after every read, and its TLS handler then encrypts an empty buffer.
 */
final class EmptyFlushFilter extends ChannelOutboundHandlerAdapter {
  private boolean hasUnflushedWrites;

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    hasUnflushedWrites = true;
    var _ = context.write(message, promise);
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (hasUnflushedWrites) {
      hasUnflushedWrites = false;
      context.flush();
    }
  }
}
