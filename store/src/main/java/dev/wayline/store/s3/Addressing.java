package dev.wayline.store.s3;

import dev.wayline.store.http.Endpoint;
import java.net.URI;
import java.util.List;
import software.amazon.awssdk.regions.PartitionMetadata;
import software.amazon.awssdk.regions.Region;

/**
 * Which host name serves a bucket.
 *
 * @param usesFips selects Amazon S3's FIPS endpoint
 * @param usesDualStack selects Amazon S3's endpoint for IPv4 and IPv6
 * @param usesVirtualHost puts the bucket's name before the host name of a custom endpoint
 */
public record Addressing(boolean usesFips, boolean usesDualStack, boolean usesVirtualHost) {
  public static final Addressing DEFAULT = new Addressing(false, false, false);

  /** A wildcard certificate covers one DNS label, so any other bucket name needs path style. */
  public static boolean isDnsLabel(String bucket) {
    return bucket.matches("[a-z0-9][a-z0-9-]{1,61}[a-z0-9]");
  }

  /** Returns the bucket's endpoint at each of {@code urls}, or without any at Amazon S3. */
  public List<Endpoint> listEndpoints(String bucket, String region, List<URI> urls) {
    boolean isDirectory = DirectoryBuckets.isDirectoryBucket(bucket);
    if (!urls.isEmpty()) {
      return urls.stream()
          .map(url -> Endpoint.fromUrl(url, bucket, usesVirtualHost || isDirectory))
          .toList();
    }
    String host =
        (isDirectory ? "s3express" : "s3")
            + (usesFips ? "-fips" : "")
            + (isDirectory ? "-" + DirectoryBuckets.parseZone(bucket) : "")
            + (usesDualStack ? ".dualstack." : ".")
            + region
            + "."
            + PartitionMetadata.of(Region.of(region)).dnsSuffix();
    return List.of(Endpoint.fromUrl(URI.create("https://" + host), bucket, isDnsLabel(bucket)));
  }
}
