package dev.wayline.core.node;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Runs a query once at a time. Callers that arrive during a run share the next one, so each result
 * is newer than its call. It is used only on one loop.
 */
final class SharedQuery<T> {
  private final Consumer<Consumer<T>> query;
  private final List<Consumer<T>> waitingCallbacks = new ArrayList<>();
  private boolean isRunning;

  SharedQuery(Consumer<Consumer<T>> query) {
    this.query = query;
  }

  void getResult(Consumer<T> callback) {
    waitingCallbacks.add(callback);
    startRun();
  }

  private void startRun() {
    if (isRunning || waitingCallbacks.isEmpty()) {
      return;
    }
    isRunning = true;
    List<Consumer<T>> callbacks = List.copyOf(waitingCallbacks);
    waitingCallbacks.clear();
    query.accept(
        result -> {
          isRunning = false;
          startRun();
          callbacks.forEach(callback -> callback.accept(result));
        });
  }
}
