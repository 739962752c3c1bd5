package dev.wayline.core.key;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.wayline.api.Limits;
import dev.wayline.api.RequestIds;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Lease;
import dev.wayline.core.proto.PartitionRef;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.RequestKey;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.RootView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The calls that wait for one key. It exists only in the owner's memory. Lease waiters and
 * partitions with a task take turns, each kind first in, first out. A free key is <em>reserved</em>
 * while the one whose turn it is has no call here: a waiter between two calls, or a partition that
 * was just unblocked.
 */
final class WaiterQueue {
  /** How long a {@code waiter_id} keeps its position between two calls. */
  private static final long POSITION_RETENTION_MILLIS = 30_000;

  /** How long after a confirmed refusal the waiter's next call is expected. */
  private static final long NEXT_CALL_TIMEOUT_MILLIS = 250;

  /** How long an unblocked partition may take to acquire the key. */
  private static final long TASK_TIMEOUT_MILLIS = 500;

  private static final long MIN_SILENCE_MILLIS = 2_000;

  private static final Reply KEY_RESERVED = Reply.newBuilder().setIsReserved(true).build();

  final RefusalPacer refusals = new RefusalPacer();

  private final Map<String, Position> positions = new HashMap<>();

  /** The waiters whose next calls are overdue, oldest first. They are skipped, but not lost. */
  private final SequencedMap<String, OverdueWaiter> overdueWaiters = new LinkedHashMap<>();

  /** First in, first out. */
  private final Map<Arrival, Position> positionsByArrival =
      new TreeMap<>(comparingLong(Arrival::monotonicMillis).thenComparingLong(Arrival::sequence));

  /** Partitions that have a task for the key, with the monotonic times since which they wait. */
  private final SequencedMap<CallView, Long> watchers = new LinkedHashMap<>();

  /** Calls that do not wait, and would take the reserved key. */
  private final List<CallView> deferredCalls = new ArrayList<>();

  private final RootView root;
  private final Effects effects;
  private final Runnable onReservationEnded;
  private final Consumer<WaiterQueue> onEmpty;
  private int waiterCount;
  private long arrivalCount;
  private @Nullable Position reservedPosition;
  private @Nullable PartitionRef reservedPartition;
  private Cancellable taskTimer = Cancellable.NONE;
  private Cancellable silenceTimer = Cancellable.NONE;
  private boolean isTasksTurn;
  private boolean isReservedForAbsentWaiters;

  /** When a waiter's first call reached its first server. Rerouting the call does not change it. */
  private record Arrival(long monotonicMillis, long sequence) {}

  private record OverdueWaiter(Arrival arrival, Cancellable timer) {}

  private static final class Position {
    final Arrival arrival;
    @Nullable CallView call;

    Position(Arrival arrival, CallView call) {
      this.arrival = arrival;
      this.call = call;
    }
  }

  WaiterQueue(RootView root, Runnable onReservationEnded, Consumer<WaiterQueue> onEmpty) {
    this.root = root;
    this.effects = root.getEffects();
    this.onReservationEnded = onReservationEnded;
    this.onEmpty = onEmpty;
  }

  int getWaiterCount() {
    return waiterCount;
  }

  boolean isReserved() {
    return reservedPosition != null || reservedPartition != null || isReservedForAbsentWaiters;
  }

  boolean isReservedFor(CallView call) {
    return reservedPosition != null && reservedPosition.equals(positions.get(getWaiterId(call)));
  }

  void deferCall(CallView call) {
    deferredCalls.add(call);
  }

  List<CallView> takeDeferredCalls() {
    List<CallView> calls = List.copyOf(deferredCalls);
    deferredCalls.clear();
    return calls;
  }

  boolean tryAdd(CallView call) {
    String waiterId = getWaiterId(call);
    Position replaced = positions.get(waiterId);
    if (replaced == null && positions.size() >= Limits.MAX_WAITER_COUNT) {
      return false;
    }
    OverdueWaiter overdue = removeOverdueWaiter(waiterId);
    Arrival arrival =
        replaced != null
            ? replaced.arrival
            : overdue != null ? overdue.arrival : createArrival(call);
    Position position = new Position(arrival, call);
    positions.put(waiterId, position);
    positionsByArrival.put(position.arrival, position);
    if (replaced == null || replaced.call == null) {
      waiterCount++;
    } else {
      effects.sendFailure(
          replaced.call,
          FailureCode.UNAVAILABLE,
          "was replaced by a later call of the same waiter");
    }
    return true;
  }

