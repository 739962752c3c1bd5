package dev.wayline.client;

import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A wait of any length, which takes a call for each part that a server accepts. */
final class LongWait {
  private final ExchangeClient exchange;
  private Duration wait;
  private long startNanos = System.nanoTime();
  private @Nullable Reply unknownReply;

  LongWait(ExchangeClient exchange, Duration wait) {
    this.exchange = exchange;
    this.wait = wait;
  }

  /** Returns the {@code wait_ms} of the next call. */
  int computeWaitMillis() {
    return Durations.computeWaitMillis(wait, startNanos);
  }

  /** Starts again with {@code minWait} if the wait was shorter, so at most once. */
  void restartIfShorter(Duration minWait) {
    if (wait.compareTo(minWait) < 0) {
      wait = minWait;
      startNanos = System.nanoTime();
    }
  }

  /** Returns whether {@code reply} is a transient failure that the rest of the wait may outlast. */
  boolean shouldRetry(Reply reply) throws InterruptedException {
    Failure failure = reply.response().getFailure();
    if (!Failures.isRetryable(failure.getCode())
        || computeWaitMillis() == 0
        || exchange.isClosed()) {
      return false;
    }
    if (failure.getCode() == FailureCode.OUTCOME_UNKNOWN) {
      unknownReply = reply;
    }
    // Otherwise a wait without a limit would hide a wrong endpoint.
    Logger logger = System.getLogger(WaylineClient.class.getName());
    logger.log(
        Level.WARNING,
        "the wait continues after " + failure.getCode() + ": " + failure.getMessage());
    Thread.sleep(failure.getRetryAfterMs());
    return true;
  }

  /**
   * Returns the result of the wait. The refusal of its last call does not settle an earlier one.
   */
  Reply selectResult(Reply last) {
    return last.response().hasFailure() && unknownReply != null ? unknownReply : last;
  }
}
