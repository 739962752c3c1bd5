package dev.wayline.core.runtime;

import com.google.common.util.concurrent.Runnables;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.admission.Priorities;
import dev.wayline.core.async.Priority;
import dev.wayline.core.metrics.CompletionTimer;
import dev.wayline.core.metrics.Counters;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Cancellable.Reason;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.MemoryPool;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Forward;
import dev.wayline.core.proto.KeyRange;
import dev.wayline.core.proto.Reply;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A command on its way to a root, and the caller's callback. It belongs to one loop, and finishes
 * exactly once. It tracks whether the command may have been applied, so that no failure claims
 * otherwise.
 */
public final class Call implements CallView {
  /** Lets an owner's more precise answer arrive before the forwarding server's own timeout. */
  private static final long HOP_MARGIN_MILLIS = 20;

  private final Loop loop;
  private final long arrivalMillis;
  private final Consumer<Reply> callback;
  private final boolean hadNext;
  private Command command;
  private RootId rootId;
  private @Nullable KeyRange redirectingRange;
  private long forwardDeadlineMillis = Long.MAX_VALUE;
  private int hopCount;
  private boolean isHopCountReset;
  private boolean isFromPeer;
  private boolean isAmbiguous;
  private boolean isInFlight;
  private boolean isWaitEnded;
  private boolean isWaitCancelled;
  private boolean isAbandoned;

  private boolean isAnswered;
  private boolean isFinished;
  private boolean isCongested;
  private int holdCount;
  private @Nullable Reply heldReply;
  private boolean isNextStarted;
  private @Nullable Reply nextReply;

  /** Set once {@link Deduplicator} has found the request ID's time ahead of the cluster time. */
  boolean hasFutureId;

  /** Its position in {@code OpenCalls}. */
  final ListNode<Call> openNode = new ListNode<>(this);

  private @Nullable Cancellable deadlineTimer;
  private @Nullable CompletionTimer stageTimer;
  private MemoryPool.@Nullable Reservation replyMemory;
  private Cancellable waitTimer = Cancellable.NONE;
  private Runnable onWaitEnd = Runnables.doNothing();
  private Runnable onFinish = Runnables.doNothing();

  public Call(Loop loop, Command command, long arrivalMillis, Consumer<Reply> callback) {
    this.loop = loop;
    this.command = command;
    this.rootId = RootId.fromRef(command.getRoot());
    this.arrivalMillis = arrivalMillis;
    this.callback = callback;
    this.hadNext = command.hasNext();
  }

  public static Call fromForward(Loop loop, Forward forward, Consumer<Reply> callback) {
    long arrivalMillis = loop.getMonotonicMillis() - forward.getElapsedMs();
    Call call = new Call(loop, forward.getCommand(), arrivalMillis, callback);
    call.forwardDeadlineMillis = forward.getDeadlineMs();
    call.hopCount = forward.getHopCount();
    call.isHopCountReset = forward.getIsHopCountReset();
    call.isFromPeer = true;
    call.isAmbiguous = forward.getAmbiguous();
    call.isWaitCancelled = forward.getIsWaitCancelled();
    return call;
  }

  /** {@code toReceiverMillis} returns a lower bound of the receiver's clock at a local time. */
  public Forward toForward(LongUnaryOperator toReceiverMillis) {
    int elapsedMillis = getMillisUntil(loop.getMonotonicMillis());
    Command forwarded = isNextStarted ? command.toBuilder().clearNext().build() : command;
    if (isWaitCancelled) {
      forwarded = forwarded.toBuilder().clearWaitMs().build();
    } else if (isWaitEnded) {
      forwarded =
          forwarded.toBuilder().setWaitMs(Math.min(command.getWaitMs(), elapsedMillis)).build();
    }
    return Forward.newBuilder()
        .setCommand(forwarded)
        .setElapsedMs(elapsedMillis)
        .setDeadlineMs(toReceiverMillis.applyAsLong(getDeadlineMillis() - HOP_MARGIN_MILLIS))
        .setHopCount(hopCount + 1)
        .setIsHopCountReset(isHopCountReset)
        .setAmbiguous(isAmbiguous)
        .setIsWaitCancelled(isWaitCancelled)
        .build();
  }

