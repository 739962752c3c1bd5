package dev.wayline.simulator.model;

import dev.wayline.simulator.model.StoreReply.Failure;
import org.jspecify.annotations.Nullable;

/**
 * What will happen to one request, decided when it arrives.
 *
 * @param applyMicros the time at which the request is applied, if {@code isApplied}
 * @param replyDelayMicros the time from then until the reply's first byte
 * @param failure what the caller receives instead of the true result
 * @param rule the rule that intercepted the request
 */
record Plan(
    boolean isApplied,
    long applyMicros,
    long replyDelayMicros,
    @Nullable Failure failure,
    @Nullable ActiveRule rule) {

  Plan withRefusal(Failure refusal) {
    return new Plan(false, applyMicros, replyDelayMicros, refusal, rule);
  }

  Plan withFailureAfterApplying(Failure replacement) {
    return new Plan(true, applyMicros, replyDelayMicros, replacement, rule);
  }

  Plan withExtraDelay(long beforeMicros, long afterMicros) {
    return new Plan(
        isApplied, applyMicros + beforeMicros, replyDelayMicros + afterMicros, failure, rule);
  }

  Plan withRule(ActiveRule interceptor) {
    return switch (interceptor.getAction()) {
      case DROP_REQUEST -> withRefusal(Failure.NO_REPLY);
      case DROP_REPLY -> withFailureAfterApplying(Failure.NO_REPLY);
      case HOLD_REQUEST, HOLD_REPLY ->
          new Plan(isApplied, applyMicros, replyDelayMicros, failure, interceptor);
    };
  }
}
