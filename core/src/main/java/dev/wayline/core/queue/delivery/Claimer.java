package dev.wayline.core.queue.delivery;

import com.google.common.collect.Lists;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.async.Join;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.queue.delivery.ClaimRules.Block;
import dev.wayline.core.queue.delivery.ClaimRules.Claim;
import dev.wayline.core.queue.delivery.ClaimRules.Decision;
import dev.wayline.core.queue.delivery.ClaimRules.Drop;
import dev.wayline.core.queue.delivery.ClaimRules.RetryLater;
import dev.wayline.core.queue.delivery.ClaimRules.RetryNow;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.storage.MessageRules;
import dev.wayline.core.queue.storage.Subqueue;
import dev.wayline.core.queue.storage.TakenMessage;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.task.KeyClient;
import dev.wayline.core.task.KeyClient.KeyReply;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Gives messages to a dequeue call: it acquires the keys of the tasks among them, and then claims
 * what {@link ClaimRules} permits.
 *
 * <p>While a key is being acquired, its task can be purged or completed, the call can time out or
 * be answered through a retry, and the root can be closed. So the row and the request record are
 * read again afterwards, and a lease that leads to no claim is abandoned or retained.
 */
public final class Claimer {
  /** Bounds the time for which the acquisitions of a {@code next} delay its call's reply. */
  private static final long NEXT_TIMEOUT_MILLIS = 300;

  /** How long a message that could not be read waits, so that it takes few turns from others. */
  private static final int UNREADABLE_DELAY_MILLIS = 5000;

  final Prefetcher prefetcher;
  private final Partition partition;
  private final RootView root;
  private final Effects effects;
  private final KeyClient keys;
  private final KeyAcquirer acquirer;
  private final DeliveryScheduler scheduler;
  private final SpeculativeDequeues speculations;
  private final Listener listener;

  /** The calls for which keys are being acquired, with the ascending indexes of their batches. */
  private final SequencedMap<CallView, Long> acquiringCalls = new LinkedHashMap<>(0);

  private long batchCount;
  private long returnCount;

  /** Is told how an attempt has ended. */
  interface Listener extends Subqueue.Listener {
    void onClaimed(CallView call);

    void onNothingClaimed(CallView call);

    void onClaimFailure(CallView call, Failure failure);

    /** The attempt goes on, but the {@code next} in {@code call} must be answered now. */
    void onNextTimeout(CallView call);

    /** Returns whether a {@code next} would now be sent to another partition. */
    boolean hasSpareConsumers();
  }

  private record Candidate(TakenMessage message, KeyReply grant) {}

  Claimer(
      Partition partition,
      KeyClient keys,
      DeliveryScheduler scheduler,
      SpeculativeDequeues speculations,
      Listener listener) {
    this.partition = partition;
    this.root = partition.root;
    this.effects = root.getEffects();
    this.keys = keys;
    this.acquirer = new KeyAcquirer(partition, keys);
    this.scheduler = scheduler;
    this.speculations = speculations;
    this.listener = listener;
    this.prefetcher = new Prefetcher(partition, keys, acquirer, scheduler, this::finishPrefetch);
  }

  /** Returns whether the newest task's key was in another root. */
  public boolean hasRemoteKeys() {
    return acquirer.hasRemoteKeys();
  }

  /** Returns whether further deliveries must wait for the acquisitions in progress. */
  public boolean isThrottled() {
    return acquirer.isThrottled() && !scheduler.isNextMessageReturned();
  }

  boolean isIdle() {
    return acquirer.isIdle() && prefetcher.getOpenCount() == 0;
  }

  /**
   * Returns the number of tasks that no call has taken, and that will soon return to the backlog.
   */
  int countPending() {
    return prefetcher.getOpenCount() + scheduler.getDelayedReturnCount();
  }

  /** Returns whether messages will return to the backlog, because their call can claim nothing. */
  boolean hasAbandonedMessages() {
    return acquiringCalls.keySet().stream().anyMatch(call -> !root.getDeduplicator().isNew(call));
  }

