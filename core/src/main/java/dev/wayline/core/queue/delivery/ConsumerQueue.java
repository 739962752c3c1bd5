package dev.wayline.core.queue.delivery;

import static java.util.Objects.requireNonNull;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.Transfer;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.relay.Outbox;
import dev.wayline.core.queue.storage.TakenMessage;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.task.KeyClient;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The dequeue calls that wait on a partition, with no store request until they end. Messages are
 * matched to them when a commit is prepared, which delays no reply and fills each batch. Only tasks
 * whose keys are in other roots are matched at once, so that their acquisitions overlap that
 * commit.
 */
public final class ConsumerQueue implements Claimer.Listener {
  private static final long PAUSE_MILLIS = 20;

  /** A consumer that waits this long for the acquisition window shows a sustained overload. */
  private static final long SATURATION_MILLIS = 2000;

  /** Bounds the time for which one slow key delays a search of all partitions. */
  private static final long MAX_QUERY_WAIT_MILLIS = 1500;

  /** From this age, a dequeue no longer waits to learn whether withheld tasks have free keys. */
  private static final long MAX_KEY_CHECK_MILLIS = 3000;

  /** The same for a query, of which one search can need two rounds. */
  private static final long MAX_QUERY_KEY_CHECK_MILLIS = 1000;

  public final DeliveryScheduler scheduler;
  public final Claimer claimer;
  final PriorityCounts priorities;
  private final Prefetcher prefetcher;
  private final DequeueResponder responder;
  private final MessageSearch search;

  private final SpeculativeDequeues speculations;
  private final Partition partition;
  private final RootView root;
  private final Effects effects;
  private final Outbox outbox;
  private final Runnable onLoadChange;

  /** By request hash, so that a retry takes the position of its earlier attempt. */
  private final SequencedMap<Long, CallView> waiters = new LinkedHashMap<>();

  private final List<UndecidedCall> endedWaits = new ArrayList<>();

  /** The queries of a {@link MessageSearch} that wait for the claims of this partition's calls. */
  private final List<UndecidedCall> queries = new ArrayList<>(0);

  /** The calls that wait for the commit of their acknowledgement or completion, and no longer. */
  private final List<CallView> nextCalls = new ArrayList<>();

  private final ConsumerRedirects consumerRedirects = new ConsumerRedirects();
  private long lastClaimMillis = Long.MIN_VALUE;

  /** Since when consumers have waited for the acquisition window, or {@link Long#MAX_VALUE}. */
  private long throttleStartMillis = Long.MAX_VALUE;

  private int returningCount;
  private long returnEndMillis;
  private boolean isDispatchScheduled;

  private boolean isPaused;

  /** A call that may turn out to find no message. */
  private record UndecidedCall(CallView call, ClaimBarrier barrier) {}

  public ConsumerQueue(
      Partition partition,
      KeyClient keys,
      SpeculativeDequeues speculations,
      Outbox outbox,
      Runnable onLoadChange) {
    this.outbox = outbox;
    this.partition = partition;
    this.root = partition.root;
    this.effects = root.getEffects();
    this.onLoadChange = onLoadChange;
    scheduler = new DeliveryScheduler(partition, keys, this, this::releaseRetainedLease);
    priorities = new PriorityCounts(partition, scheduler);
    this.speculations = speculations;
    claimer = new Claimer(partition, keys, scheduler, speculations, this);
    prefetcher = claimer.prefetcher;
    responder = new DequeueResponder(partition, keys);
    search = new MessageSearch(partition);
  }

  private void releaseRetainedLease(long sequence) {
    claimer.releaseRetainedLease(sequence);
  }

  public boolean isIdle() {
    return claimer.isIdle() && search.isIdle() && queries.isEmpty();
  }

  /**
   * Answers a query of a {@link MessageSearch}. {@code blocked_count} is the part of {@code
   * ready_count} that lacks a quota. Only the absence of messages needs a commit as its proof.
   */
  public void reportAvailableCount(CallView call) {
    if (call.getCommand().getGetCounts().getCoversQueue()) {
      search.findMessages(reply -> effects.sendReply(call, reply));
    } else if (root.isConfirmed()) {
      UndecidedCall query = new UndecidedCall(call, new ClaimBarrier(claimer));
      if (!tryAnswerQuery(query)) {
        queries.add(query);
        pauseDispatch();
      }
    } else {
      effects.afterCommit(() -> reportAvailableCount(call));
    }
  }

