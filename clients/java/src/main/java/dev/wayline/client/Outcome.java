package dev.wayline.client;

import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import java.util.function.Function;

/** The result of an operation after all retries. */
public sealed interface Outcome<T> {
  /** The operation took effect exactly once. */
  record Applied<T>(T value) implements Outcome<T> {}

  /** The operation did not take effect, and never will. */
  record Refused<T>(Failure failure) implements Outcome<T> {}

  /** The operation may have taken effect, or may still. A retry needs {@code requestId}. */
  record Unknown<T>(Failure failure, String requestId) implements Outcome<T> {}

  /**
   * Returns the value of an applied operation.
   *
   * @throws WaylineException if it was refused or its outcome is unknown
   */
  default T getOrThrow() {
    if (this instanceof Applied<T> applied) {
      return applied.value();
    }
    throw new WaylineException(
        this instanceof Refused<T> refused ? refused.failure() : ((Unknown<T>) this).failure());
  }

  default boolean isRefusedWith(FailureCode code) {
    return this instanceof Refused<T> refused && refused.failure().getCode() == code;
  }

  default <U> Outcome<U> map(Function<T, U> mapper) {
    return flatMap(value -> new Applied<>(mapper.apply(value)));
  }

  default <U> Outcome<U> flatMap(Function<T, Outcome<U>> mapper) {
    if (this instanceof Refused<T> refused) {
      return new Refused<>(refused.failure());
    }
    if (this instanceof Unknown<T> unknown) {
      return new Unknown<>(unknown.failure(), unknown.requestId());
    }
    return mapper.apply(getOrThrow());
  }
}
