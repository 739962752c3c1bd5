package dev.wayline.core.port;

import java.util.random.RandomGenerator;

/**
 * One single-threaded event loop, and the core's only source of time and randomness. Only {@link
 * #execute} may be called from another thread. An exception from a task, a timer, or a callback of
 * the store or a peer ends the process.
 */
public interface Loop {
  /** Runs {@code task} on this loop, after the tasks that are already queued. */
  void execute(Runnable task);

  /**
   * Runs {@code task} on this loop, no earlier than {@code delayMillis} from now. If a task of
   * {@link #execute} calls this with a delay of 0, the loop first reads its sockets.
   */
  Cancellable schedule(long delayMillis, Runnable task);

  /**
   * Returns monotonic time, which is never negative. Every loop of a server has the same origin.
   */
  long getMonotonicMillis();

  /** Returns Unix time, which may be wrong and may jump. */
  long getWallMillis();

  /** Returns the CPU time of the whole process divided by its core count, or 0 if it has none. */
  default long getCpuMillisPerCore() {
    return 0;
  }

  /**
   * Returns for how long the host has deferred the oldest input that it has not read yet, such as a
   * new connection's TLS handshake.
   */
  default long getInputDelayMillis() {
    return 0;
  }

  /** Returns a generator whose values do not repeat in any other loop or process. */
  RandomGenerator getRandom();
}
