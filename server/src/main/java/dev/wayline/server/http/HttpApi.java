package dev.wayline.server.http;

import com.google.common.math.IntMath;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.server.connection.ClientConnection;
import dev.wayline.server.gateway.Caller;
import dev.wayline.server.gateway.Gateway;
import dev.wayline.server.gateway.Operation;
import dev.wayline.server.metrics.Metrics;
import dev.wayline.server.security.Authenticator;
import dev.wayline.server.security.RefusedException;
import io.netty.channel.Channel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.util.function.BooleanSupplier;

/** Authenticates HTTP requests and dispatches them. One instance serves every loop. */
public final class HttpApi {
  private static final HttpDecoderConfig DECODER_CONFIG =
      new HttpDecoderConfig()
          .setMaxInitialLineLength(16 << 10)
          .setMaxHeaderSize(16 << 10)
          .setHeadersFactory(BoundedHeaders.FACTORY)
          .setTrailersFactory(BoundedHeaders.FACTORY)
          .setMaxChunkSize(256 << 10);

  private final Authenticator authenticator;
  private final OriginPolicy originPolicy;
  private final Metrics metrics;
  private final OperatorEndpoints operatorEndpoints;

  /** {@code requiresLocalHost} is set on a server that only its loopback address protects. */
  public HttpApi(
      Authenticator authenticator,
      boolean requiresLocalHost,
      Metrics metrics,
      BooleanSupplier readiness) {
    this.authenticator = authenticator;
    this.originPolicy = new OriginPolicy(requiresLocalHost);
    this.metrics = metrics;
    this.operatorEndpoints = new OperatorEndpoints(metrics, readiness);
  }

  public void serveConnection(ClientConnection connection, Gateway gateway) {
    Channel channel = connection.getChannel();
    ConnectionCaller caller = new ConnectionCaller(authenticator, connection);
    HttpConnection handler =
        new HttpConnection(connection, gateway, call -> handleCall(call, connection, caller));
    channel.pipeline().addLast(new AccountedRequestDecoder(connection, DECODER_CONFIG), handler);
  }

  private void handleCall(HttpCall call, ClientConnection connection, ConnectionCaller identity) {
    HttpRequest request = call.getRequest();
    try {
      checkSyntax(request);
      RequestTarget target = RequestTarget.parseUri(request.uri());
      if (!connection.tryAdmit()) {
        connection.retire();
      }
      if (operatorEndpoints.servePublic(call, target.path())) {
        return;
      }
      originPolicy.checkRequest(request.headers());
      Caller caller =
          identity.authenticateCaller(request.headers().get(HttpHeaderNames.AUTHORIZATION));
      if (!operatorEndpoints.serveAuthenticated(call, target.path(), caller)) {
        startOperation(call, target, caller);
      }
    } catch (RefusedException exception) {
      metrics.recordRefusal(exception.getFailure().getCode());
      call.sendFailure(exception.getFailure());
    }
  }

  /** A call holds its headers, and the decoder's line buffer, whose size is a power of two. */
  private static void reserveHeaders(
      HttpRequest request, Operation operation, ClientConnection connection)
      throws RefusedException {
    int headerBytes = HttpConnection.estimateBytes(request);
    int lineBytes =
        Math.min(IntMath.ceilingPowerOfTwo(headerBytes), DECODER_CONFIG.getMaxHeaderSize());
    if (!connection.tryReserveInput(headerBytes + lineBytes) && !operation.isUrgent()) {
      connection.retire();
      throw new RefusedException(
          FailureCode.OVERLOADED,
          "The server has no memory for more calls with long headers; retry");
    }
  }

  private void startOperation(HttpCall call, RequestTarget target, Caller caller)
      throws RefusedException {
    Operation operation = Routes.findOperation(call.getRequest().method(), target.path());
    UnsupportedHeaders.checkRequest(call.getRequest().headers(), operation);
    reserveHeaders(call.getRequest(), operation, caller.connection());
    if (operation.rpc().isClientStreaming()) {
      StateTransfer.startUpload(call, caller, target);
    } else if (operation.rpc().isServerStreaming()) {
      StateTransfer.startDownload(call, caller, target);
    } else {
      JsonOperation consumer = new JsonOperation(call, caller, operation, target);
      consumer.reserveMemory(HttpUtil.getContentLength(call.getRequest(), 0L));
      call.readBody(consumer);
    }
  }

  /** The decoder's own message is withheld, because it may quote the Authorization header. */
  private static void checkSyntax(HttpRequest request) throws RefusedException {
    if (request.decoderResult().cause() instanceof TooLongFrameException) {
      throw new RefusedException(
          FailureCode.TOO_LARGE,
          "The URL or the headers exceed %d bytes, or there are more than %d headers."
              .formatted(DECODER_CONFIG.getMaxHeaderSize(), BoundedHeaders.MAX_COUNT));
    }
    if (request.decoderResult().isFailure()) {
      throw new RefusedException(
          FailureCode.INVALID_ARGUMENT,
          "The request is not valid HTTP/1.1. Percent-encode spaces in the URL.");
    }
  }
}
