package dev.wayline.simulation;

import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/** Faults that are injected in the middle of a server's task, at a read of the monotonic clock. */
final class TaskFaults {
  private static final Set<String> RULE_PACKAGES =
      Set.of(
          "dev.wayline.core.key",
          "dev.wayline.core.queue",
          "dev.wayline.core.task",
          "dev.wayline.core.catalog");

  /** Stands for a bug in a rule. */
  static final class InjectedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private TaskFaults() {}

  static void injectPause(ServerProcess process, RandomSource random, long durationMillis) {
    runAtClockRead(
        process, random.nextInt(100), () -> true, () -> process.pauseForMillis(durationMillis));
  }

  static void injectException(ServerProcess process, RandomSource random) {
    runAtClockRead(
        process,
        random.nextInt(10),
        TaskFaults::isInsideRule,
        () -> {
          throw new InjectedException();
        });
  }

  static void cancelPendingFault(ServerProcess process) {
    process.setClockReadListener(() -> {});
  }

  /** Runs {@code fault} once, after {@code skipCount} reads at which {@code condition} holds. */
  private static void runAtClockRead(
      ServerProcess process, int skipCount, BooleanSupplier condition, Runnable fault) {
    AtomicInteger remainingCount = new AtomicInteger(skipCount);
    process.setClockReadListener(
        () -> {
          if (condition.getAsBoolean() && remainingCount.getAndDecrement() == 0) {
            cancelPendingFault(process);
            fault.run();
          }
        });
  }

  private static boolean isInsideRule() {
    return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
        .walk(
            frames ->
                frames
                    .map(frame -> frame.getDeclaringClass().getPackageName())
                    .dropWhile(name -> name.endsWith(".simulation") || name.endsWith(".runtime"))
                    .limit(1)
                    .anyMatch(name -> RULE_PACKAGES.stream().anyMatch(name::startsWith)));
  }
}
