package dev.wayline.simulator.model;

import org.jspecify.annotations.Nullable;

/**
 * Intercepts chosen writes and deletes, so that a test can script a race.
 *
 * @param namePattern a regular expression that is searched for in the object's name
 * @param caller the only caller to intercept, or null for every caller
 * @param skipCount the number of matching writes that pass before the first is intercepted
 * @param maxCount the number of writes to intercept
 */
public record WriteRule(
    Action action, String namePattern, @Nullable String caller, int skipCount, int maxCount) {

  /** What happens to an intercepted write. A held one continues when the rule is removed. */
  public enum Action {
    HOLD_REQUEST,
    HOLD_REPLY,
    DROP_REQUEST,
    DROP_REPLY,
    /** See {@link Faults#withRepeatedWrites}. */
    REPEAT_REQUEST
  }

  /** Returns a rule that intercepts every matching write of every caller. */
  public static WriteRule of(Action action, String namePattern) {
    return new WriteRule(action, namePattern, null, 0, Integer.MAX_VALUE);
  }

  public WriteRule withCaller(String caller) {
    return new WriteRule(action, namePattern, caller, skipCount, maxCount);
  }

  public WriteRule withSkipCount(int skipCount) {
    return new WriteRule(action, namePattern, caller, skipCount, maxCount);
  }

  public WriteRule withMaxCount(int maxCount) {
    return new WriteRule(action, namePattern, caller, skipCount, maxCount);
  }
}
