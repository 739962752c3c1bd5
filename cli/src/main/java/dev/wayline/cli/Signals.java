package dev.wayline.cli;

import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;

/** Turns SIGINT, SIGTERM and SIGHUP into an interrupt. */
final class Signals {
  private static final int SIGTERM_STATUS = 143;

  private Signals() {}

  /** Runs {@code action}. On a signal it is interrupted, and the JVM exits once it has ended. */
  static int runInterruptibly(Callable<Integer> action) throws Exception {
    Thread thread = Thread.currentThread();
    Semaphore ended = new Semaphore(0);
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  thread.interrupt();
                  ended.acquireUninterruptibly();
                }));
    try {
      return action.call();
    } catch (InterruptedException _) {
      // The JVM is already exiting, with 128 plus the number of the signal that it received.
      return SIGTERM_STATUS;
    } finally {
      ended.release();
    }
  }
}
