package dev.wayline.simulator.model;

import com.google.errorprone.annotations.Immutable;
import java.util.Arrays;
import java.util.Locale;
import java.util.random.RandomGenerator;

/** The latency, stream rate and rate limits of a healthy store. A rate of 0 is unlimited. */
public enum Profile {
  INSTANT(Latency.NONE, Latency.NONE, Latency.NONE, 0, new RateLimits(1, 0, 0), TagKind.MD5),
  S3_STANDARD(
      new Latency(60, 120),
      new Latency(27, 115),
      new Latency(80, 160),
      90,
      new RateLimits(16, 3_500, 5_500),
      TagKind.MD5),
  /** A bucket that S3 has not partitioned yet. */
  S3_NEW_BUCKET(S3_STANDARD, new RateLimits(1, 3_500, 5_500)),
  S3_EXPRESS(
      new Latency(10, 35),
      new Latency(3, 10),
      new Latency(25, 50),
      100,
      new RateLimits(1, 100_000, 200_000),
      TagKind.OPAQUE);

  final Latency writeLatency;
  final Latency readLatency;
  final Latency listLatency;
  final RateLimits rateLimits;
  private final int streamMegabytesPerSecond;
  private final TagKind tagKind;

  Profile(Profile base, RateLimits rateLimits) {
    this(
        base.writeLatency,
        base.readLatency,
        base.listLatency,
        base.streamMegabytesPerSecond,
        rateLimits,
        base.tagKind);
  }

  Profile(
      Latency writeLatency,
      Latency readLatency,
      Latency listLatency,
      int streamMegabytesPerSecond,
      RateLimits rateLimits,
      TagKind tagKind) {
    this.writeLatency = writeLatency;
    this.readLatency = readLatency;
    this.listLatency = listLatency;
    this.streamMegabytesPerSecond = streamMegabytesPerSecond;
    this.rateLimits = rateLimits;
    this.tagKind = tagKind;
  }

  /** Returns the profile with a name such as {@code s3-standard}. */
  public static Profile parse(String name) {
    for (Profile profile : values()) {
      if (profile.toString().equals(name)) {
        return profile;
      }
    }
    throw new IllegalArgumentException(
        "unknown store profile '%s'; expected one of %s"
            .formatted(name, Arrays.toString(values())));
  }

  public TagKind getTagKind() {
    return tagKind;
  }

  long getTransferMicros(int byteCount) {
    return streamMegabytesPerSecond == 0 ? 0 : byteCount / streamMegabytesPerSecond;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** The request rates that each partition admits. */
  @Immutable
  record RateLimits(int partitionCount, int writesPerSecond, int readsPerSecond) {
    /** Returns one process's limits. Only a single partition spans processes. */
    RateLimits divideAmong(int processCount) {
      return partitionCount > 1
          ? this
          : new RateLimits(1, writesPerSecond / processCount, readsPerSecond / processCount);
    }
  }

  /** A log-normal distribution. */
  @Immutable
  record Latency(double medianMillis, double p99Millis) {
    static final Latency NONE = new Latency(0, 0);
    private static final double STANDARD_NORMAL_P99 = 2.3263478740408408;

    long drawMicros(RandomGenerator random) {
      if (medianMillis == 0) {
        return 0;
      }
      // StrictMath gives a seed the same result on every platform.
      double exponent = random.nextGaussian() / STANDARD_NORMAL_P99;
      return (long) (1000 * medianMillis * StrictMath.pow(p99Millis / medianMillis, exponent));
    }
  }
}
