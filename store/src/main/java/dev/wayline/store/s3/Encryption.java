package dev.wayline.store.s3;

import static com.google.common.base.Preconditions.checkArgument;

import dev.wayline.store.http.HttpRequest.Header;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The server-side encryption that writes ask for.
 *
 * @param algorithm null for the bucket's default
 * @param kmsKeyId null for the account's default key
 */
public record Encryption(@Nullable String algorithm, @Nullable String kmsKeyId) {
  public static final Encryption BUCKET_DEFAULT = new Encryption(null, null);

  static final String KMS = "aws:kms";
  static final String HEADER = "x-amz-server-side-encryption";
  static final String BUCKET_KEY_HEADER = HEADER + "-bucket-key-enabled";

  public Encryption {
    checkArgument(
        algorithm == null || algorithm.equals("AES256") || algorithm.equals(KMS),
        "--store-encryption must be AES256 or aws:kms, not '%s'",
        algorithm);
    checkArgument(
        kmsKeyId == null || (KMS.equals(algorithm) && kmsKeyId.matches("[!-~]{1,2048}")),
        "--store-kms-key needs a key ID or ARN, and --store-encryption aws:kms");
  }

  List<Header> listHeaders() {
    List<Header> headers = new ArrayList<>();
    if (algorithm != null) {
      headers.add(new Header(HEADER, algorithm));
    }
    if (KMS.equals(algorithm)) {
      // Without a Bucket Key, each request also pays for a call to KMS.
      headers.add(new Header(BUCKET_KEY_HEADER, "true"));
    }
    if (kmsKeyId != null) {
      headers.add(new Header(HEADER + "-aws-kms-key-id", kmsKeyId));
    }
    return List.copyOf(headers);
  }
}
