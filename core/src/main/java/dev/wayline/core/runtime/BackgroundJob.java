package dev.wayline.core.runtime;

import static com.google.common.base.Preconditions.checkState;

/**
 * Work that no call waits for. Whether any remains follows from the stored state, so the root's
 * next owner resumes it. A job has at most one run at a time.
 */
public abstract class BackgroundJob {
  private static final long RETRY_MILLIS = 5000;

  final JobRegistry registry;
  private boolean isRunning;

  @SuppressWarnings("this-escape") // The registry only stores the reference.
  protected BackgroundJob(JobRegistry registry) {
    this.registry = registry;
    registry.addJob(this::startIfNeeded);
  }

  protected abstract boolean hasWork();

  /** Starts a run, which ends with {@link #finishRun} or {@link #retryLater}. */
  protected abstract void startRun();

  public final boolean isRunning() {
    return isRunning;
  }

  public final void startIfNeeded() {
    if (!isRunning && hasWork()) {
      isRunning = true;
      registry.countRunningJob(1);
      startRun();
    }
  }

  protected final void finishRun() {
    checkState(isRunning, "%s has finished a run twice", getClass().getSimpleName());
    isRunning = false;
    registry.countRunningJob(-1);
  }

  /** Starts a new run after a delay, during which the job counts as running. */
  protected final void retryLater() {
    registry.effects.scheduleTask(
        RETRY_MILLIS,
        () -> {
          finishRun();
          startIfNeeded();
        });
  }
}
