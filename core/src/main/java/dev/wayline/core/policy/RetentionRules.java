package dev.wayline.core.policy;

import dev.wayline.api.v1.KeyPolicy;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.ExpiryHint;
import dev.wayline.core.proto.KeyState;
import dev.wayline.core.table.RequestRecords;
import org.jspecify.annotations.Nullable;

/** Decides when a key expires, as pure functions. Times are on the retention clock. */
public final class RetentionRules {
  private static final long MIN_PASS_INTERVAL_MILLIS = 1000;
  private static final long MAX_PASS_INTERVAL_MILLIS = 600_000;
  private static final int PASSES_PER_RETENTION = 10;

  private RetentionRules() {}

  /** What a key's root does with an {@code expire_key}. */
  public enum Decision {
    KEEP,
    /** The end of the key's last lease is unknown, so its idle time starts now. */
    START_IDLE_TIME,
    /**
     * The key is due, but its holder's last call, or the result of one of its tasks, is
     * unconfirmed.
     */
    AWAIT_SETTLEMENT,
    REMOVE
  }

  public static long computePassIntervalMillis(KeyPolicy policy) {
    return Math.clamp(
        policy.getRetentionMs() / PASSES_PER_RETENTION,
        MIN_PASS_INTERVAL_MILLIS,
        MAX_PASS_INTERVAL_MILLIS);
  }

  /** Returns the command for a key with {@code hint}, or null if the key cannot be due. */
  public static Command.@Nullable ExpireKey createCommand(
      KeyPolicy policy, ExpiryHint hint, long clockMillis) {
    long retentionMillis = policy.getRetentionMs();
    long waitMillis =
        hint.hasExpiredRootClockMs() ? RequestRecords.RETENTION_MILLIS : retentionMillis;
    // A key without a hint may have no idle time either, which only a visit starts.
    boolean isDue = hint.getIdleSinceMs() == 0 || clockMillis - hint.getIdleSinceMs() >= waitMillis;
    if (retentionMillis == 0 || !isDue) {
      return null;
    }
    return Command.ExpireKey.newBuilder()
        .setMaxIdleSinceMs(Math.max(0, clockMillis - retentionMillis))
        .setRecordCutoffMs(hint.getExpiredRootClockMs())
        .build();
  }

  public static Decision decideExpiry(
      KeyState key, boolean hasTaskResult, Command.ExpireKey command) {
    if (key.hasLease() || key.getIdleSinceMs() > command.getMaxIdleSinceMs()) {
      return Decision.KEEP;
    }
    if (key.getIdleSinceMs() == 0) {
      return Decision.START_IDLE_TIME;
    }
    return hasTaskResult ? Decision.AWAIT_SETTLEMENT : Decision.REMOVE;
  }
}