  private boolean tryAnswerQuery(UndecidedCall query) {
    CallView call = query.call;
    long count = scheduler.countDeliverable() + claimer.countPending();
    if (claimer.hasAbandonedMessages()) {
      count++;
    }
    long availableCount = Math.max(0, count - waiters.size());
    long overQuotaCount = scheduler.countOverQuota();
    GetQueueResponse.Builder counts =
        GetQueueResponse.newBuilder()
            .setReadyCount(availableCount + overQuotaCount)
            .setBlockedCount(overQuotaCount)
            .setInFlightCount(partition.getInFlightCount());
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

  /** Returns whether consumers wait for key acquisitions to start, and not for messages. */
  boolean isThrottled() {
    return throttleStartMillis != Long.MAX_VALUE && !waiters.isEmpty();
  }

  public int getWaiterCount() {
    return waiters.size();
  }

  /** Returns whether messages are in flight, or were claimed after {@code clockMillis}. */
  boolean hasDeliveriesSince(long clockMillis) {
    return partition.getInFlightCount() > 0 || lastClaimMillis > clockMillis;
  }

  /** Returns the number of consumers that have found nothing here. */
  public int countIdle() {
    return scheduler.isLoading() || !root.isConfirmed()
        ? 0
        : Math.max(0, waiters.size() - nextCalls.size() - claimer.countPending());
  }

  /**
   * Returns the number of consumers that are about to poll here again. One commit ends many polls
   * together, after which the partition would seem to lack consumers.
   */
  int countReturning() {
    return root.getClockMillis() < returnEndMillis ? returningCount : 0;
  }

  @Override
  public boolean hasSpareConsumers() {
    return partition.getQueue().getPartitionCount() > 1
        && !waiters.isEmpty()
        && waiters.size() > scheduler.countDeliverable() + claimer.countPending();
  }

  public void dequeueMessages(CallView call) {
    Command.Dequeue dequeue = call.getCommand().getDequeue();
    if (dequeue.hasConcurrentCompletion()) {
      speculations.awaitCompletion(call, () -> queueOrAnswerCall(call));
    } else {
      queueOrAnswerCall(call);
    }
  }

  private void queueOrAnswerCall(CallView call) {
    Command.Dequeue dequeue = call.getCommand().getDequeue();
    if (dequeue.hasAfterRequest()
        && !root.getDeduplicator().hasAccepted(dequeue.getAfterRequest())) {
      DequeueResponder.refuseAsEarly(effects, call);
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
        prefetcher.startReserving(call.getCommand().getDequeue());
      }
      endNext(call);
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
      responder.redirectCall(
          requireNonNull(waiters.pollLastEntry()).getValue(), transfer.getTargetPartition());
    }
  }

  /** Removes and returns a waiting call that has nothing else to take, or returns null. */
  public @Nullable CallView pollIdleWaiter() {
    boolean isIdle =
        countIdle() > 0
            && !scheduler.hasReady()
            && getFirstWaiter().isLive()
            && !getFirstWaiter().getCommand().getDequeue().getIsNext();
    return isIdle ? pollWaiter() : null;
  }

