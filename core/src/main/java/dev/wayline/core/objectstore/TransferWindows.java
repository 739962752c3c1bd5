package dev.wayline.core.objectstore;

import java.util.HashMap;
import java.util.Map;

/**
 * A server's {@link TransferWindow} for each endpoint and direction. All loops share them, as they
 * share the link. Thread-safe.
 */
public final class TransferWindows {
  private final Map<Link, TransferWindow> windowsByLink = new HashMap<>();

  private record Link(int endpointIndex, boolean isWrite) {}

  synchronized TransferWindow getWindow(int endpointIndex, boolean isWrite) {
    return windowsByLink.computeIfAbsent(
        new Link(endpointIndex, isWrite), _ -> new TransferWindow());
  }
}
