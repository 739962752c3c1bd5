package dev.wayline.simulator.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import org.jspecify.annotations.Nullable;

/**
 * Copies each request's payload into one buffer of its exact size, which the store then keeps.
 * Netty's aggregator would keep the larger receive buffers instead.
 */
final class RequestAggregator extends SimpleChannelInboundHandler<HttpObject> {
  /** S3 takes 5 GiB. This is as much as one buffer holds, here and in a Wayline server. */
  static final int MAX_PAYLOAD_BYTES = 2047 << 20;

  private @Nullable CompleteRequest current;
  private boolean isClosing;

  /** A request, and a payload that the receiver releases. */
  record CompleteRequest(HttpRequest http, ByteBuf payload) {}

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (isClosing) {
      return;
    }
    FullHttpResponse refusal = findRefusal(message);
    if (refusal != null) {
      isClosing = true;
      HttpUtil.setKeepAlive(refusal, false);
      context.writeAndFlush(refusal).addListener(ChannelFutureListener.CLOSE);
      return;
    }
    if (message instanceof HttpRequest request) {
      int size = HttpUtil.getContentLength(request, 0);
      current = new CompleteRequest(request, context.alloc().directBuffer(size, size));
      if (HttpUtil.is100ContinueExpected(request)) {
        var _ = context.writeAndFlush(S3Responses.createResponse(100, Unpooled.EMPTY_BUFFER));
      }
    }
    CompleteRequest request = current;
    if (request != null && message instanceof HttpContent content) {
      request.payload().writeBytes(content.content());
      if (message instanceof LastHttpContent) {
        current = null;
        context.fireChannelRead(request);
      }
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (current != null) {
      current.payload().release();
    }
  }

  private static @Nullable FullHttpResponse findRefusal(HttpObject message) {
    if (message.decoderResult().isFailure()) {
      return S3Responses.encodeError(400, "BadRequest", message.decoderResult().cause().toString());
    }
    if (!(message instanceof HttpRequest request)) {
      return null;
    }
    // Nothing is authenticated, so a web page must not reach a store on its browser's machine.
    if (request.headers().contains(HttpHeaderNames.ORIGIN)) {
      return S3Responses.encodeError(403, "AccessDenied", "a request with Origin is refused");
    }
    if (HttpUtil.isTransferEncodingChunked(request)) {
      return S3Responses.encodeError(411, "MissingContentLength", "Content-Length is required");
    }
    long size = HttpUtil.getContentLength(request, 0L);
    if (size > MAX_PAYLOAD_BYTES) {
      return S3Responses.encodeError(
          400, "EntityTooLarge", "Content-Length " + size + " exceeds " + MAX_PAYLOAD_BYTES);
    }
    return null;
  }
}
