package dev.wayline.core.queue.delivery;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.proto.Command;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.RootView;
import java.util.HashMap;
import java.util.Map;

/**
 * Holds a {@code next} that was sent together with its completion on another root, until the key's
 * result transfer shows that this very request has completed the task. It claims nothing before
 * that, so a refused completion hides no message and uses no attempt. The result transfer also
 * frees the task's key and its part of {@code max_in_flight} for the {@code next}.
 */
public final class SpeculativeDequeues {
  /** Bounds how long the {@code next} of a refused completion is kept. */
  private static final long TIMEOUT_MILLIS = 1000;

  private final RootView root;
  private final Effects effects;

  private final DeliveryTable deliveries;
  private final Map<Long, Runnable> dequeuesByRequestHash = new HashMap<>(0);

  SpeculativeDequeues(Partition partition, DeliveryTable deliveries) {

    this.root = partition.root;
    this.effects = root.getEffects();
    this.deliveries = deliveries;
  }

  /** Runs {@code dequeue} once the completion of {@code call} is confirmed, or else refuses it. */
  void awaitCompletion(CallView call, Runnable dequeue) {
    Command.ConcurrentCompletion completion =
        call.getCommand().getDequeue().getConcurrentCompletion();
    long requestHash = completion.getRequestHash();
    // Only the client's retry, which follows the completion's success, may replay a claim.
    if (root.getDeduplicator().hasRecord(call)) {
      effects.sendFailure(
          call, FailureCode.OUTCOME_UNKNOWN, "may have taken messages in another copy");
    } else if (deliveries.findInFlight(completion.getSequence(), completion.getAttempt()) == null
        || dequeuesByRequestHash.putIfAbsent(requestHash, dequeue) != null) {
      DequeueResponder.refuseAsEarly(effects, call);
    } else {
      effects.scheduleTask(
          TIMEOUT_MILLIS,
          () -> {
            if (dequeuesByRequestHash.remove(requestHash, dequeue)) {
              DequeueResponder.refuseAsEarly(effects, call);
            }
          });
    }
  }

  /** Notes that the request with {@code requestHash} has completed its task. */
  public void confirmCompletion(long requestHash) {
    Runnable dequeue = dequeuesByRequestHash.remove(requestHash);
    if (dequeue != null) {
      dequeue.run();
    }
  }
}
