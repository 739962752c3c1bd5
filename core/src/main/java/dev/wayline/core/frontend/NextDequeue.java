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
import dev.wayline.core.runtime.Outcomes;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@code next} of a completion or an acknowledgement. It travels in that call's command. If the
 * call goes to the partition's own root, the dequeue shares its commit. Otherwise the key passes it
 * on with the task's result.
 *
 * <p>A dequeue that has no reply there, or was refused with {@code NOT_FOUND}, is sent by itself
 * after the call's success. One that may have taken messages without returning them makes the whole
 * call's outcome unknown, because only a retry can deliver them.
 */
final class NextDequeue {

  private final ClientRequest clientRequest;
  private final QueueRoutes queue;
  private final Receipt receipt;
  private final PartitionRef partition;
  private final RootId partitionRoot;
  private final Command.Dequeue.Builder dequeue;
  private final int waitMillis;

  private @Nullable Reply reply;

  NextDequeue(
      ClientRequest clientRequest,
      QueueRoutes queue,
      Receipt receipt,
      NextMessages next,
      int waitMillis) {
    this.waitMillis = receipt.getKey().isEmpty() ? clientRequest.limitWait(waitMillis) : 0;
    this.clientRequest = clientRequest;
    this.queue = queue;
    this.receipt = receipt;
    this.partition = queue.getPartition(receipt.getPartition(), receipt.getInShard());
    this.partitionRoot = RootId.forPartition(queue.format(), partition);
    this.dequeue =
        Validation.checkDequeue(next.getMaxMessages(), next.getVisibilityMs(), next.getOwner())
            .setIsNext(true)
            .setSelector(PartitionCaller.drawSelector(clientRequest, queue, partitionRoot));
  }

  /** Sends the call's only command, which is prepared, and if possible the dequeue with it. */
  void sendCall(Command.Builder command, Consumer<Reply> onReply) {
    if (!receipt.getSkipsNext()) {
      Command.Builder next = createCommand();
      if (RootId.fromRef(command.getRoot()).equals(partitionRoot)) {
        next.getDequeueBuilder().setAfterRequest(command.getRequest());
      }
      command.setNext(next);
    }
    clientRequest.sendPrepared(
        command.build(),
        callReply -> {
          reply = callReply.hasNext() ? callReply.getNext() : null;
          dequeue.setIsRepeated(callReply.getMayHaveLostNext());
          onReply.accept(callReply);
        });
  }

  /** Reports the messages or ends the attempt. Call it after the call has succeeded. */
  void awaitMessages(Consumer<DequeueResponse> onMessages) {
    if (receipt.getSkipsNext()) {
      int partitionCount = Math.max(queue.entry().getPartitionCount(), receipt.getPartition() + 1);
      int hintIndex = queue.selectIndex(partitionCount, dequeue.getSelector(), "");
      DequeueResponse hint =
          DequeueResponse.newBuilder().setHintPartition(queue.toPublicNumber(hintIndex)).build();
      onMessages.accept(PartitionCaller.addOwnerHint(clientRequest, queue, partitionRoot, hint));
    } else if (reply == null || isRefusedAsEarly(reply)) {
      clientRequest.sendPrepared(
          createCommand().build(),
          result -> {
            reply = result;
            awaitMessages(onMessages);
          });
    } else if (reply.hasFailure()) {
      // Nothing is recorded, so another attempt may have taken messages, or may take them later.
      clientRequest.sendFailure(Outcomes.toUnknown(reply.getFailure()));
    } else {
      onMessages.accept(
          PartitionCaller.toDequeueResponse(clientRequest, queue, partitionRoot, reply));
    }
  }

  private static boolean isRefusedAsEarly(Reply result) {
    return result.getFailure().getCode() == FailureCode.NOT_FOUND;
  }

  private Command.Builder createCommand() {
    return PartitionCaller.prepareStep(
            clientRequest, queue, partition, Command.newBuilder().setDequeue(dequeue), 0)
        .setWaitMs(waitMillis);
  }
}
