package dev.wayline.store;

import io.netty.handler.codec.http.HttpHeaders;
import java.util.ArrayList;
import java.util.List;

/** Finds costly bucket settings in the response to a write, which needs no further permission. */
final class BucketSettings {
  private BucketSettings() {}

  static List<String> listWarnings(HttpHeaders writeResponse) {
    List<String> warnings = new ArrayList<>();
    // A bucket whose versioning is suspended answers with the ID "null".
    if (!writeResponse.get("x-amz-version-id", "null").equals("null")) {
      warnings.add(
          "Versioning is enabled, and a busy root makes 54,000 versions an hour. Suspend it, or expire noncurrent versions.");
    }
    if (writeResponse.get(Encryption.HEADER, "").startsWith(Encryption.KMS)
        && !writeResponse.contains(Encryption.BUCKET_KEY_HEADER, "true", true)) {
      warnings.add(
          "Objects are encrypted with KMS and no Bucket Key, so each request also pays for a KMS call. Enable Bucket Keys.");
    }
    return warnings;
  }
}
