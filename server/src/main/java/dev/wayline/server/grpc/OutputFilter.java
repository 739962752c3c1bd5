package dev.wayline.server.grpc;

import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;

import dev.wayline.server.connection.ClientConnection;
import dev.wayline.server.connection.InputAccount;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.Http2FrameTypes;

/**
 * Sees the output of Netty's HTTP/2 codec. It counts the unsent answers to a client's frames, which
 * Netty bounds only for each connection. It also drops the flush that follows every read, for which
 * the TLS handler would encrypt an empty buffer.
 */
final class OutputFilter extends ChannelOutboundHandlerAdapter {
  /** A frame's buffer, promise, listeners and queue entry. */
  private static final int FRAME_MEMORY_BYTES = 256;

  private final InputAccount account;
  private int unsentCount;
  private boolean hasUnflushedWrites;

  OutputFilter(ClientConnection connection) {
    // A close discards the unsent frames.
    this.account = new InputAccount(connection, () -> {});
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    boolean isCounted =
        !promise.isVoid() && message instanceof ByteBuf bytes && isControlFrame(bytes);
    hasUnflushedWrites = true;
    var _ = context.write(message, promise);
    if (isCounted) {
      addFrames(1);
      promise.addListener(_ -> addFrames(-1));
    }
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (hasUnflushedWrites) {
      hasUnflushedWrites = false;
      context.flush();
    }
  }

  private void addFrames(int frameCount) {
    unsentCount += frameCount;
    account.setBytes(unsentCount * FRAME_MEMORY_BYTES);
  }

  private static boolean isControlFrame(ByteBuf bytes) {
    if (!bytes.isReadable(FRAME_HEADER_LENGTH)) {
      return false;
    }
    byte type = bytes.getByte(bytes.readerIndex() + Http2FrameAligner.TYPE_OFFSET);
    return (type == Http2FrameTypes.PING
            || type == Http2FrameTypes.SETTINGS
            || type == Http2FrameTypes.RST_STREAM)
        && bytes.getUnsignedMedium(bytes.readerIndex())
            == bytes.readableBytes() - FRAME_HEADER_LENGTH;
  }
}
