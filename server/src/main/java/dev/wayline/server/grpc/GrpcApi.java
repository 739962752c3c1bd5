package dev.wayline.server.grpc;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.wayline.api.v1.WaylineGrpc;
import dev.wayline.server.connection.ClientConnection;
import dev.wayline.server.gateway.Caller;
import dev.wayline.server.gateway.Gateway;
import dev.wayline.server.gateway.Operation;
import dev.wayline.server.metrics.Metrics;
import dev.wayline.server.security.Authenticator;
import dev.wayline.server.security.RefusedException;
import io.grpc.Status;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.time.Duration;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates RPCs and dispatches them. One instance serves every loop.
 *
 * <p>gRPC is served directly on Netty's HTTP/2 codec, because grpc-java buffers a whole message
 * before the application can reserve memory for it. See journal/decisions/server-memory.md.
 */
public final class GrpcApi {
  private static final String SERVICE_PATH = "/" + WaylineGrpc.SERVICE_NAME + "/";
  private static final ImmutableMap<String, Operation> OPERATIONS_BY_PATH =
      Maps.uniqueIndex(Operation.ALL, operation -> SERVICE_PATH + operation.rpc().getName());

  private final Authenticator authenticator;
  private final Metrics metrics;
  private final BooleanSupplier readiness;
  private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);

  /** The credentials of one stream, which a changed token file can invalidate. */
  final class Credentials {
    private final GrpcConnection connection;
    private final @Nullable String authorization;
    private @Nullable Object version;
    private @Nullable Caller caller;

    private Credentials(GrpcConnection connection, @Nullable String authorization) {
      this.connection = connection;
      this.authorization = authorization;
    }

    @SuppressWarnings("ReferenceEquality")
    Caller authenticateCaller() throws RefusedException {
      Object presentVersion = authenticator.getVersion();
      if (caller == null || version != presentVersion) {
        caller =
            new Caller(
                authenticator.authenticateCaller(authorization, connection.hasCertificate),
                connection.client);
        version = presentVersion;
      }
      return caller;
    }
  }

  public GrpcApi(Authenticator authenticator, Metrics metrics, BooleanSupplier readiness) {
    this.authenticator = authenticator;
    this.metrics = metrics;
    this.readiness = readiness;
  }

  public void serveConnection(ClientConnection connection, Gateway gateway) throws Http2Exception {
    channels.add(connection.getChannel());
    new GrpcConnection(this, connection, gateway).start();
  }

  /** Waits until the drained connections have sent their last frames and closed. */
  public void awaitClosedConnections(Duration timeout) throws InterruptedException {
    channels.newCloseFuture().await(timeout.toMillis());
  }

  void startRpc(GrpcStream stream, Http2Headers headers) {
    Http2Headers refusal = GrpcHeaders.findRefusal(headers);
    if (refusal != null) {
      stream.sendTrailers(refusal);
      return;
    }
    try {
      stream.connection.checkNotDrained();
      long timeoutMillis = GrpcHeaders.parseTimeoutMillis(headers);
      RpcHandler handler = createHandler(stream, headers, timeoutMillis);
      stream.setHandler(handler);
      if (headers.contains("grpc-encoding", "gzip")) {
        stream.enableGzip();
      }
      // The core answers a unary call before its deadline, with the outcome if it is known.
      if (timeoutMillis != GrpcHeaders.NO_TIMEOUT
          && !(handler instanceof UnaryRpc)
          && !stream.hasEnded()) {
        stream.startDeadline(timeoutMillis);
      }
      if (stream.connection.isDraining()) {
        stream.getHandler().onDrainStarted();
      }
    } catch (RefusedException exception) {
      metrics.recordRefusal(exception.getFailure().getCode());
      stream.sendFailure(exception.getFailure());
    }
  }

  private RpcHandler createHandler(GrpcStream stream, Http2Headers headers, long timeoutMillis)
      throws RefusedException {
    String path = String.valueOf(headers.path());
    if (stream.isHealthCheck) {
      stream.reserveMemory();
      return new HealthRpc(stream, path, readiness);
    }

    String authorization = Objects.toString(headers.get(HttpHeaderNames.AUTHORIZATION), null);
    Credentials credentials = new Credentials(stream.connection, authorization);
    Caller caller = credentials.authenticateCaller();
    stream.reserveMemory();
    Operation operation = OPERATIONS_BY_PATH.get(path);
    if (operation != null) {
      if (operation.rpc().isClientStreaming()) {
        return new UploadRpc(stream, caller);
      }
      return operation.rpc().isServerStreaming()
          ? new DownloadRpc(stream, caller)
          : new UnaryRpc(stream, caller, operation, timeoutMillis);
    }
    if (path.equals(SERVICE_PATH + "Exchange")) {
      stream.connection.recordExchange();
      return new ExchangeRpc(stream, credentials);
    }
    if (ReflectionRpc.PATHS.contains(path)) {
      return new ReflectionRpc(stream);
    }
    stream.sendTrailers(
        GrpcHeaders.createTrailers(
            Status.UNIMPLEMENTED, RefusedException.abbreviateText(path) + " is not a method."));
    return RpcHandler.NONE;
  }
}
