package dev.wayline.core.frontend;

import com.google.common.collect.Sets;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.MessageCountResponse;
import dev.wayline.api.v1.Response;
import dev.wayline.core.async.Join;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.MessageId;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.queue.storage.MessageIds;
import dev.wayline.core.runtime.Outcomes;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * One attempt to redrive or delete messages by ID. Each round looks for the IDs that remain.
 *
 * <ol>
 *   <li>Every partition looks among its dead letters and deliveries. A redrive ends here.
 *   <li>The partition that an ID names scans its subqueues, and waits for its moves to arrive.
 *   <li>The other partitions scan theirs, if that one has moved messages. None moves twice.
 * </ol>
 *
 * <p>The index limit and every result are recorded, so a retry sends the same commands.
 */
final class MessageEdit {
  private final QueueDirectory directory;
  private final ClientRequest clientRequest;
  private final Set<MessageId> ids = new LinkedHashSet<>();
  private final Set<MessageId> editedIds = new HashSet<>();
  private final boolean isDeletion;
  private final boolean isSkip;
  private QueueRoutes queue;
  private int roundCount;

  MessageEdit(
      QueueDirectory directory,
      ClientRequest clientRequest,
      String queueName,
      List<String> texts,
      boolean isDeletion,
      boolean isSkip) {
    this.directory = directory;
    this.clientRequest = clientRequest;
    this.isDeletion = isDeletion;
    this.isSkip = isSkip;
    queue = directory.getRoutes(queueName);
    Validation.checkSize("number of message_ids", texts.size(), Limits.MAX_MESSAGE_PAGE_SIZE);
    Validation.checkBatchCount("message_ids", texts.size());
    for (String text : texts) {
      MessageId id = MessageIds.parseId(Validation.checkName("a message ID", text));
      if (id == null) {
        throw Validation.createInvalid(
            "message_ids has \"" + text + "\", which is not a message ID such as 0-17");
      }
      ids.add(id);
    }
    if (isSkip) {
      clientRequest.requireLevel4("skip");
    }
  }

  void start() {
    clientRequest.sendCommand(
        RootId.CATALOG,
        QueueDirectory.newCommand(queue.entry().getName())
            .setRecordIndexLimit(Command.Empty.getDefaultInstance()),
        clientRequest.onSuccess(
            reply -> {
              queue = directory.updateQueue(reply.getQueues(0));
              int partitionIndexLimit = reply.getOutcome().getPartitionIndexLimit();
              runRound(
                  partitionIndexLimit,
                  (_, _) -> true,
                  isDeletion ? _ -> scanPartitions(partitionIndexLimit) : _ -> sendResponse());
            }));
  }

  private void scanPartitions(int partitionIndexLimit) {
    runRound(
        partitionIndexLimit,
        (id, index) -> id.getPartition() == index,
        moveIndexLimit -> {
          // A partition beyond the index limit has been closed, but the messages that it moved
          // remain.
          BiPredicate<MessageId, Integer> mayHaveArrived =
              (id, index) ->
                  id.getPartition() != index
                      && (moveIndexLimit > 0 || id.getPartition() >= partitionIndexLimit);
          runRound(
              Math.max(partitionIndexLimit, moveIndexLimit), mayHaveArrived, _ -> sendResponse());
        });
  }

  /** Reports a number above the index of every partition to which these have moved messages. */
  private void runRound(
      int partitionIndexLimit, BiPredicate<MessageId, Integer> isForPartition, IntConsumer onDone) {
    Failure refusal = clientRequest.reserveFanOut(partitionIndexLimit);
    if (refusal != null) {
      // An earlier round or attempt may have edited messages.
      clientRequest.sendFailure(Outcomes.toUnknown(refusal));
      return;
    }
    int round = roundCount++;
    List<MessageId> remainingIds = List.copyOf(Sets.difference(ids, editedIds));
    Join.<Integer, Outcome>runAll(
        IntStream.range(0, partitionIndexLimit).boxed().toList(),
        (index, onOutcome, _) ->
            sendCommand(
                round,
                index,
                remainingIds.stream().filter(id -> isForPartition.test(id, index)).toList(),
                onOutcome),
        outcomes -> {
          outcomes.forEach(outcome -> editedIds.addAll(outcome.getMessageIdsList()));
          onDone.accept(
              outcomes.stream().mapToInt(Outcome::getPartitionIndexLimit).max().orElse(0));
        },
        clientRequest::sendFailure);
  }

  private void sendCommand(
      int round, int index, List<MessageId> selectedIds, Consumer<Outcome> onOutcome) {
    if (selectedIds.isEmpty()) {
      onOutcome.accept(Outcomes.ACCEPTED);
      return;
    }
    Command.SelectMessages.Builder selection =
        Command.SelectMessages.newBuilder()
            .addAllIds(selectedIds)
            .setScansSubqueues(round > 0)
            .setSkip(isSkip);
    Command.Builder command = Command.newBuilder();
    PartitionCaller.sendStep(
        clientRequest,
        queue,
        queue.getPartition(index),
        isDeletion ? command.setDeleteMessages(selection) : command.setRedriveMessages(selection),
        round,
        reply -> {
          if (reply.hasFailure()) {
            clientRequest.sendFailure(Outcomes.toUnknown(reply.getFailure()));
          } else {
            onOutcome.accept(reply.getOutcome());
          }
        });
  }

  private void sendResponse() {
    MessageCountResponse.Builder result =
        MessageCountResponse.newBuilder().setMessageCount(editedIds.size());
    Sets.intersection(ids, editedIds).forEach(id -> result.addMessageIds(MessageIds.formatId(id)));
    Response.Builder response = Response.newBuilder();
    clientRequest.sendResponse(
        isDeletion ? response.setDeleteMessages(result) : response.setRedriveQueue(result));
  }
}
