package dev.wayline.core.queue.delivery;

import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.task.KeyClient;

/**
 * Answers a dequeue that claims nothing. The answer is recorded first: the commit proves that the
 * partition was not stale, and the record keeps any copy of the request from taking messages.
 */
public final class DequeueResponder {
  private final Partition partition;
  private final Root root;
  private final DequeueReplayer replayer;

  DequeueResponder(Partition partition, KeyClient keys) {
    this.partition = partition;
    this.root = partition.root;
    this.replayer = new DequeueReplayer(partition, keys);
  }

  /** Has the sender repeat a {@code next} once its completion or acknowledgement has succeeded. */
  static void refuseAsEarly(Call call) {
    call.sendReply(
        Outcomes.createFailureReply(FailureCode.NOT_FOUND, "The preceding request has no record"));
  }

  /** Records the hints with which another server answers dequeues that it has held back. */
  public static void recordRedirects(Root root, Call call) {
    Reply.Builder reply = Reply.newBuilder();
    for (Command.Redirect redirect : call.getCommand().getRecordRedirects().getRedirectsList()) {
      Outcome hint =
          Outcome.newBuilder().setRedirectPartition(redirect.getTargetPartition()).build();
      reply.addRecordedOutcomes(root.getDeduplicator().recordOutcome(redirect.getRequest(), hint));
    }
    root.confirmReply(call, reply.build());
  }

  void refuseCall(Call call, String limit) {
    String message = "The " + call.describeSubject() + " has reached " + limit + "; retry";
    failCall(call, Failures.create(FailureCode.OVERLOADED, message));
  }

  /** A failed {@code next} could hide the success of its call, so it gets no messages instead. */
  void failCall(Call call, Failure failure) {
    if (call.getCommand().getDequeue().getIsNext()) {
      replyOnce(call, Outcomes.ACCEPTED);
    } else {
      call.sendFailure(failure);
    }
  }

  void redirectCall(Call call, int targetIndex) {
    root.getStorage().counters().incrementCounter(Counter.DEQUEUE_REDIRECTS);
    replyOnce(call, Outcome.newBuilder().setRedirectPartition(targetIndex).build());
  }

  /** Ends a call that may have messages to take, but too little time left to take them. */
  void failAsUndecided(Call call) {
    String message =
        "The " + call.describeSubject() + " may have messages, but delivered none in time; retry";
    failCall(call, Failures.create(FailureCode.UNAVAILABLE, message));
  }

  /** Answers with the request's recorded outcome, or else records {@code emptyOutcome}. */
  void replyOnce(Call call, Outcome emptyOutcome) {
    call.clearWaitListener();
    Outcome outcome = root.getDeduplicator().applyOnce(call, () -> emptyOutcome);
    if (outcome != null && outcome.getDeliveriesCount() > 0) {
      replayer.replayDequeue(call, outcome);
    } else if (outcome != null) {
      root.confirmReply(call, partition.newReply(call).setOutcome(outcome).build());
    }
  }
}
