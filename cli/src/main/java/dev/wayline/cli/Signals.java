package dev.wayline.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** Turns SIGINT, SIGTERM and SIGHUP into an interrupt. */
final class Signals {
  static final int SIGTERM_STATUS = 143;

  private static final Set<Integer> STOP_STATUSES = Set.of(129, 130, SIGTERM_STATUS);

  private Signals() {}

  /** Returns whether {@code status} is that of a process which one of these signals has ended. */
  static boolean isStopStatus(int status) {
    return STOP_STATUSES.contains(status);
  }

  /**
   * Runs {@code action}. On a signal it is interrupted, and the JVM exits once it has ended and
   * {@code cleanup} has run.
   */
  static <T> T runInterruptibly(Callable<T> action, Runnable cleanup) throws Exception {
    Thread thread = Thread.currentThread();
    Semaphore ended = new Semaphore(0);
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  // After the action, an interrupt would hit the exit itself.
                  if (!ended.tryAcquire()) {
                    thread.interrupt();
                    ended.acquireUninterruptibly();
                  }
                  cleanup.run();
                }));
    try {
      return action.call();
    } finally {
      ended.release();
    }
  }

  /** Makes SIGTERM run {@code listener}, and take its usual effect only after {@code delay}. */
  static void delayTermination(Duration delay, Runnable listener)
      throws ReflectiveOperationException {
    // Each call of a handler has its own thread.
    Consumer<Object> action =
        _ -> {
          listener.run();
          Uninterruptibles.sleepUninterruptibly(delay);
          System.exit(SIGTERM_STATUS);
        };
    // A shutdown hook cannot tell the signals apart. The JDK exports sun.misc.Signal, but the
    // compiler's warning about it cannot be suppressed.
    Class<?> signalType = Class.forName("sun.misc.Signal");
    Class<?> handlerType = Class.forName("sun.misc.SignalHandler");
    MethodHandle handler =
        MethodHandles.publicLookup()
            .findVirtual(Consumer.class, "accept", MethodType.methodType(void.class, Object.class))
            .bindTo(action);
    signalType
        .getMethod("handle", signalType, handlerType)
        .invoke(
            null,
            signalType.getConstructor(String.class).newInstance("TERM"),
            MethodHandleProxies.asInterfaceInstance(handlerType, handler));
  }
}
