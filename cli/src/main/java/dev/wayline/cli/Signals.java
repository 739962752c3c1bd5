package dev.wayline.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Turns SIGINT, SIGTERM and SIGHUP into an interrupt. */
final class Signals {
  static final int SIGTERM_STATUS = 143;

  private static final Set<Integer> STOP_STATUSES = Set.of(129, 130, SIGTERM_STATUS);

  /** From signal 1. */
  private static final List<String> SIGNAL_NAMES =
      List.of("HUP INT QUIT ILL TRAP ABRT BUS FPE KILL USR1 SEGV USR2 PIPE ALRM TERM".split(" "));

  /** The signal that is ending this process, or 0. */
  private static final AtomicInteger EXIT_SIGNAL = new AtomicInteger();

  private Signals() {}

  /** Adds the signal that a shell reports with {@code status}, if it is a common one. */
  static String describeStatus(int status) {
    int index = status - toExitStatus(1);
    boolean isSignal = index >= 0 && index < SIGNAL_NAMES.size();
    return "exit status " + status + (isSignal ? " (SIG" + SIGNAL_NAMES.get(index) + ")" : "");
  }

  static int toExitStatus(int signal) {
    return 128 + signal;
  }

  /**
   * Makes this process end by the signal that interrupts it. A shell continues its script after a
   * command that exits with 130 instead, and systemd takes 143 for a failure.
   */
  static void installExitHandlers() {
    Map.of("HUP", LibC.SIGHUP, "INT", LibC.SIGINT, "TERM", LibC.SIGTERM)
        .forEach((name, signal) -> setHandler(name, () -> exitBySignal(signal)));
  }

  static void recordSignal(int signal) {
    EXIT_SIGNAL.compareAndSet(0, signal);
  }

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
                  if (EXIT_SIGNAL.get() != 0) {
                    LibC.raiseUnhandled(EXIT_SIGNAL.get());
                  }
                }));
    try {
      return action.call();
    } finally {
      ended.release();
    }
  }

  /** Makes SIGTERM run {@code listener}, and take its usual effect only after {@code delay}. */
  static void delayTermination(Duration delay, Runnable listener) {
    setHandler(
        "TERM",
        () -> {
          listener.run();
          Uninterruptibles.sleepUninterruptibly(delay);
          exitBySignal(LibC.SIGTERM);
        });
  }

  /** Each call of {@code action} has its own thread. An ignored HUP, INT or TERM stays ignored. */
  static void setHandler(String signalName, Runnable action) {
    Consumer<Object> consumer = _ -> action.run();
    // A shutdown hook cannot tell the signals apart. The JDK exports sun.misc.Signal, but the
    // compiler's warning about it cannot be suppressed.
    try {
      Class<?> signalType = Class.forName("sun.misc.Signal");
      Class<?> handlerType = Class.forName("sun.misc.SignalHandler");
      MethodHandle handler =
          MethodHandles.publicLookup()
              .findVirtual(
                  Consumer.class, "accept", MethodType.methodType(void.class, Object.class))
              .bindTo(consumer);
      signalType
          .getMethod("handle", signalType, handlerType)
          .invoke(
              null,
              signalType.getConstructor(String.class).newInstance(signalName),
              MethodHandleProxies.asInterfaceInstance(handlerType, handler));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot handle SIG" + signalName, e);
    }
  }

  private static void exitBySignal(int signal) {
    recordSignal(signal);
    System.exit(toExitStatus(signal));
  }
}
