package dev.wayline.core.queue.delivery;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.admission.TaskWindow;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.proto.ClaimId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Holder;
import dev.wayline.core.proto.Lease;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.task.KeyClient;
import dev.wayline.core.task.KeyClient.KeyReply;
import java.util.List;

/**
 * The pipeline that takes a selected task to a lease on its key, either for a dequeue or ahead of
 * one. A lease that no dequeue claims waits briefly for the next, and is given up when anybody else
 * asks for the key. See journal/decisions/key-prefetch.md.
 */
public final class KeyAcquirer {
  private static final int MAX_RETENTION_MILLIS = 2000;

  /** A lease is retained for at most its TTL divided by this. */
  private static final int RETENTION_DIVISOR = 8;

  /** The reserve is the acquisition window divided by this, which lasts about 150 ms. */
  private static final int RESERVE_DIVISOR = 4;

  private final Partition partition;
  private final RootView root;
  private final Effects effects;
  private final KeyClient keys;
  private final DeliveryScheduler scheduler;
  private final DeliveryTable deliveries;
  private final Runnable onMessagesReady;
  private final AcquisitionWindow window;
  private final TaskWindow taskWindow = new TaskWindow();
  private final PrefetchDepth prefetchDepth = new PrefetchDepth();

  /** Has the visibility of the newest {@code next}, and no owner. */
  private Command.Dequeue expectedDequeue = Command.Dequeue.getDefaultInstance();

  private long lastClaimNumber;
  private long returnCount;
  private int prefetchingCount;
  private boolean hasDurableGrants;
  private boolean isReserving;

  KeyAcquirer(
      Partition partition, KeyClient keys, DeliveryScheduler scheduler, Runnable onMessagesReady) {
    this.partition = partition;
    this.root = partition.root;
    this.effects = partition.effects;
    this.keys = keys;
    this.scheduler = scheduler;
    this.deliveries = scheduler.deliveries;
    this.onMessagesReady = onMessagesReady;
    this.window = new AcquisitionWindow(partition.getLimits());
  }

  /** Returns whether the newest grant took a commit of its own. */
  public boolean hasDurableGrants() {
    return hasDurableGrants;
  }

  /** Returns whether further deliveries must wait for acquisitions or completions in progress. */
  public boolean isThrottled() {
    return (window.isFull() || isTaskWindowFull()) && !scheduler.isNextMessageReturned();
  }

  private boolean isTaskWindowFull() {
    return taskWindow.isFull(
        deliveries.getInFlightCount(),
        root.getTopology().getCompletionDelayMillis(partition.getQueue().getName()),
        root.getMonotonicMillis());
  }

  boolean isIdle() {
    return prefetchingCount + deliveries.getPrefetchedCount() == 0;
  }

  /** Returns the number of tasks that no call has taken, and that will soon be ready. */
  int countPending() {
    return prefetchingCount + deliveries.getBackingOffCount();
  }

  /** Returns a number that rises whenever a selected message becomes ready without a claim. */
  long getReturnCount() {
    return returnCount;
  }

  /**
   * Returns whether the selected {@code row} needs no further lease to be given to {@code dequeue}.
   */
  boolean tryUseGrant(DeliveryRow row, Command.Dequeue dequeue) {
    if (!row.isTask()) {
      return true;
    }
    // A grant can arrive late, when its lease has ended and the key has a newer token and state.
    long nowMillis = root.getMonotonicMillis();
    if (row.grant.reply().getToken() == 0
        || row.grantedDequeue.getVisibilityMs() != dequeue.getVisibilityMs()
        || row.grant.endMillis() - nowMillis < dequeue.getVisibilityMs() / 2) {
      return false;
    }
    hasDurableGrants = true;
    if (!row.grantedDequeue.getOwner().equals(dequeue.getOwner())) {
      Command.AssignTask.Builder assign =
          Command.AssignTask.newBuilder()
              .setHolder(partition.getHolder(row.sequence, row.grant.reply().getToken()))
              .setOwner(dequeue.getOwner());
      keys.queryKey(row.key, Command.newBuilder().setAssignTask(assign), _ -> {});
    }
    row.grant = row.grant.withMaxEnd(nowMillis + dequeue.getVisibilityMs());
    row.grantedDequeue = dequeue;
    return true;
  }

