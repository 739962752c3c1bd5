package dev.wayline.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableMap;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.server.gateway.Gateway;
import dev.wayline.server.grpc.AuthenticationInterceptor;
import dev.wayline.server.http.HttpApi;
import dev.wayline.server.metrics.Metrics;
import dev.wayline.server.peer.InboundConnection;
import dev.wayline.server.security.Tls;
import io.grpc.Attributes;
import io.grpc.ServerCredentials;
import io.grpc.netty.GrpcHttp2ConnectionHandler;
import io.grpc.netty.InternalNettyServerCredentials;
import io.grpc.netty.InternalProtocolNegotiationEvent;
import io.grpc.netty.InternalProtocolNegotiator;
import io.grpc.netty.InternalProtocolNegotiators;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shares one port among gRPC, HTTP/1.1 and the peer protocol, by a connection's first bytes after
 * TLS. It also enforces the connection limit. This is the only use of grpc-netty's internal API.
 */
final class ProtocolSelector implements InternalProtocolNegotiator.ProtocolNegotiator {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProtocolSelector.class);
  private static final String HTTP2_PREFACE_START = "PRI ";
  private static final byte TLS_HANDSHAKE_RECORD = 0x16;

  /** Connections above the limit that remain available to peers and health checks. */
  private static final int RESERVED_CONNECTION_COUNT = 1024;

  private final InternalProtocolNegotiator.ProtocolNegotiator plaintext =
      InternalProtocolNegotiators.serverPlaintext();
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final ServerConfig config;
  private final ImmutableMap<EventLoop, Gateway> gateways;
  private final HttpApi httpApi;
  private final Metrics metrics;

  ProtocolSelector(
      ServerConfig config,
      ImmutableMap<EventLoop, Gateway> gateways,
      HttpApi httpApi,
      Metrics metrics) {
    this.config = config;
    this.gateways = gateways;
    this.httpApi = httpApi;
    this.metrics = metrics;
  }

  ServerCredentials toCredentials() {
    return InternalNettyServerCredentials.create(this);
  }

  @Override
  public ChannelHandler newHandler(GrpcHttp2ConnectionHandler grpcHandler) {
    return new PrefaceReader(grpcHandler);
  }

  @Override
  public AsciiString scheme() {
    return plaintext.scheme();
  }

  @Override
  public void close() {}

  private final class PrefaceReader extends ByteToMessageDecoder {
    private final GrpcHttp2ConnectionHandler grpcHandler;
    private boolean exceedsLimit;

    PrefaceReader(GrpcHttp2ConnectionHandler grpcHandler) {
      this.grpcHandler = grpcHandler;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      int excessCount = countConnection(context.channel()) - config.maxConnectionCount();
      exceedsLimit = excessCount > 0;
      Tls tls = config.security().tls();
      if (excessCount > RESERVED_CONNECTION_COUNT) {
        refuseConnection(context);
      } else if (tls != null) {
        context.pipeline().addFirst(tls.createServerHandler(context.channel()));
      }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
      if (input.readableBytes() < HTTP2_PREFACE_START.length() || !context.channel().isActive()) {
        return;
      }
      String firstBytes =
          input.toString(input.readerIndex(), HTTP2_PREFACE_START.length(), ISO_8859_1);
      if (firstBytes.charAt(0) == TLS_HANDSHAKE_RECORD) {
        // Otherwise a TLS client of a plain-text server would wait for its timeout.
        var _ = context.close();
      } else if (InboundConnection.matchesPreface(firstBytes)) {
        detachFromGrpc(context);
        context.pipeline().addLast(new InboundConnection(config.security(), gateways)).remove(this);
      } else if (!firstBytes.equals(HTTP2_PREFACE_START)) {
        serveHttp(context);
      } else if (exceedsLimit) {
        refuseConnection(context);
      } else {
        serveGrpc(context);
      }
    }

    private void serveHttp(ChannelHandlerContext context) {
      Failure overload =
          exceedsLimit
              ? Failures.create(
                  FailureCode.OVERLOADED,
                  "The server has its maximum of "
                      + config.maxConnectionCount()
                      + " connections. Use another server.")
              : null;
      detachFromGrpc(context);
      httpApi.serveConnection(
          context.channel(), requireNonNull(gateways.get(context.channel().eventLoop())), overload);
      context.pipeline().remove(this);
    }

    private void serveGrpc(ChannelHandlerContext context) {
      Attributes attributes =
          Attributes.newBuilder()
              .set(
                  AuthenticationInterceptor.HAS_CERTIFICATE,
                  Tls.hasVerifiedCertificate(context.channel()))
              .build();
      context.pipeline().addAfter(context.name(), null, plaintext.newHandler(grpcHandler));
      context.fireUserEventTriggered(
          InternalProtocolNegotiationEvent.withAttributes(
              InternalProtocolNegotiationEvent.getDefault(), attributes));
      context.pipeline().remove(this);
    }

    /** Removes gRPC's write buffer from the pipeline, and the connection from gRPC's server. */
    private void detachFromGrpc(ChannelHandlerContext context) {
      context.pipeline().removeLast();
      grpcHandler.notifyUnused();
    }

    private void refuseConnection(ChannelHandlerContext context) {
      metrics.recordRefusal(FailureCode.OVERLOADED);
      var _ = context.close();
    }

    /** Withholds gRPC's negotiation event until {@link #serveGrpc}. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {}

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      // The message of a TLS failure may be a dump of a plain-text request, token included.
      LOGGER
          .atDebug()
          .addKeyValue("remote", context.channel().remoteAddress())
          .addKeyValue("cause", Throwables.getRootCause(cause).getClass().getSimpleName())
          .log("Handshake failed");
      var _ = context.close();
    }
  }

  /** Counts {@code channel} until it closes, and returns the number of open connections. */
  private int countConnection(Channel channel) {
    metrics.addConnections(1);
    channel
        .closeFuture()
        .addListener(
            _ -> {
              connectionCount.decrementAndGet();
              metrics.addConnections(-1);
            });
    return connectionCount.incrementAndGet();
  }
}
