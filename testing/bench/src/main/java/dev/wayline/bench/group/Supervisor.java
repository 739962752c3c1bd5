package dev.wayline.bench.group;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * Starts a run's threads. An exception in any of them fails the run instead of reducing its load.
 */
public final class Supervisor {
  private final CompletableFuture<Integer> exitStatus = new CompletableFuture<>();

  /** Returns the result of {@code main}, or throws as soon as any thread fails. */
  public int runMain(Callable<Integer> main) throws ExecutionException, InterruptedException {
    startPlatformThread(
        "bench-main",
        () -> {
          try {
            exitStatus.complete(main.call());
          } catch (Exception e) {
            failRun(e);
          }
        });
    return exitStatus.get();
  }

  public void failRun(Throwable cause) {
    exitStatus.completeExceptionally(cause);
  }

  /** For work that must not queue behind the logical clients. */
  @CanIgnoreReturnValue
  public Thread startPlatformThread(String name, Runnable body) {
    return startThread(Thread.ofPlatform().daemon().name(name), body);
  }

  @CanIgnoreReturnValue
  public Thread startVirtualThread(Runnable body) {
    return startThread(Thread.ofVirtual(), body);
  }

  /** Runs {@code action} for each index below {@code count}, and waits for all of them. */
  public void runInParallel(int count, int concurrency, IntConsumer action) {
    AtomicInteger nextIndex = new AtomicInteger();
    Runnable loop =
        () -> {
          for (int index; (index = nextIndex.getAndIncrement()) < count; ) {
            action.accept(index);
          }
        };
    joinThreads(
        Stream.generate(() -> startVirtualThread(loop))
            .limit(Math.min(count, concurrency))
            .toList());
  }

  public static void joinThreads(List<Thread> threads) {
    threads.forEach(Uninterruptibles::joinUninterruptibly);
  }

  private Thread startThread(Thread.Builder builder, Runnable body) {
    return builder.uncaughtExceptionHandler((_, cause) -> failRun(cause)).start(body);
  }
}