  /** Asks the key of a selected task, which is selected again or has ended at {@code onAnswer}. */
  void acquireKey(DeliveryRow task, Command.Dequeue dequeue, Runnable onAnswer) {
    requestLease(task, dequeue, 0, onAnswer);
  }

  /** Returns the decision on an answered {@code row}, and performs it unless that is a claim. */
  ClaimRules.Decision resolveGrant(DeliveryRow row) {
    removeIfCancelled(row);
    ClaimRules.Decision decision =
        ClaimRules.decideClaim(row, row.grant.reply(), keys.hasEnded(row.grant));
    switch (decision) {
      case CLAIM, DROP -> {}
      case BLOCK -> scheduler.blockRefused(row);
      case RETRY_NOW -> {
        returnCount++;
        scheduler.returnRow(row, DeliveryState.READY);
      }
      case RETRY_LATER -> {
        returnCount++;
        boolean isCorrupted =
            row.grant.reply().getFailure().getCode() == FailureCode.DATA_CORRUPTED;
        deliveries.setState(row, DeliveryState.BACKING_OFF);
        scheduler.limit.onDeliveryEnded();
        row.timer =
            effects.scheduleTask(
                ClaimRules.RETRY_MILLIS,
                isCorrupted
                    ? () -> scheduler.blockCorrupted(row)
                    : () -> scheduler.returnRow(row, DeliveryState.READY));
      }
    }
    return decision;
  }

  /** Makes an unclaimed {@code row} ready. It keeps its lease if a new one would cost a write. */
  void returnWithLease(DeliveryRow row) {
    returnCount++;
    boolean keepsLease = row.grant.isDurable() && row.grant.reply().getToken() != 0;
    scheduler.returnRow(row, keepsLease ? DeliveryState.PREFETCHED : DeliveryState.READY);
    if (row.state == DeliveryState.PREFETCHED) {
      row.timer =
          effects.scheduleTask(
              getRetentionMillis(row.grantedDequeue),
              () -> deliveries.setState(row, DeliveryState.READY));
    }
  }

  /** Tells a key whether its lease was claimed. The commit also fences any earlier term. */
  public void verifyClaim(CallView call) {
    Command.VerifyClaim query = call.getCommand().getVerifyClaim();
    Holder holder = query.getHolder();
    DeliveryRow task = deliveries.findRow(holder.getTask().getSequence());
    if (task != null && task.state == DeliveryState.PREFETCHED) {
      deliveries.setState(task, DeliveryState.READY);
    }
    if (task != null && task.isDeliveryOf(query.getKey(), holder.getToken())) {
      effects.confirmReply(call, Reply.newBuilder().setToken(holder.getToken()).build());
    } else if (task != null
        && query.getClaim().getTerm() == root.getTerm()
        && (task.state == DeliveryState.ACQUIRING || task.state == DeliveryState.SELECTED)) {
      effects.sendFailure(call, FailureCode.UNAVAILABLE, "concerns a claim that is in progress");
    } else {
      effects.confirmReply(call, Reply.getDefaultInstance());
    }
  }

  void recordDemand(Command.Dequeue dequeue, List<DeliveryRow> claimedRows) {
    if (dequeue.getIsNext() && claimedRows.getFirst().isTask()) {
      prefetchDepth.recordTasks(claimedRows.size(), root.getMonotonicMillis());
      setExpectedDequeue(dequeue);
    }
  }

  void prefetchTasks() {
    prefetchUpTo(prefetchDepth.computeDepth(root.getMonotonicMillis()));
  }

  /**
   * Starts to keep prefetched tasks for {@code next} calls like this one. On saturated servers,
   * each worker would otherwise get an empty {@code next}, and need a second call for each task.
   */
  void startReserving(Command.Dequeue next) {
    if (!isReserving) {
      isReserving = true;
      root.getCounters().incrementCounter(Counter.STARTED_RESERVES);
    }
    setExpectedDequeue(next);
  }

  void stopReserving() {
    isReserving = false;
  }

  boolean isReserving() {
    return isReserving;
  }

