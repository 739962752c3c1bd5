package dev.wayline.core.queue.delivery;

import com.google.common.collect.Iterables;
import dev.wayline.api.v1.Failure;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.storage.TakenMessage;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.task.KeyClient;
import dev.wayline.core.task.KeyClient.KeyReply;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Gives selected messages to a dequeue call, once the keys of the tasks among them have answered.
 * Meanwhile a task can be purged or completed, and the call can time out or be answered through a
 * retry, so each row and the request record are checked only then.
 */
public final class Claimer {
  /** Bounds the time for which the acquisitions of a {@code next} delay its call's reply. */
  private static final long NEXT_TIMEOUT_MILLIS = 300;

  private final Partition partition;
  private final RootView root;
  private final KeyClient keys;
  private final KeyAcquirer acquirer;
  private final DeliveryScheduler scheduler;
  private final DeliveryTable deliveries;
  private final Settlement settlement;
  private final Listener listener;

  /** In the order of their indexes. */
  private final SequencedSet<Claim> openClaims = new LinkedHashSet<>(0);

  private long claimCount;

  /** Is told how an attempt has ended. */
  interface Listener {
    void onClaimed(CallView call);

    /** {@code failure} is that of a key, if one has failed. */
    void onNothingClaimed(CallView call, @Nullable Failure failure);

    /** The attempt goes on, but the {@code next} in {@code call} must be answered now. */
    void onNextTimeout(CallView call);

    /** Returns whether a {@code next} would now be sent to another partition. */
    boolean hasSpareConsumers();
  }

  /** One attempt to give {@code rows} to {@code call}. */
  private final class Claim {
    final CallView call;
    final List<DeliveryRow> rows;
    final long index = claimCount++;

    /** The open acquisitions, and a staged item. */
    int pendingCount;

    Claim(CallView call, List<DeliveryRow> rows) {
      this.call = call;
      this.rows = rows;
    }

    void finishStep() {
      if (--pendingCount == 0) {
        openClaims.remove(this);
        finishClaim(call, rows);
      }
    }
  }

  /**
   * A task whose key is acquired while its item is written.
   *
   * @param onWriteEnded must run once the row is published, or never will be
   */
  public record StagedTask(DeliveryRow row, Runnable onWriteEnded) {}

  Claimer(
      Partition partition,
      KeyClient keys,
      DeliveryScheduler scheduler,
      KeyAcquirer acquirer,
      Settlement settlement,
      Listener listener) {
    this.partition = partition;
    this.root = partition.root;
    this.keys = keys;
    this.acquirer = acquirer;
    this.scheduler = scheduler;
    this.deliveries = scheduler.deliveries;
    this.settlement = settlement;
    this.listener = listener;
  }

  boolean isIdle() {
    return openClaims.isEmpty() && acquirer.isIdle();
  }

  /** Returns whether messages will return to the backlog, because their call can claim nothing. */
  boolean hasAbandonedMessages() {
    return Iterables.any(openClaims, claim -> !root.getDeduplicator().isNew(claim.call));
  }

  /**
   * Returns whether messages have been taken for another attempt of the request in {@code call}.
   */
  boolean isAcquiringFor(CallView call) {
    return Iterables.any(
        openClaims, claim -> Waiters.getRequestHash(claim.call) == Waiters.getRequestHash(call));
  }

  long getClaimCount() {
    return claimCount;
  }

  /** Returns whether any of the first {@code count} claims still waits for its keys. */
  boolean hasOpenClaimAmong(long count) {
    return !openClaims.isEmpty() && openClaims.getFirst().index < count;
  }

  /**
   * Claims {@code rows} for a request without a record. Returns false if keys must answer first.
   */
  boolean tryClaimNow(CallView call, List<DeliveryRow> rows) {
    Claim claim = new Claim(call, rows);
    startClaim(claim);
    return claim.pendingCount == 0;
  }

  public StagedTask startStagedClaim(CallView call, TakenMessage task) {
    DeliveryRow row = deliveries.addStagedRow(task);
    scheduler.blocked.lockKey(row.key, row.sequence);
    Claim claim = new Claim(call, List.of(row));
    claim.pendingCount++;
    startClaim(claim);
    return new StagedTask(
        row,
        () -> {
          if (row.isStaged) {
            deliveries.removeRow(row);
            scheduler.blocked.unlockKey(row.key, row.sequence);
          }
          claim.finishStep();
        });
  }

