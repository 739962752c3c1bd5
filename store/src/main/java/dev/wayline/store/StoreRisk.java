package dev.wayline.store;

import dev.wayline.store.http.BucketSettings;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import picocli.CommandLine.Option;

/**
 * A property of a store that passes the probe's trials, and still loses data or fails in time. See
 * journal/decisions/refusing-risky-stores.md.
 */
public enum StoreRisk {
  UNSYNCED(
      "the store is MinIO, SeaweedFS or Azurite, which by default acknowledges a write before it is on disk, so a"
          + " power loss can lose acknowledged data",
      "for MinIO mount its drive with the option dirsync, and for SeaweedFS use release 4.49 or later with an fsync rule"
          + " for the bucket; no S3 client can see either, so then pass --allow-unsynced-store"),
  VERSIONED(
      "the bucket has versioning enabled (or, on Azure, soft deletion of blobs), and a busy root makes 54,000"
          + " versions an hour, which are kept for at least a day",
      "suspend versioning and soft deletion, or pass --allow-versioning");

  /** The picocli mixin with the flags that accept a risk. */
  public static final class Options {
    // Without fallbackValue, picocli would negate a default of true from the environment.
    @Option(
        names = "--allow-unsynced-store",
        arity = "0..1",
        fallbackValue = "true",
        paramLabel = "BOOLEAN",
        defaultValue = "${env:WAYLINE_ALLOW_UNSYNCED_STORE:-false}",
        description = "Accept a store that by default loses acknowledged writes in a power loss.")
    private boolean allowsUnsynced;

    @Option(
        names = "--allow-versioning",
        arity = "0..1",
        fallbackValue = "true",
        paramLabel = "BOOLEAN",
        defaultValue = "${env:WAYLINE_ALLOW_VERSIONING:-false}",
        description = "Accept a bucket that keeps a version of each commit.")
    private boolean allowsVersioning;

    public List<String> listFlags() {
      return List.of(
          "--allow-unsynced-store=" + allowsUnsynced, "--allow-versioning=" + allowsVersioning);
    }

    /** Returns the reason for a refusal, unless the flags accept each of {@code risks}. */
    public Optional<String> findRefusal(Set<StoreRisk> risks) {
      String reason =
          risks.stream()
              .filter(
                  risk ->
                      switch (risk) {
                        case UNSYNCED -> !allowsUnsynced;
                        case VERSIONED -> !allowsVersioning;
                      })
              .sorted()
              .map(risk -> risk.description + "; " + risk.remedy)
              .collect(Collectors.joining(". Also, "));
      return reason.isEmpty() ? Optional.empty() : Optional.of(reason);
    }
  }

  private final String description;
  private final String remedy;

  StoreRisk(String description, String remedy) {
    this.description = description;
    this.remedy = remedy;
  }

  public String getDescription() {
    return description;
  }

  static Set<StoreRisk> findRisks(BucketSettings settings) {
    Set<StoreRisk> risks = EnumSet.noneOf(StoreRisk.class);
    if (settings.isUnsynced()) {
      risks.add(UNSYNCED);
    }
    if (settings.keepsVersions()) {
      risks.add(VERSIONED);
    }
    return risks;
  }
}
