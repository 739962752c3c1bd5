package dev.wayline.simulator.http;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.wayline.simulator.http.S3Exception.createNotImplemented;

import com.google.common.primitives.Longs;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The documented protocol of S3 Express One Zone, which applies to a bucket whose name ends with
 * {@code --x-s3}. A session's token holds its caller and its expiry, so it outlives a restart.
 */
final class DirectoryBuckets {
  static final String SUFFIX = "--x-s3";

  private static final Duration SESSION_LIFETIME = Duration.ofMinutes(5);

  private DirectoryBuckets() {}

  /**
   * Returns the response if {@code request} is CreateSession, or else null. Throws if it breaks the
   * protocol.
   */
  static @Nullable FullHttpResponse applyProtocol(S3Request request, long wallMillis) {
    HttpHeaders headers = request.http.headers();
    if (!request.isVirtualHosted) {
      throw new S3Exception(
          400, "InvalidRequest", "a directory bucket takes no path-style request");
    }
    if (!headers.get(HttpHeaderNames.AUTHORIZATION, "").contains("/s3express/aws4_request")) {
      throw new S3Exception(
          400, "AuthorizationHeaderMalformed", "the credential's service must be s3express");
    }
    if (request.isSessionCreation()) {
      Instant expiry = Instant.ofEpochMilli(wallMillis).plus(SESSION_LIFETIME);
      // With the caller's ID, faults for one caller also apply to its sessions.
      return S3Responses.encodeSession(
          request.getCaller(), formatTokenPrefix(request) + expiry.toEpochMilli(), expiry);
    }
    checkToken(request, wallMillis);
    if (request.http.method().equals(HttpMethod.PUT)
        && headers.contains(HttpHeaderNames.CONTENT_MD5)) {
      throw createNotImplemented("Content-MD5 on a directory bucket");
    }
    if (!request.getParameter("start-after", "").isEmpty()) {
      throw createNotImplemented("start-after on a directory bucket");
    }
    String prefix = request.getParameter("prefix", "");
    checkArgument(
        prefix.isEmpty() || prefix.endsWith("/"), "prefix '%s' does not end with a slash", prefix);
    return null;
  }

  private static void checkToken(S3Request request, long wallMillis) {
    HttpHeaders headers = request.http.headers();
    String token = headers.get("x-amz-s3session-token", "");
    String prefix = formatTokenPrefix(request);
    Long expiryMillis =
        token.startsWith(prefix) ? Longs.tryParse(token.substring(prefix.length())) : null;
    if (expiryMillis == null || headers.contains("x-amz-security-token")) {
      throw new S3Exception(
          403,
          "AccessDenied",
          "the request needs a session of this bucket, in x-amz-s3session-token only");
    }
    if (wallMillis >= expiryMillis) {
      throw new S3Exception(400, "ExpiredToken", "the session has expired");
    }
  }

  private static String formatTokenPrefix(S3Request request) {
    return request.getBucket() + "/" + request.getCaller() + "/";
  }
}
