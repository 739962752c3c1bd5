package dev.wayline.server.http;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.server.gateway.Gateway;
import dev.wayline.server.metrics.Metrics;
import dev.wayline.server.security.Authenticator;
import dev.wayline.server.security.Principal;
import dev.wayline.server.security.RefusedException;
import dev.wayline.server.security.Tls;
import io.netty.channel.Channel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Authenticates HTTP requests and dispatches them. One instance serves every loop. */
public final class HttpApi {
  private static final HttpDecoderConfig DECODER_CONFIG =
      new HttpDecoderConfig()
          .setMaxInitialLineLength(16 << 10)
          .setMaxHeaderSize(16 << 10)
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

  /**
   * Serves HTTP on {@code channel}.
   *
   * @param overload when not null, the answer to every request that needs authentication
   */
  public void serveConnection(Channel channel, Gateway gateway, @Nullable Failure overload) {
    boolean hasCertificate = Tls.hasVerifiedCertificate(channel);
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(DECODER_CONFIG),
            new HttpConnection(
                channel, gateway, call -> handleCall(call, hasCertificate, overload)));
  }

  private void handleCall(HttpCall call, boolean hasCertificate, @Nullable Failure overload) {
    HttpRequest request = call.getRequest();
    try {
      checkSyntax(request);
      RequestTarget target = RequestTarget.parseUri(request.uri());
      if (overload != null) {
        call.disableKeepAlive();
      }
      if (operatorEndpoints.servePublic(call, target.path())) {
        return;
      }
      if (overload != null) {
        throw new RefusedException(overload.getCode(), overload.getMessage());
      }
      originPolicy.checkRequest(request.headers());
      Principal caller =
          authenticator.authenticateCaller(
              request.headers().get(HttpHeaderNames.AUTHORIZATION), hasCertificate);
      if (!operatorEndpoints.serveAuthenticated(call, target.path(), caller)) {
        startOperation(call, target, caller);
      }
    } catch (RefusedException exception) {
      metrics.recordRefusal(exception.getFailure().getCode());
      call.sendFailure(exception.getFailure());
    }
  }

  private void startOperation(HttpCall call, RequestTarget target, Principal caller)
      throws RefusedException {
    Route route = Route.findRoute(call.getRequest().method(), target.path());
    switch (route.operation()) {
      case PUT_STATE -> StateTransfer.startUpload(call, caller, route, target);
      case GET_STATE -> StateTransfer.startDownload(call, caller, route, target);
      default -> {
        JsonOperation.checkBodySize(
            HttpUtil.getContentLength(call.getRequest(), 0L), Limits.MAX_FRAME_BYTES);
        call.readBody(new JsonOperation(call, caller, route, target));
      }
    }
  }

  /** The decoder's own message is withheld, because it may quote the Authorization header. */
  private static void checkSyntax(HttpRequest request) throws RefusedException {
    if (request.decoderResult().cause() instanceof TooLongFrameException) {
      throw new RefusedException(
          FailureCode.TOO_LARGE,
          "The URL or the headers exceed " + DECODER_CONFIG.getMaxHeaderSize() + " bytes.");
    }
    if (request.decoderResult().isFailure()) {
      throw new RefusedException(
          FailureCode.INVALID_ARGUMENT,
          "The request is not valid HTTP/1.1. Percent-encode spaces in the URL.");
    }
  }
}
