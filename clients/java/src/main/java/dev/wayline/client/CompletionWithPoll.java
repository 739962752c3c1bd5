package dev.wayline.client;

import dev.wayline.api.v1.Request;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A task's completion and its worker's next long poll, which reach the server in one packet. See
 * journal/decisions/fewer-calls.md.
 */
final class CompletionWithPoll {
  /** A worker whose completion is stuck must leave the tasks to the others. */
  private static final long MAX_OVERLAP_MILLIS = 1000;

  /** An ended poll costs a further call, which must not add to a lasting overload. */
  private static final long SUSPENSION_SECONDS = 30;

  final RetryingCall completion;
  final RetryingCall poll;

  private final Dispatcher dispatcher;

  /** Set while both calls are open. Confined to the event loop. */
  private @Nullable Future<?> overlapTimer;

  CompletionWithPoll(
      Dispatcher dispatcher,
      Request completion,
      Consumer<Reply> onCompleted,
      Request poll,
      Consumer<Reply> onPolled) {
    this.dispatcher = dispatcher;
    Duration timeout = dispatcher.options.callTimeout;
    Consumer<Reply> endOverlap = reply -> endOverlap();
    this.completion =
        new RetryingCall(dispatcher, completion, timeout, null, endOverlap.andThen(onCompleted))
            .makeResumable();
    this.poll =
        new RetryingCall(dispatcher, poll, timeout, null, endOverlap.andThen(onPolled))
            .makeResumable();
  }

  void startCalls() {
    dispatcher.startCalls(completion, poll, this::beginOverlap);
  }

  private void beginOverlap() {
    dispatcher.overlappingPollCount++;
    overlapTimer =
        dispatcher.loop.schedule(this::suspendPoll, MAX_OVERLAP_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void suspendPoll() {
    dispatcher.overlapResumeNanos =
        System.nanoTime() + TimeUnit.SECONDS.toNanos(SUSPENSION_SECONDS);
    poll.suspend();
  }

  private void endOverlap() {
    if (overlapTimer != null) {
      overlapTimer.cancel(false);
      overlapTimer = null;
      dispatcher.overlappingPollCount--;
      poll.resume();
    }
  }
}
