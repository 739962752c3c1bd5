package dev.wayline.core.queue.delivery;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Transfer;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.relay.Outbox;
import dev.wayline.core.queue.storage.Subqueue;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.task.KeyClient;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The dequeue calls that wait on a partition, with no store request until they end. Messages are
 * matched to them when a commit is prepared, which delays no reply and fills each batch. Only tasks
 * whose leases take commits of their own are matched at once, so that their acquisitions overlap
 * that commit.
 */
public final class ConsumerQueue implements Claimer.Listener, Subqueue.Listener {
  private static final long PAUSE_MILLIS = 20;

  /** A consumer that waits this long for the acquisition window shows a sustained overload. */
  private static final long SATURATION_MILLIS = 2000;

  public final DeliveryScheduler scheduler;
  public final KeyAcquirer acquirer;
  public final Claimer claimer;
  public final Settlement settlement;
  final PriorityCounts priorities;
  private final DeliveryTable deliveries;
  private final DequeueResponder responder;
  public final EmptyDequeues empties;

  private final Partition partition;
  private final RootView root;
  private final Effects effects;

  private final Runnable onLoadChange;

  private final Waiters waiters = new Waiters();

  /** The calls that wait for the commit of their acknowledgement or completion, and no longer. */
  private final List<CallView> nextCalls = new ArrayList<>();

  private final ConsumerRedirects consumerRedirects = new ConsumerRedirects();
  private long lastClaimMillis = Long.MIN_VALUE;

  /** Since when consumers have waited for the acquisition window, or {@link Long#MAX_VALUE}. */
  private long throttleStartMillis = Long.MAX_VALUE;

  private boolean isDispatchScheduled;

  private boolean isPaused;

  public ConsumerQueue(Partition partition, KeyClient keys, Outbox outbox, Runnable onLoadChange) {

    this.partition = partition;
    this.root = partition.root;
    this.effects = root.getEffects();
    this.onLoadChange = onLoadChange;
    scheduler = new DeliveryScheduler(partition, keys, this, waiters::size);
    deliveries = scheduler.deliveries;
    priorities = new PriorityCounts(scheduler);

    settlement = new Settlement(partition, keys, scheduler, outbox);
    var _ = new CancelNotifier(partition, keys, scheduler.deliveries);
    acquirer = new KeyAcquirer(partition, keys, scheduler, this::onMessagesReady);
    claimer = new Claimer(partition, keys, scheduler, acquirer, settlement, this);
    responder = new DequeueResponder(partition, keys, deliveries);
    empties =
        new EmptyDequeues(
            partition,
            scheduler,
            claimer,
            acquirer,
            responder,
            waiters,
            outbox,
            this::pauseDispatch);
  }

  public boolean isIdle() {
    return claimer.isIdle() && empties.isIdle();
  }

  /** Returns whether consumers wait for key acquisitions to start, and not for messages. */
  boolean isThrottled() {
    return throttleStartMillis != Long.MAX_VALUE && !waiters.isEmpty();
  }

  public int getWaiterCount() {
    return waiters.size();
  }

  /** Returns whether messages are in flight, or were claimed after {@code clockMillis}. */
  boolean hasDeliveriesSince(long clockMillis) {
    return deliveries.getInFlightCount() > 0 || lastClaimMillis > clockMillis;
  }

  /** Returns the number of consumers that have found nothing here. */
  public int countIdle() {
    return scheduler.isLoading() || !root.isConfirmed()
        ? 0
        : Math.max(0, waiters.size() - nextCalls.size() - acquirer.countPending());
  }

  @Override
  public boolean hasSpareConsumers() {
    return partition.getQueue().getPartitionCount() > 1
        && !waiters.isEmpty()
        && waiters.size() > scheduler.countDeliverable() + acquirer.countPending();
  }

  public void dequeueMessages(CallView call) {
    Command.Dequeue dequeue = call.getCommand().getDequeue();
    if (dequeue.hasConcurrentCompletion()
        || (dequeue.hasAfterRequest()
            && !root.getDeduplicator().hasAccepted(dequeue.getAfterRequest()))) {
      responder.refuseAsEarly(call);
    } else if (!root.getDeduplicator().isNew(call)) {
      responder.replyOnce(call, Outcomes.ACCEPTED);
    } else if (!tryTransferCall(call)) {
      acceptCall(call);
    }
  }

  private boolean tryTransferCall(CallView call) {
    int targetIndex =
        consumerRedirects.isEmpty()
            ? ConsumerRedirects.NO_TARGET
            : consumerRedirects.pollTarget(
                priorities.findLocalPriority(),
                !call.getCommand().getDequeue().getFollowsRedirects(),
                root.getClockMillis());
    if (targetIndex != ConsumerRedirects.NO_TARGET) {
      if (call.getCommand().getDequeue().getIsNext()) {
        consumerRedirects.recordHint(targetIndex);
      }
      responder.redirectCall(call, targetIndex);
    }
    return targetIndex != ConsumerRedirects.NO_TARGET;
  }

