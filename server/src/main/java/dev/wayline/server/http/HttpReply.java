package dev.wayline.server.http;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.State;
import dev.wayline.server.gateway.Operation;
import dev.wayline.transport.ByteBuilder;
import io.netty.handler.codec.http.HttpResponseStatus;

/**
 * An HTTP response. It writes its own head, so that a response takes one buffer and no header
 * objects.
 *
 * @param body empty if the content is streamed
 * @param headers further headers; no text of a client may be in them
 */
record HttpReply(
    HttpResponseStatus status,
    String contentType,
    long contentLength,
    ByteString body,
    ImmutableMap<String, String> headers) {
  static final String JSON = "application/json";
  static final String BYTES = "application/octet-stream";
  static final String VERSION_HEADER = "Wayline-Version";
  static final String SHA256_HEADER = "Wayline-Sha256";

  static HttpReply createSuccess(String contentType, ByteString body) {
    return new HttpReply(HttpResponseStatus.OK, contentType, body.size(), body, ImmutableMap.of());
  }

  static HttpReply createResult(Operation operation, Response response) {
    return response.hasFailure()
        ? createFailure(response.getFailure())
        : createSuccess(
            JSON, JsonPrinter.printMessage((Message) response.getField(operation.resultField())));
  }

  static HttpReply createFailure(Failure failure) {
    ByteString body =
        failure.getCode() == FailureCode.NOT_MODIFIED
            ? ByteString.EMPTY
            : JsonPrinter.printMessage(failure);
    HttpReply reply =
        new HttpReply(getStatus(failure.getCode()), JSON, body.size(), body, ImmutableMap.of());
    if (failure.getRetryAfterMs() > 0) {
      reply = reply.withHeader("retry-after", Math.ceilDiv(failure.getRetryAfterMs(), 1000));
    }
    return failure.getCode() == FailureCode.UNAUTHENTICATED
        ? reply.withHeader("www-authenticate", "Bearer")
        : reply;
  }

  static HttpReply createStateHead(State state) {
    return new HttpReply(
        HttpResponseStatus.OK,
        BYTES,
        state.getSize(),
        ByteString.EMPTY,
        ImmutableMap.of(
            VERSION_HEADER, Long.toString(state.getVersion()), SHA256_HEADER, state.getSha256()));
  }

  HttpReply withHeader(String name, Object value) {
    var extended =
        ImmutableMap.<String, String>builder().putAll(headers).put(name, value.toString());
    return new HttpReply(status, contentType, contentLength, body, extended.buildOrThrow());
  }

  /** {@code isKeepAliveDefault} is false for a client of HTTP/1.0. */
  ByteBuilder encodeHead(boolean keepAlive, boolean isKeepAliveDefault) {
    ByteBuilder head = new ByteBuilder(192);
    head.append("HTTP/1.1 ").append(status.codeAsText().toString());
    head.append(' ').append(status.reasonPhrase());
    head.append("\r\ncontent-type: ").append(contentType);
    head.append("\r\ncontent-length: ").append(Long.toString(contentLength));
    // A cached response could be older than an acknowledged write.
    head.append("\r\ncache-control: no-store\r\nx-content-type-options: nosniff\r\n");
    headers.forEach((name, value) -> head.append(name).append(": ").append(value).append("\r\n"));
    if (isUnsettledRefusal() || !keepAlive || !isKeepAliveDefault) {
      head.append("connection: ").append(keepAlive ? "keep-alive" : "close");
      // An HTTP proxy rewrites this header, so its exact value shows a client that there is none.
      head.append(isUnsettledRefusal() ? ", wayline-direct\r\n" : "\r\n");
    }
    return head.append("\r\n");
  }

  /** These refusals say nothing about a copy of the request that a proxy sent earlier. */
  private boolean isUnsettledRefusal() {
    return status.equals(getStatus(FailureCode.UNAVAILABLE))
        || status.equals(getStatus(FailureCode.OVERLOADED))
        || status.equals(getStatus(FailureCode.UNAUTHENTICATED))
        || status.equals(getStatus(FailureCode.PERMISSION_DENIED));
  }

  private static HttpResponseStatus getStatus(FailureCode code) {
    return switch (code) {
      case LEASE_HELD, FENCED, VERSION_MISMATCH, REQUEST_ID_CONFLICT, SUPERSEDED, GROUP_CLOSED ->
          HttpResponseStatus.CONFLICT;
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
