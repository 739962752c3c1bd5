package dev.wayline.core.queue.delivery;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.relay.Outbox;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.RootView;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Decides the dequeues whose waits have ended, and the queries of a {@link MessageSearch}. A reply
 * is empty only if no partition had a deliverable message at some time during the call.
 */
public final class EmptyDequeues {
  /** How long a message may wait for one of this partition's own consumers to return. */
  static final long RETURN_MILLIS = 200;

  /** Bounds the time for which one slow key delays a search of all partitions. */
  private static final long MAX_QUERY_WAIT_MILLIS = 1500;

  /** From this age, a dequeue no longer waits to learn whether withheld tasks have free keys. */
  private static final long MAX_KEY_CHECK_MILLIS = 3000;

  /** The same for a query, of which one search can need two rounds. */
  private static final long MAX_QUERY_KEY_CHECK_MILLIS = 1000;

  private final Partition partition;
  private final RootView root;
  private final Effects effects;
  private final DeliveryScheduler scheduler;
  private final Claimer claimer;
  private final KeyAcquirer acquirer;
  private final DequeueResponder responder;
  private final Waiters waiters;
  private final Outbox outbox;
  private final MessageSearch search;

  /** Has {@link #decideCalls} run again soon. */
  private final Runnable decideLater;

  private final List<UndecidedCall> endedWaits = new ArrayList<>();

  /** The queries of a {@link MessageSearch} that wait for the claims of this partition's calls. */
  private final List<UndecidedCall> queries = new ArrayList<>(0);

  private int returningCount;

  private long returnEndMillis;

  /** A call that may turn out to find no message. */
  private record UndecidedCall(CallView call, ClaimBarrier barrier) {}

  EmptyDequeues(
      Partition partition,
      DeliveryScheduler scheduler,
      Claimer claimer,
      KeyAcquirer acquirer,
      DequeueResponder responder,
      Waiters waiters,
      Outbox outbox,
      Runnable decideLater) {
    this.partition = partition;
    this.root = partition.root;
    this.effects = partition.effects;
    this.scheduler = scheduler;
    this.claimer = claimer;
    this.acquirer = acquirer;
    this.responder = responder;
    this.waiters = waiters;
    this.outbox = outbox;
    this.decideLater = decideLater;
    search = new MessageSearch(partition);
  }

  boolean isIdle() {
    return search.isIdle() && queries.isEmpty();
  }

  /** Answers the calls that can be decided, once the ready messages have been matched. */
  void decideCalls() {
    endedWaits.removeIf(ended -> tryEndWait(ended.call, ended.barrier));
    queries.removeIf(this::tryAnswerQuery);
    if (!queries.isEmpty()) {
      decideLater.run();
    }
  }

  void recordArrival(CallView call) {
    if (returningCount > 0 && isNamedLongPoll(call)) {
      returningCount--;
    }
  }

  /**
   * Answers a query of a {@link MessageSearch}. {@code blocked_count} is the part of {@code
   * ready_count} that lacks a quota. Only the absence of messages needs a commit as its proof.
   */
  public void reportAvailableCount(CallView call) {
    if (call.getCommand().getGetCounts().getCoversQueue()) {
      search.findMessages(reply -> effects.sendReply(call, reply));
    } else if (root.isConfirmed()) {
      UndecidedCall query = new UndecidedCall(call, new ClaimBarrier(claimer, acquirer));
      if (!tryAnswerQuery(query)) {
        queries.add(query);
        decideLater.run();
      }
    } else {
      effects.afterCommit(() -> reportAvailableCount(call));
    }
  }

  void addEndedWait(CallView call) {
    endedWaits.add(new UndecidedCall(call, new ClaimBarrier(claimer, acquirer)));
  }

  /**
   * Returns the number of consumers that are about to poll here again. One commit ends many polls
   * together, after which the partition would seem to lack consumers.
   */
  int countReturning() {
    return root.getClockMillis() < returnEndMillis ? returningCount : 0;
  }

  /** The consumer of a cancelled wait may be gone, so the call must take no further message. */
  boolean tryEndCancelledWait(CallView call) {
    if (call.isWaitCancelled()) {
      waiters.removeAttempt(call);
      responder.replyOnce(call, Outcomes.ACCEPTED);
    }
    return call.isWaitCancelled();
  }

  void endNext(CallView call) {
    if (mayHaveReadyMessages()
        || scheduler.isCheckingKeys()
        || partition.getQueue().getPartitionCount() <= 1) {
      responder.replyOnce(call, Outcomes.ACCEPTED);
    } else {
      responder.redirectBySelector(call);
    }
  }

  /** More tasks may be blocked than one call can pass before its deadline. */
  boolean isNearDeadline(CallView call) {
    Command command = call.getCommand();
    return getAgeMillis(call) > (command.getWaitMs() + command.getTimeoutMs()) / 2;
  }

