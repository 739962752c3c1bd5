package dev.wayline.core.expiry;

/**
 * How far some event loops have got with their input.
 *
 * @param processedMillis each loop has read its sockets and run its queued tasks up to this time
 * @param lagMillis how long a task or a new connection waits for the slowest loop
 */
public record InputProgress(long processedMillis, long lagMillis) {
  /** The progress of no loop, which delays nothing. */
  public static final InputProgress UNLIMITED = new InputProgress(Long.MAX_VALUE, 0);

  /**
   * A renewal that has been read waits in two more task queues. Before it was sent, its holder may
   * have awaited the previous reply, which passed three.
   */
  private static final int HOP_COUNT = 5;

  /** Returns the progress of the loops of both. */
  public InputProgress combineWith(InputProgress other) {
    return new InputProgress(
        Math.min(processedMillis, other.processedMillis), Math.max(lagMillis, other.lagMillis));
  }

  /** Returns the time that a renewal can spend between loops. */
  long getTransitMillis() {
    return HOP_COUNT * lagMillis;
  }
}
