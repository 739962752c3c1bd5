package dev.wayline.core.policy;

import dev.wayline.api.Limits;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Loop;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.KeyPolicies;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.CommandSender;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A server's newest confirmed policies and reading of the retention clock. Thread-safe. */
public final class PolicyCache {
  private volatile @Nullable KeyPolicies policies;
  private volatile @Nullable ClockReading reading;

  /** The retention clock showed {@code clockMillis} at or after {@code monotonicMillis}. */
  private record ClockReading(long clockMillis, long monotonicMillis) {}

  /** Returns null until this server has read the policies. */
  public @Nullable KeyPolicies getPolicies() {
    return policies;
  }

  /** Returns an upper bound of the retention clock, or 0 until this server has read it. */
  public long getMaxClockMillis(Loop loop) {
    ClockReading last = reading;
    if (last == null) {
      return 0;
    }
    long elapsedMillis = loop.getMonotonicMillis() - last.monotonicMillis + 1;
    return last.clockMillis + (long) Math.ceil(elapsedMillis * (1 + Limits.CLOCK_DRIFT_MARGIN));
  }

  /** Reads the policies and the clock from the catalog, caches both, and passes the reply on. */
  public void refreshPolicies(Loop loop, CommandSender sender, Consumer<Reply> callback) {
    long startMillis = loop.getMonotonicMillis();
    sender.sendCommand(
        RootId.CATALOG,
        Command.newBuilder().setListKeyPolicies(Command.Empty.getDefaultInstance()),
        reply -> {
          if (!reply.hasFailure()) {
            updatePolicies(reply.getKeyPolicies());
            if (!hasReadingAfter(startMillis)) {
              reading = new ClockReading(reply.getRetentionClockMs(), startMillis);
            }
          }
          callback.accept(reply);
        });
  }

  boolean hasReadingAfter(long monotonicMillis) {
    ClockReading last = reading;
    return last != null && last.monotonicMillis > monotonicMillis;
  }

  synchronized void updatePolicies(KeyPolicies confirmed) {
    KeyPolicies known = policies;
    if (known == null || confirmed.getVersion() > known.getVersion()) {
      policies = confirmed;
    }
  }
}