  /** Returns a call that continues this one on another loop of the same server. */
  public Call copyTo(Loop otherLoop, Consumer<Reply> otherCallback) {
    Call copy = createCopy(otherLoop, command, otherCallback);
    copy.isNextStarted = isNextStarted;
    return copy;
  }

  /**
   * Returns a call for a {@code next} on the command's own root, the first time only. This call's
   * reply waits for it and includes it. From now on each is applied again and rerouted by itself.
   */
  public @Nullable Call takeNext() {
    if (!hasUnstartedNext() || !command.getNext().getRoot().equals(command.getRoot())) {
      return null;
    }
    Consumer<@Nullable Reply> finishNext = startNext();
    return createCopy(loop, command.getNext(), reply -> finishNext.accept(reply));
  }

  boolean hasUnstartedNext() {
    return command.hasNext() && !isNextStarted;
  }

  /** Sends {@code carrier} to the root of this call's {@code next}, which it includes. */
  void sendNextWith(Command.Builder carrier, CommandSender sender, Consumer<Reply> onReply) {
    Consumer<@Nullable Reply> finishNext = startNext();
    int timeoutMillis = (int) (getDeadlineMillis() - arrivalMillis);
    carrier
        .setRoot(command.getNext().getRoot())
        .setTimeoutMs(timeoutMillis)
        .setNext(command.getNext().toBuilder().setTimeoutMs(timeoutMillis));
    sender.sendCommand(
        carrier.build(),
        arrivalMillis,
        /* isWaitCancelled= */ false,
        reply -> {
          finishNext.accept(reply.hasNext() ? reply.getNext() : null);
          onReply.accept(reply);
        });
  }

  private Consumer<@Nullable Reply> startNext() {
    isNextStarted = true;
    Runnable releaseReply = holdReply();
    return reply -> {
      nextReply = reply;
      releaseReply.run();
    };
  }

  private Call createCopy(Loop otherLoop, Command otherCommand, Consumer<Reply> otherCallback) {
    Call copy = new Call(otherLoop, otherCommand, arrivalMillis, otherCallback);
    copy.forwardDeadlineMillis = forwardDeadlineMillis;
    copy.hopCount = hopCount;
    copy.isHopCountReset = isHopCountReset;
    copy.isFromPeer = isFromPeer;
    copy.isAmbiguous = isAmbiguous;
    copy.isWaitEnded = isWaitEnded;
    copy.isWaitCancelled = isWaitCancelled;
    return copy;
  }

  @Override
  public Command getCommand() {
    return command;
  }

  public RootId getRootId() {
    return rootId;
  }

  public boolean isFromPeer() {
    return isFromPeer;
  }

  public int getHopCount() {
    return hopCount;
  }

  public Priority getPriority() {
    return Priorities.getPriority(command);
  }

  @Override
  public boolean isRepeated() {
    return isAmbiguous;
  }

  @Override
  public boolean isOnlyAttempt() {
    return command.getRequest().getFirstAttempt() && !isAmbiguous;
  }

  /**
   * Returns whether a second application is refused, or harmless, even without a record.
   *
   * @param isNewerThanWrites whether the lease's writes all precede this request
   */
  boolean isSelfOrdering(boolean isNewerThanWrites) {
    Command.WriteState write = command.getWriteState();
    // Version 0 recurs after a delete. The lease's later writes can match it only with a
    // max_version, and every write exceeds one of 0 for ever.
    boolean canRecur =
        write.getSequence() == 0
            && write.hasExpectedVersion()
            && write.getExpectedVersion() == 0
            && write.getMaxVersion() != 0
            && !isNewerThanWrites;
    return command.hasStageState() || (command.hasWriteState() && !canRecur);
  }

  @Override
  public int getMillisUntil(long monotonicMillis) {
    // Both times are truncated, so their difference can be up to 1 ms too large.
    return Math.clamp(monotonicMillis - arrivalMillis - 1, 0, Integer.MAX_VALUE);
  }

  @Override
  public boolean isLive() {
    return !isFinished
        && !isAnswered
        && !isAbandoned
        && loop.getMonotonicMillis() < getDeadlineMillis();
  }

