package dev.wayline.core.async;

import java.util.Iterator;
import java.util.function.BiConsumer;

/** Runs an asynchronous step for each input, a bounded number at a time. */
public final class Pipeline<T> {
  private final Iterator<T> inputs;
  private final int concurrency;
  private final BiConsumer<T, Runnable> step;
  private final Runnable onDone;
  private int runningCount;
  private boolean isStarting;

  private Pipeline(
      Iterator<T> inputs, int concurrency, BiConsumer<T, Runnable> step, Runnable onDone) {
    this.inputs = inputs;
    this.concurrency = concurrency;
    this.step = step;
    this.onDone = onDone;
  }

  public static <T> void runSteps(
      Iterable<T> inputs, int concurrency, BiConsumer<T, Runnable> step, Runnable onDone) {
    new Pipeline<>(inputs.iterator(), concurrency, step, onDone).startSteps();
  }

  // A loop, because steps that finish at once would otherwise overflow the stack.
  private void startSteps() {
    isStarting = true;
    while (runningCount < concurrency && inputs.hasNext()) {
      runningCount++;
      step.accept(inputs.next(), this::finishStep);
    }
    isStarting = false;
    if (runningCount == 0) {
      onDone.run();
    }
  }

  private void finishStep() {
    runningCount--;
    if (!isStarting) {
      startSteps();
    }
  }
}
