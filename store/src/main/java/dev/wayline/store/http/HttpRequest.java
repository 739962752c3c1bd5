package dev.wayline.store.http;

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
public record HttpRequest(
    String method,
    String encodedKey,
    String query,
    List<Header> headers,
    ByteString body,
    int nameCount,
    int rangeBytes) {
  public HttpRequest(
      String method,
      String encodedKey,
      String query,
      List<Header> headers,
      ByteString body,
      int nameCount) {
    this(method, encodedKey, query, headers, body, nameCount, 0);
  }

  /** Creates a request on the bucket or an object that has no body. */
  public static HttpRequest createGet(String encodedKey, String query, int nameCount) {
    return new HttpRequest("GET", encodedKey, query, List.of(), ByteString.EMPTY, nameCount);
  }

  /** Release 0.1.0 wrote segments above the limit, which a range of that length can read. */
  int getMaxResponseBytes() {
    return Math.max(rangeBytes, ObjectStore.MAX_OBJECT_BYTES);
  }

  /** A header whose {@code name} is in lower case. */
  public record Header(String name, String value) {}
}