  public void prepareCommit() {

    nextCalls.forEach(this::addEndedWait);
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
            dispatchMessages(claimer.hasRemoteKeys());
          });
    }
  }

  @Override
  public void onReadFailure(Failure failure) {
    if (!waiters.isEmpty()) {
      responder.failCall(pollWaiter(), failure);
    }
    onMessagesReady();
  }

  /** Answers a retry that arrived while the keys for {@code call} were being acquired. */
  @Override
  public void onClaimed(CallView call) {
    lastClaimMillis = root.getClockMillis();
    CallView retry = waiters.remove(getRequestHash(call));
    if (retry != null) {
      responder.replyOnce(retry, Outcomes.ACCEPTED);
    }
  }

  @Override
  public void onNothingClaimed(CallView call) {
    if (isNearDeadline(call) && root.getDeduplicator().isNew(call)) {
      responder.failAsUndecided(call);
    } else {
      queueOrAnswerCall(call);
    }
  }

  @Override
  public void onClaimFailure(CallView call, Failure failure) {
    // A consumer that waits here costs an overloaded cluster less than one that retries.
    if (failure.getCode() == FailureCode.OVERLOADED && call.getRemainingWaitMillis() > 0) {
      onNothingClaimed(call);
    } else {
      responder.failCall(call, failure);
    }
  }

  @Override
  public void onNextTimeout(CallView call) {
    responder.replyOnce(call, Outcomes.ACCEPTED);
  }

  /** Most calls of a queue without a backlog are such, and need no dispatch. */
  private boolean isNextWithoutMessages(CallView call) {
    Command.Dequeue dequeue = call.getCommand().getDequeue();
    return dequeue.getIsNext()
        && !dequeue.hasAfterRequest()
        && root.isConfirmed()
        && (claimer.isThrottled() || !scheduler.hasReady())
        && !waiters.containsKey(getRequestHash(call));
  }

  /** A consumer that was idle before the throttling began shows only a burst. */
  private boolean isSaturated() {
    if (!isThrottled()) {
      return false;
    }
    long nowMillis = root.getMonotonicMillis();
    int waitMillis = getFirstWaiter().getMillisUntil(nowMillis);
    return waitMillis > SATURATION_MILLIS && waitMillis < nowMillis - throttleStartMillis;
  }

  /** Returns false if {@code call} is itself the earlier attempt. */
  private boolean replaceEarlierAttempt(CallView call) {
    CallView other = waiters.get(getRequestHash(call));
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
    if (command.getDequeue().hasAfterRequest()
        || (command.getDequeue().getIsNext() && prefetcher.isReserving())) {
      waiters.putFirst(getRequestHash(call), call);
    } else {
      waiters.put(getRequestHash(call), call);
    }
    if (returningCount > 0 && isNamedLongPoll(call)) {
      returningCount--;
    }
    effects.checkFreshness(call);
    Runnable endWait =
        () -> {
          addEndedWait(call);
          onMessagesReady();
        };
    if (command.getDequeue().hasAfterRequest()) {
      nextCalls.add(call);
      partition.markChanged();
    } else if (command.getDequeue().getIsNext()) {
      addEndedWait(call);
    } else {
      effects.awaitWaitEnd(call, endWait);
    }
    onMessagesReady();
  }

  private void addEndedWait(CallView call) {
    endedWaits.add(new UndecidedCall(call, new ClaimBarrier(claimer)));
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
      serveWaiters();
    } else if (!waiters.isEmpty() && scheduler.hasReady()) {
      requestDispatch();
      return;
    }
    if (waiters.isEmpty()) {
      prefetcher.prefetchTasks();
    }
    boolean isLoading = isLoading();
    endedWaits.removeIf(ended -> tryEndWait(ended.call, ended.barrier));
    queries.removeIf(this::tryAnswerQuery);
    if (!queries.isEmpty()) {
      pauseDispatch();
    }
    while (!isLoading && partition.isRetired() && !waiters.isEmpty()) {
      redirectBySelector(pollWaiter());
    }
  }

  private boolean isLoading() {
    return scheduler.isLoading() || claimer.countPending() > 0;
  }

  /** Returns whether a message is ready here, or may soon turn out to be. */
  private boolean mayDeliver() {
    return mayHaveReadyMessages() || scheduler.isCheckingKeys();
  }

  /** As {@link #mayDeliver}, but it ignores the withheld tasks once they have delayed the call. */
  private boolean mayDeliverTo(CallView call) {
    return mayHaveReadyMessages()
        || (scheduler.isCheckingKeys()
            && getAgeMillis(call) < MAX_KEY_CHECK_MILLIS
            && !isNearDeadline(call));
  }

  private boolean mayHaveReadyMessages() {
    return scheduler.isReading() || claimer.countPending() > 0 || scheduler.hasReady();
  }

  /** Returns whether ready messages cannot be delivered now. Other partitions may have some. */
  private boolean hasStalledMessages() {
    return scheduler.hasStalledMessages() || claimer.hasUnavailableMessages();
  }

  /** The consumer of a cancelled wait may be gone, so the call must take no further message. */
  private boolean tryEndCancelledWait(CallView call) {
    if (call.isWaitCancelled()) {
      waiters.remove(getRequestHash(call));
      responder.replyOnce(call, Outcomes.ACCEPTED);
    }
    return call.isWaitCancelled();
  }

  private boolean tryEndWait(CallView call, ClaimBarrier barrier) {
    if (!call.equals(waiters.get(getRequestHash(call))) || tryEndCancelledWait(call)) {
      return true;
    }
    if (call.getCommand().getDequeue().getIsNext()) {
      waiters.remove(getRequestHash(call));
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
      waiters.remove(getRequestHash(call));
      redirectBySelector(call);
    } else if (isOnlyPartition
        ? barrier.tryPass(!mayHaveMessages && !hasStalledMessages())
        : !mayHaveMessages && search.hasFoundNothingFor(call)) {
      waiters.remove(getRequestHash(call));
      replyEmpty(
          call,
          isOnlyPartition ? scheduler.hasWithheldMessages() : search.hasFoundWithheldMessages());
    } else if (isNearDeadline(call)) {
      waiters.remove(getRequestHash(call));
      responder.failAsUndecided(call);
    } else if (mayHaveMessages || isOnlyPartition) {
      pauseDispatch();
      return false;
    } else {
      search.findMessages(reply -> finishSearch(call, reply));
    }
    return true;
  }

  private static Outcome createEmptyOutcome(boolean hasWithheldMessages) {
    return Outcome.newBuilder().setHasWithheldMessages(hasWithheldMessages).build();
  }

  private void replyEmpty(CallView call, boolean hasWithheldMessages) {
    responder.replyOnce(call, createEmptyOutcome(hasWithheldMessages));
    if (isNamedLongPoll(call)) {
      returningCount = countReturning() + 1;
      returnEndMillis = Long.MAX_VALUE;
      effects.afterCommit(
          () -> returnEndMillis = root.getClockMillis() + LoadReporter.RETURN_MILLIS);
    }
  }

  private static boolean isNamedLongPoll(CallView call) {
    return call.getCommand().getWaitMs() > LoadReporter.RETURN_MILLIS
        && !call.getCommand().getDequeue().getFollowsRedirects();
  }

  private void endNext(CallView call) {
    if (mayDeliver() || partition.getQueue().getPartitionCount() <= 1) {
      responder.replyOnce(call, Outcomes.ACCEPTED);
    } else {
      redirectBySelector(call);
    }
  }

  private void redirectBySelector(CallView call) {
    int selector = call.getCommand().getDequeue().getSelector();
    responder.redirectCall(
        call,
        partition.getRoutes().selectIndex(partition.getQueue().getPartitionCount(), selector, ""));
  }

  private void finishSearch(CallView call, Reply result) {
    if (!call.equals(waiters.get(getRequestHash(call))) || tryEndCancelledWait(call)) {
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
      pauseDispatch();
      return;
    }
    waiters.remove(getRequestHash(call));
    if (result.hasFailure()) {
      effects.sendFailure(call, result.getFailure());
    } else if (indexes.length == 0) {
      replyEmpty(call, result.getOutcome().getHasWithheldMessages());
    } else {
      responder.redirectCall(call, indexes[root.getRandom().nextInt(indexes.length)]);
    }
  }

  /** More tasks may be blocked than one call can pass before its deadline. */
  private boolean isNearDeadline(CallView call) {
    Command command = call.getCommand();
    return getAgeMillis(call) > (command.getWaitMs() + command.getTimeoutMs()) / 2;
  }

  private int getAgeMillis(CallView call) {
    return call.getMillisUntil(root.getMonotonicMillis());
  }

  private void serveWaiters() {
    prefetcher.refillReserve();
    while (!waiters.isEmpty()) {
      CallView call = getFirstWaiter();
      if (!call.isLive()) {
        pollWaiter();
        continue;
      }
      if (tryEndCancelledWait(call)) {
        continue;
      }
      boolean hasReady = scheduler.hasReady();
      boolean hasReplySpace = root.getStateMemory().hasReplySpace();
      boolean lacksMemory = hasReady && hasReplySpace && lacksMemory();
      if ((hasReady && !hasReplySpace) || (lacksMemory && !mayDeliverToFreeMemory())) {
        root.getCounters().incrementCounter(Counter.MEMORY_REFUSALS);
        responder.refuseCall(pollWaiter(), "the server's memory limit for deliveries");
        continue;
      }
      if (claimer.isThrottled()
          || (!call.getCommand().getDequeue().getIsNext() && prefetcher.needsReserve())) {
        throttleStartMillis = Math.min(throttleStartMillis, root.getMonotonicMillis());
        pauseDispatch();
        return;
      }
      List<TakenMessage> messages =
          scheduler.takeMessages(call.getCommand().getDequeue().getMaxMessages(), lacksMemory);
      if (messages.isEmpty()) {
        if (!scheduler.blocked.getUncheckedPriorities().isEmpty() && scheduler.hasReady()) {
          // A check that finds its key held, or takes too long, notifies nobody.
          pauseDispatch();
        }
        break;
      }
      claimer.startDelivery(pollWaiter(), messages).run();
    }
    prefetcher.stopReserving();
    if (waiters.isEmpty() || !scheduler.isLoading()) {
      throttleStartMillis = Long.MAX_VALUE;
    }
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
    long queueHash = partition.getRoutes().digest().high();
    return !root.getStateMemory().tryAdmitWork(queueHash, root.getMonotonicMillis());
  }

  /**
   * Only a delivery frees an unblocked key or a returned message, so one batch at a time is
   * admitted.
   */
  private boolean mayDeliverToFreeMemory() {
    return scheduler.blocked.getUnblockedKeyCount() + partition.getDeliveryCount() > 0
        && partition.getInFlightCount() == 0
        && claimer.isIdle();
  }

  /**
   * Frees the returned messages of a queue that has exceeded its share of the memory. They never
   * expire, and the consumers that other partitions refuse because of them may never come here.
   */
  public void freeUnclaimedDeliveries() {
    if (scheduler.getReturnedCount() > 0
        && claimer.isIdle()
        && !root.getStateMemory().isWithinShare(partition.getRoutes().digest().high())) {
      scheduler.requeueReturnedMessages();
    }
  }

  private CallView getFirstWaiter() {
    return requireNonNull(waiters.firstEntry()).getValue();
  }

  private CallView pollWaiter() {
    return requireNonNull(waiters.pollFirstEntry()).getValue();
  }

  private static long getRequestHash(CallView call) {
    return call.getCommand().getRequest().getHigh();
  }
}
