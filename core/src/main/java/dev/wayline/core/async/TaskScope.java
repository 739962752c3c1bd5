package dev.wayline.core.async;

import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The lifetime of one root's tentative state. Its callbacks stop when it closes, and an exception
 * in any of them goes to one handler.
 */
public final class TaskScope {
  private final Loop loop;
  private final Consumer<RuntimeException> onException;
  private final Set<Runnable> closeListeners = new LinkedHashSet<>(0);
  private final Queue<Runnable> deferredActions = new ArrayDeque<>(2);

  /** The newest timer that is pending. Each retains its task, and with it the root. */
  private @Nullable Timer lastTimer;

  private int taskDepth;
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
    List.copyOf(closeListeners).forEach(Runnable::run);
    // A cancelled poll keeps its scope until the other server has answered.
    closeListeners.clear();
    while (lastTimer != null) {
      lastTimer.cancel();
    }
  }

  /** Runs {@code listener} when the scope closes, unless the result is cancelled before. */
  public Cancellable addCloseListener(Runnable listener) {
    closeListeners.add(listener);
    return () -> closeListeners.remove(listener);
  }

  /**
   * Starts a long poll that is cancelled when the scope closes. After a cancellation {@code
   * callback} does not run, and is not retained.
   */
  public <T> Cancellable startPoll(
      Function<Consumer<T>, Cancellable> sender, Consumer<T> callback) {
    Poll<T> poll = new Poll<>(callback);
    if (!isClosed) {
      closeListeners.add(poll.onClose);
      poll.handle = sender.apply(poll::acceptResult);
    }
    return poll;
  }

  /** Runs {@code task}, and then the deferred actions, unless it is nested in another task. */
  public void runTask(Runnable task) {
    if (isClosed) {
      return;
    }
    taskDepth++;
    try {
      runGuarded(task);
      if (taskDepth == 1) {
        runDeferredActions();
      }
    } finally {
      taskDepth--;
    }
  }

  /** Runs {@code action} when the present task has ended, even if that closes the scope. */
  public void deferAction(Runnable action) {
    if (taskDepth == 0) {
      action.run();
    } else {
      deferredActions.add(action);
    }
  }

  /** Runs the deferred actions in order, including those that they add. */
  public void runDeferredActions() {
    for (Runnable action; (action = deferredActions.poll()) != null; ) {
      runGuarded(action);
    }
  }

  private void runGuarded(Runnable task) {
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

  /** As {@link #executeTask}, but also after the scope has closed. It may only drop references. */
  public void executeCleanup(Runnable cleanup) {
    loop.execute(cleanup);
  }

  public Cancellable scheduleTask(long delayMillis, Runnable task) {
    return isClosed ? Cancellable.NONE : new Timer(delayMillis, task);
  }

  /** A node of the list of pending timers, so that its removal needs no lookup. */
  private final class Timer implements Runnable, Cancellable {
    private final Runnable task;
    private final Cancellable handle;
    private @Nullable Timer previous = lastTimer;
    private @Nullable Timer next;

    Timer(long delayMillis, Runnable task) {
      this.task = task;
      handle = loop.schedule(delayMillis, this);
      if (previous != null) {
        previous.next = this;
      }
      lastTimer = this;
    }

    @Override
    public void run() {
      unlink();
      runTask(task);
    }

    @Override
    public void cancel() {
      unlink();
      handle.cancel();
    }

    private void unlink() {
      if (previous != null) {
        previous.next = next;
      }
      if (next != null) {
        next.previous = previous;
      } else if (equals(lastTimer)) {
        lastTimer = previous;
      }
      previous = null;
      next = null;
    }
  }

  private final class Poll<T> implements Cancellable {
    final Runnable onClose = this::cancel;
    Cancellable handle = Cancellable.NONE;
    private @Nullable Consumer<T> callback;

    Poll(Consumer<T> callback) {
      this.callback = callback;
    }

    void acceptResult(T result) {
      closeListeners.remove(onClose);
      if (callback != null) {
        guardCallback(callback).accept(result);
      }
    }

    @Override
    public void cancel() {
      closeListeners.remove(onClose);
      callback = null;
      handle.cancel();
      handle = Cancellable.NONE;
    }
  }
}
