package dev.wayline.core.queue.delivery;

import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.task.KeyClient;

/**
 * Answers a dequeue that claims nothing. The answer is recorded first: the commit proves that the
 * partition was not stale, and the record keeps any copy of the request from taking messages.
 */
public final class DequeueResponder {
  private final Partition partition;
  private final RootView root;
  private final Effects effects;
  private final DequeueReplayer replayer;

  DequeueResponder(Partition partition, KeyClient keys, DeliveryTable deliveries) {
    this.partition = partition;
    this.root = partition.root;
    this.effects = root.getEffects();
    this.replayer = new DequeueReplayer(partition, keys, deliveries);
  }

  /** Has the sender repeat a {@code next} once its completion or acknowledgement has succeeded. */
  void refuseAsEarly(CallView call) {
    effects.sendReply(
        call,
        Outcomes.createFailureReply(FailureCode.NOT_FOUND, "The preceding request has no record"));
  }

  /** Records the hints with which another server answers dequeues that it has held back. */
  public static void recordRedirects(RootView root, CallView call) {
    Reply.Builder reply = Reply.newBuilder();
    for (Command.Redirect redirect : call.getCommand().getRecordRedirects().getRedirectsList()) {
      Outcome hint =
          Outcome.newBuilder().setRedirectPartition(redirect.getTargetPartition()).build();
      reply.addRecordedOutcomes(root.getDeduplicator().recordOutcome(redirect.getRequest(), hint));
    }
    root.getEffects().confirmReply(call, reply.build());
  }

  void refuseCall(CallView call, String limit) {
    String message = "The " + call.describeSubject() + " has reached " + limit + "; retry";
    failCall(call, Failures.create(FailureCode.OVERLOADED, message));
  }

  /** A failed {@code next} could hide the success of its call, so it gets no messages instead. */
  void failCall(CallView call, Failure failure) {
    if (call.getCommand().getDequeue().getIsNext()) {
      replyOnce(call, Outcomes.ACCEPTED);
    } else {
      effects.sendFailure(call, failure);
    }
  }

  void redirectCall(CallView call, int targetIndex) {
    root.getCounters().incrementCounter(Counter.DEQUEUE_REDIRECTS);
    replyOnce(call, Outcome.newBuilder().setRedirectPartition(targetIndex).build());
  }

  void redirectBySelector(CallView call) {
    int selector = call.getCommand().getDequeue().getSelector();
    redirectCall(
        call,
        partition.getRoutes().selectIndex(partition.getQueue().getPartitionCount(), selector, ""));
  }

  /** Ends a call that may have messages to take, but too little time left to take them. */
  void failAsUndecided(CallView call) {
    String message =
        "The " + call.describeSubject() + " may have messages, but delivered none in time; retry";
    failCall(call, Failures.create(FailureCode.UNAVAILABLE, message));
  }

  /** Answers with the request's recorded outcome, or else records {@code emptyOutcome}. */
  void replyOnce(CallView call, Outcome emptyOutcome) {
    effects.clearWaitListener(call);
    Outcome outcome = root.getDeduplicator().applyOnce(call, () -> emptyOutcome);
    if (outcome != null && outcome.getDeliveriesCount() > 0) {
      replayer.replayDequeue(call, outcome);
    } else if (outcome != null) {
      effects.confirmReply(call, partition.newReply(call).setOutcome(outcome).build());
    }
  }
}
