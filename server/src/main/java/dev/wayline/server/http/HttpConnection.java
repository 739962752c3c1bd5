package dev.wayline.server.http;

import dev.wayline.server.connection.ClientConnection;
import dev.wayline.server.connection.InputAccount;
import dev.wayline.server.gateway.DrainListener;
import dev.wayline.server.gateway.Gateway;
import dev.wayline.server.gateway.RequestMemory;
import dev.wayline.server.gateway.SendBuffer;
import dev.wayline.server.security.RefusedException;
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
 * One HTTP/1.1 connection, which serves one request at a time. It reads a little ahead, to notice a
 * client that leaves and to know how long a pipelined request has waited.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);

  /** The time for a request's headers to arrive. It exceeds common load balancers' 60 s. */
  private static final long IDLE_TIMEOUT_MILLIS = 120_000;

  /**
   * HTTP/1.1 can announce a drain only in a response, so rarely used connections would prolong it
   * one call at a time. A shorter timeout would more often close one just as a request arrives.
   */
  private static final long DRAINING_IDLE_TIMEOUT_MILLIS = 10_000;

  private static final int MAX_QUEUED_BYTES = 64 << 10;

  /** The encoded size to which a decoded message's objects are equivalent. */
  private static final int MESSAGE_BYTES = 256;

  /** A client that pipelines faster than it is served for this long must reconnect. */
  private static final long MAX_BACKLOG_MILLIS = 5_000;

  /** A socket that has been read and silent for this long holds no old requests. */
  private static final long DRAINED_MILLIS = 200;

  private static final long NEVER = Long.MAX_VALUE;

  private final ClientConnection connection;
  private final Gateway gateway;
  private final Consumer<HttpCall> handler;
  private final SendBuffer sendBuffer;
  private final RequestMemory queueMemory;
  private final InputAccount callHeaders;
  private final ArrayDeque<Input> queue = new ArrayDeque<>(2);
  private int queuedBytes;

  /** Since when pipelined requests may have been waiting unread in the socket. */
  private long backlogSinceMillis = NEVER;

  private long readingSinceMillis;
  private @Nullable HttpCall call;
  private boolean isPaused;
  private boolean processing;
  private boolean closed;

  private record Input(Object message, int byteCount, long arrivalMillis) {}

  HttpConnection(ClientConnection connection, Gateway gateway, Consumer<HttpCall> handler) {
    this.connection = connection;
    this.gateway = gateway;
    this.handler = handler;
    this.sendBuffer = gateway.createSendBuffer(connection::abort);
    this.queueMemory = gateway.openRequestMemory(false);
    this.callHeaders = new InputAccount(connection, this::discardInput);
    connection.setProtocol(IDLE_TIMEOUT_MILLIS, () -> {});
    DrainListener onDrain = () -> connection.setIdleTimeoutMillis(DRAINING_IDLE_TIMEOUT_MILLIS);
    gateway.addDrainListener(onDrain);
    connection.getChannel().closeFuture().addListener(_ -> gateway.removeDrainListener(onDrain));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    long nowMillis = gateway.getLoop().getMonotonicMillis();
    if (!isPaused && nowMillis - readingSinceMillis >= DRAINED_MILLIS) {
      backlogSinceMillis = NEVER;
    }
    readingSinceMillis = nowMillis;
    if (nowMillis - MAX_BACKLOG_MILLIS > backlogSinceMillis) {
      connection.retire();
    }
    Input input =
        new Input(message, estimateBytes(message), Math.min(nowMillis, backlogSinceMillis));
    queue.add(input);
    queuedBytes += input.byteCount;
    processInput();
    if (!queue.isEmpty()) {
      reserveQueueMemory();
    }
  }

  private void reserveQueueMemory() {
    try {
      queueMemory.reserveFor(queuedBytes, 0);
    } catch (RefusedException exception) {
      gateway.recordRefusal(exception.getFailure());
      closeChannel();
    }
    if (closed) {
      discardQueue();
    }
  }

  static int estimateBytes(Object message) {
    int byteCount = MESSAGE_BYTES;
    if (message instanceof HttpRequest request) {
      byteCount += request.uri().length();
      for (var headers = request.headers().iteratorCharSequence(); headers.hasNext(); ) {
        var header = headers.next();
        byteCount += MESSAGE_BYTES / 4 + header.getKey().length() + header.getValue().length();
      }
    }
    return byteCount + (message instanceof HttpContent part ? part.content().readableBytes() : 0);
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
    if (queue.isEmpty()) {
      queueMemory.release();
    }
    if (isPaused != (queuedBytes > MAX_QUEUED_BYTES)) {
      isPaused = !isPaused;
      readingSinceMillis = gateway.getLoop().getMonotonicMillis();
      if (queue.stream().anyMatch(input -> input.message instanceof HttpRequest)) {
        backlogSinceMillis = Math.min(backlogSinceMillis, readingSinceMillis);
      }
      connection.getChannel().config().setAutoRead(!isPaused);
    }
  }

  private boolean processNextInput() {
    if (call != null && call.isFinished()) {
      boolean keepAlive = call.isKeepAlive();
      releaseCall();
      if (!keepAlive) {
        closeChannel();
      }
    }
    if (closed || queue.isEmpty() || (call != null && !call.acceptsContent())) {
      return false;
    }
    Input input = queue.remove();
    Object message = input.message;
    queuedBytes -= input.byteCount;
    connection.setInputHeldSinceMillis(input.arrivalMillis);
    try {
      if (message instanceof HttpRequest request) {
        callHeaders.setBytes(input.byteCount);
        call = new HttpCall(connection, gateway, sendBuffer, request, this::processInput);
        handler.accept(call);
      } else if (message instanceof HttpContent content && call != null) {
        call.onContent(content);
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
    return true;
  }

  private void discardQueue() {
    queue.forEach(input -> ReferenceCountUtil.release(input.message));
    queue.clear();
    queuedBytes = 0;
    queueMemory.release();
  }

  private void releaseCall() {
    HttpCall oldCall = call;
    call = null;
    callHeaders.setBytes(0);
    connection.tryReserveInput(0);
    if (oldCall != null) {
      oldCall.releaseResources();
    }
  }

  private void closeChannel() {
    closed = true;
    var _ = connection.getChannel().close();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    discardInput();
  }

  private void discardInput() {
    closed = true;
    discardQueue();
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
