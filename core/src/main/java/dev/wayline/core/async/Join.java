package dev.wayline.core.async;

import dev.wayline.api.v1.Failure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs asynchronous steps of one loop concurrently, and collects their results. */
public final class Join<R> {
  private final List<@Nullable R> results;
  private int pendingCount;
  private boolean hasFailed;

  /** An asynchronous function that calls exactly one of its callbacks. */
  @FunctionalInterface
  public interface Step<T, R> {
    void run(T input, Consumer<R> onResult, Consumer<Failure> onFailure);
  }

  private Join(int count) {
    results = new ArrayList<>(Collections.<@Nullable R>nCopies(count, null));
    pendingCount = count;
  }

  /** Reports either all results, in the order of {@code inputs}, or the first failure. */
  public static <T, R> void runAll(
      List<T> inputs, Step<T, R> step, Consumer<List<R>> onResults, Consumer<Failure> onFailure) {
    if (inputs.isEmpty()) {
      onResults.accept(List.of());
      return;
    }
    Join<R> join = new Join<>(inputs.size());
    Consumer<Failure> failOnce =
        failure -> {
          if (!join.hasFailed) {
            join.hasFailed = true;
            onFailure.accept(failure);
          }
        };
    for (int index = 0; index < inputs.size(); index++) {
      int resultIndex = index;
      step.run(
          inputs.get(index), result -> join.setResult(resultIndex, result, onResults), failOnce);
    }
  }

  /** Returns a function whose second call runs {@code action}. */
  public static Runnable afterTwoCalls(Runnable action) {
    int[] callCount = {0};
    return () -> {
      if (++callCount[0] == 2) {
        action.run();
      }
    };
  }

  @SuppressWarnings("NullAway") // Every element is set once nothing is pending.
  private void setResult(int index, R result, Consumer<List<R>> onResults) {
    results.set(index, result);
    if (--pendingCount == 0) {
      onResults.accept(results);
    }
  }
}