  private void startClaim(Claim claim) {
    Command.Dequeue dequeue = claim.call.getCommand().getDequeue();
    partition.effects.clearWaitListener(claim.call);
    for (DeliveryRow row : claim.rows) {
      if (!acquirer.tryUseGrant(row, dequeue)) {
        claim.pendingCount++;
        acquirer.acquireKey(row, dequeue, claim::finishStep);
      }
    }
    if (claim.pendingCount == 0) {
      finishClaim(claim.call, claim.rows);
      return;
    }
    openClaims.add(claim);
    if (dequeue.getIsNext()) {
      // Most keys answer before this message, and then need no timer.
      partition.effects.sendLocalMessage(() -> limitWait(claim));
    }
  }

  private void limitWait(Claim claim) {
    if (claim.pendingCount > 0) {
      partition.effects.scheduleTask(
          NEXT_TIMEOUT_MILLIS,
          () -> {
            if (claim.pendingCount > 0) {
              listener.onNextTimeout(claim.call);
            }
          });
    }
  }

  private void finishClaim(CallView call, List<DeliveryRow> rows) {
    List<DeliveryRow> claimable = new ArrayList<>(rows.size());
    int messageCount = 0;
    Failure failure = null;
    boolean hasHeldKey = false;
    for (DeliveryRow row : rows) {
      Reply keyReply = row.grant.reply();
      switch (acquirer.resolveGrant(row)) {
        case CLAIM -> {
          claimable.add(row);
          messageCount += row.messageCount;
        }
        case BLOCK -> hasHeldKey = true;
        case RETRY_LATER -> failure = keyReply.hasFailure() ? keyReply.getFailure() : failure;
        case RETRY_NOW, DROP -> {}
      }
    }
    scheduler.recordAttempt(claimable.isEmpty() && hasHeldKey);
    if (messageCount > 0
        && scheduler.limit.mayClaim(messageCount)
        && root.getDeduplicator().isNew(call)
        && root.getDeduplicator().applyOnce(call, () -> claimRows(call, claimable)) != null) {
      listener.onClaimed(call);
    } else {
      claimable.forEach(acquirer::returnWithLease);
      listener.onNothingClaimed(call, failure);
    }
  }

  private Outcome claimRows(CallView call, List<DeliveryRow> rows) {
    Command.Dequeue dequeue = call.getCommand().getDequeue();
    long deadlineMillis = root.getClockMillis() + dequeue.getVisibilityMs();
    int limitNamesHash = scheduler.limit.shared.hashNames();
    for (DeliveryRow row : rows) {
      // The end of a lease that shares this root's commits arrives unasked, so it needs no probe.
      row.startAttempt(
          row.isTask() ? row.grant.reply().getToken() : drawPlainToken(),
          root.getDeliveryNonce(),
          row.grant.isDurable() ? deadlineMillis : 0);
      AttemptHistory.recordStart(root, row, dequeue);
      row.limitNamesHash = limitNamesHash;
    }
    boolean hasIdleWorkers =
        Iterables.any(rows, DeliveryRow::isTask) && listener.hasSpareConsumers();
    // A `next` is then empty, unless it can share its completion's commit.
    Outcome outcome =
        ClaimRules.encodeDeliveries(rows)
            .setSkipsNext(hasIdleWorkers && Iterables.all(rows, row -> row.grant.isDurable()))
            .setHasQueueDigests(true)
            .build();
    DequeueReply reply =
        new DequeueReply(
            partition, keys, deliveries, call, outcome, settlement::postponeUnreadable);
    for (DeliveryRow row : rows) {
      KeyReply grant = row.grant;
      deliveries.setState(row, DeliveryState.UNSENT);
      scheduler.limit.shared.recordClaim(row.messageCount);
      deliveries.markChanged(row);
      reply.addDelivery(row, grant);
    }
    reply.hasIdleWorkers = hasIdleWorkers;
    reply.sendAfterCommit();
    acquirer.recordDemand(dequeue, rows);
    return outcome;
  }

  /** Below feature level 4, a plain message's nonce is its token, which 0.4.0 does not read. */
  private long drawPlainToken() {
    return root.getDeliveryNonce() != 0 ? 0 : root.getRandom().nextLong(1, 1L << 49);
  }
}
