package dev.wayline.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import dev.wayline.core.port.ObjectStore.Failed;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A complete HTTP response. */
record S3Response(int status, HttpHeaders headers, ByteString body) {
  private static final Pattern ERROR_CODE = Pattern.compile("<Code>([\\w.]{1,64})</Code>");
  private static final int ERROR_CODE_SEARCH_BYTES = 2048;

  /** Returns the ETag without quotation marks, or an empty string. */
  String getTag() {
    String tag = headers.get(HttpHeaderNames.ETAG, "");
    boolean isQuoted = tag.length() >= 2 && tag.startsWith("\"") && tag.endsWith("\"");
    return isQuoted ? tag.substring(1, tag.length() - 1) : tag;
  }

  /** A 404 alone is not enough: it may be about the bucket, or come from a proxy. */
  boolean isNoSuchKey() {
    return status == 404 && getErrorCode().equals("NoSuchKey");
  }

  /** Quotes only the error's code, because the rest of the body may echo credentials. */
  Failed toFailure() {
    String reason = ("HTTP " + status + " " + getErrorCode()).strip();
    String bucketRegion = headers.get("x-amz-bucket-region");
    if (bucketRegion != null && status >= 300 && status <= 400) {
      reason += " (the bucket is in region " + bucketRegion + ")";
    }
    return new Failed(status != 400 && status != 403 && status != 409, reason);
  }

  /** Returns the code of an S3 error document, or an empty string. */
  String getErrorCode() {
    ByteString start = body.substring(0, Math.min(body.size(), ERROR_CODE_SEARCH_BYTES));
    Matcher matcher = ERROR_CODE.matcher(start.toString(ISO_8859_1));
    return matcher.find() ? matcher.group(1) : "";
  }
}
