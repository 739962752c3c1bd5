package dev.wayline.core.frontend;

import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.NextMessages;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.PartitionRef;
import dev.wayline.core.proto.Receipt;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.RequestKey;
import dev.wayline.core.runtime.Outcomes;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@code next} of a completion or an acknowledgement. If that call goes to the partition's own
 * root, the dequeue travels behind it and shares its commit. Otherwise it follows the call's
 * success.
 *
 * <p>A dequeue that overtakes its call is refused with {@code NOT_FOUND}, and is sent again after
 * the call's success. One that may have taken messages without returning them makes the whole
 * call's outcome unknown, because only a retry can deliver them.
 */
final class NextDequeue {

  private final Attempt attempt;
  private final QueueRoutes queue;
  private final PartitionRef partition;
  private final Command.Dequeue.Builder dequeue;
  private boolean isOpen;
  private @Nullable Reply reply;
  private @Nullable Consumer<DequeueResponse> callback;

  NextDequeue(Attempt attempt, QueueRoutes queue, Receipt receipt, NextMessages next) {
    this.attempt = attempt;
    this.queue = queue;
    this.partition = queue.getPartition(receipt.getPartition(), receipt.getInShard());
    this.dequeue =
        Validation.checkDequeue(next.getMaxMessages(), next.getVisibilityMs(), next.getOwner())
            .setIsNext(true)
            .setSelector(receipt.getPartition());
  }

  /** Notes that the call's only command has just been sent to {@code root}. */
  void onCommandSent(RootId root, RequestKey request) {
    if (root.equals(RootId.forPartition(queue.format(), partition))) {
      sendDequeue(dequeue.clone().setAfterRequest(request));
    }
  }

  /** Reports the messages or ends the attempt. Call it after the call has succeeded. */
  void awaitMessages(Consumer<DequeueResponse> onMessages) {
    callback = onMessages;
    if (reply == null || reply.getFailure().getCode() == FailureCode.NOT_FOUND) {
      if (!isOpen) {
        sendDequeue(dequeue);
      }
    } else if (mayHideDeliveries(reply)) {
      attempt.sendFailure(Outcomes.toUnknown(reply.getFailure()));
    } else {
      onMessages.accept(PartitionCaller.toDequeueResponse(reply));
    }
  }

  /** The failure of a retry says nothing about what an earlier attempt has taken. */
  private boolean mayHideDeliveries(Reply result) {
    return result.getFailure().getCode() == FailureCode.OUTCOME_UNKNOWN
        || (result.hasFailure() && !attempt.isFirstAttempt());
  }

  private void sendDequeue(Command.Dequeue.Builder operation) {
    isOpen = true;
    PartitionCaller.sendCommand(
        attempt,
        queue,
        partition,
        Command.newBuilder().setDequeue(operation),
        result -> {
          isOpen = false;
          reply = result;
          if (callback != null) {
            awaitMessages(callback);
          }
        });
  }
}
