package dev.wayline.core.queue.storage;

import dev.wayline.core.async.Join;
import java.util.ArrayList;
import java.util.List;

/** A scan that updates a statistic. One runs at a time, and all callers wait for that one. */
public final class SharedScan {
  private static final long MAX_WAIT_MILLIS = 2000;

  private final SubqueueContext partition;
  private final Runnable scanRows;
  private final List<Runnable> listeners = new ArrayList<>(0);
  private boolean isRunning;

  /** {@code scanRows} must eventually call {@link #finish}. */
  SharedScan(SubqueueContext partition, Runnable scanRows) {
    this.partition = partition;
    this.scanRows = scanRows;
  }

  /** Runs {@code onEnded} once each of {@code scans} has finished, failed or timed out. */
  public static void runAll(List<SharedScan> scans, Runnable onEnded) {
    Join.<SharedScan, SharedScan>runAll(
        scans,
        (scan, onDone, _) -> scan.awaitEnd(() -> onDone.accept(scan)),
        _ -> onEnded.run(),
        _ -> {});
  }

  public boolean isRunning() {
    return isRunning;
  }

  public void start() {
    if (!isRunning) {
      isRunning = true;
      scanRows.run();
    }
  }

  void finish() {
    isRunning = false;
    notifyListeners();
  }

  private void awaitEnd(Runnable listener) {
    listeners.add(listener);
    start();
    if (listeners.size() == 1) {
      partition.effects.scheduleTask(MAX_WAIT_MILLIS, this::notifyListeners);
    }
  }

  private void notifyListeners() {
    List<Runnable> finished = List.copyOf(listeners);
    listeners.clear();
    finished.forEach(Runnable::run);
  }
}