  /**
   * Returns whether messages have been taken for another attempt of the request in {@code call}.
   */
  boolean isAcquiringFor(CallView call) {
    long requestHash = call.getCommand().getRequest().getHigh();
    return acquiringCalls.keySet().stream()
        .anyMatch(other -> other.getCommand().getRequest().getHigh() == requestHash);
  }

  long getBatchCount() {
    return batchCount;
  }

  /** Returns whether any of the first {@code count} batches still waits for its keys. */
  boolean hasOpenBatchAmong(long count) {
    return !acquiringCalls.isEmpty() && acquiringCalls.sequencedValues().getFirst() < count;
  }

  /** Returns a number that rises whenever a taken message becomes ready again without a claim. */
  long getReturnCount() {
    return returnCount;
  }

  /** Returns whether a message is delayed only because the store did not return its content. */
  boolean hasUnavailableMessages() {
    return partition.getClusterTimeMillis() < partition.getState().getUnavailableUntilWallMs();
  }

  public void releaseRetainedLeases() {
    acquirer.releaseRetainedLeases();
  }

  void releaseRetainedLease(long sequence) {
    acquirer.releaseLease(sequence);
  }

  public void verifyClaim(CallView call) {
    acquirer.verifyClaim(call);
  }

  /**
   * Starts to acquire the keys of {@code messages} for a request that has no record.
   *
   * @return a function to run once the messages are deliveries, or never will be
   */
  public Runnable startDelivery(CallView call, List<TakenMessage> messages) {
    effects.clearWaitListener(call);
    acquiringCalls.put(call, batchCount++);
    List<Candidate> candidates = new ArrayList<>(messages.size());
    Runnable finish =
        Join.afterTwoCalls(
            () -> {
              acquiringCalls.remove(call);
              candidates.forEach(each -> acquirer.closeClaim(each.message));
              if (partition.effects.isClosed()) {
                candidates.forEach(each -> acquirer.abandonKey(each.message, each.grant));
              }
              partition.effects.runTask(() -> finishDelivery(call, candidates));
            });
    Join.<TakenMessage, Candidate>runAll(
        messages,
        (message, onCandidate, _) ->
            acquirer.acquireKey(
                call.getCommand().getDequeue(),
                message,
                grant -> onCandidate.accept(new Candidate(message, grant))),
        results -> {
          candidates.addAll(results);
          finish.run();
        },
        _ -> {});
    if (candidates.isEmpty() && call.getCommand().getDequeue().getIsNext()) {
      effects.scheduleTask(
          NEXT_TIMEOUT_MILLIS,
          () -> {
            if (candidates.isEmpty()) {
              listener.onNextTimeout(call);
            }
          });
    }
    return finish;
  }

  private void finishPrefetch(Command.Dequeue dequeue, TakenMessage task, KeyReply grant) {
    Candidate candidate = new Candidate(task, grant);
    if (resolveCandidate(candidate) instanceof Claim) {
      returnWithLease(dequeue, candidate);
    } else {
      listener.onMessagesReady();
    }
  }

  private void returnWithLease(Command.Dequeue dequeue, Candidate candidate) {
    returnCount++;
    acquirer.retainLease(dequeue, candidate.message, candidate.grant);
    scheduler.returnDelivery(candidate.message);
  }

  private void finishDelivery(CallView call, List<Candidate> candidates) {
    List<Candidate> claimable = new ArrayList<>(candidates.size());
    Failure failure = null;
    boolean hasHeldKey = false;
    for (Candidate candidate : candidates) {
      switch (resolveCandidate(candidate)) {
        case Claim(Entry row) ->
            claimable.add(
                new Candidate(
                    candidate.message.withContent(row, candidate.message.body()), candidate.grant));
        case Block _ -> hasHeldKey = true;
        case RetryLater later -> failure = later.failure() == null ? failure : later.failure();
        case RetryNow _, Drop _ -> {}
      }
    }
    scheduler.recordAttempt(claimable.isEmpty() && hasHeldKey);
    DequeueReply reply = new DequeueReply(partition, keys, call);
    reply.setUnreadableHandler(this::postponeUnreadable);
    if (!claimable.isEmpty()
        && scheduler.limit.mayClaim(
            Lists.transform(claimable, candidate -> candidate.message.entry()))
        && root.getDeduplicator().isNew(call)
        && root.getDeduplicator().applyOnce(call, () -> claimMessages(call, claimable, reply))
            != null) {
      reply.sendAfterCommit();
      listener.onClaimed(call);
      return;
    }
    claimable.forEach(candidate -> returnWithLease(call.getCommand().getDequeue(), candidate));
    if (failure != null) {
      listener.onClaimFailure(call, failure);
    } else {
      listener.onNothingClaimed(call);
    }
  }

