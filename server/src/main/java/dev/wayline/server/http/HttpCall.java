package dev.wayline.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Service.Upload;
import dev.wayline.server.connection.ClientConnection;
import dev.wayline.server.gateway.Gateway;
import dev.wayline.server.gateway.Operation;
import dev.wayline.server.gateway.SendBuffer;
import dev.wayline.server.gateway.StallTimer;
import dev.wayline.transport.ByteBuilder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One HTTP request and its response. It is used only on its connection's loop. */
final class HttpCall {
  /**
   * How long the rest of a refused request's body is discarded. Closing at once would reset the
   * connection before a client that is still sending has read the refusal.
   */
  private static final long LINGER_MILLIS = 10_000;

  private final ClientConnection connection;
  private final Channel channel;
  private final SendBuffer sendBuffer;
  private final Gateway gateway;
  private final HttpRequest request;
  private final Runnable onStateChanged;
  private final StallTimer readTimer;
  private final StallTimer writeTimer;
  private Cancellable lingerTimer = Cancellable.NONE;
  private Cancellable operation = Cancellable.NONE;
  private @Nullable Upload bodyConsumer;
  private boolean consumerIsBusy;
  private boolean requestHasEnded;
  private boolean responseHasStarted;
  private boolean responseHasEnded;
  private boolean keepAlive;
  private boolean released;

  HttpCall(
      ClientConnection connection,
      Gateway gateway,
      SendBuffer sendBuffer,
      HttpRequest request,
      Runnable onStateChanged) {
    this.connection = connection;
    this.channel = connection.getChannel();
    this.sendBuffer = sendBuffer;
    this.gateway = gateway;
    this.request = request;
    this.onStateChanged = onStateChanged;
    this.readTimer = gateway.createStallTimer(this::abandonRequest);
    this.writeTimer = gateway.createStallTimer(_ -> closeConnection());
    this.requestHasEnded = request.decoderResult().isFailure();
    this.keepAlive = !requestHasEnded && HttpUtil.isKeepAlive(request);
    gateway.beginActivity(connection);
  }

  HttpRequest getRequest() {
    return request;
  }

  Gateway getGateway() {
    return gateway;
  }

  boolean acceptsContent() {
    return !requestHasEnded && !consumerIsBusy;
  }

  boolean isFinished() {
    return requestHasEnded && responseHasEnded;
  }

  boolean isKeepAlive() {
    return keepAlive;
  }

  /** Cancels {@code operation} if the connection closes before the response is complete. */
  void cancelOnDisconnect(Cancellable operation) {
    this.operation = operation;
    if (released) {
      operation.cancel();
    }
  }

  /** Runs {@code computation} on another thread, then {@code callback} on the loop. */
  <T> void computeOffLoop(Supplier<T> computation, Consumer<T> callback) {
    var _ =
        CompletableFuture.supplyAsync(computation)
            .thenAcceptAsync(callback, channel.eventLoop())
            .whenComplete(
                (_, cause) -> {
                  if (cause != null) {
                    channel.pipeline().fireExceptionCaught(cause);
                  }
                });
  }

  /** Streams the request's body to {@code consumer}. Without this call, the body is discarded. */
  void readBody(Upload consumer) {
    if (responseHasStarted) {
      return;
    }
    bodyConsumer = consumer;
    if (HttpUtil.is100ContinueExpected(request)) {
      var _ =
          channel.writeAndFlush(Unpooled.copiedBuffer("HTTP/1.1 100 Continue\r\n\r\n", US_ASCII));
    }
    readTimer.start();
  }

  void onContent(HttpContent content) {
    if (content.decoderResult().isFailure()) {
      abandonRequest(
          Failures.create(
              FailureCode.INVALID_ARGUMENT, "The body's chunked encoding is malformed."));
      return;
    }
    requestHasEnded = content instanceof LastHttpContent;
    if (bodyConsumer != null) {
      readTimer.stop(content.content().readableBytes());
      consumerIsBusy = true;
      bodyConsumer.write(ByteString.copyFrom(content.content().nioBuffer()), this::continueBody);
    }
  }

  private void continueBody() {
    Upload consumer = bodyConsumer;
    if (consumer == null) {
      return;
    }
    consumerIsBusy = false;
    if (requestHasEnded) {
      bodyConsumer = null;
      consumer.finish();
    } else {
      readTimer.start();
      onStateChanged.run();
    }
  }

