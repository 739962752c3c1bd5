package dev.wayline.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Polls again soon after a large read, which would otherwise limit a connection to one receive
 * buffer in each {@link Tick}. It must be the first handler of its pipeline.
 */
@ChannelHandler.Sharable
public final class BulkInputDetector extends ChannelInboundHandlerAdapter {
  public static final BulkInputDetector INSTANCE = new BulkInputDetector();

  /** Half of a new connection's receive window. */
  static final int MIN_BULK_BYTES = 32 << 10;

  private BulkInputDetector() {}

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (((ByteBuf) message).isReadable(MIN_BULK_BYTES)) {
      PhasedIoHandler.requestEarlyPoll();
    }
    context.fireChannelRead(message);
  }
}