  /**
   * Removes and returns the call that gets the free key, unless it reserves the key.
   *
   * @param mayLackWaiters whether the calls of earlier waiters may still be in transit
   */
  @Nullable CallView pollCall(boolean mayLackWaiters) {
    reservedPosition = null;
    isReservedForAbsentWaiters = mayLackWaiters && !positions.isEmpty();
    if (isReserved() || (isTasksTurn && tryWakeWatcher())) {
      return null;
    }
    CallView call = pollWaiter();
    if (call == null && reservedPosition == null) {
      tryWakeWatcher();
    }
    return call;
  }

  /**
   * A holder that does nothing for most of its TTL may have gone silent while it waited, and so may
   * the next waiters. Their calls are ended, and only the live ones return to their positions.
   */
  void onGranted(Lease lease) {
    long silenceMillis = lease.getTtlMs() * 2L / 3;
    if (waiterCount > 1 && silenceMillis >= MIN_SILENCE_MILLIS) {
      silenceTimer = effects.scheduleTask(silenceMillis, this::endResumableWaits);
    }
  }

  void onLeaseChanged(Lease lease) {
    silenceTimer.cancel();
    isTasksTurn = !lease.hasTask();
  }

  boolean tryTakeTurn(PartitionRef partition) {
    if (partition.equals(reservedPartition)) {
      reservedPartition = null;
      taskTimer.cancel();
      effects.executeTask(onReservationEnded);
    }
    return !isReserved();
  }

  private void endResumableWaits() {
    for (Position position : positionsByArrival.values()) {
      if (position.call != null && !position.call.getCommand().getWaiterId().isEmpty()) {
        effects.cancelWait(position.call);
      }
    }
  }

  private boolean tryWakeWatcher() {
    if (watchers.isEmpty()) {
      return false;
    }
    CallView watcher = Collections.min(watchers.entrySet(), Map.Entry.comparingByValue()).getKey();
    watchers.remove(watcher);
    isTasksTurn = false;
    reservedPartition = watcher.getCommand().getAwaitRelease();
    taskTimer = effects.scheduleTask(TASK_TIMEOUT_MILLIS, this::expireTaskReservation);
    effects.sendReply(watcher, Reply.getDefaultInstance());
    return true;
  }

  /**
   * The unblocked partition had no consumer, and the other watchers may have none either. They are
   * all unblocked without a reservation; those that then find the key held watch it again.
   */
  private void expireTaskReservation() {
    reservedPartition = null;
    while (!watchers.isEmpty()) {
      effects.sendReply(watchers.sequencedKeySet().removeFirst(), Reply.getDefaultInstance());
    }
    onReservationEnded.run();
  }

  private @Nullable CallView pollWaiter() {
    Position first = Iterables.getFirst(positionsByArrival.values(), null);
    if (first == null || first.call == null) {
      reservedPosition = first;
      return null;
    }
    waiterCount--;
    removePosition(getWaiterId(first.call), first);
    return first.call;
  }

  boolean isWaiting(CallView call) {
    Position position = positions.get(getWaiterId(call));
    return position != null && call.equals(position.call);
  }

  /** Removes a waiting call whose wait has ended. */
  void suspendCall(CallView call) {
    String waiterId = getWaiterId(call);
    Position position = requireNonNull(positions.get(waiterId));
    position.call = null;
    waiterCount--;
    if (call.getCommand().getWaiterId().isEmpty()) {
      removePosition(waiterId, position);
    } else {
      effects.afterCommit(
          () ->
              effects.scheduleTask(
                  NEXT_CALL_TIMEOUT_MILLIS, () -> markOverdue(waiterId, position)));
    }
  }

  void addWatcher(CallView call) {
    if (isReserved() && needsReservationNotice(call)) {
      effects.sendReply(call, KEY_RESERVED);
      return;
    }
    watchers.put(call, root.getMonotonicMillis() - call.getCommand().getWatchAgeMs());
    if (isReserved() && awaitsReservationEnd(call)) {
      return;
    }
    effects.awaitWaitEnd(
        call,
        () -> {
          if (isReserved() && awaitsReservationEnd(call)) {
            return;
          }
          watchers.remove(call);
          closeIfEmpty();
          effects.executeTask(() -> confirmHeld(call));
        });
  }

