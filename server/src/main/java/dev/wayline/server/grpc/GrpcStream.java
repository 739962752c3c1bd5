package dev.wayline.server.grpc;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.MessageLite;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Cancellable;
import dev.wayline.server.gateway.Gateway;
import dev.wayline.server.gateway.RequestMemory;
import dev.wayline.server.gateway.SendBuffer;
import dev.wayline.server.gateway.StallTimer;
import dev.wayline.server.security.RefusedException;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** The gRPC protocol on one HTTP/2 stream. Output after the end of the RPC is discarded. */
final class GrpcStream {
  private static final int FRAME_PREFIX_BYTES =
      Http2CodecUtil.FRAME_HEADER_LENGTH + MessageDeframer.HEADER_BYTES;

  /** Protobuf writes to an array faster than to a direct buffer. */
  private static final ThreadLocal<byte[]> ENCODING_ARRAY =
      ThreadLocal.withInitial(
          () -> new byte[FRAME_PREFIX_BYTES + Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE]);

  final GrpcConnection connection;
  final Gateway gateway;
  final SendBuffer sendBuffer;
  final boolean isHealthCheck;
  private final ChannelHandlerContext context;
  private final Http2Stream http2Stream;
  private final int streamId;
  private final RequestMemory ownMemory;
  private final MessageDeframer deframer;
  private final StallTimer inputTimer;
  private RpcHandler handler = RpcHandler.NONE;

  private Cancellable deadlineTimer = Cancellable.NONE;
  private int withheldWindowBytes;
  private boolean isInputPaused;
  private boolean hasInputEnded;
  private boolean hasSentHeaders;
  private boolean hasEnded;
  private boolean isReleased;
  private boolean isRefused;
  private boolean isHandlerClosed;

  /** Writes the fields of one message. */
  interface MessageWriter {
    void writeTo(CodedOutputStream output) throws IOException;
  }

  GrpcStream(GrpcConnection connection, Http2Stream http2Stream, boolean isHealthCheck) {
    this.connection = connection;
    this.gateway = connection.gateway;
    this.context = connection.context;
    this.http2Stream = http2Stream;
    this.streamId = http2Stream.id();
    this.isHealthCheck = isHealthCheck;
    this.ownMemory = openMemory(true);
    this.deframer =
        new MessageDeframer(
            openMemory(true), isHealthCheck ? HealthRpc.MAX_REQUEST_BYTES : Limits.MAX_FRAME_BYTES);
    this.sendBuffer = gateway.createSendBuffer(this::discardOutput);
    this.inputTimer = gateway.createStallTimer(this::sendFailure);
  }

  /** A caller without credentials must take no memory from those with them. */
  RequestMemory openMemory(boolean isUrgent) {
    return isHealthCheck ? gateway.openHealthCheckMemory() : gateway.openRequestMemory(isUrgent);
  }

  /** Reserves the memory of the stream's own objects. */
  void reserveMemory() throws RefusedException {
    ownMemory.reserveFor(0, 0);
  }

  void enableGzip() {
    deframer.enableGzip();
  }

  /** Ends the RPC after {@code timeoutMillis}, also if its client does not cancel it. */
  void startDeadline(long timeoutMillis) {
    String message = "The grpc-timeout of %d ms has passed.".formatted(timeoutMillis);
    deadlineTimer =
        gateway
            .getLoop()
            .schedule(
                timeoutMillis,
                () -> sendTrailers(GrpcHeaders.createTrailers(Status.DEADLINE_EXCEEDED, message)));
  }

  RpcHandler getHandler() {
    return handler;
  }

  void setHandler(RpcHandler handler) {
    this.handler = handler;
  }

  boolean hasEnded() {
    return hasEnded;
  }

  /** Passes {@code data} to the handler, and returns how much of the window is free again. */
  int receiveData(ByteBuf data, boolean endOfStream) {
    int byteCount = data.readableBytes();
    hasInputEnded = endOfStream;
    inputTimer.stop(deframer.isInsideMessage() ? byteCount : getBoundaryProgress(byteCount));
    try {
      while (data.isReadable() && !hasEnded) {
        deframer.readMessage(data, handler);
      }
      if (endOfStream && !hasEnded) {
        if (deframer.isInsideMessage()) {
          throw new FramingException("The stream ended inside a message.");
        }
        handler.onInputEnd();
      }
    } catch (RefusedException exception) {
      Failure failure = handler.translateFailure(exception.getFailure());
      Http2Headers trailers = GrpcHeaders.createTrailers(failure);
      if (exception instanceof FramingException framing && failure.equals(framing.getFailure())) {
        trailers.setInt("grpc-status", framing.statusCode.value());
      }
      sendTrailers(trailers);
    }
    startInputTimer();
    withheldWindowBytes += isInputPaused ? byteCount : 0;
    return isInputPaused ? 0 : byteCount;
  }

  /** Stops returning window. The bytes that the client may already send still arrive. */
  void pauseInput() {
    isInputPaused = true;
    inputTimer.stop(0);
  }

  void resumeInput() {
    isInputPaused = false;
    connection.returnWindow(streamId, withheldWindowBytes);
    withheldWindowBytes = 0;
    startInputTimer();
  }

