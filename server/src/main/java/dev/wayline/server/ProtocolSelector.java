package dev.wayline.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableMap;
import dev.wayline.server.connection.ClientConnection;
import dev.wayline.server.connection.ExactCumulator;
import dev.wayline.server.gateway.Gateway;
import dev.wayline.server.grpc.GrpcApi;
import dev.wayline.server.http.HttpApi;
import dev.wayline.server.peer.InboundConnection;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.Http2Exception;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Shares one port among gRPC, HTTP/1.1 and peers, by a connection's first bytes after TLS. */
final class ProtocolSelector extends ByteToMessageDecoder {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProtocolSelector.class);
  private static final String HTTP2_PREFACE_START = "PRI ";
  private static final byte TLS_HANDSHAKE_RECORD = 0x16;

  private final ClientConnection connection;
  private final Supplier<InboundConnection> peerHandlers;
  private final ImmutableMap<EventLoop, Gateway> gateways;
  private final HttpApi httpApi;
  private final GrpcApi grpcApi;

  ProtocolSelector(
      ClientConnection connection,
      Supplier<InboundConnection> peerHandlers,
      ImmutableMap<EventLoop, Gateway> gateways,
      HttpApi httpApi,
      GrpcApi grpcApi) {
    this.connection = connection;
    this.peerHandlers = peerHandlers;
    this.gateways = gateways;
    this.httpApi = httpApi;
    this.grpcApi = grpcApi;
    setCumulator(ExactCumulator.INSTANCE);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Http2Exception {
    if (input.readableBytes() < HTTP2_PREFACE_START.length() || !context.channel().isActive()) {
      return;
    }
    String firstBytes =
        input.toString(input.readerIndex(), HTTP2_PREFACE_START.length(), ISO_8859_1);
    Gateway gateway = requireNonNull(gateways.get(context.channel().eventLoop()));
    if (firstBytes.charAt(0) == TLS_HANDSHAKE_RECORD) {
      // Otherwise a TLS client of a plain-text server would wait for its timeout.
      connection.abort();
      return;
    }
    if (InboundConnection.matchesPreface(firstBytes)) {
      connection.markAsPeer();
      context.pipeline().addLast(peerHandlers.get());
    } else if (firstBytes.equals(HTTP2_PREFACE_START)) {
      grpcApi.serveConnection(connection, gateway);
    } else {
      httpApi.serveConnection(connection, gateway);
    }
    context.pipeline().remove(this);
  }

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
