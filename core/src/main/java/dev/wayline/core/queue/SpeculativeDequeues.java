package dev.wayline.core.queue;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Runnables;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.lane.MessageRules;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.task.KeyClient;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets a {@code next} claim its messages while the preceding task is still being completed on its
 * key's root, so that the two commits overlap. The reply is held until the key's hand-over shows
 * that this very request has completed the task.
 *
 * <p>Without that hand-over the claim is withdrawn. No reply has contained its deliveries, so they
 * use no attempt, and a task may leave the in-flight status before its key has confirmed anything.
 * See journal/overlapping-next.md.
 */
final class SpeculativeDequeues {
  /** Bounds how long a refused completion hides messages, and how long its refusal is delayed. */
  private static final long TIMEOUT_MILLIS = 1000;

  private final Partition partition;
  private final Root root;
  private final KeyClient keys;
  private final ObjIntConsumer<Entry> requeueDelivery;
  private final Map<Long, Speculation> speculationsByRequestHash = new HashMap<>(0);

  private static final class Speculation {
    Cancellable timer = Cancellable.NONE;
    boolean isCompletionConfirmed;
    Runnable onConfirmed = Runnables.doNothing();
    Runnable onTimeout = Runnables.doNothing();
  }

  SpeculativeDequeues(Partition partition, KeyClient keys, ObjIntConsumer<Entry> requeueDelivery) {
    this.partition = partition;
    this.root = partition.root;
    this.keys = keys;
    this.requeueDelivery = requeueDelivery;
  }

  /** Returns whether the dequeue in {@code call} may proceed, and otherwise answers it. */
  boolean tryStartSpeculation(Call call) {
    Command.Dequeue dequeue = call.getCommand().getDequeue();
    Command.ConcurrentCompletion completion = dequeue.getConcurrentCompletion();
    long requestHash = completion.getRequestHash();
    // Only the client's retry, which follows the completion's success, may replay a claim.
    if (!call.isOnlyAttempt()
        || root.getDeduplicator().hasRecord(call)
        || speculationsByRequestHash.containsKey(requestHash)) {
      call.sendFailure(FailureCode.OUTCOME_UNKNOWN, "may have taken messages in another copy");
      return false;
    }
    if (findEndingTask(completion) == null) {
      DequeueResponder.refuseAsEarly(call);
      return false;
    }
    Speculation speculation = new Speculation();
    // The timer is the loop's, so that it also ends a held reply after the root has been closed.
    speculation.timer =
        root.getLoop()
            .schedule(
                TIMEOUT_MILLIS,
                () -> {
                  speculationsByRequestHash.remove(requestHash);
                  speculation.onTimeout.run();
                });
    speculationsByRequestHash.put(requestHash, speculation);
    return true;
  }

  /** Notes that the request with {@code requestHash} has completed its task. */
  void confirmCompletion(long requestHash) {
    Speculation speculation = speculationsByRequestHash.get(requestHash);
    if (speculation != null && !speculation.isCompletionConfirmed) {
      speculation.isCompletionConfirmed = true;
      speculation.onConfirmed.run();
    }
  }

  /**
   * Returns whether the completion that {@code call} accompanies will unblock another task of its
   * key, or one beyond {@code max_in_flight}. If so, {@code retry} runs once it has.
   */
  boolean tryDeferCall(Call call, Backlog backlog, Runnable retry) {
    Command.ConcurrentCompletion completion =
        call.getCommand().getDequeue().getConcurrentCompletion();
    Speculation speculation = speculationsByRequestHash.get(completion.getRequestHash());
    if (speculation == null) {
      return false;
    }
    Entry task = findEndingTask(completion);
    if (task == null
        || !(backlog.limit.isEnabled() || backlog.blocked.hasTasks(task.getMessage().getKey()))) {
      return false;
    }
    speculation.onConfirmed = retry;
    speculation.onTimeout = () -> DequeueResponder.refuseAsEarly(call);
    return true;
  }

  /** Holds {@code reply} until {@code completion} is confirmed or its claim is withdrawn. */
  void holdReply(Command.ConcurrentCompletion completion, DequeueReply reply) {
    root.getStorage().counters().incrementCounter(Counter.SPECULATIVE_CLAIMS);
    reply.addPendingStep();
    Speculation speculation = speculationsByRequestHash.get(completion.getRequestHash());
    if (speculation == null) {
      withdrawClaim(reply);
      return;
    }
    speculation.onConfirmed =
        () -> {
          speculationsByRequestHash.remove(completion.getRequestHash());
          speculation.timer.cancel();
          reply.finishStep();
        };
    speculation.onTimeout =
        () -> {
          partition.scope.runTask(() -> withdrawClaim(reply));
          if (partition.scope.isClosed()) {
            reply.failStep(createUnknownFailure());
          }
        };
    if (speculation.isCompletionConfirmed) {
      speculation.onConfirmed.run();
    }
  }

  /** Withdraws the claim of a request whose completion was fenced, also if another load made it. */
  void withdrawRecordedClaim(Call call) {
    Outcome outcome = root.getDeduplicator().applyOnce(call, () -> Outcomes.ACCEPTED);
    if (outcome == null) {
      return;
    }
    for (ClaimRules.DeliveryId id : ClaimRules.decodeDeliveries(outcome)) {
      Entry delivery = partition.findInFlight(id.sequence(), id.attempt());
      if (delivery != null) {
        partition.unsent.recordClaim(delivery);
        withdrawDelivery(delivery, /* delayMillis= */ 0);
      }
    }
    root.confirmReply(call, Reply.getDefaultInstance());
  }

  private @Nullable Entry findEndingTask(Command.ConcurrentCompletion completion) {
    return partition.findInFlight(completion.getSequence(), completion.getAttempt());
  }

  private void withdrawClaim(DequeueReply reply) {
    root.getStorage().counters().incrementCounter(Counter.WITHDRAWN_CLAIMS);
    boolean mayBeSent = false;
    for (ClaimRules.DeliveryId id : reply.listDeliveryIds()) {
      Entry delivery = partition.findInFlight(id.sequence(), id.attempt());
      // A retry of the request may have replayed the claim meanwhile.
      if (delivery != null && partition.unsent.containsDelivery(delivery)) {
        withdrawDelivery(delivery, /* delayMillis= */ 0);
      } else {
        mayBeSent = true;
      }
    }
    root.afterCommit(
        mayBeSent ? () -> reply.failStep(createUnknownFailure()) : reply::finishStepAsEmpty);
  }

  /** Ends a delivery that no reply has contained, and frees its key. */
  void withdrawDelivery(Entry delivery, int delayMillis) {
    requeueDelivery.accept(
        requireNonNull(partition.findDelivery(delivery.getMessage().getSequence())), delayMillis);
    if (MessageRules.isTask(delivery)) {
      Command.Builder abandon = Command.newBuilder().setAbandonTask(partition.getHolder(delivery));
      // Until the commit, another owner of the partition could still replay the claim.
      root.afterCommit(() -> keys.queryKey(delivery.getMessage().getKey(), abandon, _ -> {}));
    }
  }

  private static Failure createUnknownFailure() {
    return Failures.create(
        FailureCode.OUTCOME_UNKNOWN, "The call's next may have taken messages; retry");
  }
}
