package dev.wayline.core.frontend;

import com.google.common.collect.Lists;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.Response;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.CommandSender;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Answers the polls that a full partition cannot take with a hint. The partition records the hints
 * first, so that no copy of such a request takes messages there. It does so in batches, which spare
 * it a call for each poll.
 */
final class RedirectRecorder {
  private static final int BATCH_DELAY_MILLIS = 20;
  private static final int RETRY_DELAY_MILLIS = 500;
  private static final int MAX_BATCH_COUNT = 1000;

  private final Storage storage;
  private final CommandSender sender;
  private final Map<PartitionId, List<PendingPoll>> pollsByPartition = new HashMap<>();

  private record PartitionId(String queue, int index) {}

  RedirectRecorder(Storage storage, CommandSender sender) {
    this.storage = storage;
    this.sender = sender;
  }

  /**
   * The poll gets a hint, or {@code sendPoll} runs because it has another record or its wait has
   * ended.
   */
  void redirectPoll(
      ClientRequest clientRequest,
      QueueRoutes queue,
      int index,
      int targetIndex,
      Runnable sendPoll) {

    RootId root = queue.getRoot(index);
    Command.Redirect redirect =
        Command.Redirect.newBuilder()
            .setRequest(clientRequest.createRecordKey(PartitionCaller.getRootSalt(root)))
            .setTargetPartition(targetIndex)
            .build();
    PendingPoll poll = new PendingPoll(clientRequest, redirect, sendPoll);
    clientRequest.awaitWaitEnd(() -> poll.finishPoll(queue, Outcome.getDefaultInstance()));
    PartitionId id = new PartitionId(queue.entry().getName(), index);
    List<PendingPoll> polls = pollsByPartition.computeIfAbsent(id, _ -> new ArrayList<>());
    if (polls.isEmpty()) {
      storage
          .loop()
          .schedule(
              BATCH_DELAY_MILLIS,
              () -> {
                pollsByPartition.remove(id);
                Lists.partition(polls, MAX_BATCH_COUNT)
                    .forEach(batch -> sendBatch(queue, root, batch));
              });
    }
    polls.add(poll);
  }

  private void sendBatch(QueueRoutes queue, RootId root, List<PendingPoll> batch) {
    List<PendingPoll> polls = batch.stream().filter(poll -> !poll.isFinished).toList();
    if (polls.isEmpty()) {
      return;
    }
    Command.Builder command = Command.newBuilder().setQueue(queue.entry());
    polls.forEach(poll -> command.getRecordRedirectsBuilder().addRedirects(poll.redirect));
    sender.sendCommand(root, command, reply -> finishBatch(queue, root, polls, reply));
  }

  private void finishBatch(QueueRoutes queue, RootId root, List<PendingPoll> polls, Reply reply) {
    if (reply.hasFailure()) {
      storage.loop().schedule(RETRY_DELAY_MILLIS, () -> sendBatch(queue, root, polls));
      return;
    }
    for (int index = 0; index < polls.size(); index++) {
      polls.get(index).finishPoll(queue, reply.getRecordedOutcomes(index));
    }
  }

  private static final class PendingPoll {
    final Command.Redirect redirect;
    boolean isFinished;
    private final ClientRequest clientRequest;
    private final Runnable sendPoll;

    PendingPoll(ClientRequest clientRequest, Command.Redirect redirect, Runnable sendPoll) {
      this.clientRequest = clientRequest;
      this.redirect = redirect;
      this.sendPoll = sendPoll;
    }

    void finishPoll(QueueRoutes queue, Outcome recorded) {
      if (isFinished) {
        return;
      }
      isFinished = true;
      if (recorded.hasRedirectPartition()) {
        clientRequest.sendResponse(
            Response.newBuilder()
                .setDequeue(
                    DequeueResponse.newBuilder()
                        .setHintPartition(queue.toPublicNumber(recorded.getRedirectPartition()))));
      } else {
        sendPoll.run();
      }
    }
  }
}
