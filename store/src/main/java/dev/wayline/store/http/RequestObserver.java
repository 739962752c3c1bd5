package dev.wayline.store.http;

/** Is told of the end of each request, on its store's event loop. */
@FunctionalInterface
public interface RequestObserver {
  /** The {@code status} of a request that timed out, or whose connection failed. */
  int NO_RESPONSE = 0;

  RequestObserver NONE = (_, _, _) -> {};

  void onRequestEnded(String method, int status, long durationNanos);
}
