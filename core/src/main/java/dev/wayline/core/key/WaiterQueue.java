package dev.wayline.core.key;

import static java.util.Comparator.comparingLong;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.Root;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The calls that wait for one key. It exists only in the owner's memory. A free key is
 * <em>reserved</em> while its first waiter is between two calls.
 */
final class WaiterQueue {
  /** How long a {@code waiter_id} keeps its position between two calls. */
  private static final long POSITION_RETENTION_MILLIS = 30_000;

  /** How long after a confirmed refusal the waiter's next call is expected. */
  private static final long NEXT_CALL_TIMEOUT_MILLIS = 250;

  /** Follows an expired reservation, so that those idle a key for under 10% of the time. */
  private static final long RESERVATION_BACKOFF_MILLIS = 10 * NEXT_CALL_TIMEOUT_MILLIS;

  private static final long MAX_REFUSAL_DELAY_MILLIS = 2_000;

  private final Map<String, Position> positions = new HashMap<>();

  /** First in, first out. A position whose next call is overdue is skipped, but not lost. */
  private final Map<Arrival, Position> positionsByArrival =
      new TreeMap<>(comparingLong(Arrival::monotonicMillis).thenComparingLong(Arrival::sequence));

  /** Partitions that have a task for the key. */
  private final Set<Call> watchers = new LinkedHashSet<>();

  /** Calls that do not wait, and would take the reserved key. */
  private final List<Call> deferredCalls = new ArrayList<>();

  private final Root root;
  private final Runnable onReservationExpired;
  private final Consumer<WaiterQueue> onEmpty;
  private int waiterCount;
  private long arrivalCount;
  private long lastRefusalMillis;
  private @Nullable Position reservedPosition;
  private long backoffEndMillis = Long.MIN_VALUE;

  /** When a waiter's first call reached its first server. Rerouting the call does not change it. */
  private record Arrival(long monotonicMillis, long sequence) {}

  private static final class Position {
    final Arrival arrival;
    @Nullable Call call;
    boolean isOverdue;

    Position(Arrival arrival, Call call) {
      this.arrival = arrival;
      this.call = call;
    }
  }

  WaiterQueue(Root root, Runnable onReservationExpired, Consumer<WaiterQueue> onEmpty) {
    this.root = root;
    this.onReservationExpired = onReservationExpired;
    this.onEmpty = onEmpty;
  }

  int getWaiterCount() {
    return waiterCount;
  }

  boolean isReserved() {
    return reservedPosition != null;
  }

  boolean isReservedFor(Call call) {
    return reservedPosition != null && reservedPosition.equals(positions.get(getWaiterId(call)));
  }

  void deferCall(Call call) {
    deferredCalls.add(call);
  }

  List<Call> takeDeferredCalls() {
    List<Call> calls = List.copyOf(deferredCalls);
    deferredCalls.clear();
    return calls;
  }

  /** Returns the delay that sends a poller's refusal after the linger, and 1 ms after the last. */
  long allocateRefusalDelayMillis() {
    long nowMillis = root.getClockMillis();
    long delayMillis =
        Math.clamp(
            lastRefusalMillis + 1 - nowMillis, Root.MAX_LINGER_MILLIS, MAX_REFUSAL_DELAY_MILLIS);
    lastRefusalMillis = nowMillis + delayMillis;
    return delayMillis;
  }

  boolean tryAdd(Call call) {
    String waiterId = getWaiterId(call);
    Position replaced = positions.get(waiterId);
    if (replaced == null && positions.size() >= Limits.MAX_WAITER_COUNT) {
      return false;
    }
    Position position =
        new Position(replaced == null ? createArrival(call) : replaced.arrival, call);
    positions.put(waiterId, position);
    positionsByArrival.put(position.arrival, position);
    if (replaced == null || replaced.call == null) {
      waiterCount++;
    } else {
      replaced.call.sendFailure(
          FailureCode.UNAVAILABLE, "was replaced by a later call of the same waiter");
    }
    return true;
  }

  /** Removes and returns the first waiting call, or reserves the free key for an earlier waiter. */
  @Nullable Call pollCall() {
    reservedPosition = null;
    boolean mayReserve = root.getClockMillis() >= backoffEndMillis;
    for (Position position : positionsByArrival.values()) {
      Call call = position.call;
      if (call != null) {
        waiterCount--;
        removePosition(getWaiterId(call), position);
        return call;
      }
      if (mayReserve && !position.isOverdue) {
        reservedPosition = position;
        break;
      }
    }
    return null;
  }

  /** Removes a call whose wait has ended. Returns false when it was no longer waiting. */
  boolean suspendCall(Call call) {
    String waiterId = getWaiterId(call);
    Position position = positions.get(waiterId);
    if (position == null || !call.equals(position.call)) {
      return false;
    }
    position.call = null;
    waiterCount--;
    if (call.getCommand().getWaiterId().isEmpty()) {
      removePosition(waiterId, position);
    } else {
      root.afterCommit(
          () -> root.scheduleTask(NEXT_CALL_TIMEOUT_MILLIS, () -> markOverdue(waiterId, position)));
    }
    return true;
  }

  void addWatcher(Call call) {
    watchers.add(call);
    call.awaitWaitEnd(
        () -> {
          watchers.remove(call);
          checkEmpty();
          call.sendReply(Reply.getDefaultInstance());
        });
  }

  /** Tells the watchers that the key is free. That is a hint, so it needs no commit. */
  void notifyWatchers() {
    watchers.forEach(call -> call.sendReply(Reply.getDefaultInstance()));
    watchers.clear();
    checkEmpty();
  }

  private void markOverdue(String waiterId, Position position) {
    if (!position.equals(positions.get(waiterId))) {
      return;
    }
    position.isOverdue = true;
    root.scheduleTask(POSITION_RETENTION_MILLIS, () -> removePosition(waiterId, position));
    if (position.equals(reservedPosition)) {
      backoffEndMillis = root.getClockMillis() + RESERVATION_BACKOFF_MILLIS;
      onReservationExpired.run();
    }
  }

  private Arrival createArrival(Call call) {
    long nowMillis = root.getLoop().getMonotonicMillis();
    return new Arrival(nowMillis - call.getMillisUntil(nowMillis), arrivalCount++);
  }

  private void removePosition(String waiterId, Position position) {
    if (positions.remove(waiterId, position)) {
      positionsByArrival.remove(position.arrival);
      checkEmpty();
    }
  }

  private void checkEmpty() {
    if (positions.isEmpty() && watchers.isEmpty()) {
      onEmpty.accept(this);
    }
  }

  private static String getWaiterId(Call call) {
    Command command = call.getCommand();
    return command.getWaiterId().isEmpty()
        ? Long.toHexString(command.getRequest().getHigh())
        : command.getWaiterId();
  }
}
