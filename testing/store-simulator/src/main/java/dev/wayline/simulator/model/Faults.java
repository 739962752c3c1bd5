package dev.wayline.simulator.model;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.function.Consumer;

/**
 * An immutable set of faults. Derive one from {@link #NONE}. The fields, in snake case, are the
 * JSON form.
 */
public final class Faults implements Cloneable {
  private static final long MAX_MILLIS = 365L * 24 * 3600 * 1000;

  public static final Faults NONE = new Faults();

  /** The faults of the peak workload. */
  public static final Faults TYPICAL =
      NONE.withStaleReads(0.2, 5_000)
          .withListLag(5_000)
          .withSlowRequests(0.005, 1_000)
          .withUnknownWrites(0.001)
          .withErrors(0.001);

  double staleReadFraction;
  long minReadLagMillis;
  long readLagMillis;
  boolean unboundedReadLag;
  long notFoundCacheMillis;
  long deleteLagMillis;
  long listLagMillis;
  long historyMillis;
  boolean listingsDisabled;
  double readErrorFraction;
  double readNotFoundFraction;
  double slowFraction;
  long slowMillis;
  double errorFraction;
  double unknownWriteFraction;
  long lateWriteMillis = 30_000;
  double repeatedWriteFraction;
  double damagedReadFraction;
  boolean ignoresChecksums;
  double conflictFraction;
  double throttleFraction;
  boolean outage;
  boolean unresponsive;
  long clockOffsetMillis;

  private Faults() {}

  /** A {@code fraction} of reads answer as of a random time in the last {@code lagMillis}. */
  public Faults withStaleReads(double fraction, long lagMillis) {
    return copyWith(
        copy -> {
          copy.staleReadFraction = fraction;
          copy.minReadLagMillis = 0;
          copy.readLagMillis = lagMillis;
          copy.unboundedReadLag = false;
        });
  }

  /** Every read answers as of exactly {@code lagMillis} ago. */
  public Faults withFixedReadLag(long lagMillis) {
    return withStaleReads(1, lagMillis).copyWith(copy -> copy.minReadLagMillis = lagMillis);
  }

  /** A {@code fraction} of reads return any version, or 404. No version is pruned meanwhile. */
  public Faults withUnboundedReadLag(double fraction) {
    return withStaleReads(fraction, 0).copyWith(copy -> copy.unboundedReadLag = true);
  }

  /** A name that was read while it was absent keeps reading as 404 for {@code millis}. */
  public Faults withNotFoundCache(long millis) {
    return copyWith(copy -> copy.notFoundCacheMillis = millis);
  }

  /** A deleted object is still read and listed for {@code millis}, on top of any other lag. */
  public Faults withDeleteLag(long millis) {
    return copyWith(copy -> copy.deleteLagMillis = millis);
  }

  /** Every listing answers as of exactly {@code millis} ago. */
  public Faults withListLag(long millis) {
    return copyWith(copy -> copy.listLagMillis = millis);
  }

  /**
   * Keeps replaced versions for at least {@code millis}, for a lag that is set later. A read of a
   * time whose version was pruned answers 404.
   */
  public Faults withHistory(long millis) {
    return copyWith(copy -> copy.historyMillis = millis);
  }

  /** The {@code Date} header of each response is {@code millis} ahead, or behind if negative. */
  public Faults withClockOffset(long millis) {
    return copyWith(copy -> copy.clockOffsetMillis = millis);
  }

  public long getClockOffsetMillis() {
    return clockOffsetMillis;
  }

  /** Every listing is refused with 403. */
  public Faults withListingsDisabled(boolean isDisabled) {
    return copyWith(copy -> copy.listingsDisabled = isDisabled);
  }

  /** A {@code fraction} of reads fail with 500. Writes are not affected. */
  public Faults withReadErrors(double fraction) {
    return copyWith(copy -> copy.readErrorFraction = fraction);
  }

  /** A {@code fraction} of reads answer 404, whether or not the object exists. */
  public Faults withReadsNotFound(double fraction) {
    return copyWith(copy -> copy.readNotFoundFraction = fraction);
  }

  /**
   * A {@code fraction} of requests take {@code millis} longer: half before applying, half after.
   */
  public Faults withSlowRequests(double fraction, long millis) {
    return copyWith(
        copy -> {
          copy.slowFraction = fraction;
          copy.slowMillis = millis;
        });
  }

  /** A {@code fraction} of requests get 500 or a connection reset. Half of those writes apply. */
  public Faults withErrors(double fraction) {
    return copyWith(copy -> copy.errorFraction = fraction);
  }

