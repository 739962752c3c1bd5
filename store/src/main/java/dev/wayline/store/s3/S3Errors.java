package dev.wayline.store.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.store.http.HttpResponse;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Interprets S3's error responses. */
final class S3Errors {
  private static final Pattern ERROR_CODE = Pattern.compile("<Code>([\\w.]{1,64})</Code>");
  private static final int ERROR_CODE_SEARCH_BYTES = 2048;

  private S3Errors() {}

  static boolean isNoSuchKey(HttpResponse response) {
    return response.status() == 404 && getBodyStart(response).contains("<Code>NoSuchKey</Code>");
  }

  /** The second code is MinIO's. */
  static boolean isChecksumMismatch(HttpResponse response) {
    return response.status() == 400
        && Set.of("BadDigest", "XAmzContentChecksumMismatch").contains(getErrorCode(response));
  }

  /** Quotes only the error's code, because the rest of the body may echo credentials. */
  static Failed toFailure(HttpResponse response) {
    int status = response.status();
    String reason = ("HTTP " + status + " " + getErrorCode(response)).strip();
    String bucketRegion = response.head().findHeader("x-amz-bucket-region");
    if (bucketRegion != null && status >= 300 && status <= 400) {
      reason += " (the bucket is in region " + bucketRegion + ")";
    }
    String requestId = response.head().findHeader("x-amz-request-id");
    if (requestId != null) {
      reason +=
          " (request ID "
              + requestId
              + ", host ID "
              + response.head().getHeader("x-amz-id-2", "none")
              + ")";
    }
    return new Failed(
        status != 400 && status != 403 && status != 409, reason, getFailureCause(response));
  }

  /** A 403 and most 400s are transient, because credentials and clocks get corrected. */
  private static Failed.Cause getFailureCause(HttpResponse response) {
    return switch (response.status()) {
      case 429, 503 -> Failed.Cause.THROTTLED;
      case 409 -> Failed.Cause.CONFLICT;
      case 405, 411, 413, 414, 501 -> Failed.Cause.PERMANENT;
      default -> classifyErrorCode(getErrorCode(response));
    };
  }

  /** For errors without a status of their own, such as those inside a response of status 200. */
  static Failed.Cause classifyErrorCode(String code) {
    return switch (code) {
      case "SlowDown" -> Failed.Cause.THROTTLED;
      case "EntityTooLarge", "KeyTooLongError", "MaxMessageLengthExceeded" ->
          Failed.Cause.PERMANENT;
      default -> Failed.Cause.TRANSIENT;
    };
  }

  /** Returns the code of an S3 error document, or an empty string. */
  static String getErrorCode(HttpResponse response) {
    if (response.body().isEmpty()) {
      return "";
    }
    Matcher matcher = ERROR_CODE.matcher(getBodyStart(response));
    return matcher.find() ? matcher.group(1) : "";
  }

  private static String getBodyStart(HttpResponse response) {
    return response
        .body()
        .substring(0, Math.min(response.body().size(), ERROR_CODE_SEARCH_BYTES))
        .toString(ISO_8859_1);
  }
}
