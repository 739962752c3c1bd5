package dev.wayline.store;

/** Is told of the end of each S3 request, on its store's event loop. */
@FunctionalInterface
public interface RequestObserver {
  /** The {@code status} of a request that timed out, or whose connection failed. */
  int NO_RESPONSE = 0;

  void onRequestEnded(String method, int status, long durationNanos);
}
