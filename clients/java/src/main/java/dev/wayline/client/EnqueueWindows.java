package dev.wayline.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Response;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/**
 * Limits a client's open enqueues on each queue. Further ones wait here: in a server they would
 * lengthen its garbage collections, and so delay every other client. Confined to the event loop.
 */
final class EnqueueWindows {
  private final EventLoop loop;
  private final Consumer<RetryingCall> sender;
  private final Map<String, Window> windowsByQueue = new HashMap<>();

  /** It exists while it has open calls. */
  private static final class Window {
    ConcurrencyLimit limit = new ConcurrencyLimit();

    /** A call that ends as it is sent must not send the next, which would overflow the stack. */
    boolean isSending;

    /** For each open call, the number of open calls at its start. */
    final Map<RetryingCall, Integer> openCalls = new HashMap<>();

    /** Each with the timer that refuses it, so that a long queue needs no scans. */
    final Map<RetryingCall, Future<?>> waitingCalls = new LinkedHashMap<>();

    boolean isFull() {
      return openCalls.size() >= limit.getLimit();
    }

    boolean removeWaitingCall(RetryingCall call) {
      Future<?> timer = waitingCalls.remove(call);
      if (timer != null) {
        timer.cancel(false);
      }
      return timer != null;
    }
  }

  EnqueueWindows(EventLoop loop, Consumer<RetryingCall> sender) {
    this.loop = loop;
    this.sender = sender;
  }

  void startCall(RetryingCall call) {
    if (!call.getRequest().hasEnqueue()) {
      sender.accept(call);
      return;
    }
    Window window = windowsByQueue.computeIfAbsent(getQueue(call), queue -> new Window());
    if (window.isFull()) {
      // With under a quarter of its timeout left, a call would often end as OUTCOME_UNKNOWN.
      long delayNanos = (call.getDeadlineNanos() - System.nanoTime()) / 4 * 3;
      window.waitingCalls.put(
          call, loop.schedule(() -> refuseCall(window, call), delayNanos, NANOSECONDS));
    } else {
      sendCall(window, call);
    }
  }

  /** Lets the response to one attempt of {@code call} adjust its window. */
  void recordResponse(RetryingCall call, Response response) {
    Window window = windowsByQueue.get(getQueue(call));
    Integer startConcurrency = window == null ? null : window.openCalls.get(call);
    if (window == null || startConcurrency == null) {
      return;
    }
    if (response.getEnqueue().getIsCongested()
        || response.getFailure().getCode() == FailureCode.OVERLOADED) {
      window.limit.recordCongestion(Math.max(startConcurrency, window.openCalls.size()));
    } else if (response.hasEnqueue()) {
      window.limit.recordSuccess(!window.waitingCalls.isEmpty());
    }
  }

  void endCall(RetryingCall call) {
    Window window = windowsByQueue.get(getQueue(call));
    if (window == null || window.openCalls.remove(call) == null) {
      return;
    }
    sendWaitingCalls(getQueue(call), window);
  }

  void resetLimits() {
    for (Map.Entry<String, Window> entry : Map.copyOf(windowsByQueue).entrySet()) {
      entry.getValue().limit = new ConcurrencyLimit();
      sendWaitingCalls(entry.getKey(), entry.getValue());
    }
  }

  /** Returns whether {@code call} was waiting. */
  boolean removeCall(RetryingCall call) {
    Window window = windowsByQueue.get(getQueue(call));
    return window != null && window.removeWaitingCall(call);
  }

  /** Passes the waiting calls to the sender, which fails them. */
  void close() {
    List<Window> windows = List.copyOf(windowsByQueue.values());
    windowsByQueue.clear();
    for (Window window : windows) {
      for (RetryingCall call : List.copyOf(window.waitingCalls.keySet())) {
        window.removeWaitingCall(call);
        sender.accept(call);
      }
    }
  }

  private void sendWaitingCalls(String queue, Window window) {
    if (window.isSending) {
      return;
    }
    window.isSending = true;
    try {
      while (!window.isFull() && !window.waitingCalls.isEmpty()) {
        RetryingCall next = window.waitingCalls.keySet().iterator().next();
        window.removeWaitingCall(next);
        sendCall(window, next);
      }
    } finally {
      window.isSending = false;
    }
    if (window.openCalls.isEmpty()) {
      windowsByQueue.remove(queue, window);
    }
  }

  private void sendCall(Window window, RetryingCall call) {
    window.openCalls.put(call, window.openCalls.size() + 1);
    sender.accept(call);
  }

  private static void refuseCall(Window window, RetryingCall call) {
    window.waitingCalls.remove(call);
    call.failCall(
        Responses.createFailure(
            FailureCode.OVERLOADED,
            "the call timed out behind %d open enqueues to queue \"%s\""
                .formatted(window.openCalls.size(), getQueue(call))));
  }

  private static String getQueue(RetryingCall call) {
    return call.getRequest().getEnqueue().getQueue();
  }
}
