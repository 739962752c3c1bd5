package dev.wayline.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import dev.wayline.core.port.ObjectStore.Failed;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A complete HTTP response. */
record S3Response(ResponseHead head, ByteString body) {
  private static final Pattern ERROR_CODE = Pattern.compile("<Code>([\\w.]{1,64})</Code>");
  private static final int ERROR_CODE_SEARCH_BYTES = 2048;

  int status() {
    return head.getStatus();
  }

  /** Returns the ETag without quotation marks, or an empty string. */
  String getTag() {
    String tag = head.getHeader("etag", "");
    boolean isQuoted = tag.length() >= 2 && tag.startsWith("\"") && tag.endsWith("\"");
    return isQuoted ? tag.substring(1, tag.length() - 1) : tag;
  }

  /** A 404 alone is not enough: it may be about the bucket, or come from a proxy. */
  boolean isNoSuchKey() {
    return status() == 404 && getBodyStart().contains("<Code>NoSuchKey</Code>");
  }

  /** The second code is MinIO's. */
  boolean isChecksumMismatch() {
    return status() == 400
        && Set.of("BadDigest", "XAmzContentChecksumMismatch").contains(getErrorCode());
  }

  /** Quotes only the error's code, because the rest of the body may echo credentials. */
  Failed toFailure() {
    int status = status();
    String reason = ("HTTP " + status + " " + getErrorCode()).strip();
    String bucketRegion = head.findHeader("x-amz-bucket-region");
    if (bucketRegion != null && status >= 300 && status <= 400) {
      reason += " (the bucket is in region " + bucketRegion + ")";
    }
    String requestId = head.findHeader("x-amz-request-id");
    if (requestId != null) {
      reason +=
          " (request ID " + requestId + ", host ID " + head.getHeader("x-amz-id-2", "none") + ")";
    }
    return new Failed(status != 400 && status != 403 && status != 409, reason, getFailureCause());
  }

  /** A 403 and most 400s are transient, because credentials and clocks get corrected. */
  private Failed.Cause getFailureCause() {
    return switch (status()) {
      case 429, 503 -> Failed.Cause.THROTTLED;
      case 409 -> Failed.Cause.CONFLICT;
      case 405, 411, 413, 414, 501 -> Failed.Cause.PERMANENT;
      default -> classifyErrorCode(getErrorCode());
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
  String getErrorCode() {
    if (body.isEmpty()) {
      return "";
    }
    Matcher matcher = ERROR_CODE.matcher(getBodyStart());
    return matcher.find() ? matcher.group(1) : "";
  }

  private String getBodyStart() {
    return body.substring(0, Math.min(body.size(), ERROR_CODE_SEARCH_BYTES)).toString(ISO_8859_1);
  }
}
