package dev.wayline.server.grpc;

import dev.wayline.api.ProxyDetection;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.port.Cancellable;
import dev.wayline.server.connection.ClientConnection;
import dev.wayline.server.connection.InputAccount;
import dev.wayline.server.gateway.DrainListener;
import dev.wayline.server.gateway.Gateway;
import dev.wayline.server.security.RefusedException;
import dev.wayline.server.security.Tls;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2ConnectionDecoder;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2LocalFlowController;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersDecoder;
import io.netty.handler.codec.http2.Http2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One HTTP/2 connection. Netty does the framing and flow control; each stream is an RPC. */
final class GrpcConnection extends Http2EventAdapter implements DrainListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(GrpcConnection.class);
  private static final int WINDOW_BYTES = 2 << 20;
  private static final int MAX_STREAM_COUNT = 10_000;

  /** A stream's slots in Netty's hash table and in ours. Neither table shrinks. */
  private static final int STREAM_SLOT_BYTES = 64;

  /**
   * Headers above a call's limit must be decoded too, because all streams share one compression
   * table. Above this size, Netty refuses the call itself.
   */
  private static final int MAX_DECODED_HEADER_BYTES = 128 << 10;

  /** The time for a client to leave a connection that has reached its maximum age. */
  private static final long RETIREMENT_GRACE_MILLIS = 30_000;

  final ClientConnection client;
  final Gateway gateway;
  final boolean hasCertificate;
  final ChannelHandlerContext context;
  final Http2ConnectionEncoder encoder;

  /** Writes whole frames past the codec. */
  final ChannelHandlerContext socketContext;

  private final Http2RemoteFlowController windows;
  private final Http2Stream connectionStream;
  private final GrpcApi api;
  private final Http2ConnectionHandler handler;
  private final IntObjectMap<GrpcStream> streams = new IntObjectHashMap<>(2);
  private final InputAccount streamTables;
  private int peakStreamCount;
  private Cancellable retirementTimer = Cancellable.NONE;
  private boolean isFlushScheduled;
  private boolean isDraining;
  private boolean isDrained;
  private boolean hasExchange;
  private Http2Headers responseHeaders = GrpcHeaders.RESPONSE;

  GrpcConnection(GrpcApi api, ClientConnection client, Gateway gateway) {
    this.api = api;
    this.client = client;
    this.gateway = gateway;
    this.streamTables = new InputAccount(client, () -> {});
    this.hasCertificate = Tls.hasVerifiedCertificate(client.getChannel());
    Http2Connection connection = new DefaultHttp2Connection(true);
    // The connection's window refills by itself, so a paused upload blocks no other stream.
    connection.local().flowController(new DefaultHttp2LocalFlowController(connection, 0.5f, true));
    UniformStreamByteDistributor distributor = new UniformStreamByteDistributor(connection);
    distributor.minAllocationChunk(16 << 10);
    this.windows = new DefaultHttp2RemoteFlowController(connection, distributor);
    this.connectionStream = connection.connectionStream();
    connection.remote().flowController(windows);
    connection.addListener(this);
    // Only the builder can create an encoder that limits queued control frames.
    this.encoder = createHandlerBuilder().connection(connection).build().encoder();
    Http2HeadersDecoder headersDecoder =
        new DefaultHttp2HeadersDecoder(true, MAX_DECODED_HEADER_BYTES);
    Http2ConnectionDecoder decoder =
        new DefaultHttp2ConnectionDecoder(
            connection, encoder, new DefaultHttp2FrameReader(headersDecoder));
    this.handler = createHandlerBuilder().codec(decoder, encoder).build();
    this.context =
        client
            .getChannel()
            .pipeline()
            .addLast(
                new Http2FrameAligner(client, headersDecoder),
                new OutputFilter(client),
                handler,
                new ErrorHandler())
            .context(handler);
    this.socketContext = context.pipeline().context(OutputFilter.class);
  }

  private Http2ConnectionHandlerBuilder createHandlerBuilder() {
    return new Http2ConnectionHandlerBuilder()
        .frameListener(this)
        .initialSettings(
            Http2Settings.defaultSettings()
                .initialWindowSize(WINDOW_BYTES)
                .maxHeaderListSize(MAX_DECODED_HEADER_BYTES)
                .maxConcurrentStreams(MAX_STREAM_COUNT))
        // A client may cancel thousands of waits at once. Request memory bounds their work.
        .decoderEnforceMaxRstFramesPerWindow(0, 0)
        .encoderEnforceMaxRstFramesPerWindow(0, 0)
        .gracefulShutdownTimeoutMillis(-1);
  }

  void start() throws Http2Exception {
    Http2Connection connection = handler.connection();
    connection
        .local()
        .flowController()
        .incrementWindowSize(connection.connectionStream(), WINDOW_BYTES);
    client.setProtocol(
        Long.MAX_VALUE,
        () -> {
          onDrainStarted();
          retirementTimer =
              gateway.getLoop().schedule(RETIREMENT_GRACE_MILLIS, this::onDrainFinished);
        });
    gateway.addDrainListener(this);
    client
        .getChannel()
        .closeFuture()
        .addListener(
            _ -> {
              gateway.removeDrainListener(this);
              retirementTimer.cancel();
            });
  }

  boolean isDraining() {
    return isDraining;
  }

  /** Refuses a new call after the drain, because overlapping calls would keep the socket open. */
  void checkNotDrained() throws RefusedException {
    if (isDrained) {
      throw new RefusedException(
          FailureCode.UNAVAILABLE, "This connection has drained. Open another connection.");
    }
  }

  @Override
  public void onSettingsRead(ChannelHandlerContext ignored, Http2Settings settings) {
    Long maxHeaderListBytes = settings.maxHeaderListSize();
    if (maxHeaderListBytes != null && maxHeaderListBytes == ProxyDetection.MAX_HEADER_LIST_BYTES) {
      responseHeaders = GrpcHeaders.DIRECT_RESPONSE;
    }
  }

  /** Returns a response's headers. A shedding server may also send GOAWAY. */
  Http2Headers startResponse() {
    float shedFraction = gateway.getShedFraction();
    if (shedFraction == 0) {
      return responseHeaders;
    }
    // The client of an Exchange leaves by itself, once it has found a better server.
    if (!hasExchange) {
      context.executor().execute(() -> client.retireIfShed(shedFraction));
    }
    return new DefaultHttp2Headers()
        .add(responseHeaders)
        .addFloat(ClientConnection.SHED_FRACTION_HEADER, shedFraction);
  }

  void recordExchange() {
    hasExchange = true;
  }

  /** Flushes after the loop's queued tasks, so that their frames share a system call. */
  void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      context
          .executor()
          .execute(
              () -> {
                isFlushScheduled = false;
                flushFrames();
              });
    }
  }

  void flushFrames() {
    handler.flush(context);
  }

  /** Takes window for a frame that is written at once. Fails if it would overtake queued frames. */
  boolean tryTakeSendWindow(Http2Stream stream, int byteCount) {
    if (stream.isResetSent()
        || windows.hasFlowControlled(stream)
        || Math.min(windows.windowSize(stream), windows.windowSize(connectionStream)) < byteCount
        || !context.channel().isWritable()) {
      return false;
    }
    try {
      windows.incrementWindowSize(stream, -byteCount);
      windows.incrementWindowSize(connectionStream, -byteCount);
    } catch (Http2Exception exception) {
      throw new IllegalStateException("A window overflowed although it shrank", exception);
    }
    return true;
  }

  /** Lets the client send {@code byteCount} more bytes on a stream. */
  void returnWindow(int streamId, int byteCount) {
    Http2Connection connection = handler.connection();
    try {
      if (connection
          .local()
          .flowController()
          .consumeBytes(connection.stream(streamId), byteCount)) {
        scheduleFlush();
      }
    } catch (Http2Exception exception) {
      handler.onError(context, true, exception);
    }
  }

  @Override
  public void onHeadersRead(
      ChannelHandlerContext context,
      int streamId,
      Http2Headers headers,
      int streamDependency,
      short weight,
      boolean exclusive,
      int padding,
      boolean endOfStream) {
    GrpcStream stream = streams.get(streamId);
    if (stream == null) {
      stream =
          new GrpcStream(
              this,
              handler.connection().stream(streamId),
              HealthRpc.PATHS.contains(String.valueOf(headers.path())));
      streams.put(streamId, stream);
      api.startRpc(stream, headers);
      if (stream.hasEnded()) {
        stream.recordRefusal();
      }
      peakStreamCount = Math.max(peakStreamCount, streams.size());
      streamTables.setBytes(peakStreamCount * STREAM_SLOT_BYTES);
    }
    stream.receiveData(Unpooled.EMPTY_BUFFER, endOfStream);
  }

  @Override
  public int onDataRead(
      ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endOfStream) {
    return streams.get(streamId).receiveData(data, endOfStream) + padding;
  }

  @Override
  public void onStreamClosed(Http2Stream closedStream) {
    GrpcStream stream = streams.remove(closedStream.id());
    if (stream != null) {
      stream.releaseResources();
    }
  }

  @Override
  public void onDrainStarted() {
    if (!isDraining) {
      isDraining = true;
      // The highest stream ID accepts the RPCs that are already on their way.
      sendGoAway(Integer.MAX_VALUE);
      List.copyOf(streams.values()).forEach(stream -> stream.getHandler().onDrainStarted());
      scheduleFlush();
    }
  }

  @Override
  public void onDrainFinished() {
    isDrained = true;
    // A client may repeat the calls of later streams elsewhere, since none is processed.
    sendGoAway(handler.connection().remote().lastStreamCreated());
    List.copyOf(streams.values()).forEach(stream -> stream.getHandler().onDrainFinished());
    // Netty closes the socket once the last stream has ended.
    var _ = client.getChannel().close();
  }

  private void sendGoAway(int lastStreamId) {
    var _ =
        handler.goAway(
            context,
            lastStreamId,
            Http2Error.NO_ERROR.code(),
            Unpooled.EMPTY_BUFFER,
            context.newPromise());
  }

  private final class ErrorHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (!(cause instanceof IOException || cause instanceof DecoderException)) {
        LOGGER.error("Handling a gRPC connection failed", cause);
      }
      client.abort();
    }
  }
}
