package dev.wayline.store.http;

import com.google.protobuf.ByteString;

/** A complete HTTP response. */
public record HttpResponse(ResponseHead head, ByteString body) {
  public int status() {
    return head.getStatus();
  }

  /** Returns the ETag without quotation marks, or an empty string. */
  public String getTag() {
    String tag = head.getHeader("etag", "");
    boolean isQuoted = tag.length() >= 2 && tag.startsWith("\"") && tag.endsWith("\"");
    return isQuoted ? tag.substring(1, tag.length() - 1) : tag;
  }
}
