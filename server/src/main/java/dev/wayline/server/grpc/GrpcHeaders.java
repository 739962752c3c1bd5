package dev.wayline.server.grpc;

import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.ProxyDetection;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.server.security.RefusedException;
import io.grpc.Status;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.util.Base64;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The headers and trailers of the gRPC protocol. */
final class GrpcHeaders {
  static final String CONTENT_TYPE = "application/grpc";
  static final Http2Headers RESPONSE =
      new DefaultHttp2Headers()
          .status("200")
          .add("content-type", CONTENT_TYPE)
          .add("grpc-accept-encoding", "gzip");
  static final Http2Headers DIRECT_RESPONSE =
      new DefaultHttp2Headers().add(RESPONSE).add(ProxyDetection.DIRECT_HEADER.name(), "1");
  static final Http2Headers SUCCESS = new DefaultHttp2Headers().add("grpc-status", "0");
  static final long NO_TIMEOUT = -1;

  /**
   * Clients refuse over 8 KiB of trailers, which hold the message percent-encoded and in base64.
   */
  private static final int MAX_MESSAGE_BYTES = 1700;

  static final int MAX_REQUEST_HEADER_BYTES = 8 << 10;
  private static final Pattern GRPC_CONTENT_TYPE = Pattern.compile(CONTENT_TYPE + "([+;].*)?");
  private static final Escaper MESSAGE_ESCAPER = new PercentEscaper("-_.,:;'/", false);

  private GrpcHeaders() {}

  static Http2Headers createTrailers(Status status, String message) {
    return new DefaultHttp2Headers()
        .addInt("grpc-status", status.getCode().value())
        .add("grpc-message", MESSAGE_ESCAPER.escape(message));
  }

  static Http2Headers createTrailers(Failure failure) {
    ByteString fullMessage = failure.getMessageBytes();
    String message =
        fullMessage.substring(0, Math.min(fullMessage.size(), MAX_MESSAGE_BYTES)).toStringUtf8();
    byte[] encodedFailure = failure.toBuilder().setMessage(message).build().toByteArray();
    return createTrailers(getStatus(failure.getCode()), failure.getCode() + ": " + message)
        .add(
            Failures.TRAILER.name(),
            Base64.getEncoder().withoutPadding().encodeToString(encodedFailure));
  }

  /** Returns the response to a request that is not gRPC as this server speaks it, or null. */
  static @Nullable Http2Headers findRefusal(Http2Headers request) {
    long byteCount = 0;
    for (var header : request) {
      byteCount += header.getKey().length() + header.getValue().length();
    }
    if (byteCount > MAX_REQUEST_HEADER_BYTES) {
      return createTrailers(
              Status.RESOURCE_EXHAUSTED,
              "The headers exceed %d bytes.".formatted(MAX_REQUEST_HEADER_BYTES))
          .status("431");
    }
    // A browser cannot send this content type to another origin without a preflight.
    if (!GRPC_CONTENT_TYPE.matcher(request.get("content-type", "")).matches()) {
      return createTrailers(Status.INTERNAL, "HTTP/2 serves only gRPC. Use HTTP/1.1.")
          .status("415");
    }
    if (!AsciiString.contentEquals("POST", request.method())) {
      return createTrailers(Status.INTERNAL, "gRPC requires the method POST.")
          .status("405")
          .add("allow", "POST");
    }
    String encoding = request.get("grpc-encoding", "identity").toString();
    if (!encoding.equals("identity") && !encoding.equals("gzip")) {
      return createTrailers(
          Status.UNIMPLEMENTED,
          "grpc-encoding is %s, and must be gzip or identity."
              .formatted(RefusedException.abbreviateText(encoding)));
    }
    return null;
  }

  /** Returns the value of {@code grpc-timeout}, or {@link #NO_TIMEOUT}. */
  static long parseTimeoutMillis(Http2Headers headers) throws RefusedException {
    String text = headers.get("grpc-timeout", "").toString();
    if (text.isEmpty()) {
      return NO_TIMEOUT;
    }
    Integer count = Ints.tryParse(text.substring(0, text.length() - 1));
    TimeUnit unit =
        switch (text.charAt(text.length() - 1)) {
          case 'n' -> TimeUnit.NANOSECONDS;
          case 'u' -> TimeUnit.MICROSECONDS;
          case 'm' -> TimeUnit.MILLISECONDS;
          case 'S' -> TimeUnit.SECONDS;
          case 'M' -> TimeUnit.MINUTES;
          case 'H' -> TimeUnit.HOURS;
          default -> null;
        };
    if (count == null || count < 0 || unit == null) {
      throw new RefusedException(
          FailureCode.INVALID_ARGUMENT, "grpc-timeout must be a number and a unit, such as 10S.");
    }
    return unit.toMillis(count);
  }

  private static Status getStatus(FailureCode code) {
    return switch (code) {
      case LEASE_HELD, VERSION_MISMATCH, SUPERSEDED -> Status.ABORTED;
      case FENCED, GROUP_CLOSED -> Status.FAILED_PRECONDITION;
      case REQUEST_ID_CONFLICT -> Status.ALREADY_EXISTS;
      case NOT_MODIFIED -> Status.OUT_OF_RANGE;
      case NOT_FOUND -> Status.NOT_FOUND;
      case INVALID_ARGUMENT, TOO_LARGE -> Status.INVALID_ARGUMENT;
      case UNAUTHENTICATED -> Status.UNAUTHENTICATED;
      case PERMISSION_DENIED -> Status.PERMISSION_DENIED;
      case OVERLOADED -> Status.RESOURCE_EXHAUSTED;
      case UNAVAILABLE -> Status.UNAVAILABLE;
      case OUTCOME_UNKNOWN -> Status.DEADLINE_EXCEEDED;
      case DATA_CORRUPTED -> Status.DATA_LOSS;
      case FAILURE_CODE_UNSPECIFIED, UNRECOGNIZED -> Status.UNKNOWN;
    };
  }
}
