package dev.wayline.server.http;

import dev.wayline.core.port.Cancellable;
import dev.wayline.server.gateway.Gateway;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.CodecException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One HTTP/1.1 connection. It serves one request at a time, and stops reading the socket while it
 * has input that it cannot handle yet. Otherwise it keeps reading, to notice a client that leaves.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);

  /** The time for a request's headers to arrive. It exceeds common load balancers' 60 s. */
  private static final long IDLE_TIMEOUT_MILLIS = 120_000;

  private final Channel channel;
  private final Gateway gateway;
  private final Consumer<HttpCall> handler;
  private final ArrayDeque<Object> input = new ArrayDeque<>();
  private Cancellable idleTimer = Cancellable.NONE;
  private @Nullable HttpCall call;
  private boolean processing;
  private boolean closed;

  HttpConnection(Channel channel, Gateway gateway, Consumer<HttpCall> handler) {
    this.channel = channel;
    this.gateway = gateway;
    this.handler = handler;
    startIdleTimer();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    input.add(message);
    processInput();
  }

  /** Runs whenever input has arrived, or the call's state has changed. */
  private void processInput() {
    if (processing) {
      return;
    }
    processing = true;
    try {
      while (processNextInput()) {}
    } finally {
      processing = false;
    }
    channel.config().setAutoRead(input.isEmpty());
  }

  private boolean processNextInput() {
    if (call != null && call.isFinished()) {
      boolean keepAlive = call.isKeepAlive();
      releaseCall();
      startIdleTimer();
      if (!keepAlive) {
        closeChannel();
      }
    }
    if (closed || input.isEmpty() || (call != null && !call.acceptsContent())) {
      return false;
    }
    Object message = input.remove();
    try {
      if (message instanceof HttpRequest request) {
        idleTimer.cancel();
        call = new HttpCall(channel, gateway, request, this::processInput);
        handler.accept(call);
      } else if (message instanceof HttpContent content && call != null) {
        call.onContent(content);
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
    return true;
  }

  private void startIdleTimer() {
    idleTimer = gateway.getLoop().schedule(IDLE_TIMEOUT_MILLIS, this::closeChannel);
  }

  private void releaseCall() {
    HttpCall oldCall = call;
    call = null;
    if (oldCall != null) {
      oldCall.releaseResources();
    }
  }

  private void closeChannel() {
    closed = true;
    var _ = channel.close();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closed = true;
    idleTimer.cancel();
    input.forEach(ReferenceCountUtil::release);
    input.clear();
    releaseCall();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException || cause instanceof CodecException)) {
      LOGGER.error("Handling an HTTP request failed", cause);
    }
    closeChannel();
  }
}