  private void acceptCall(CallView call) {
    if (waiters.size() >= Limits.MAX_WAITER_COUNT) {
      responder.refuseCall(call, "its limit of " + Limits.MAX_WAITER_COUNT + " waiters");
    } else if (isNextWithoutMessages(call)) {
      if (isSaturated()) {
        acquirer.startReserving(call.getCommand().getDequeue());
      }
      empties.endNext(call);
    } else if (replaceEarlierAttempt(call)) {
      addWaiter(call);
    }
  }

  void applyTransfer(Transfer transfer) {
    if (transfer.getIsForced()) {
      consumerRedirects.addTransfer(transfer);
      return;
    }
    for (int count = Math.min(transfer.getConsumerCount(), countIdle()); count > 0; count--) {
      responder.redirectCall(waiters.removeLast(), transfer.getTargetPartition());
    }
  }

  /**
   * Removes and returns a waiting call that has nothing else to take, or returns null. Under a
   * limit or a pause, a call may wait for a quota, and a task that it took would stay resident.
   */
  public @Nullable CallView pollIdleWaiter() {
    boolean isIdle =
        countIdle() > 0
            && !scheduler.limit.isEnabled()
            && !scheduler.hasReady()
            && waiters.getFirst().isLive()
            && !isImmediateNext(waiters.getFirst().getCommand());
    return isIdle ? waiters.removeFirst() : null;
  }

  public void prepareCommit() {

    nextCalls.forEach(empties::addEndedWait);
    nextCalls.clear();
    dispatchMessages(true);
  }

  @Override
  public void onMessagesReady() {
    if (!isDispatchScheduled) {
      isDispatchScheduled = true;
      effects.executeTask(
          () -> {
            isDispatchScheduled = false;
            if (!nextCalls.isEmpty()) {
              requestDispatch();
            }
            dispatchMessages(acquirer.hasDurableGrants());
          });
    }
  }

  @Override
  public void onReadFailure(Failure failure) {
    if (!waiters.isEmpty()) {
      responder.failCall(waiters.removeFirst(), failure);
    }
    onMessagesReady();
  }

  /** Answers a retry that arrived while the keys for {@code call} were being acquired. */
  @Override
  public void onClaimed(CallView call) {
    lastClaimMillis = root.getClockMillis();
    CallView retry = waiters.removeAttempt(call);
    if (retry != null) {
      responder.replyOnce(retry, Outcomes.ACCEPTED);
    }
  }

  @Override
  public void onNothingClaimed(CallView call, @Nullable Failure failure) {
    if (failure != null && !mayContinueAfter(failure, call)) {
      responder.failCall(call, failure);
    } else if (empties.isNearDeadline(call) && root.getDeduplicator().isNew(call)) {
      responder.failAsUndecided(call);
    } else {
      dequeueMessages(call);
    }
  }

  private boolean mayContinueAfter(Failure keyFailure, CallView call) {
    return switch (keyFailure.getCode()) {
      // A consumer that waits here costs an overloaded cluster less than one that retries.
      case OVERLOADED -> call.getRemainingWaitMillis() != 0;
      // A worker backs off after each failure, which would delay the tasks of intact keys.
      case DATA_CORRUPTED -> scheduler.hasReady();
      default -> false;
    };
  }

  @Override
  public void onNextTimeout(CallView call) {
    responder.replyOnce(call, Outcomes.ACCEPTED);
  }

  /** Most calls of a queue without a backlog are such, and need no dispatch. */
  private boolean isNextWithoutMessages(CallView call) {
    Command.Dequeue dequeue = call.getCommand().getDequeue();
    return isImmediateNext(call.getCommand())
        && !dequeue.hasAfterRequest()
        && root.isConfirmed()
        && (acquirer.isThrottled() || !scheduler.hasReady())
        && waiters.findAttempt(call) == null;
  }

  /** A consumer that was idle before the throttling began shows only a burst. */
  private boolean isSaturated() {
    if (!isThrottled()) {
      return false;
    }
    long nowMillis = root.getMonotonicMillis();
    int waitMillis = waiters.getFirst().getMillisUntil(nowMillis);
    return waitMillis > SATURATION_MILLIS && waitMillis < nowMillis - throttleStartMillis;
  }

  /** Returns false if {@code call} is itself the earlier attempt. */
  private boolean replaceEarlierAttempt(CallView call) {
    CallView other = waiters.findAttempt(call);
    if (other == null) {
      return true;
    }
    // A first attempt that arrives after its retry is the one that nobody waits for.
    CallView replaced = call.isOnlyAttempt() ? call : other;
    effects.sendFailure(
        replaced, FailureCode.UNAVAILABLE, "was replaced by another attempt with its request_id");
    return replaced.equals(other);
  }

