package dev.wayline.server;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import dev.wayline.core.node.BucketRecovery;
import dev.wayline.core.runtime.NumberFloors;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flag of the commands that raise a bucket's generation. */
final class GenerationOption {
  /** Lets a command run at midnight. */
  private static final long MAX_SKEW_MILLIS = 60_000;

  @Option(
      names = "--min-generation",
      paramLabel = "N",
      description =
          "For a copy that predates a recent recovery or restore: a number above the generation that it printed.")
  private @Nullable Integer minGeneration;

  /** Returns 0 if the flag is absent. */
  int getMinGeneration() {
    return requireNonNullElse(minGeneration, 0);
  }

  /** A generation follows the date, and no later clock corrects one that is too low or too high. */
  void checkClocks(long wallMillis, long storeMillis) throws UnusableBucketException {
    if (minGeneration == null
        && storeMillis != 0
        && Math.abs(wallMillis - storeMillis) > MAX_SKEW_MILLIS
        && NumberFloors.computeMinGeneration(wallMillis)
            != NumberFloors.computeMinGeneration(storeMillis)) {
      throw new UnusableBucketException(
          "This machine's clock shows %s, and the store's %s. Correct the wrong clock, or pass --min-generation with a number above every earlier generation"
              .formatted(Instant.ofEpochMilli(wallMillis), Instant.ofEpochMilli(storeMillis)));
    }
  }

  /** Throws {@link IllegalArgumentException} if the flag is invalid. */
  void validateFlag() {
    checkArgument(
        minGeneration == null
            || (minGeneration >= 1 && minGeneration <= BucketRecovery.MAX_GENERATION),
        "--min-generation must be 1 to %s, not %s.",
        BucketRecovery.MAX_GENERATION,
        minGeneration);
  }
}