  private boolean tryAnswerQuery(UndecidedCall query) {
    CallView call = query.call;
    long count = scheduler.countDeliverable() + acquirer.countPending();
    if (claimer.hasAbandonedMessages()) {
      count++;
    }
    long availableCount = Math.max(0, count - waiters.size());
    long overQuotaCount = scheduler.countOverQuota();
    GetQueueResponse.Builder counts =
        GetQueueResponse.newBuilder()
            .setReadyCount(availableCount + overQuotaCount)
            .setBlockedCount(overQuotaCount)
            .setInFlightCount(scheduler.deliveries.getInFlightCount());
    Reply reply =
        Reply.newBuilder()
            .setCounts(counts)
            .setOutcome(createEmptyOutcome(scheduler.hasWithheldMessages()))
            .setReadyMoves(partition.getState().getReadyMoves())
            .setDelayedMoves(partition.getState().getDelayedMoves())
            .build();
    long ageMillis = getAgeMillis(call);
    boolean awaitsKeys = scheduler.isCheckingKeys() && ageMillis < MAX_QUERY_KEY_CHECK_MILLIS;
    if (availableCount > 0) {
      effects.sendReply(call, reply);
    } else if (hasStalledMessages()) {
      responder.failAsUndecided(call);
    } else if (query.barrier.tryPass(count == 0 && !awaitsKeys)) {
      // The search's second round must find the messages that have left. Later moves do not count:
      // with steady traffic some partition always has one, and no dequeue could be empty.
      outbox.awaitMoves(
          partition.getReference().getHigh(),
          call::isLive,
          () -> effects.confirmReply(call, reply));
    } else if (ageMillis > MAX_QUERY_WAIT_MILLIS) {
      responder.failAsUndecided(call);
    } else {
      return false;
    }
    return true;
  }

  private boolean tryEndWait(CallView call, ClaimBarrier barrier) {
    if (!waiters.contains(call) || tryEndCancelledWait(call)) {
      return true;
    }
    if (call.getCommand().getDequeue().getIsNext()) {
      waiters.removeAttempt(call);
      endNext(call);
      return true;
    }
    boolean isOnlyPartition = partition.getSearchIndexLimit() <= 1;
    boolean mayHaveMessages =
        mayDeliverTo(call)
            || claimer.hasAbandonedMessages()
            || claimer.isAcquiringFor(call)
            // Otherwise the search covers the messages that have left.
            || (isOnlyPartition && outbox.countMoving(partition.getReference().getHigh()) > 0);
    if (!mayHaveMessages && partition.isRetired()) {
      // It may be outside the index limit, whose size then says nothing about the other partitions.
      waiters.removeAttempt(call);
      responder.redirectBySelector(call);
    } else if (isOnlyPartition
        ? barrier.tryPass(!mayHaveMessages && !hasStalledMessages())
        : !mayHaveMessages && search.hasFoundNothingFor(call)) {
      waiters.removeAttempt(call);
      replyEmpty(
          call,
          isOnlyPartition ? scheduler.hasWithheldMessages() : search.hasFoundWithheldMessages());
    } else if (isNearDeadline(call)) {
      waiters.removeAttempt(call);
      responder.failAsUndecided(call);
    } else if (mayHaveMessages || isOnlyPartition) {
      decideLater.run();
      return false;
    } else {
      search.findMessages(reply -> finishSearch(call, reply));
    }
    return true;
  }

  private void finishSearch(CallView call, Reply result) {
    if (!waiters.contains(call) || tryEndCancelledWait(call)) {
      return;
    }
    int[] indexes =
        IntStream.range(0, result.getAvailableCountsCount())
            .filter(index -> index != partition.getIndex() && result.getAvailableCounts(index) > 0)
            .toArray();
    // Messages can have moved here from a partition that then reported none. A result with only
    // this partition's messages proves nothing: it omits the failures of the others.
    if (result.getFailure().getCode() == FailureCode.UNAVAILABLE
        || mayDeliverTo(call)
        || (indexes.length == 0 && MessageSearch.hasMessages(result))) {
      addEndedWait(call);
      decideLater.run();
      return;
    }
    waiters.removeAttempt(call);
    if (result.hasFailure()) {
      effects.sendFailure(call, result.getFailure());
    } else if (indexes.length == 0) {
      replyEmpty(call, result.getOutcome().getHasWithheldMessages());
    } else {
      responder.redirectCall(call, indexes[root.getRandom().nextInt(indexes.length)]);
    }
  }

  private void replyEmpty(CallView call, boolean hasWithheldMessages) {
    responder.replyOnce(call, createEmptyOutcome(hasWithheldMessages));
    if (isNamedLongPoll(call)) {
      returningCount = countReturning() + 1;
      returnEndMillis = Long.MAX_VALUE;
      effects.afterCommit(() -> returnEndMillis = root.getClockMillis() + RETURN_MILLIS);
    }
  }

  /** Returns whether a message is ready here, or may turn out to be while the call can wait. */
  private boolean mayDeliverTo(CallView call) {
    return mayHaveReadyMessages()
        || (scheduler.isCheckingKeys()
            && getAgeMillis(call) < MAX_KEY_CHECK_MILLIS
            && !isNearDeadline(call));
  }

  private boolean mayHaveReadyMessages() {
    return scheduler.isReading() || acquirer.countPending() > 0 || scheduler.hasReady();
  }

  /** Returns whether ready messages cannot be delivered now. Other partitions may have some. */
  private boolean hasStalledMessages() {
    return scheduler.hasStalledMessages()
        || partition.getClusterTimeMillis() < partition.getState().getUnavailableUntilWallMs();
  }

  private int getAgeMillis(CallView call) {
    return call.getMillisUntil(root.getMonotonicMillis());
  }

  private static Outcome createEmptyOutcome(boolean hasWithheldMessages) {
    return Outcome.newBuilder().setHasWithheldMessages(hasWithheldMessages).build();
  }

  private static boolean isNamedLongPoll(CallView call) {
    return call.getCommand().getWaitMs() > RETURN_MILLIS
        && !call.getCommand().getDequeue().getFollowsRedirects();
  }
}
