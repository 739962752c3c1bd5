package dev.wayline.client;

/**
 * A congestion window that follows the servers' signals. It can fall to one call, because a higher
 * minimum does not limit a fleet of clients. The Python library has the same rule. See
 * journal/decisions/goodput-under-overload.md.
 */
final class ConcurrencyLimit {
  static final int INITIAL_LIMIT = 256;

  /** For each reply, so the limit changes by half in a round trip. */
  private static final double STEP = 0.5;

  private double limit = INITIAL_LIMIT;

  int getLimit() {
    return (int) limit;
  }

  /**
   * Records a call that was delayed or refused for an overload.
   *
   * @param concurrency the number of open calls; a limit far above it would take long to bind
   */
  void recordCongestion(int concurrency) {
    limit = Math.max(1, Math.min(limit, concurrency + 1.0) - STEP);
  }

  /**
   * Records a call that the servers started promptly.
   *
   * @param isLimiting whether calls are waiting for the limit
   */
  void recordSuccess(boolean isLimiting) {
    if (isLimiting || limit < INITIAL_LIMIT) {
      limit += STEP;
    }
  }
}