  /** Tells the watchers that the key is free, so that their dequeues are not answered as empty. */
  void announceReservation() {
    answerWatchers(WaiterQueue::needsReservationNotice, KEY_RESERVED);
  }

  /** The reply takes no commit, during which its partition could miss the next turn. */
  void announceHolder() {
    answerWatchers(WaiterQueue::awaitsReservationEnd, Outcomes.KEY_HELD);
  }

  private void answerWatchers(Predicate<CallView> isSelected, Reply reply) {
    for (CallView watcher : watchers.keySet().stream().filter(isSelected).toList()) {
      watchers.remove(watcher);
      effects.sendReply(watcher, reply);
    }
  }

  private static boolean needsReservationNotice(CallView watcher) {
    return watcher.getCommand().hasWatchAgeMs() && watcher.getCommand().getWaitMs() > 0;
  }

  private static boolean awaitsReservationEnd(CallView watcher) {
    return watcher.getCommand().hasWatchAgeMs() && watcher.getCommand().getWaitMs() == 0;
  }

  /** Another server may have released the key, and nothing else may commit this root. */
  private void confirmHeld(CallView watcher) {
    if (watcher.isLive()) {
      effects.confirmReply(watcher, Outcomes.KEY_HELD);
    }
  }

  private void markOverdue(String waiterId, Position position) {
    if (!position.equals(positions.get(waiterId))) {
      return;
    }
    if (overdueWaiters.size() == Limits.MAX_WAITER_COUNT) {
      removeOverdueWaiter(overdueWaiters.sequencedKeySet().getFirst());
    }
    Runnable forget =
        () -> {
          overdueWaiters.remove(waiterId);
          closeIfEmpty();
        };
    Cancellable timer = effects.scheduleTask(POSITION_RETENTION_MILLIS, forget);
    overdueWaiters.put(waiterId, new OverdueWaiter(position.arrival, timer));
    removePosition(waiterId, position);
    if (position.equals(reservedPosition)) {
      onReservationEnded.run();
    }
  }

  private @Nullable OverdueWaiter removeOverdueWaiter(String waiterId) {
    OverdueWaiter overdue = overdueWaiters.remove(waiterId);
    if (overdue != null) {
      overdue.timer.cancel();
    }
    return overdue;
  }

  /** A waiter that returns after a change of owner has its first call's time in a generated ID. */
  private Arrival createArrival(CallView call) {
    long nowMillis = root.getMonotonicMillis();
    long ageMillis = call.getMillisUntil(nowMillis);
    RequestKey request = call.getCommand().getRequest();
    long waiterTimeMillis = RequestIds.parseTimeMillis(call.getCommand().getWaiterId());
    long startTimeMillis = waiterTimeMillis != 0 ? waiterTimeMillis : request.getTimeMs();
    // A first call's arrival is more exact than its client's estimate of the cluster time.
    boolean isFirstCall = request.getFirstAttempt() && startTimeMillis == request.getTimeMs();
    if (startTimeMillis != 0 && !isFirstCall) {
      long clusterTimeMillis = root.getClusterTimeMillis();
      ageMillis = Math.max(ageMillis, clusterTimeMillis - startTimeMillis);
    }
    return new Arrival(nowMillis - ageMillis, arrivalCount++);
  }

  private void removePosition(String waiterId, Position position) {
    if (positions.remove(waiterId, position)) {
      positionsByArrival.remove(position.arrival);
      closeIfEmpty();
    }
  }

  void reviewReservation() {
    if (isReservedForAbsentWaiters) {
      onReservationEnded.run();
    }
  }

  void closeIfEmpty() {
    if (positions.isEmpty()
        && overdueWaiters.isEmpty()
        && watchers.isEmpty()
        && deferredCalls.isEmpty()
        && !isReserved()) {
      silenceTimer.cancel();
      onEmpty.accept(this);
    }
  }

  private static String getWaiterId(CallView call) {
    Command command = call.getCommand();
    return command.getWaiterId().isEmpty()
        ? Long.toHexString(command.getRequest().getHigh())
        : command.getWaiterId();
  }
}