  public void startDeadlineTimer() {
    if (deadlineTimer == null) {
      deadlineTimer =
          loop.schedule(
              Math.max(0, getDeadlineMillis() - loop.getMonotonicMillis()),
              () ->
                  sendFailure(
                      FailureCode.UNAVAILABLE,
                      "was not confirmed within " + command.getTimeoutMs() + " ms"));
    }
  }

  @Override
  public long getRemainingWaitMillis() {
    long waitEndMillis = arrivalMillis + command.getWaitMs();
    return isWaitEnded || isWaitCancelled
        ? 0
        : Math.max(0, waitEndMillis - loop.getMonotonicMillis());
  }

  /** Runs {@code listener} when {@code wait_ms} has passed or the caller ends the wait. */
  public void awaitWaitEnd(Runnable listener) {
    setCancelListener(listener);
    waitTimer = loop.schedule(getRemainingWaitMillis(), this::notifyWaitEnd);
  }

  /** Runs {@code listener} when the caller ends the wait. */
  public void setCancelListener(Runnable listener) {
    waitTimer.cancel();
    onWaitEnd = listener;
  }

  public void clearWaitListener() {
    setCancelListener(Runnables.doNothing());
  }

  public void endWait(Reason reason) {
    switch (reason) {
      case CLIENT_REQUEST -> cancelWait();
      case DISCONNECTION -> abandonWait();
      case SHUTDOWN -> {
        if (getRemainingWaitMillis() > 0) {
          isWaitEnded = true;
          notifyWaitEnd();
        }
      }
    }
  }

  /** Returns why the wait has ended early. Call it only in a cancel listener. */
  public Reason getWaitEndReason() {
    if (isAbandoned) {
      return Reason.DISCONNECTION;
    }
    return isWaitCancelled ? Reason.CLIENT_REQUEST : Reason.SHUTDOWN;
  }

  public void cancelWait() {
    if (command.getWaitMs() > 0 && !isWaitCancelled) {
      isWaitCancelled = true;
      notifyWaitEnd();
    }
  }

  /**
   * Ends the wait of a call whose sender has gone. It records no refusal for a reroute to replay.
   */
  public void abandonWait() {
    if (command.getWaitMs() > 0 && !isFinished) {
      isAbandoned = true;
      cancelWait();
      sendFailure(FailureCode.UNAVAILABLE, "was abandoned by its sender");
    }
  }

  @Override
  public boolean isWaitCancelled() {
    return isWaitCancelled;
  }

  /** Counts {@code byteCount} bytes of the reply in {@code pool} until the call finishes. */
  public void addReplyBytes(MemoryPool pool, long byteCount) {
    if (!isFinished) {
      if (replyMemory == null) {
        replyMemory = pool.openReservation();
      }
      replyMemory.addBytes(byteCount);
    }
  }

  /** As {@link #addReplyBytes}, but fails the call if its sender or {@code pool} lacks space. */
  public boolean tryReserveListing(MemoryPool pool, long byteCount) {
    if (command.getMaxListingBytes() > 0 && byteCount > command.getMaxListingBytes()) {
      sendFailure(FailureCode.TOO_LARGE, "exceeds max_listing_bytes");
      return false;
    }
    if (!pool.hasSpace(byteCount, 1)) {
      sendFailure(FailureCode.OVERLOADED, "exceeds the server's memory for listings");
      return false;
    }
    addReplyBytes(pool, byteCount);
    return true;
  }

  /** Times the stages of a completion, which has just reached its root. */
  void startStageTimer(Counters counters) {
    if (command.hasComplete() && stageTimer == null) {
      stageTimer = new CompletionTimer(counters, arrivalMillis);
      endStage(Counter.COMPLETION_ADMISSION_MILLISECONDS);
    }
  }

  void endStage(Counter stage) {
    if (stageTimer != null) {
      stageTimer.endStage(stage, loop.getMonotonicMillis());
    }
  }

  /** Notes that the commit that began at {@code startMillis} has confirmed the reply. */
  void recordCommit(long startMillis) {
    if (stageTimer != null) {
      stageTimer.endStage(Counter.COMPLETION_COMMIT_WAIT_MILLISECONDS, startMillis);
      endStage(Counter.COMPLETION_WRITE_MILLISECONDS);
    }
  }

  public void setFinishListener(Runnable listener) {
    onFinish = listener;
  }

  /** Notes that the command is part of a write or a forward that has no result yet. */
  public void markInFlight() {
    isInFlight = true;
  }

