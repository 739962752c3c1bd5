package dev.wayline.client;

/**
 * Measures the open calls for which a client opens further connections. Two workers have three open
 * calls whenever a renewal overlaps theirs. Slow servers make that frequent, and a handshake costs
 * them as much as 20 calls, so only a lasting or a large excess counts. Confined to the event loop.
 * See journal/decisions/lasting-concurrency.md.
 */
final class ConcurrencyMeter {
  /** A client with one worker has at most a call and a renewal open. */
  static final int MIN_BUSY_CALL_COUNT = 3;

  /** Each tick adds its calls from the third on to the score, or subtracts 1 if it has none. */
  private static final int MIN_BUSY_SCORE = 4;

  private int tickPeakCount;
  private int peakCount;
  private int score;

  void recordOpenCalls(int openCallCount) {
    tickPeakCount = Math.max(tickPeakCount, openCallCount);
  }

  /** The next tick begins with {@code openCallCount} calls. */
  void endTick(int openCallCount) {
    int excessCount = tickPeakCount - (MIN_BUSY_CALL_COUNT - 1);
    score =
        excessCount > 0
            ? Math.min(score + excessCount, 2 * MIN_BUSY_SCORE)
            : Math.max(score - 1, 0);
    boolean isBriefExcess = excessCount > 0 && score < MIN_BUSY_SCORE;
    peakCount = Math.max(peakCount, isBriefExcess ? MIN_BUSY_CALL_COUNT - 1 : tickPeakCount);
    tickPeakCount = openCallCount;
  }

  /** Returns the peak of the ticks that have ended since {@link #resetPeak}. */
  int getPeakCount() {
    return peakCount;
  }

  void resetPeak() {
    peakCount = 0;
  }
}
