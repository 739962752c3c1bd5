package dev.wayline.server.http;

import com.google.common.io.Resources;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.ClusterStatus;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetClusterStatusRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.ServerStatus;
import dev.wayline.server.gateway.Caller;
import dev.wayline.server.metrics.Metrics;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Health checks, metrics, the OpenAPI description and the status page. */
final class OperatorEndpoints {
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'";
  private static final Request LOCAL_STATUS_REQUEST =
      Request.newBuilder()
          .setGetClusterStatus(GetClusterStatusRequest.newBuilder().setLocalOnly(true))
          .build();

  private final Metrics metrics;
  private final BooleanSupplier readiness;

  /** The page holds no data: its script fetches {@code /v1/cluster} with the viewer's token. */
  private final Map<String, StaticContent> publicContent =
      Map.of(
          "/",
          loadResource("status.html", "text/html"),
          "/status.js",
          loadResource("status.js", "text/javascript"),
          "/status-charts.js",
          loadResource("status-charts.js", "text/javascript"),
          "/status-details.js",
          loadResource("status-details.js", "text/javascript"),
          "/status-elements.js",
          loadResource("status-elements.js", "text/javascript"),
          "/status-groups.js",
          loadResource("status-groups.js", "text/javascript"),
          "/status-overview.js",
          loadResource("status-overview.js", "text/javascript"),
          "/status.css",
          loadResource("status.css", "text/css"),
          "/healthz",
          new StaticContent("text/plain", ByteString.copyFromUtf8("ok\n")),
          "/readyz",
          new StaticContent("text/plain", ByteString.copyFromUtf8("ready\n")));

  private record StaticContent(String contentType, ByteString body) {}

  OperatorEndpoints(Metrics metrics, BooleanSupplier readiness) {
    this.metrics = metrics;
    this.readiness = readiness;
  }

  /** Answers {@code call} and returns true if it is for an endpoint that needs no credentials. */
  boolean servePublic(HttpCall call, String path) {
    StaticContent content = publicContent.get(path);
    if (content == null || !isRead(call)) {
      return false;
    }
    if (path.equals("/readyz") && !readiness.getAsBoolean()) {
      call.sendFailure(
          Failures.create(
              FailureCode.UNAVAILABLE,
              "The server is starting, is shutting down, or cannot reach the store."));
    } else {
      call.sendResponse(
          HttpReply.createSuccess(content.contentType(), content.body())
              .withHeader("content-security-policy", CONTENT_SECURITY_POLICY));
    }
    return true;
  }

  /** Answers {@code call} and returns true if it is for one of the other endpoints. */
  boolean serveAuthenticated(HttpCall call, String path, Caller caller) {
    if (path.equals("/metrics") && isRead(call)) {
      // While the core refuses calls, the process's own metrics are still reported.
      call.getGateway()
          .handleRequest(
              caller,
              LOCAL_STATUS_REQUEST,
              call.getGateway().openRequestMemory(true),
              response ->
                  call.computeOffLoop(
                      () -> createMetricsResponse(response.getGetClusterStatus()),
                      call::sendResponse));
      return true;
    }
    if (path.equals("/openapi.json") && isRead(call)) {
      call.computeOffLoop(
          () ->
              HttpReply.createSuccess(
                  HttpReply.JSON, ByteString.copyFromUtf8(OpenApi.generateJson())),
          call::sendResponse);
      return true;
    }
    return false;
  }

  private HttpReply createMetricsResponse(ClusterStatus status) {
    ServerStatus server =
        status.getServersCount() == 0 ? ServerStatus.getDefaultInstance() : status.getServers(0);
    return HttpReply.createSuccess(
        Metrics.CONTENT_TYPE,
        UnsafeByteOperations.unsafeWrap(metrics.formatMetrics(server, readiness.getAsBoolean())));
  }

  private static boolean isRead(HttpCall call) {
    HttpMethod method = call.getRequest().method();
    return method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD);
  }

  private static StaticContent loadResource(String name, String contentType) {
    try {
      byte[] bytes = Resources.toByteArray(Resources.getResource(OperatorEndpoints.class, name));
      return new StaticContent(contentType + "; charset=utf-8", ByteString.copyFrom(bytes));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
