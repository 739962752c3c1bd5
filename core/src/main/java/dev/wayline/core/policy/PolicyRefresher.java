package dev.wayline.core.policy;

import dev.wayline.core.port.Loop;
import dev.wayline.core.proto.KeyPolicies;
import dev.wayline.core.runtime.CommandSender;
import org.jspecify.annotations.Nullable;

/**
 * Gives one loop policies that are recent enough to drop or hide versions by. A long poll cannot
 * prove that nothing has changed, so the policies are confirmed again while they are in use.
 */
public final class PolicyRefresher {
  /** A change that raises a {@code history_count} is acknowledged only after this time. */
  static final long VALIDITY_MILLIS = 3000;

  private static final long REFRESH_MILLIS = 1000;

  private final PolicyCache cache;
  private final CommandSender sender;
  private long nextRefreshMillis = Long.MIN_VALUE;

  public PolicyRefresher(PolicyCache cache, CommandSender sender) {
    this.cache = cache;
    this.sender = sender;
  }

  /** Returns policies with every acknowledged raise, or null while they are being confirmed. */
  public @Nullable KeyPolicies getValidPolicies(Loop loop) {
    long nowMillis = loop.getMonotonicMillis();
    if (nowMillis >= nextRefreshMillis && !cache.hasReadingAfter(nowMillis - REFRESH_MILLIS)) {
      nextRefreshMillis = nowMillis + REFRESH_MILLIS;
      cache.refreshPolicies(loop, sender, _ -> {});
    }
    return cache.hasReadingAfter(nowMillis - VALIDITY_MILLIS) ? cache.getPolicies() : null;
  }
}
