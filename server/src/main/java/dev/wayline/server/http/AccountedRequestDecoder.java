package dev.wayline.server.http;

import dev.wayline.server.connection.ClientConnection;
import dev.wayline.server.connection.InputAccount;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.util.AsciiString;
import java.util.List;

/** Counts the memory that Netty's decoder holds between reads. */
final class AccountedRequestDecoder extends HttpRequestDecoder {
  private final InputAccount account;
  private final int maxLineBytes;

  /** The lines that have been parsed since the last message. */
  private int parsedBytes;

  private int parsedHeaderCount;

  /** An upper bound of the longest line. The decoder's line buffer never shrinks. */
  private int longestLineBytes;

  AccountedRequestDecoder(ClientConnection connection, HttpDecoderConfig config) {
    super(config);
    this.account =
        new InputAccount(connection, () -> removeFromPipeline(connection.getChannel().pipeline()));
    this.maxLineBytes = Math.max(config.getMaxInitialLineLength(), config.getMaxHeaderSize());
  }

  private void removeFromPipeline(ChannelPipeline pipeline) {
    internalBuffer().skipBytes(actualReadableBytes());
    pipeline.remove(this);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    super.channelRead(context, message);
    account.setBytes(
        internalBuffer().capacity()
            + parsedBytes
            + parsedHeaderCount * BoundedHeaders.OVERHEAD_BYTES
            + context.alloc().calculateNewCapacity(longestLineBytes, maxLineBytes));
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Exception {
    int startIndex = input.readerIndex();
    super.decode(context, input, output);
    parsedBytes += input.readerIndex() - startIndex;
    for (int index = 0; index < output.size(); index++) {
      parsedBytes -=
          output.get(index) instanceof HttpContent part ? part.content().readableBytes() : 0;
    }
    // The decoder skips any number of bytes before a request, and after a malformed one.
    parsedBytes = Math.min(parsedBytes, 2 * maxLineBytes);
    longestLineBytes = Math.clamp(parsedBytes, longestLineBytes, maxLineBytes);
    if (!output.isEmpty()) {
      parsedBytes = 0;
      parsedHeaderCount = 0;
    }
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int startIndex, int length) {
    parsedHeaderCount++;
    return super.splitHeaderName(line, startIndex, length);
  }
}
