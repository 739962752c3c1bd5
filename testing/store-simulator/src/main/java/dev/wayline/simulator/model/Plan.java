package dev.wayline.simulator.model;

import dev.wayline.simulator.model.StoreReply.Failure;
import org.jspecify.annotations.Nullable;

/**
 * What will happen to one request, decided when it arrives.
 *
 * @param applyCount 0, 1, or 2 for a write that is repeated just before its reply
 * @param applyMicros the time at which the request is first applied
 * @param replyDelayMicros the time from then until the reply's first byte
 * @param failure what the caller receives instead of the true result
 * @param rule the rule that intercepted the request
 */
record Plan(
    int applyCount,
    long applyMicros,
    long replyDelayMicros,
    @Nullable Failure failure,
    @Nullable ActiveRule rule) {

  Plan withRefusal(Failure refusal) {
    return new Plan(0, applyMicros, replyDelayMicros, refusal, rule);
  }

  Plan withFailureAfterApplying(Failure replacement) {
    return new Plan(1, applyMicros, replyDelayMicros, replacement, rule);
  }

  Plan withRepetition() {
    return new Plan(2, applyMicros, replyDelayMicros, failure, rule);
  }

  Plan withExtraDelay(long beforeMicros, long afterMicros) {
    return new Plan(
        applyCount, applyMicros + beforeMicros, replyDelayMicros + afterMicros, failure, rule);
  }

  Plan withRule(ActiveRule interceptor) {
    return switch (interceptor.getAction()) {
      case DROP_REQUEST -> withRefusal(Failure.NO_REPLY);
      case DROP_REPLY -> withFailureAfterApplying(Failure.NO_REPLY);
      case REPEAT_REQUEST -> withRepetition();
      case HOLD_REQUEST, HOLD_REPLY ->
          new Plan(applyCount, applyMicros, replyDelayMicros, failure, interceptor);
    };
  }
}