  /**
   * A {@code fraction} of writes get no reply. Half of them apply, and half of those apply late;
   * see {@link #withLateWriteDelay}.
   */
  public Faults withUnknownWrites(double fraction) {
    return copyWith(copy -> copy.unknownWriteFraction = fraction);
  }

  /** A late write applies after a random delay of up to {@code maxMillis}; 30 s by default. */
  public Faults withLateWriteDelay(long maxMillis) {
    return copyWith(copy -> copy.lateWriteMillis = maxMillis);
  }

  /**
   * A {@code fraction} of writes run twice, as behind a gateway that lost the first reply. The
   * caller gets the second result, so a conditional write that applied is answered with 412.
   */
  public Faults withRepeatedWrites(double fraction) {
    return copyWith(copy -> copy.repeatedWriteFraction = fraction);
  }

  /** A {@code fraction} of reads have one bit flipped in transit. The stored object is intact. */
  public Faults withDamagedReads(double fraction) {
    return copyWith(copy -> copy.damagedReadFraction = fraction);
  }

  /** Only {@code Content-MD5} is verified, as by Ceph and SeaweedFS. */
  public Faults withIgnoredChecksums(boolean isIgnored) {
    return copyWith(copy -> copy.ignoresChecksums = isIgnored);
  }

  public boolean ignoresChecksums() {
    return ignoresChecksums;
  }

  /** A {@code fraction} of conditional writes are refused with 409. */
  public Faults withConflicts(double fraction) {
    return copyWith(copy -> copy.conflictFraction = fraction);
  }

  /** A {@code fraction} of requests are refused with 503 SlowDown. */
  public Faults withThrottle(double fraction) {
    return copyWith(copy -> copy.throttleFraction = fraction);
  }

  /** Every request is refused with 503 ServiceUnavailable. */
  public Faults withOutage(boolean hasOutage) {
    return copyWith(copy -> copy.outage = hasOutage);
  }

  /** No request is applied or answered. */
  public Faults withUnresponsive(boolean isUnresponsive) {
    return copyWith(copy -> copy.unresponsive = isUnresponsive);
  }

  /** Throws {@link IllegalArgumentException} if a deserialized field is out of range. */
  public void validateRanges() {
    checkFraction("stale_read_fraction", staleReadFraction);
    checkFraction("read_error_fraction", readErrorFraction);
    checkFraction("read_not_found_fraction", readNotFoundFraction);
    checkFraction("slow_fraction", slowFraction);
    checkFraction("error_fraction", errorFraction);
    checkFraction("unknown_write_fraction", unknownWriteFraction);
    checkFraction("repeated_write_fraction", repeatedWriteFraction);
    checkFraction("damaged_read_fraction", damagedReadFraction);
    checkFraction("conflict_fraction", conflictFraction);
    checkFraction("throttle_fraction", throttleFraction);
    checkMillis("read_lag_millis", readLagMillis, MAX_MILLIS);
    checkMillis("min_read_lag_millis", minReadLagMillis, readLagMillis);
    checkMillis("not_found_cache_millis", notFoundCacheMillis, MAX_MILLIS);
    checkMillis("delete_lag_millis", deleteLagMillis, MAX_MILLIS);
    checkMillis("list_lag_millis", listLagMillis, MAX_MILLIS);
    checkMillis("history_millis", historyMillis, MAX_MILLIS);
    checkMillis("slow_millis", slowMillis, MAX_MILLIS);
    checkMillis("late_write_millis", lateWriteMillis, MAX_MILLIS);
  }

  /** Returns how long after its replacement a version can still be read or listed. */
  long getRetentionMicros() {
    if (unboundedReadLag) {
      return Long.MAX_VALUE;
    }
    return 1000 * Math.max(historyMillis, Math.max(readLagMillis, listLagMillis) + deleteLagMillis);
  }

  private Faults copyWith(Consumer<Faults> change) {
    try {
      Faults copy = (Faults) clone();
      change.accept(copy);
      copy.validateRanges();
      return copy;
    } catch (CloneNotSupportedException e) {
      throw new AssertionError(e);
    }
  }

  private static void checkFraction(String field, double value) {
    checkArgument(value >= 0 && value <= 1, "%s is %s; expected 0 to 1", field, value);
  }

  private static void checkMillis(String field, long value, long max) {
    checkArgument(value >= 0 && value <= max, "%s is %s; expected 0 to %s", field, value, max);
  }
}
