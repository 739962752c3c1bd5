package dev.wayline.store;

import com.google.protobuf.ByteString;
import dev.wayline.core.port.ObjectStore;
import java.util.List;

/**
 * An unsigned request.
 *
 * @param encodedKey the percent-encoded object key; empty for a request on the bucket
 * @param query percent-encoded {@code name=value} pairs, sorted by name; may be empty
 * @param nameCount the most objects that a bulk request deletes or lists; otherwise 0
 * @param rangeBytes the length of the requested range; otherwise 0
 */
record S3Request(
    String method,
    String encodedKey,
    String query,
    List<Header> headers,
    ByteString body,
    int nameCount,
    int rangeBytes) {
  S3Request(
      String method,
      String encodedKey,
      String query,
      List<Header> headers,
      ByteString body,
      int nameCount) {
    this(method, encodedKey, query, headers, body, nameCount, 0);
  }

  /** Release 0.1.0 wrote segments above the limit, which a range of that length can read. */
  int getMaxResponseBytes() {
    return Math.max(rangeBytes, ObjectStore.MAX_OBJECT_BYTES);
  }

  /** A header whose {@code name} is in lower case. */
  record Header(String name, String value) {}
}
