package dev.wayline.core.cluster.health;

import dev.wayline.core.expiry.ExpiryRule;
import dev.wayline.core.expiry.InputProgress;
import dev.wayline.core.port.Loop;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Measures from the control loop how long a task waits for each other loop, and how far each has
 * got with its input. A loop has at most one probe.
 */
public final class LoopProbes {
  private final Loop controlLoop;
  private final List<Probe> probes;

  public LoopProbes(Loop controlLoop, List<Loop> loops) {
    this.controlLoop = controlLoop;
    this.probes = loops.stream().map(Probe::new).toList();
  }

  /** Returns each loop's lag at the last sample, or the age of a probe that has waited longer. */
  public List<Long> listLagsMillis() {
    long nowMillis = controlLoop.getMonotonicMillis();
    return probes.stream().map(probe -> probe.getLagMillis(nowMillis)).toList();
  }

  /** Omits a loop that has been blocked for so long that its clients have left. */
  public InputProgress getProgress() {
    long nowMillis = controlLoop.getMonotonicMillis();
    InputProgress progress = new InputProgress(nowMillis, 0);
    for (Probe probe : probes) {
      long lagMillis = probe.getLagMillis(nowMillis);
      if (!probe.isQueued || lagMillis < 2 * ExpiryRule.MAX_INPUT_DELAY_MILLIS) {
        progress =
            progress.combineWith(
                new InputProgress(
                    probe.processedMillis, Math.max(lagMillis, probe.inputDelayMillis)));
      }
    }
    return progress;
  }

  /** The lag counts from {@code dueMillis}, so that it includes the pauses of a CPU limit. */
  void startSample(long dueMillis) {
    for (Probe probe : probes) {
      if (!probe.isQueued) {
        probe.start(/* isSample= */ true, dueMillis, () -> {});
      }
    }
  }

  /** Probes the loops that have no probe yet, and then runs {@code onDone} on the control loop. */
  public void refreshProgress(Runnable onDone) {
    long nowMillis = controlLoop.getMonotonicMillis();
    List<Probe> idleProbes = probes.stream().filter(probe -> !probe.isQueued).toList();
    AtomicInteger remainingCount = new AtomicInteger(idleProbes.size() + 1);
    Runnable countDown =
        () -> {
          if (remainingCount.decrementAndGet() == 0) {
            controlLoop.execute(onDone);
          }
        };
    idleProbes.forEach(probe -> probe.start(/* isSample= */ false, nowMillis, countDown));
    countDown.run();
  }

  private final class Probe {
    private final Loop loop;
    private long dueMillis;
    private volatile boolean isQueued;
    private volatile long sampledLagMillis;
    private volatile long inputDelayMillis;
    private volatile long processedMillis = controlLoop.getMonotonicMillis();

    Probe(Loop loop) {
      this.loop = loop;
    }

    long getLagMillis(long nowMillis) {
      return isQueued ? Math.max(sampledLagMillis, nowMillis - dueMillis) : sampledLagMillis;
    }

    void start(boolean isSample, long newDueMillis, Runnable onProcessed) {
      long startMillis = controlLoop.getMonotonicMillis();
      dueMillis = newDueMillis;
      isQueued = true;
      loop.execute(
          () -> {
            long lagMillis = loop.getMonotonicMillis() - newDueMillis;
            sampledLagMillis = Math.max(isSample ? 0 : sampledLagMillis, lagMillis);
            isQueued = false;
            // A task can overtake the data in a socket, but a new timer cannot.
            loop.schedule(
                0,
                () -> {
                  inputDelayMillis = loop.getInputDelayMillis();
                  processedMillis = startMillis;
                  onProcessed.run();
                });
          });
    }
  }
}
