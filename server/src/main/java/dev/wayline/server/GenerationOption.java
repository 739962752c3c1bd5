package dev.wayline.server;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import dev.wayline.core.node.BucketRecovery;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flag of the commands that raise a bucket's generation. */
final class GenerationOption {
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
