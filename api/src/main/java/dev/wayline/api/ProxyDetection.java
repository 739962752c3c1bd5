package dev.wayline.api;

import io.grpc.Metadata;

/**
 * Shows a gRPC client that no HTTP/2 proxy, which could repeat a request, precedes its server. A
 * proxy sends SETTINGS of its own, while a TCP load balancer passes on the client's.
 */
public final class ProxyDetection {
  /** The client's SETTINGS_MAX_HEADER_LIST_SIZE: near gRPC's default, and unlikely in a proxy. */
  public static final int MAX_HEADER_LIST_BYTES = 8219;

  /** The response header with which a server confirms that it has received that setting. */
  public static final Metadata.Key<String> DIRECT_HEADER =
      Metadata.Key.of("wayline-direct", Metadata.ASCII_STRING_MARSHALLER);

  private ProxyDetection() {}
}
