package dev.wayline.store;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * An unsigned request.
 *
 * @param encodedKey the percent-encoded object key; empty for a request on the bucket
 * @param query percent-encoded {@code name=value} pairs, sorted by name; may be empty
 * @param nameCount the most objects that a bulk request deletes or lists; otherwise 0
 */
record S3Request(
    String method,
    String encodedKey,
    String query,
    List<Header> headers,
    ByteString body,
    int nameCount) {
  /** A header whose {@code name} is in lower case. */
  record Header(String name, String value) {}
}
