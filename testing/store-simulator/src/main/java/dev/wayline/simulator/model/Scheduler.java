package dev.wayline.simulator.model;

/** The model's only source of time. All schedulers of one store share a clock. */
public interface Scheduler {
  /** Returns non-negative monotonic time. Listings report it as Unix time. */
  long getMicros();

  /**
   * Runs {@code task} after this call has returned, no earlier than {@code delayMicros} from now.
   */
  void schedule(long delayMicros, Runnable task);
}