  /** Returns whether a dequeue that is not a {@code next} must leave the prefetched tasks. */
  boolean needsReserve() {
    return isReserving && deliveries.readyRows.size() <= window.getSize() / RESERVE_DIVISOR;
  }

  /** Uses the whole acquisition window for the reserve, which ends unless that fills the window. */
  void refillReserve() {
    if (isReserving) {
      prefetchUpTo(AcquisitionWindow.MAX_SIZE);
      isReserving = window.isFull();
    }
  }

  private void prefetchUpTo(int depth) {
    // An open prefetch counts as half, so the lead grows while a busy cluster answers slowly.
    while (Math.ceilDiv(prefetchingCount, 2) + deliveries.readyRows.size() < depth
        && !window.isFull()
        && !root.getStateMemory().isUnderPressure()
        && !root.isStorePacingWrites()) {
      DeliveryRow row = scheduler.takeAhead();
      if (row == null) {
        return;
      }
      if (row.isTask()) {
        prefetchingCount++;
        requestLease(
            row, expectedDequeue, getRetentionMillis(expectedDequeue), () -> finishPrefetch(row));
      } else {
        scheduler.returnRow(row, DeliveryState.READY);
      }
      deliveries.saveChanges();
    }
  }

  private void finishPrefetch(DeliveryRow task) {
    prefetchingCount--;
    if (task.grant.isOnlyLoaded()) {
      scheduler.returnRow(task, DeliveryState.READY);
    } else if (resolveGrant(task) == ClaimRules.Decision.CLAIM) {
      returnWithLease(task);
    } else {
      onMessagesReady.run();
    }
  }

  private void removeIfCancelled(DeliveryRow row) {
    if (!row.state.isFinal() && partition.groups.isCancelled(row.getContent())) {
      scheduler.tryRemoveDelivery(row);
      effects.requestCommit();
    }
  }

  /**
   * The lease lasts {@code prefetchMillis} longer, so that it has its whole TTL when it is used.
   */
  private void requestLease(
      DeliveryRow task, Command.Dequeue dequeue, int prefetchMillis, Runnable onAnswer) {
    deliveries.setState(task, DeliveryState.ACQUIRING);
    Lease.Builder lease =
        Lease.newBuilder()
            .setOwner(dequeue.getOwner())
            .setTtlMs(dequeue.getVisibilityMs())
            .setTask(partition.getTaskId(task.sequence))
            .setDeliveryNonce(root.getDeliveryNonce())
            .setClaim(ClaimId.newBuilder().setTerm(root.getTerm()).setNumber(++lastClaimNumber));
    long startMillis = root.getMonotonicMillis();
    window.recordStart();
    keys.acquireKey(
        task.key,
        Command.AcquireTask.newBuilder()
            .setLease(lease)
            .setDeliveredToken(task.token)
            .setPrefetchMs(prefetchMillis)
            .build(),
        grant -> {
          recordAnswer(grant, startMillis);
          task.grant = grant;
          task.grantedDequeue = dequeue;
          if (task.state.isFinal()) {
            deliveries.abandonGrant(task);
          } else {
            deliveries.setState(task, DeliveryState.SELECTED);
          }
          onAnswer.run();
        });
  }

  private void recordAnswer(KeyReply grant, long startMillis) {
    hasDurableGrants = grant.isDurable();
    boolean hasFailed = grant.reply().hasFailure();
    window.adaptSize(
        root.getMonotonicMillis() - startMillis,
        hasFailed,
        partition.getQueue().getPartitionCount(),
        root.isStorePacingWrites());
    if (hasFailed) {
      // Quick failures would otherwise take the whole backlog into memory.
      effects.scheduleTask(ClaimRules.RETRY_MILLIS, window::recordEnd);
    } else {
      window.recordEnd();
    }
  }

  private void setExpectedDequeue(Command.Dequeue next) {
    if (expectedDequeue.getVisibilityMs() != next.getVisibilityMs()) {
      expectedDequeue =
          Command.Dequeue.newBuilder().setVisibilityMs(next.getVisibilityMs()).build();
    }
  }

  private static int getRetentionMillis(Command.Dequeue dequeue) {
    return Math.min(MAX_RETENTION_MILLIS, dequeue.getVisibilityMs() / RETENTION_DIVISOR);
  }
}