  private void postponeUnreadable(Entry delivery, Failure failure) {
    if (failure.getCode() == FailureCode.DATA_CORRUPTED) {
      speculations.withdrawDelivery(delivery, UNREADABLE_DELAY_MILLIS);
    } else {
      speculations.withdrawDelivery(delivery, UNREADABLE_DELAY_MILLIS);
      partition
          .editState()
          .setUnavailableUntilWallMs(partition.getClusterTimeMillis() + UNREADABLE_DELAY_MILLIS);
    }
  }

  /** Returns the decision on {@code candidate}, and performs it unless it is a {@link Claim}. */
  private Decision resolveCandidate(Candidate candidate) {
    TakenMessage message = candidate.message;
    Entry cancelled =
        partition.groups.isCancelled(message.entry())
            ? partition.findDelivery(message.getSequence())
            : null;
    if (cancelled != null && scheduler.tryRemoveDelivery(cancelled)) {
      effects.requestCommit();
    }
    Decision decision =
        ClaimRules.decideClaim(
            partition.findDelivery(message.getSequence()),
            candidate.grant.reply(),
            keys.hasEnded(candidate.grant));
    switch (decision) {
      case Claim _ -> {
        return decision;
      }
      case Block(Entry row) -> {
        scheduler.refundCredits(message);
        partition.replaceDelivery(row, null);
        scheduler.blocked.addRefused(row, candidate.grant.reply().getIsReserved());
      }
      case RetryNow _ -> {
        returnCount++;
        scheduler.returnDelivery(message);
      }
      case RetryLater _ -> {
        returnCount++;
        scheduler.returnDeliveryLater(message);
      }
      case Drop _ -> scheduler.blocked.unlockKey(message.entry());
    }
    acquirer.abandonKey(message, candidate.grant);
    return decision;
  }

  private Outcome claimMessages(CallView call, List<Candidate> candidates, DequeueReply reply) {
    long deadlineMillis = root.getClockMillis() + call.getCommand().getDequeue().getVisibilityMs();
    Outcome receiptOptions =
        Outcome.newBuilder()
            .setSkipsNext(shouldSkipNext(candidates))
            .setHasQueueDigests(true)
            .build();
    reply.setReceiptOptions(receiptOptions);
    List<Entry> claimedRows = new ArrayList<>(candidates.size());
    for (Candidate candidate : candidates) {
      TakenMessage message = candidate.message;
      // A key of this root reports the end of its lease in the same commit, so it is never asked.
      Entry claimed =
          MessageRules.claimMessage(
              message.entry(),
              MessageRules.isTask(message.entry())
                  ? candidate.grant.reply().getToken()
                  : drawPlainToken(),
              root.getDeliveryNonce(),
              candidate.grant.localKey() == null ? deadlineMillis : 0);
      partition.replaceDelivery(message.entry(), claimed);
      reply.addClaimed(claimed, message.body(), candidate.grant);
      claimedRows.add(claimed);
    }
    prefetcher.recordDemand(call.getCommand().getDequeue(), claimedRows);
    return receiptOptions.toBuilder().mergeFrom(ClaimRules.encodeDeliveries(claimedRows)).build();
  }

  /** Below feature level 4, a plain message's nonce is its token, which 0.4.0 does not read. */
  private long drawPlainToken() {
    return root.getDeliveryNonce() != 0 ? 0 : root.getRandom().nextLong(1, 1L << 49);
  }

  /** A {@code next} is empty among idle consumers, unless its completion is in the same root. */
  private boolean shouldSkipNext(List<Candidate> candidates) {
    return listener.hasSpareConsumers()
        && candidates.stream().anyMatch(candidate -> MessageRules.isTask(candidate.message.entry()))
        && candidates.stream().allMatch(candidate -> candidate.grant.localKey() == null);
  }
}
