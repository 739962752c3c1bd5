package dev.wayline.store;

import java.util.Set;

/** The result of a {@link StoreProbe}. */
public sealed interface ProbeResult {
  /**
   * Every check of the conditional writes passed.
   *
   * @param hasMd5Tags whether every tag was the lower-case hexadecimal MD5 of its body
   */
  record Safe(boolean hasMd5Tags, Set<StoreRisk> risks) implements ProbeResult {
    Safe(boolean hasMd5Tags) {
      this(hasMd5Tags, Set.of());
    }
  }

  /** The store gave answers that no correct store can give. It must not be used. */
  record Unsafe(String reason) implements ProbeResult {}

  /** Too few requests were answered to judge the store. A later probe may succeed. */
  record Unreachable(String reason) implements ProbeResult {}
}
