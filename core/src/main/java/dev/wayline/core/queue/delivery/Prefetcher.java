package dev.wayline.core.queue.delivery;

import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.storage.MessageRules;
import dev.wayline.core.queue.storage.TakenMessage;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.task.KeyClient;
import dev.wayline.core.task.KeyClient.KeyReply;
import java.util.List;

/**
 * Takes the next tasks before consumers ask for them, and returns each to the head of the backlog
 * once a dequeue can claim it without a store request. See journal/decisions/key-prefetch.md.
 */
final class Prefetcher {
  /** The reserve is the acquisition window divided by this, which lasts about 150 ms. */
  private static final int RESERVE_DIVISOR = 4;

  private final Partition partition;
  private final RootView root;
  private final KeyClient keys;
  private final KeyAcquirer acquirer;
  private final DeliveryScheduler scheduler;
  private final GrantListener grantListener;
  private final PrefetchDepth prefetchDepth = new PrefetchDepth();

  /** Has the visibility of the newest {@code next}, and no owner. */
  private Command.Dequeue expectedDequeue = Command.Dequeue.getDefaultInstance();

  private int openCount;
  private boolean isReserving;

  /** Decides what becomes of a task whose key, in another root, has answered. */
  interface GrantListener {
    void onGrant(Command.Dequeue dequeue, TakenMessage task, KeyReply grant);
  }

  Prefetcher(
      Partition partition,
      KeyClient keys,
      KeyAcquirer acquirer,
      DeliveryScheduler scheduler,
      GrantListener grantListener) {
    this.partition = partition;
    this.root = partition.root;
    this.keys = keys;
    this.acquirer = acquirer;
    this.scheduler = scheduler;
    this.grantListener = grantListener;
  }

  int getOpenCount() {
    return openCount;
  }

  void recordDemand(Command.Dequeue dequeue, List<Entry> claimedRows) {
    if (dequeue.getIsNext() && MessageRules.isTask(claimedRows.getFirst())) {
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
    return isReserving
        && scheduler.getReturnedCount() <= acquirer.getWindowSize() / RESERVE_DIVISOR;
  }

  /** Uses the whole acquisition window for the reserve, which ends unless that fills the window. */
  void refillReserve() {
    if (isReserving) {
      prefetchUpTo(AcquisitionWindow.MAX_SIZE);
      isReserving = acquirer.isThrottled();
    }
  }

  private void prefetchUpTo(int depth) {
    // An open prefetch counts as half, so the lead grows while a busy cluster answers slowly.
    while (Math.ceilDiv(openCount, 2) + scheduler.getReturnedCount() < depth
        && !acquirer.isThrottled()
        && !root.getStateMemory().isUnderPressure()
        && !root.isStorePacingWrites()) {
      List<TakenMessage> messages = scheduler.takeFromSubqueues(1);
      if (messages.isEmpty()) {
        return;
      }
      prefetchTask(messages.getFirst());
    }
  }

  private void prefetchTask(TakenMessage task) {
    openCount++;
    Runnable returnTask =
        () ->
            partition.effects.runTask(
                () -> {
                  openCount--;
                  scheduler.returnDelivery(task);
                });
    if (task.getKey().isEmpty()) {
      returnTask.run();
    } else if (!keys.tryLoadLocalKey(task.getKey(), returnTask)) {
      Command.Dequeue dequeue = expectedDequeue;
      root.getCounters().incrementCounter(Counter.PREFETCHED_LEASES);
      acquirer.acquireAhead(
          dequeue,
          task,
          grant -> {
            acquirer.closeClaim(task);
            if (partition.effects.isClosed()) {
              acquirer.abandonKey(task, grant);
            }
            partition.effects.runTask(
                () -> {
                  openCount--;
                  grantListener.onGrant(dequeue, task, grant);
                });
          });
    }
  }

  private void setExpectedDequeue(Command.Dequeue next) {
    expectedDequeue = Command.Dequeue.newBuilder().setVisibilityMs(next.getVisibilityMs()).build();
  }
}