  ByteBuf encodeMessage(int byteCount, MessageWriter writer) {
    ByteBuf frame = context.alloc().ioBuffer(MessageDeframer.HEADER_BYTES + byteCount);
    frame.writeByte(0).writeInt(byteCount);
    try {
      CodedOutputStream output =
          CodedOutputStream.newInstance(
              new ByteBufOutputStream(frame),
              Math.min(byteCount, CodedOutputStream.DEFAULT_BUFFER_SIZE));
      writer.writeTo(output);
      output.flush();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return frame;
  }

  /** Sends a message, which counts as an unsent response until the socket has taken it. */
  void sendMessage(MessageLite message) {
    sendBuffer.writeBytes(
        encodeMessage(message.getSerializedSize(), message::writeTo), this::writeData);
    connection.scheduleFlush();
  }

  /**
   * Sends and flushes a message. One that fits in a frame and in both windows bypasses the flow
   * controller's queues, and reaches the socket as a single buffer. See
   * journal/measurements/cycle-cpu.md.
   */
  void sendAndFlush(int messageBytes, MessageWriter message) {
    int dataBytes = MessageDeframer.HEADER_BYTES + messageBytes;
    if (dataBytes > Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE
        || !hasSentHeaders
        || hasEnded
        || !connection.tryTakeSendWindow(http2Stream, dataBytes)) {
      sendBuffer.writeBytes(
          encodeMessage(messageBytes, message),
          data -> {
            ChannelFuture result = writeData(data);
            connection.flushFrames();
            return result;
          });
      return;
    }
    byte[] encoded = ENCODING_ARRAY.get();
    // The frame's length, type, flags and stream; the message's compression flag and length.
    ByteBuffer.wrap(encoded)
        .putInt(dataBytes << Byte.SIZE | Http2FrameTypes.DATA)
        .put((byte) 0)
        .putInt(streamId)
        .put((byte) 0)
        .putInt(messageBytes);
    try {
      message.writeTo(CodedOutputStream.newInstance(encoded, FRAME_PREFIX_BYTES, messageBytes));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    int frameBytes = FRAME_PREFIX_BYTES + messageBytes;
    sendBuffer.writeBytes(
        context.alloc().ioBuffer(frameBytes).writeBytes(encoded, 0, frameBytes),
        connection.socketContext::writeAndFlush);
  }

  /** Queues {@code data}. The caller accounts for its memory, and flushes the connection. */
  ChannelFuture writeData(ByteBuf data) {
    if (hasEnded) {
      data.release();
      return context.newSucceededFuture();
    }
    if (!hasSentHeaders) {
      hasSentHeaders = true;
      var _ = writeHeaders(connection.startResponse(), false);
    }
    return connection.encoder.writeData(context, streamId, data, 0, false, context.newPromise());
  }

  /** Ends the RPC with the failure of {@code response}, or with its {@code resultField}. */
  void sendResult(Response response, FieldDescriptor resultField) {
    if (response.hasFailure()) {
      sendFailure(response.getFailure());
    } else {
      sendMessage((MessageLite) response.getField(resultField));
      sendSuccess();
    }
  }

  void sendSuccess() {
    sendTrailers(GrpcHeaders.SUCCESS);
  }

  void sendFailure(Failure failure) {
    sendTrailers(GrpcHeaders.createTrailers(handler.translateFailure(failure)));
  }

  void sendTrailers(Http2Headers trailers) {
    if (hasEnded) {
      return;
    }
    endRpc();
    writeHeaders(
            hasSentHeaders
                ? trailers
                : new DefaultHttp2Headers().add(connection.startResponse()).setAll(trailers),
            true)
        .addListener(
            _ -> {
              if (!hasInputEnded) {
                resetStream(Http2Error.NO_ERROR);
              }
            });
    connection.scheduleFlush();
  }

  /** Frees what a client does not read. Only a close frees the bytes that are framed already. */
  void discardOutput() {
    endRpc();
    if (context.channel().isWritable()) {
      // REFUSED_STREAM would claim that the request was never processed.
      resetStream(Http2Error.CANCEL);
    } else {
      connection.client.abort();
    }
  }

  /** Runs when the HTTP/2 stream has closed. */
  void releaseResources() {
    isReleased = true;
    endRpc();
    releaseOwnMemory();
  }

  /** The stream is reachable until Netty has closed it and its deferred task has run. */
  private void releaseOwnMemory() {
    if (isReleased && isHandlerClosed) {
      ownMemory.release();
      if (isRefused) {
        connection.client.removeRefusedStream();
      }
    }
  }

  /** Counts a stream whose headers were refused. */
  void recordRefusal() {
    isRefused = true;
    connection.client.addRefusedStream();
  }

  /** The time that one message of a long-lived stream took must not count against the next. */
  private int getBoundaryProgress(int byteCount) {
    return handler.allowsIdleInput() ? StallTimer.PROGRESS_BYTES : byteCount;
  }

  private void startInputTimer() {
    if ((deframer.isInsideMessage() || !handler.allowsIdleInput())
        && !(hasInputEnded || isInputPaused || hasEnded)) {
      inputTimer.start();
    }
  }

  private ChannelFuture writeHeaders(Http2Headers headers, boolean endOfStream) {
    return connection.encoder.writeHeaders(
        context, streamId, headers, 0, endOfStream, context.newPromise());
  }

  /** Deferred, because Netty's flow controller may be in the middle of a write. */
  private void resetStream(Http2Error error) {
    context
        .executor()
        .execute(
            () -> {
              if (!isReleased) {
                var _ =
                    connection.encoder.writeRstStream(
                        context, streamId, error.code(), context.newPromise());
                connection.flushFrames();
              }
            });
  }

  private void endRpc() {
    if (!hasEnded) {
      hasEnded = true;
      deadlineTimer.cancel();
      inputTimer.stop(0);
      // Deferred, because this may run inside a callback of the core or of the handler.
      context
          .executor()
          .execute(
              () -> {
                deframer.releaseMemory();
                isHandlerClosed = true;
                releaseOwnMemory();
                handler.onClosed();
              });
    }
  }
}
