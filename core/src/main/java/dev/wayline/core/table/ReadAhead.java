package dev.wayline.core.table;

/**
 * Sizes the reads of a scan that continues over many pages. It reads ahead by about as much as it
 * has scanned in the last second, so a fast scan rarely waits, and many slow ones do not evict each
 * other's blocks.
 */
public final class ReadAhead {
  private static final double DECAY_MILLIS = 1000;

  private double recentBytes;
  private long lastPageMillis;

  /** Records a page of {@code pageBytes}, and returns the read-ahead of all layers together. */
  public int recordPage(int pageBytes, long nowMillis) {
    recentBytes *= Math.clamp(1 - (nowMillis - lastPageMillis) / DECAY_MILLIS, 0, 1);
    recentBytes += pageBytes;
    lastPageMillis = nowMillis;
    return (int) recentBytes;
  }
}
