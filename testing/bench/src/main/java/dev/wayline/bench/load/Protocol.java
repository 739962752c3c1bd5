package dev.wayline.bench.load;

import java.util.Locale;

/** The interface that a trial's calls use. The preload and the audit always use gRPC. */
public enum Protocol {
  GRPC,
  HTTP;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
