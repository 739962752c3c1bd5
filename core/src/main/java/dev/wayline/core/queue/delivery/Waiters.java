package dev.wayline.core.queue.delivery;

import static java.util.Objects.requireNonNull;

import dev.wayline.core.runtime.CallView;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The dequeue calls that wait on a partition. A retry takes the position of its earlier attempt.
 */
final class Waiters {
  private final SequencedMap<Long, CallView> callsByRequestHash = new LinkedHashMap<>();

  static long getRequestHash(CallView call) {
    return call.getCommand().getRequest().getHigh();
  }

  int size() {
    return callsByRequestHash.size();
  }

  boolean isEmpty() {
    return callsByRequestHash.isEmpty();
  }

  /** Returns the waiting attempt of the request in {@code call}, which may be another call. */
  @Nullable CallView findAttempt(CallView call) {
    return isEmpty() ? null : callsByRequestHash.get(getRequestHash(call));
  }

  boolean contains(CallView call) {
    return call.equals(findAttempt(call));
  }

  void addFirst(CallView call) {
    callsByRequestHash.putFirst(getRequestHash(call), call);
  }

  void addLast(CallView call) {
    callsByRequestHash.put(getRequestHash(call), call);
  }

  /** Removes and returns what {@link #findAttempt} returns. */
  @Nullable CallView removeAttempt(CallView call) {
    return isEmpty() ? null : callsByRequestHash.remove(getRequestHash(call));
  }

  CallView getFirst() {
    return requireNonNull(callsByRequestHash.firstEntry()).getValue();
  }

  CallView removeFirst() {
    return requireNonNull(callsByRequestHash.pollFirstEntry()).getValue();
  }

  CallView removeLast() {
    return requireNonNull(callsByRequestHash.pollLastEntry()).getValue();
  }
}