  private void addWaiter(CallView call) {
    Command command = call.getCommand();
    // A `next` that shares its call's commit, or has a reserved task, goes first, which saves a
    // dequeue call. Any other goes last, so that it delays no call while an idle consumer waits.
    if (isImmediateNext(command)
        && (command.getDequeue().hasAfterRequest() || acquirer.isReserving())) {
      waiters.addFirst(call);
    } else {
      waiters.addLast(call);
    }
    empties.recordArrival(call);
    effects.checkFreshness(call);
    Runnable endWait =
        () -> {
          empties.addEndedWait(call);
          onMessagesReady();
        };
    if (!isImmediateNext(command)) {
      effects.awaitWaitEnd(call, endWait);
    } else if (command.getDequeue().hasAfterRequest()) {
      nextCalls.add(call);
      partition.markChanged();
    } else {
      empties.addEndedWait(call);
    }
    onMessagesReady();
  }

  /** A {@code next} with a wait takes its turn like any long poll. */
  private static boolean isImmediateNext(Command command) {
    return command.getDequeue().getIsNext() && command.getWaitMs() == 0;
  }

  private void requestDispatch() {
    partition.markChanged();
    effects.requestCommit();
  }

  private void dispatchMessages(boolean mayClaim) {
    // A stale version could look empty, and its term must not be used for claims.
    if (!root.isConfirmed()) {
      return;
    }
    onLoadChange.run();
    if (mayClaim) {
      acquirer.refillReserve();
      serveWaiters();
    } else if (!waiters.isEmpty() && scheduler.hasReady()) {
      requestDispatch();
    } else {
      finishDispatch();
    }
  }

  private void finishDispatch() {
    if (waiters.isEmpty()) {
      acquirer.prefetchTasks();
    }
    boolean isLoading = scheduler.isLoading() || acquirer.countPending() > 0;
    empties.decideCalls();
    while (!isLoading && partition.isRetired() && !waiters.isEmpty()) {
      responder.redirectBySelector(waiters.removeFirst());
    }
  }

  private void serveWaiters() {
    while (!waiters.isEmpty()) {
      // The memory of the previous waiter's rows counts for the admission of this one.
      deliveries.saveChanges();
      CallView call = waiters.getFirst();
      if (!call.isLive()) {
        waiters.removeFirst();
        continue;
      }
      if (empties.tryEndCancelledWait(call)) {
        continue;
      }
      boolean hasReady = scheduler.hasReady();
      boolean hasReplySpace = root.getStateMemory().hasReplySpace();
      boolean lacksMemory = hasReady && hasReplySpace && lacksMemory();
      if ((hasReady && !hasReplySpace) || (lacksMemory && !mayDeliverToFreeMemory())) {
        root.getCounters().incrementCounter(Counter.MEMORY_REFUSALS);
        responder.refuseCall(waiters.removeFirst(), "the server's memory limit for deliveries");
        continue;
      }
      if (acquirer.isThrottled()
          || (!call.getCommand().getDequeue().getIsNext() && acquirer.needsReserve())) {
        throttleStartMillis = Math.min(throttleStartMillis, root.getMonotonicMillis());
        pauseDispatch();
        finishDispatch();
        return;
      }
      List<DeliveryRow> rows =
          scheduler.takeMessages(call.getCommand().getDequeue().getMaxMessages(), lacksMemory);
      if (rows.isEmpty()) {
        if (!scheduler.blocked.getUncheckedPriorities().isEmpty() && scheduler.hasReady()) {
          // A check that finds its key held, or takes too long, notifies nobody.
          pauseDispatch();
        }
        break;
      }
      if (!claimer.tryClaimNow(waiters.removeFirst(), rows)) {
        // A key that answers at once may refuse, and the call then takes other messages.
        effects.sendLocalMessage(this::serveWaiters);
        return;
      }
    }
    deliveries.saveChanges();
    acquirer.stopReserving();
    if (waiters.isEmpty() || !scheduler.isLoading()) {
      throttleStartMillis = Long.MAX_VALUE;
    }
    finishDispatch();
  }

  private void pauseDispatch() {
    if (!isPaused) {
      isPaused = true;
      effects.scheduleTask(
          PAUSE_MILLIS,
          () -> {
            isPaused = false;
            onMessagesReady();
          });
    }
  }

  private boolean lacksMemory() {
    scheduler.blocked.deferWatchedKeys();
    long queueHash = partition.getRoutes().digest().high();
    return !root.getStateMemory().tryAdmitWork(queueHash, root.getMonotonicMillis());
  }

  /**
   * Only a delivery frees an unblocked key, a key's lock or a returned message, so one batch at a
   * time is admitted.
   */
  private boolean mayDeliverToFreeMemory() {
    return scheduler.blocked.getUnblockedKeyCount()
                + scheduler.locks.getLockCount()
                + deliveries.getMessageCount()
            > 0
        && deliveries.getInFlightCount() == 0
        && claimer.isIdle();
  }

  /**
   * Frees the returned messages of a queue that has exceeded its share of the memory. They never
   * expire, and the consumers that other partitions refuse because of them may never come here. The
   * same holds for the polls of held keys.
   */
  public void freeUnclaimedDeliveries() {
    scheduler.blocked.deferWatchedKeys();
    if (deliveries.getReadyCount() > 0
        && (waiters.isEmpty() || !scheduler.hasReady())
        && claimer.isIdle()
        && !root.getStateMemory().isWithinShare(partition.getRoutes().digest().high())) {
      scheduler.requeueReadyRows();
    }
  }
}