  /** Notes that the write or forward has ended without a reply to this call. */
  public void markReturned(boolean mayBeApplied) {
    isAmbiguous |= isInFlight && mayBeApplied;
    isInFlight = false;
    clearWaitListener();
  }

  /** Makes the reply tell the producer to reduce its concurrency. */
  public void markCongested() {
    isCongested = true;
  }

  /**
   * Takes the call from the shard that has only {@code range}, and addresses it to {@code root}.
   * The reply tells the sender that range.
   */
  void redirectTo(RootId root, KeyRange range) {
    onFinish.run();
    resetRoute();
    redirectingRange = range;
    setRoot(root);
  }

  /** Addresses a call that no root holds to another one. */
  public void setRoot(RootId root) {
    rootId = root;
    // A `next` for the new root would not wait for this call's success. Its sender repeats it.
    command = command.toBuilder().setRoot(root.toRef()).clearNext().build();
  }

  /** Prepares the call for the next owner of its root. */
  void resetRoute() {
    // Its sender cannot abandon a call without wait_ms. With unlimited resets, each copy that the
    // sender has replaced would follow the root until the deadline.
    if (hopCount > 0 && (!isHopCountReset || command.getWaitMs() > 0)) {
      hopCount = 0;
      isHopCountReset = true;
    }
    onFinish = Runnables.doNothing();
  }

  /** Delays a successful reply, at most until the deadline, until the returned function has run. */
  public Runnable holdReply() {
    holdCount++;
    return () -> {
      if (--holdCount == 0 && heldReply != null) {
        sendReply(heldReply);
      }
    };
  }

  public void sendReply(Reply reply) {
    if (isFinished) {
      return;
    }
    if (holdCount > 0 && !reply.hasFailure()) {
      heldReply = reply;
      return;
    }
    isFinished = true;
    endStage(Counter.COMPLETION_REPLY_MILLISECONDS);
    if (deadlineTimer != null) {
      deadlineTimer.cancel();
    }
    clearWaitListener();
    if (replyMemory != null) {
      replyMemory.releaseAll();
    }
    onFinish.run();
    callback.accept(
        completeReply(
            redirectingRange == null
                ? reply
                : reply.toBuilder().setKeyRange(redirectingRange).build()));
  }

  private Reply completeReply(Reply reply) {
    if (isCongested) {
      return reply.toBuilder().setIsCongested(true).build();
    }
    if (!hadNext || reply.hasFailure()) {
      return reply;
    }
    Reply.Builder completed = reply.toBuilder();
    if (nextReply != null) {
      completed.setNext(nextReply);
    }
    if (isAmbiguous || (isNextStarted && nextReply == null)) {
      completed.setMayHaveLostNext(true);
    }
    return completed.build();
  }

  /** Fails with a transient {@code code}; {@code predicate} continues "The request for key K". */
  public void sendFailure(FailureCode code, String predicate) {
    sendFailure(createFailure(code, predicate));
  }

  Failure createFailure(FailureCode code, String predicate) {
    return Failures.create(
        code, "The request for " + describeSubject() + " " + predicate + "; retry");
  }

  /** Notes that a reply is in the buffer of {@link Effects}. */
  void markAnswered() {
    isAnswered = true;
  }

  /** Ends the call without a confirmed result. */
  public void sendFailure(Failure failure) {
    boolean isUnknown = command.hasRequest() && (isAmbiguous || isInFlight);
    sendReply(
        Reply.newBuilder().setFailure(isUnknown ? Outcomes.toUnknown(failure) : failure).build());
  }

  @Override
  public String describeSubject() {
    if (!command.getKey().isEmpty()) {
      return "key \"" + command.getKey() + '"';
    }
    if (!command.getGroup().isEmpty()) {
      return "group \"" + command.getGroup() + '"';
    }
    return command.hasQueue()
        ? "queue \"" + command.getQueue().getName() + '"'
        : "object " + rootId;
  }

  private long getDeadlineMillis() {
    return Math.min(arrivalMillis + command.getTimeoutMs(), forwardDeadlineMillis);
  }

  private void notifyWaitEnd() {
    Runnable listener = onWaitEnd;
    clearWaitListener();
    listener.run();
  }
}
