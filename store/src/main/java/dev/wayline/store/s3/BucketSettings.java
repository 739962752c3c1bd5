package dev.wayline.store.s3;

import dev.wayline.store.http.ResponseHead;
import java.util.ArrayList;
import java.util.List;

/** Finds costly bucket settings in the response to a write, which needs no further permission. */
public final class BucketSettings {
  private BucketSettings() {}

  public static List<String> listWarnings(ResponseHead writeResponse) {
    List<String> warnings = new ArrayList<>();
    if (writeResponse.getHeader(Encryption.HEADER, "").startsWith(Encryption.KMS)
        && !writeResponse.getHeader(Encryption.BUCKET_KEY_HEADER, "").equalsIgnoreCase("true")) {
      warnings.add(
          "Objects are encrypted with KMS and no Bucket Key, so each request also pays for a KMS call. Enable Bucket Keys.");
    }
    return warnings;
  }
}
