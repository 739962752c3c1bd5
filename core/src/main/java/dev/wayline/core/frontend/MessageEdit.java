package dev.wayline.core.frontend;

import com.google.common.collect.Sets;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.MessageCountResponse;
import dev.wayline.api.v1.Response;
import dev.wayline.core.async.Join;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.lane.MessageIds;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.MessageId;
import dev.wayline.core.proto.Outcome;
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
 *   <li>The partition that an ID names scans its lanes, and waits for its moves to arrive.
 *   <li>The other partitions scan theirs, if that one has moved messages. None moves twice.
 * </ol>
 *
 * <p>The span and every result are recorded, so a retry sends the same commands.
 */
final class MessageEdit {
  private final QueueDirectory directory;
  private final Attempt attempt;
  private final Set<MessageId> ids = new LinkedHashSet<>();
  private final Set<MessageId> editedIds = new HashSet<>();
  private final boolean isDeletion;
  private final boolean isSkip;
  private QueueRoutes queue;
  private int roundCount;

  MessageEdit(
      QueueDirectory directory,
      Attempt attempt,
      String queueName,
      List<String> texts,
      boolean isDeletion,
      boolean isSkip) {
    this.directory = directory;
    this.attempt = attempt;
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
      attempt.requireLevel4("skip");
    }
  }

  void start() {
    attempt.sendCommand(
        RootId.CATALOG,
        QueueDirectory.newCommand(queue.entry().getName())
            .setRecordSpan(Command.Empty.getDefaultInstance()),
        attempt.onSuccess(
            reply -> {
              queue = directory.updateQueue(reply.getQueues(0));
              int span = reply.getOutcome().getSpan();
              runRound(
                  span,
                  (_, _) -> true,
                  isDeletion ? _ -> scanPartitions(span) : _ -> sendResponse());
            }));
  }

  private void scanPartitions(int span) {
    runRound(
        span,
        (id, index) -> id.getPartition() == index,
        moveSpan -> {
          // A partition beyond the span has been closed, but the messages that it moved remain.
          BiPredicate<MessageId, Integer> mayHaveArrived =
              (id, index) ->
                  id.getPartition() != index && (moveSpan > 0 || id.getPartition() >= span);
          runRound(Math.max(span, moveSpan), mayHaveArrived, _ -> sendResponse());
        });
  }

  /** Reports a number above the index of every partition to which these have moved messages. */
  private void runRound(
      int span, BiPredicate<MessageId, Integer> isForPartition, IntConsumer onDone) {
    int round = roundCount++;
    List<MessageId> remainingIds = List.copyOf(Sets.difference(ids, editedIds));
    Join.<Integer, Outcome>runAll(
        IntStream.range(0, span).boxed().toList(),
        (index, onOutcome, _) ->
            sendCommand(
                round,
                index,
                remainingIds.stream().filter(id -> isForPartition.test(id, index)).toList(),
                onOutcome),
        outcomes -> {
          outcomes.forEach(outcome -> editedIds.addAll(outcome.getMessageIdsList()));
          onDone.accept(outcomes.stream().mapToInt(Outcome::getSpan).max().orElse(0));
        },
        attempt::sendFailure);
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
            .setScansLanes(round > 0)
            .setSkip(isSkip);
    Command.Builder command = Command.newBuilder();
    PartitionCaller.sendStep(
        attempt,
        queue,
        queue.getPartition(index),
        isDeletion ? command.setDeleteMessages(selection) : command.setRedriveMessages(selection),
        round,
        reply -> {
          if (reply.hasFailure()) {
            attempt.sendFailure(Outcomes.toUnknown(reply.getFailure()));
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
    attempt.sendResponse(
        isDeletion ? response.setDeleteMessages(result) : response.setRedriveQueue(result));
  }
}
