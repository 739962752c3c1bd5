package dev.wayline.server.http;

import com.google.protobuf.Message;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.State;
import dev.wayline.server.gateway.Operation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;

/** Creates HTTP responses. */
final class HttpResponses {
  static final String JSON = "application/json";
  static final String BYTES = "application/octet-stream";
  static final String VERSION_HEADER = "Wayline-Version";
  static final String SHA256_HEADER = "Wayline-Sha256";

  private HttpResponses() {}

  static FullHttpResponse createSuccess(String contentType, byte[] body) {
    return createResponse(HttpResponseStatus.OK, contentType, Unpooled.wrappedBuffer(body));
  }

  static FullHttpResponse createResult(Operation operation, Response response) {
    return response.hasFailure()
        ? createFailure(response.getFailure())
        : createResponse(
            HttpResponseStatus.OK,
            JSON,
            JsonPrinter.printMessage((Message) response.getField(operation.resultField())));
  }

  static FullHttpResponse createFailure(Failure failure) {
    FullHttpResponse response =
        createResponse(getStatus(failure.getCode()), JSON, JsonPrinter.printMessage(failure));
    if (failure.getRetryAfterMs() > 0) {
      response
          .headers()
          .setInt(HttpHeaderNames.RETRY_AFTER, Math.ceilDiv(failure.getRetryAfterMs(), 1000));
    }
    if (failure.getCode() == FailureCode.UNAUTHENTICATED) {
      response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    return response;
  }

  /**
   * These refusals say nothing about a copy of the request that a proxy sent earlier. An HTTP proxy
   * rewrites the Connection header, so its exact value shows a client that there is none.
   */
  static void markDirectRefusal(HttpResponse response, boolean keepAlive) {
    if (response.status().equals(getStatus(FailureCode.UNAVAILABLE))
        || response.status().equals(getStatus(FailureCode.OVERLOADED))
        || response.status().equals(getStatus(FailureCode.UNAUTHENTICATED))
        || response.status().equals(getStatus(FailureCode.PERMISSION_DENIED))) {
      String persistence = keepAlive ? "keep-alive" : "close";
      response.headers().set(HttpHeaderNames.CONNECTION, persistence + ", wayline-direct");
    }
  }

  static HttpResponse createStateHeaders(State state) {
    HttpResponse response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    setContentHeaders(response, BYTES, state.getSize());
    response
        .headers()
        .set(VERSION_HEADER, state.getVersion())
        .set(SHA256_HEADER, state.getSha256());
    return response;
  }

  private static FullHttpResponse createResponse(
      HttpResponseStatus status, String contentType, ByteBuf body) {
    FullHttpResponse response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, body);
    setContentHeaders(response, contentType, body.readableBytes());
    return response;
  }

  private static void setContentHeaders(HttpResponse response, String contentType, long length) {
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, contentType)
        .set(HttpHeaderNames.CONTENT_LENGTH, length)
        // A cached response could be older than an acknowledged write.
        .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
        .set("x-content-type-options", "nosniff");
  }

  private static HttpResponseStatus getStatus(FailureCode code) {
    return switch (code) {
      case LEASE_HELD, FENCED, VERSION_MISMATCH, REQUEST_ID_CONFLICT, SUPERSEDED, GROUP_CLOSED ->
          HttpResponseStatus.CONFLICT;
      // The HTTP codec omits the body of this status.
      case NOT_MODIFIED -> HttpResponseStatus.NOT_MODIFIED;
      case NOT_FOUND -> HttpResponseStatus.NOT_FOUND;
      case INVALID_ARGUMENT -> HttpResponseStatus.BAD_REQUEST;
      case TOO_LARGE -> HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
      case UNAUTHENTICATED -> HttpResponseStatus.UNAUTHORIZED;
      case PERMISSION_DENIED -> HttpResponseStatus.FORBIDDEN;
      case OVERLOADED -> HttpResponseStatus.TOO_MANY_REQUESTS;
      case UNAVAILABLE -> HttpResponseStatus.SERVICE_UNAVAILABLE;
      case OUTCOME_UNKNOWN -> HttpResponseStatus.GATEWAY_TIMEOUT;
      case DATA_CORRUPTED, FAILURE_CODE_UNSPECIFIED, UNRECOGNIZED ->
          HttpResponseStatus.INTERNAL_SERVER_ERROR;
    };
  }
}
