package dev.wayline.store;

import java.net.URI;
import java.util.List;
import software.amazon.awssdk.regions.PartitionMetadata;
import software.amazon.awssdk.regions.Region;

/**
 * How to address a bucket on one server.
 *
 * @param bucketPath {@code /bucket} in path style, and empty in virtual-host style
 */
record Endpoint(boolean usesTls, String host, int port, String hostHeader, String bucketPath) {
  /** As an encoded key, this addresses the server, and not an object. */
  static final String MINIO_HEALTH_PATH = "/minio/health/cluster";

  static List<Endpoint> listEndpoints(StoreConfig config) {
    String bucketPath = "/" + config.bucket();
    if (!config.endpoints().isEmpty()) {
      return config.endpoints().stream().map(url -> fromUrl(url, bucketPath)).toList();
    }
    String dnsSuffix = PartitionMetadata.of(Region.of(config.region())).dnsSuffix();
    String host = "s3." + config.region() + "." + dnsSuffix;
    // Amazon's wildcard certificate covers one DNS label, so a name with dots needs path style.
    return List.of(
        config.bucket().matches("[a-z0-9-]{2,62}[a-z0-9]")
            ? fromUrl(URI.create("https://" + config.bucket() + "." + host), "")
            : fromUrl(URI.create("https://" + host), bucketPath));
  }

  private static Endpoint fromUrl(URI url, String bucketPath) {
    boolean usesTls = url.getScheme().equals("https");
    int defaultPort = usesTls ? 443 : 80;
    int port = url.getPort() < 0 ? defaultPort : url.getPort();
    String hostHeader = port == defaultPort ? url.getHost() : url.getHost() + ":" + port;
    String hostWithoutBrackets = url.getHost().replaceAll("[\\[\\]]", "");
    return new Endpoint(usesTls, hostWithoutBrackets, port, hostHeader, bucketPath);
  }

  /** Returns the path of an object, or of the bucket when {@code encodedKey} is empty. */
  String getPath(String encodedKey) {
    if (encodedKey.equals(MINIO_HEALTH_PATH)) {
      return encodedKey;
    }
    return encodedKey.isEmpty() && !bucketPath.isEmpty()
        ? bucketPath
        : bucketPath + "/" + encodedKey;
  }
}
