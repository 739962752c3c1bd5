package dev.wayline.store.http;

import java.net.URI;

/**
 * How to address a bucket on one server.
 *
 * @param bucketPath the path before an object's key; empty if the host name alone selects the
 *     bucket
 */
public record Endpoint(
    boolean usesTls, String host, int port, String hostHeader, String bucketPath) {
  /** As an encoded key, this addresses the server, and not an object. */
  public static final String MINIO_HEALTH_PATH = "/minio/health/cluster";

  public static Endpoint fromUrl(URI url, String bucket, boolean usesVirtualHost) {
    boolean usesTls = url.getScheme().equals("https");
    int defaultPort = usesTls ? 443 : 80;
    int port = url.getPort() < 0 ? defaultPort : url.getPort();
    String host = usesVirtualHost ? bucket + "." + url.getHost() : url.getHost();
    String hostHeader = port == defaultPort ? host : host + ":" + port;
    String hostWithoutBrackets = host.replaceAll("[\\[\\]]", "");
    return new Endpoint(
        usesTls, hostWithoutBrackets, port, hostHeader, usesVirtualHost ? "" : "/" + bucket);
  }

  public Endpoint appendPath(String segment) {
    return new Endpoint(usesTls, host, port, hostHeader, bucketPath + "/" + segment);
  }

  /** Returns the path of an object, or of the bucket when {@code encodedKey} is empty. */
  public String getPath(String encodedKey) {
    if (encodedKey.equals(MINIO_HEALTH_PATH)) {
      return encodedKey;
    }
    return encodedKey.isEmpty() && !bucketPath.isEmpty()
        ? bucketPath
        : bucketPath + "/" + encodedKey;
  }
}
