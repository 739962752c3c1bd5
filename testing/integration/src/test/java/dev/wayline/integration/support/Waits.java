package dev.wayline.integration.support;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Waits for conditions and for threads. */
public final class Waits {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private Waits() {}

  public static void waitUntil(String description, Callable<Boolean> condition) {
    pollUntil(description, condition, Boolean::booleanValue);
  }

  /** Returns the first value of {@code source} that satisfies {@code condition}. */
  public static <T> T pollUntil(Callable<T> source, Predicate<T> condition) {
    return pollUntil("a condition", source, condition);
  }

  private static <T> T pollUntil(String description, Callable<T> source, Predicate<T> condition) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    try {
      for (T value = source.call(); ; value = source.call()) {
        if (condition.test(value)) {
          return value;
        }
        assertThat(stopwatch.elapsed())
            .as("wait for %s; the last value is %s", description, value)
            .isLessThan(TIMEOUT);
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (Exception e) {
      Throwables.throwIfUnchecked(e);
      throw new AssertionError("the wait for " + description + " failed", e);
    }
  }

  /** Runs {@code task} for each index below {@code threadCount}, and rethrows a failure. */
  public static void runConcurrently(int threadCount, IntConsumer task) {
    IntStream.range(0, threadCount)
        .mapToObj(
            index ->
                CompletableFuture.runAsync(() -> task.accept(index), Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
  }
}
