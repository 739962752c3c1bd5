package dev.wayline.core.node;

import java.util.Iterator;
import java.util.function.BiConsumer;

/** Runs an asynchronous step for each input, a bounded number at a time. */
final class Pipeline<T> {
  private final Iterator<T> inputs;
  private final BiConsumer<T, Runnable> step;
  private final Runnable onDone;
  private int workerCount;

  private Pipeline(
      Iterator<T> inputs, int workerCount, BiConsumer<T, Runnable> step, Runnable onDone) {
    this.inputs = inputs;
    this.workerCount = workerCount;
    this.step = step;
    this.onDone = onDone;
  }

  static <T> void runSteps(
      Iterable<T> inputs, int concurrency, BiConsumer<T, Runnable> step, Runnable onDone) {
    Pipeline<T> pipeline = new Pipeline<>(inputs.iterator(), concurrency, step, onDone);
    for (int worker = 0; worker < concurrency; worker++) {
      pipeline.runNext();
    }
  }

  private void runNext() {
    if (inputs.hasNext()) {
      step.accept(inputs.next(), this::runNext);
    } else if (--workerCount == 0) {
      onDone.run();
    }
  }
}
