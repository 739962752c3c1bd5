package dev.wayline.core.runtime;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The background jobs of a root, or of one entity in it. Neither is evicted while one of its jobs
 * runs.
 */
public final class JobRegistry {
  final Effects effects;
  final CleanupRateLimiter limiter;
  private final @Nullable JobRegistry parent;
  private final List<Runnable> jobStarters = new ArrayList<>();
  private int runningCount;

  JobRegistry(Effects effects, CleanupRateLimiter limiter, @Nullable JobRegistry parent) {
    this.effects = effects;
    this.limiter = limiter;
    this.parent = parent;
  }

  /** Returns the registry of an entity that can be evicted before its root. */
  public JobRegistry createChild() {
    return new JobRegistry(effects, limiter, this);
  }

  /** Starts each job that has work, other than those of the children. */
  public void startJobs() {
    jobStarters.forEach(Runnable::run);
  }

  public boolean hasRunningJobs() {
    return runningCount > 0;
  }

  void addJob(Runnable startIfNeeded) {
    jobStarters.add(startIfNeeded);
  }

  void countRunningJob(int increment) {
    runningCount += increment;
    if (parent != null) {
      parent.countRunningJob(increment);
    }
  }
}
