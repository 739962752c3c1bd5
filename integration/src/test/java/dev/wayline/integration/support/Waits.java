package dev.wayline.integration.support;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Waits for conditions and for threads. */
public final class Waits {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private Waits() {}

  /** Returns the first value of {@code source} that satisfies {@code condition}. */
  public static <T> T pollUntil(Supplier<T> source, Predicate<T> condition) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    for (T value = source.get(); ; value = source.get()) {
      if (condition.test(value)) {
        return value;
      }
      if (stopwatch.elapsed().compareTo(TIMEOUT) > 0) {
        throw new AssertionError("the condition is false after " + stopwatch + " for: " + value);
      }
      sleepUninterruptibly(POLL_INTERVAL);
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
