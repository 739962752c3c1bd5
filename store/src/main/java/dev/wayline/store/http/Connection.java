package dev.wayline.store.http;

import static dev.wayline.store.http.ClientLimits.TIMEOUT_NANOS_PER_BYTE;
import static dev.wayline.store.http.ClientLimits.TIMEOUT_NANOS_PER_NAME;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.transport.Tick;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.ProtocolException;
import org.jspecify.annotations.Nullable;

/** One HTTP/1.1 connection, which carries one exchange at a time and never resends. */
@SuppressWarnings("FutureReturnValueIgnored") // An I/O failure also ends the inbound side.
final class Connection extends ChannelInboundHandlerAdapter {
  /** Bounds the direct memory of an upload. */
  private static final int WRITE_SLICE_BYTES = 256 << 10;

  /** A new connection's receive window, so that one poll finds all of it. */
  private static final int SMALL_RESPONSE_BYTES = 64 << 10;

  private static final byte[] NO_HEAD = {};

  private final ConnectionPool pool;
  private @Nullable Channel channel;
  private boolean isClosing;

  private @Nullable Exchange exchange;
  private boolean isBodyWritten;
  private @Nullable ResponseParser parser;

  /** The start and the timeout of the current exchange or idle period. */
  private long startNanos;

  private long timeoutNanos;

  Connection(ConnectionPool pool) {
    this.pool = pool;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
  }

  void sendRequest(Exchange exchange, byte[] head, long baseTimeoutNanos) {
    this.exchange = exchange;
    HttpRequest request = exchange.request();
    parser = new ResponseParser(request.getMaxResponseBytes());
    startTimeout(
        baseTimeoutNanos
            + request.body().size() * TIMEOUT_NANOS_PER_BYTE
            + request.nameCount() * TIMEOUT_NANOS_PER_NAME);
    writeBody(head, request.body());
  }

  void startTimeout(long timeoutNanos) {
    this.startNanos = System.nanoTime();
    this.timeoutNanos = timeoutNanos;
  }

  long getStartNanos() {
    return startNanos;
  }

  void closeIfTimedOut(long nowNanos) {
    long limitNanos =
        timeoutNanos + (parser == null ? 0 : parser.getAnnouncedBytes() * TIMEOUT_NANOS_PER_BYTE);
    if (nowNanos - startNanos >= limitNanos) {
      closeWithFailure("no complete response within " + NANOSECONDS.toMillis(limitNanos) + " ms");
    }
  }

  void close() {
    isClosing = true;
    getChannel().close();
  }

  boolean isActive() {
    return !isClosing && getChannel().isActive();
  }

  private Channel getChannel() {
    return requireNonNull(channel);
  }

  /**
   * Writes until the socket is full. An upload that yielded to a busy loop would delay its commit,
   * and so make the next one larger. See journal/decisions/goodput-under-overload.md.
   */
  private void writeBody(byte[] head, ByteString body) {
    int offset = 0;
    ChannelFuture written;
    do {
      int end = Math.min(body.size(), offset + WRITE_SLICE_BYTES);
      isBodyWritten = end == body.size();
      written = writeSlice(offset == 0 ? head : NO_HEAD, body.substring(offset, end));
      offset = end;
    } while (offset < body.size() && written.isSuccess());
    if (!written.isDone()) {
      Tick.reportTransfer();
    }
    if (offset < body.size()) {
      ByteString remainder = body.substring(offset);
      written.addListener(
          result -> {
            if (result.isSuccess()) {
              writeBody(NO_HEAD, remainder);
            }
          });
    }
  }

  /** Copies {@code slice} once, into the direct buffer that the socket needs. */
  private ChannelFuture writeSlice(byte[] head, ByteString slice) {
    int length = head.length + slice.size();
    ByteBuf buffer = getChannel().alloc().directBuffer(length).writeBytes(head);
    slice.copyTo(buffer.nioBuffer(head.length, slice.size()));
    return getChannel().writeAndFlush(buffer.writerIndex(length));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    HttpResponse response = null;
    try {
      if (parser != null) {
        response = parser.readBytes(input);
      }
      // Bytes without a request would become the response to the next one.
      if (input.isReadable()) {
        close();
      }
    } catch (ProtocolException e) {
      closeWithFailure("malformed HTTP response: " + e.getMessage());
    } finally {
      input.release();
    }
    if (response != null) {
      finishResponse(response);
    } else if (parser != null && parser.getMissingBytes() > SMALL_RESPONSE_BYTES) {
      Tick.reportTransfer();
    }
  }

  private void finishResponse(HttpResponse response) {
    int status = response.status();
    Exchange finished = requireNonNull(takeExchange());
    if (!isActive() || !isBodyWritten || !response.head().isKeepAlive()) {
      close();
    } else if (status >= 300 && !(status == 404 && finished.request().body().isEmpty())) {
      pool.releaseConnectionAfterDelay(this);
    } else {
      pool.releaseConnection(this);
    }
    finished.reportResponse(response);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    HttpResponse response = parser == null ? null : parser.readClose();
    if (response != null) {
      finishResponse(response);
    } else {
      closeWithFailure("the connection closed before the response was complete");
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeWithFailure("the connection failed: " + cause);
  }

  private void closeWithFailure(String reason) {
    Exchange failed = takeExchange();
    close();
    if (failed != null) {
      // Deferred, because a write can fail inside sendRequest.
      getChannel().eventLoop().execute(() -> failed.reportFailure(new Failed(true, reason)));
    }
  }

  private @Nullable Exchange takeExchange() {
    Exchange taken = exchange;
    exchange = null;
    parser = null;
    return taken;
  }
}
