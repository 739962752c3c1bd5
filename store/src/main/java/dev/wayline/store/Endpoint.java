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
    Addressing addressing = config.addressing();
    if (!config.endpoints().isEmpty()) {
      return config.endpoints().stream()
          .map(url -> fromUrl(url, config.bucket(), addressing.usesVirtualHost()))
          .toList();
    }
    String host =
        (addressing.usesFips() ? "s3-fips." : "s3.")
            + (addressing.usesDualStack() ? "dualstack." : "")
            + config.region()
            + "."
            + PartitionMetadata.of(Region.of(config.region())).dnsSuffix();
    return List.of(
        fromUrl(
            URI.create("https://" + host),
            config.bucket(),
            StoreConfig.isDnsLabel(config.bucket())));
  }

  private static Endpoint fromUrl(URI url, String bucket, boolean usesVirtualHost) {
    boolean usesTls = url.getScheme().equals("https");
    int defaultPort = usesTls ? 443 : 80;
    int port = url.getPort() < 0 ? defaultPort : url.getPort();
    String host = usesVirtualHost ? bucket + "." + url.getHost() : url.getHost();
    String hostHeader = port == defaultPort ? host : host + ":" + port;
    String hostWithoutBrackets = host.replaceAll("[\\[\\]]", "");
    return new Endpoint(
        usesTls, hostWithoutBrackets, port, hostHeader, usesVirtualHost ? "" : "/" + bucket);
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
