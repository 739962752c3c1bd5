package dev.wayline.core.async;

import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import java.util.function.Consumer;

/**
 * The lifetime of one root's tentative state. Its callbacks stop when it closes, and an exception
 * in any of them goes to one handler.
 */
public final class TaskScope {
  private final Loop loop;
  private final Consumer<RuntimeException> onException;
  private boolean isClosed;

  public TaskScope(Loop loop, Consumer<RuntimeException> onException) {
    this.loop = loop;
    this.onException = onException;
  }

  public boolean isClosed() {
    return isClosed;
  }

  public void close() {
    isClosed = true;
  }

  public void runTask(Runnable task) {
    if (isClosed) {
      return;
    }
    try {
      task.run();
    } catch (RuntimeException e) {
      onException.accept(e);
    }
  }

  public <T> Consumer<T> guardCallback(Consumer<T> callback) {
    return value -> runTask(() -> callback.accept(value));
  }

  /** Runs {@code task} after the loop's queued tasks. */
  public void executeTask(Runnable task) {
    loop.execute(() -> runTask(task));
  }

  public Cancellable scheduleTask(long delayMillis, Runnable task) {
    return loop.schedule(delayMillis, () -> runTask(task));
  }
}
