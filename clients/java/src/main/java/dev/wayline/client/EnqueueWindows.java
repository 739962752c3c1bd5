package dev.wayline.client;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Response;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Limits a client's open enqueues on each queue. Further ones wait here: in a server they would
 * lengthen its garbage collections, and so delay every other client. Confined to the event loop.
 */
final class EnqueueWindows {
  private final Consumer<RetryingCall> sender;
  private final Map<String, Window> windowsByQueue = new HashMap<>();

  /** It exists while it has open calls. */
  private static final class Window {
    final ConcurrencyLimit limit = new ConcurrencyLimit();

    /** For each open call, the number of open calls at its start. */
    final Map<RetryingCall, Integer> openCalls = new HashMap<>();

    final Set<RetryingCall> waitingCalls = new LinkedHashSet<>();

    boolean isFull() {
      return openCalls.size() >= limit.getLimit();
    }
  }

  EnqueueWindows(Consumer<RetryingCall> sender) {
    this.sender = sender;
  }

  void startCall(RetryingCall call) {
    if (!call.getRequest().hasEnqueue()) {
      sender.accept(call);
      return;
    }
    Window window = windowsByQueue.computeIfAbsent(getQueue(call), queue -> new Window());
    if (window.isFull()) {
      window.waitingCalls.add(call);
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
    long nowNanos = System.nanoTime();
    while (!window.isFull() && !window.waitingCalls.isEmpty()) {
      RetryingCall next = window.waitingCalls.iterator().next();
      if (!tryRefuseOverdue(window, next, nowNanos)) {
        window.waitingCalls.remove(next);
        sendCall(window, next);
      }
    }
    if (window.openCalls.isEmpty()) {
      windowsByQueue.remove(getQueue(call));
    }
  }

  /** Returns whether {@code call} was waiting. */
  boolean removeCall(RetryingCall call) {
    Window window = windowsByQueue.get(getQueue(call));
    return window != null && window.waitingCalls.remove(call);
  }

  void refuseOverdueCalls(long nowNanos) {
    for (Window window : windowsByQueue.values()) {
      List.copyOf(window.waitingCalls).forEach(call -> tryRefuseOverdue(window, call, nowNanos));
    }
  }

  /** Passes the waiting calls to the sender, which fails them. */
  void close() {
    List<Window> windows = List.copyOf(windowsByQueue.values());
    windowsByQueue.clear();
    windows.forEach(window -> window.waitingCalls.forEach(sender));
  }

  private void sendCall(Window window, RetryingCall call) {
    window.openCalls.put(call, window.openCalls.size() + 1);
    sender.accept(call);
  }

  /** With under a quarter of its timeout left, a call would often end as OUTCOME_UNKNOWN. */
  private static boolean tryRefuseOverdue(Window window, RetryingCall call, long nowNanos) {
    long waitedNanos = nowNanos - call.getSentNanos();
    if (!call.isExpired(nowNanos + waitedNanos / 3)) {
      return false;
    }
    window.waitingCalls.remove(call);
    call.failCall(
        Responses.createFailure(
            FailureCode.OVERLOADED,
            "the call timed out behind %d open enqueues to queue \"%s\""
                .formatted(window.openCalls.size(), getQueue(call))));
    return true;
  }

  private static String getQueue(RetryingCall call) {
    return call.getRequest().getEnqueue().getQueue();
  }
}