  void sendResult(Operation operation, Response response) {
    sendResponse(HttpReply.createResult(operation, response));
  }

  void sendFailure(Failure failure) {
    sendResponse(HttpReply.createFailure(failure));
  }

  /** Sends a whole response, unless one has been sent. */
  void sendResponse(HttpReply reply) {
    ByteBuf bytes = startResponse(reply);
    if (bytes == null) {
      return;
    }
    if (bytes.readableBytes() <= SendBuffer.SLICE_BYTES) {
      sendBuffer.writeBytes(bytes, whole -> writeMessage(whole, this::endResponse));
    } else {
      sendBuffer.writeBytes(bytes, channel::write);
      sendEnd();
    }
  }

  /** Starts a streamed response, which {@link #sendContent} and {@link #sendEnd} continue. */
  void sendHeaders(HttpReply reply) {
    ByteBuf head = startResponse(reply);
    if (head != null) {
      var _ = channel.write(head);
    }
  }

  void sendContent(ByteString data, Runnable onSent) {
    int byteCount = data.size();
    ByteBuf copy = channel.alloc().ioBuffer(byteCount).writeBytes(data.asReadOnlyByteBuffer());
    writeTimer.start();
    var _ =
        writeMessage(
            copy,
            () -> {
              writeTimer.stop(byteCount);
              onSent.run();
            });
  }

  void sendEnd() {
    var _ = writeMessage(Unpooled.EMPTY_BUFFER, this::endResponse);
  }

  void closeConnection() {
    connection.abort();
  }

  /** Runs once, when the call has finished or its connection has closed. */
  void releaseResources() {
    released = true;
    abortBody();
    writeTimer.stop(0);
    lingerTimer.cancel();
    if (!responseHasEnded) {
      operation.cancel();
    }
    gateway.endActivity(connection);
  }

  /** Returns the bytes of {@code reply}, or null if it must not be sent. */
  private @Nullable ByteBuf startResponse(HttpReply reply) {
    if (responseHasStarted || released) {
      return null;
    }
    responseHasStarted = true;
    abortBody();
    if (!requestHasEnded
        && (HttpUtil.getContentLength(request, 0L) > 0
            || HttpUtil.isTransferEncodingChunked(request))) {
      keepAlive = false;
    }
    float shedFraction = gateway.getShedFraction();
    if (shedFraction > 0) {
      reply = reply.withHeader(ClientConnection.SHED_FRACTION_HEADER, shedFraction);
      connection.retireIfShed(shedFraction);
    }
    keepAlive &= !gateway.isDraining() && !connection.isRetired();
    ByteBuilder head = reply.encodeHead(keepAlive, request.protocolVersion().isKeepAliveDefault());
    ByteString body = request.method().equals(HttpMethod.HEAD) ? ByteString.EMPTY : reply.body();
    int byteCount = head.getLength() + body.size();
    ByteBuf bytes =
        channel.alloc().ioBuffer(byteCount).writeBytes(head.getArray(), 0, head.getLength());
    body.copyTo(bytes.nioBuffer(head.getLength(), body.size()));
    return bytes.writerIndex(byteCount);
  }

  private ChannelFuture writeMessage(ByteBuf message, Runnable onSent) {
    return channel
        .writeAndFlush(message)
        .addListener(
            result -> {
              if (result.isSuccess()) {
                onSent.run();
              } else {
                closeConnection();
              }
            });
  }

  private void endResponse() {
    responseHasEnded = true;
    if (!requestHasEnded) {
      lingerTimer = gateway.getLoop().schedule(LINGER_MILLIS, this::closeConnection);
    }
    onStateChanged.run();
  }

  /** Ends a request whose remaining input will not arrive, or cannot be parsed. */
  private void abandonRequest(Failure failure) {
    keepAlive = false;
    requestHasEnded = true;
    if (bodyConsumer != null) {
      sendFailure(failure);
    }
  }

  private void abortBody() {
    Upload consumer = bodyConsumer;
    bodyConsumer = null;
    consumerIsBusy = false;
    readTimer.stop(0);
    if (consumer != null) {
      consumer.abort();
    }
  }
}
