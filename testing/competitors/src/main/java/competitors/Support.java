package competitors;

import java.nio.ByteBuffer;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Utilities shared by the workloads. */
final class Support {
  private Support() {}

  interface IndexedTask {
    void run(int index) throws Exception;
  }

  /** Returns incompressible bytes that start with the given number. */
  static byte[] createPayload(int size, long number) {
    byte[] bytes = new byte[size];
    ThreadLocalRandom.current().nextBytes(bytes);
    return ByteBuffer.wrap(bytes).putLong(number).array();
  }

  static long readNumber(byte[] payload) {
    return ByteBuffer.wrap(payload).getLong();
  }

  static void check(boolean condition, String failure) {
    if (!condition) {
      throw new IllegalStateException(failure);
    }
  }

  static void checkEqual(long expected, long actual, String what) {
    if (expected != actual) {
      throw new IllegalStateException(what + ": expected " + expected + ", got " + actual);
    }
  }

  /** Retries for up to 30 seconds, while servers start or a backlog drains. */
  static <T> T retryUntilSuccess(Callable<T> attempt) throws Exception {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    while (true) {
      try {
        return attempt.call();
      } catch (Exception e) {
        if (System.nanoTime() > deadline) {
          throw e;
        }
        Thread.sleep(250);
      }
    }
  }

  /** Runs task(0) to task(count - 1) on a thread pool and rethrows the first failure. */
  static void runInParallel(int count, int threads, IndexedTask task) throws Exception {
    var pool = Executors.newFixedThreadPool(threads, Thread.ofVirtual().factory());
    try {
      var results =
          IntStream.range(0, count)
              .mapToObj(
                  i ->
                      pool.submit(
                          () -> {
                            task.run(i);
                            return null;
                          }))
              .toList();
      for (var result : results) {
        result.get();
      }
    } finally {
      pool.shutdownNow();
    }
  }
}
