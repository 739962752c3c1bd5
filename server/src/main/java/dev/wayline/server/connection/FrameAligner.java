package dev.wayline.server.connection;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Passes only whole frames to a Netty decoder, which reveals nothing about its buffers, and would
 * keep a whole read for one byte. The incomplete frame is counted in an {@link InputAccount}.
 */
public abstract class FrameAligner extends ChannelInboundHandlerAdapter {
  private final InputAccount account;
  private final int headerBytes;
  private ByteBuf partialFrame = Unpooled.EMPTY_BUFFER;
  private boolean isDiscarding;

  @SuppressWarnings("this-escape") // The account only stores the callback.
  protected FrameAligner(ClientConnection connection, int headerBytes) {
    this.account = new InputAccount(connection, this::discardInput);
    this.headerBytes = headerBytes;
  }

  /** Returns the size of the frame that starts with {@code header}, or throws if it is illegal. */
  protected abstract int getFrameBytes(ByteBuf header) throws Exception;

  /** Handles a whole frame. The caller releases {@code frame}. */
  protected abstract void handleFrame(ChannelHandlerContext context, ByteBuf frame)
      throws Exception;

  /** Returns the memory that the handled frames still take. */
  protected abstract int getRetainedBytes();

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    ByteBuf input = (ByteBuf) message;
    try {
      while (input.isReadable() && !isDiscarding) {
        readFrame(context, input);
      }
    } catch (Exception exception) {
      discardInput();
      throw exception;
    } finally {
      input.release();
      account.setBytes(partialFrame.capacity() + getRetainedBytes());
    }
  }

  private void readFrame(ChannelHandlerContext context, ByteBuf input) throws Exception {
    if (partialFrame.isReadable()) {
      int missingBytes = getRequiredBytes(partialFrame) - partialFrame.readableBytes();
      partialFrame.writeBytes(input, Math.min(missingBytes, input.readableBytes()));
      if (partialFrame.isReadable(getRequiredBytes(partialFrame))) {
        handleFrame(context, partialFrame);
        releasePartialFrame();
      }
      return;
    }
    int requiredBytes = getRequiredBytes(input);
    if (input.isReadable(requiredBytes)) {
      handleFrame(context, input.readSlice(requiredBytes));
    } else {
      partialFrame = context.alloc().buffer(requiredBytes).writeBytes(input);
    }
  }

  private int getRequiredBytes(ByteBuf input) throws Exception {
    return input.isReadable(headerBytes) ? getFrameBytes(input) : headerBytes;
  }

  private void releasePartialFrame() {
    partialFrame.release();
    partialFrame = Unpooled.EMPTY_BUFFER;
  }

  @Override
  public final void handlerRemoved(ChannelHandlerContext context) {
    discardInput();
  }

  /** Frees the input that is held, and ignores all that follows. */
  protected void discardInput() {
    isDiscarding = true;
    releasePartialFrame();
  }
}
