package dev.wayline.bench.capacity;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Threads that each repeat a cycle of calls until this is closed. Closing rethrows a failure. */
final class BackgroundLoad implements AutoCloseable {
  private final Recorder latencies = new Recorder(3);
  private final List<CompletableFuture<Void>> threads = new ArrayList<>();
  private volatile boolean isClosed;

  void startThread(Duration pause, List<Runnable> calls) {
    Runnable loop =
        () -> {
          while (!isClosed) {
            for (Runnable call : calls) {
              Stopwatch stopwatch = Stopwatch.createStarted();
              call.run();
              latencies.recordValue(stopwatch.elapsed().toMillis());
            }
            sleepUninterruptibly(pause);
          }
        };
    threads.add(CompletableFuture.runAsync(loop, Thread::startVirtualThread));
  }

  /** Returns the calls' p99 while {@code action} runs, and for {@code minDuration} at least. */
  long measureP99Millis(Duration minDuration, Runnable action) {
    latencies.reset();
    Stopwatch stopwatch = Stopwatch.createStarted();
    action.run();
    sleepUninterruptibly(minDuration.minus(stopwatch.elapsed()));
    Histogram histogram = latencies.getIntervalHistogram();
    // If no call has ended, each has taken at least this long.
    return histogram.getTotalCount() == 0
        ? stopwatch.elapsed().toMillis()
        : histogram.getValueAtPercentile(99);
  }

  @Override
  public void close() {
    isClosed = true;
    threads.forEach(CompletableFuture::join);
  }
}
