package dev.wayline.core.runtime;

import dev.wayline.core.proto.Format;

/**
 * The lower bounds of new tokens, versions and sequence numbers. Each generation of a bucket has
 * 2^40 numbers, within which the time orders histories that a rollback or a restore has separated.
 * See journal/decisions/time-floor.md.
 */
public final class NumberFloors {
  private static final int GENERATION_SHIFT = 40;

  /** In April 2022. Release 0.4.0 counts {@code number_offset} from here too. */
  private static final long ORIGIN_WALL_MILLIS = 3L << 39;

  /** In September 2039. From here on the offset rises at half the rate, so that it lasts longer. */
  private static final long HALF_RATE_OFFSET = 1L << 39;

  /** In 2065. No clock can take the last 2^37 numbers of a generation. */
  private static final long MAX_OFFSET = 7L << 37;

  /** 1 January 2027. */
  private static final long GENERATION_ORIGIN_WALL_MILLIS = 1_798_761_600_000L;

  private static final long GENERATION_MILLIS = 86_400_000;

  /** In 2046. No clock can take the last 1,024 generations. */
  private static final int MAX_TIME_GENERATION = 7167;

  private NumberFloors() {}

  /** Returns a number above all that were issued before the last recovery or restore. */
  public static long getRecoveryFloor(Format format) {
    return getGenerationStart(format) + format.getNumberOffset();
  }

  /** Returns a number that is also above those of lost writes from before {@code wallMillis}. */
  public static long computeTimeFloor(Format format, long wallMillis) {
    return Math.max(
        getRecoveryFloor(format), getGenerationStart(format) + computeOffset(wallMillis));
  }

  /** Returns the position of {@code wallMillis} in a generation, or 0 if that time is invalid. */
  public static long computeOffset(long wallMillis) {
    long elapsedMillis = Math.max(wallMillis, ORIGIN_WALL_MILLIS) - ORIGIN_WALL_MILLIS;
    long offset = elapsedMillis - Math.max(0, elapsedMillis - HALF_RATE_OFFSET) / 2;
    return offset <= MAX_OFFSET ? offset : 0;
  }

  /**
   * Returns the lowest generation of a restore or a recovery at {@code wallMillis}, or 0 if that
   * time is invalid. It orders the copies of a bucket that know nothing of each other.
   */
  public static int computeMinGeneration(long wallMillis) {
    long dayCount =
        (Math.max(wallMillis, GENERATION_ORIGIN_WALL_MILLIS) - GENERATION_ORIGIN_WALL_MILLIS)
            / GENERATION_MILLIS;
    return dayCount <= MAX_TIME_GENERATION ? (int) dayCount : 0;
  }

  public static long getGenerationStart(int generation) {
    return (long) generation << GENERATION_SHIFT;
  }

  /** Returns the generation that has issued {@code number}. */
  public static int getGeneration(long number) {
    return (int) (number >>> GENERATION_SHIFT);
  }

  private static long getGenerationStart(Format format) {
    return getGenerationStart(format.getGeneration());
  }
}
