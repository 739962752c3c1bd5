package dev.wayline.core.frontend;

import com.google.common.collect.Lists;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.DeleteMessagesRequest;
import dev.wayline.api.v1.DeleteQueueRequest;
import dev.wayline.api.v1.GetQueueRequest;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.ListMessagesRequest;
import dev.wayline.api.v1.ListQueuesRequest;
import dev.wayline.api.v1.ListQueuesResponse;
import dev.wayline.api.v1.MessageCountResponse;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.QueueDescription;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.RedriveQueueRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.core.async.Join;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.catalog.QueueSettingsRules;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Empty;
import dev.wayline.core.proto.PartitionRef;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.queue.QueueCounts;
import dev.wayline.core.runtime.Outcomes;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The public operations on whole queues: first on the catalog, and then on every partition. */
final class QueueAdministration {
  private static final Empty EMPTY = Empty.getDefaultInstance();

  private final QueueDirectory directory;

  QueueAdministration(QueueDirectory directory) {
    this.directory = directory;
  }

  void configureQueue(Attempt attempt, ConfigureQueueRequest request) {
    attempt.identifyQueueRequest(
        request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    QueueSettings settings = request.getSettings();
    Validation.checkRange("partitions", settings.getPartitions(), 0, Limits.MAX_PARTITION_COUNT);
    Validation.checkRange("max_in_flight", settings.getMaxInFlight(), 0, Integer.MAX_VALUE);

    Validation.checkRange("max_attempts", settings.getMaxAttempts(), 0, Integer.MAX_VALUE);
    Validation.checkRange(
        "max_messages_per_item", settings.getMaxMessagesPerItem(), 0, Integer.MAX_VALUE);
    RequestIdCheck.reserveChosenId(
        attempt,
        directory,
        request.getQueue(),
        () ->
            attempt.sendCommand(
                RootId.CATALOG,
                QueueDirectory.newCommand(request.getQueue()).setConfigureQueue(settings),
                attempt.onSuccess(reply -> announceSettings(attempt, settings, reply))),
        attempt::sendFailure);
  }

  private void announceSettings(Attempt attempt, QueueSettings settings, Reply catalogReply) {
    // A queue that this request has created had no partition for the first reservation.
    RequestIdCheck.reserveChosenId(
        attempt,
        directory,
        directory.updateQueue(catalogReply.getQueues(0)).entry().getName(),
        () ->
            runPartitionSteps(
                attempt,
                catalogReply,
                Command.newBuilder().setUpdateQueue(EMPTY),
                (_, _) -> attempt.sendResponse(describeConfiguration(settings, catalogReply))),
        failure -> attempt.sendFailure(Outcomes.toUnknown(failure)));
  }

  /**
   * After a retry, the entry can have a later request's settings, so the record has the kept ones.
   */
  private static Response.Builder describeConfiguration(QueueSettings requested, Reply reply) {
    QueueEntry entry = reply.getQueues(0);
    QueueSettings.Builder applied =
        QueueSettingsRules.omitDisabled(
            QueueSettingsRules.addOmitted(requested, reply.getOutcome().getSettings()))
            .toBuilder();
    if (requested.getPartitions() == 0) {
      applied.setPartitions(entry.getSettings().getPartitions());
    }
    return Response.newBuilder()
        .setConfigureQueue(describeQueue(entry).toBuilder().setSettings(applied));
  }

  void getQueue(Attempt attempt, GetQueueRequest request) {
    findQueue(
        attempt,
        Validation.checkQueue(request.getQueue()),
        reply ->
            countMessages(
                attempt,
                reply,
                counts -> attempt.sendResponse(Response.newBuilder().setGetQueue(counts))));
  }

  /** Reports the catalog's reply if it has an entry, which may be that of a deleted queue. */
  private static void findQueue(Attempt attempt, String name, Consumer<Reply> onFound) {
    attempt.sendCommand(
        RootId.CATALOG,
        QueueDirectory.newCommand(name).setFindQueue(EMPTY),
        reply -> {
          if (reply.getQueuesCount() == 0) {
            attempt.sendFailure(reply.getFailure());
          } else {
            onFound.accept(reply);
          }
        });
  }

  /** Fails {@code attempt} for a deleted queue, unless messages wait in it. */
  private void countMessages(
      Attempt attempt, Reply catalogReply, Consumer<GetQueueResponse> onCounts) {
    runPartitionSteps(
        attempt,
        catalogReply,
        Command.newBuilder().setGetCounts(Command.GetCounts.getDefaultInstance()),
        (queue, replies) -> {
          GetQueueResponse counts = QueueCounts.sumReplies(queue, replies);
          if (catalogReply.hasFailure()
              && counts.getReadyCount() + counts.getDelayedCount() + counts.getDeadCount() == 0) {
            attempt.sendFailure(catalogReply.getFailure());
          } else {
            onCounts.accept(counts);
          }
        });
  }

  void listQueues(Attempt attempt, ListQueuesRequest request) {
    Validation.checkName("prefix", request.getPrefix());
    Validation.checkName("page_token", request.getPageToken());
    attempt.sendCommand(
        RootId.CATALOG,
        Command.newBuilder().setListQueues(request),
        attempt.respondWith(
            (response, reply) ->
                response.setListQueues(
                    ListQueuesResponse.newBuilder()
                        .setNextPageToken(reply.getNextPageToken())
                        .addAllQueues(
                            Lists.transform(
                                reply.getQueuesList(), QueueAdministration::describeQueue)))));
  }

  void listMessages(Attempt attempt, ListMessagesRequest request) {
    Consumer<Consumer<QueueEntry>> readEntry =
        onEntry ->
            findQueue(
                attempt,
                request.getQueue(),
                reply -> {
                  if (reply.hasFailure()) {
                    countMessages(attempt, reply, _ -> onEntry.accept(reply.getQueues(0)));
                  } else {
                    onEntry.accept(reply.getQueues(0));
                  }
                });
    new MessageListing(directory, attempt, request, readEntry).start();
  }

  void deleteMessages(Attempt attempt, DeleteMessagesRequest request) {
    attempt.identifyQueueRequest(
        request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    new MessageEdit(
            directory,
            attempt,
            request.getQueue(),
            request.getMessageIdsList(),
            /* isDeletion= */ true,
            request.getSkip())
        .start();
  }

  void purgeQueue(Attempt attempt, PurgeQueueRequest request) {
    attempt.identifyQueueRequest(
        request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    runCheckedSteps(
        attempt,
        QueueDirectory.newCommand(request.getQueue()).setRecordSpan(EMPTY),
        Command.newBuilder().setPurge(EMPTY),
        (_, replies) -> Response.newBuilder().setPurgeQueue(sumCounts(replies)));
  }

  void redriveQueue(Attempt attempt, RedriveQueueRequest request) {
    attempt.identifyQueueRequest(
        request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    if (request.getMessageIdsCount() > 0) {
      if (request.getAll()) {
        throw Validation.createInvalid("The request has both message_ids and all; set only one");
      }
      new MessageEdit(
              directory,
              attempt,
              request.getQueue(),
              request.getMessageIdsList(),
              /* isDeletion= */ false,
              /* isSkip= */ false)
          .start();
      return;
    }
    runCheckedSteps(
        attempt,
        QueueDirectory.newCommand(request.getQueue()).setRecordSpan(EMPTY),
        Command.newBuilder().setRedrive(EMPTY),
        (_, replies) -> Response.newBuilder().setRedriveQueue(sumCounts(replies)));
  }

  void deleteQueue(Attempt attempt, DeleteQueueRequest request) {
    attempt.identifyQueueRequest(
        request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    runCheckedSteps(
        attempt,
        QueueDirectory.newCommand(request.getQueue()).setDeleteQueue(EMPTY),
        Command.newBuilder().setPurge(EMPTY),
        (_, replies) -> Response.newBuilder().setDeleteQueue(sumCounts(replies)));
  }

  private void runCheckedSteps(
      Attempt attempt,
      Command.Builder catalogCommand,
      Command.Builder partitionCommand,
      BiFunction<QueueRoutes, List<Reply>, Response.Builder> createResponse) {
    RequestIdCheck.checkPartitions(
        attempt,
        directory,
        catalogCommand.getQueue().getName(),
        () -> runSteps(attempt, catalogCommand, partitionCommand, createResponse));
  }

  private void runSteps(
      Attempt attempt,
      Command.Builder catalogCommand,
      Command.Builder partitionCommand,
      BiFunction<QueueRoutes, List<Reply>, Response.Builder> createResponse) {
    attempt.sendCommand(
        RootId.CATALOG,
        catalogCommand,
        attempt.onSuccess(
            reply ->
                runPartitionSteps(
                    attempt,
                    reply,
                    partitionCommand,
                    (queue, replies) ->
                        attempt.sendResponse(createResponse.apply(queue, replies)))));
  }

  private void runPartitionSteps(
      Attempt attempt,
      Reply catalogReply,
      Command.Builder command,
      BiConsumer<QueueRoutes, List<Reply>> onReplies) {
    QueueEntry entry = catalogReply.getQueues(0);
    // A record without a span is from when the queue had its initial partitions.
    int span =
        catalogReply.getOutcome().hasSpan()
            ? catalogReply.getOutcome().getSpan()
            : entry.getInitialPartitionCount();
    QueueRoutes queue = directory.updateQueue(entry);
    Consumer<List<Reply>> respond = all -> onReplies.accept(queue.withEntry(entry), all);
    sendToPartitions(
        attempt,
        queue,
        span,
        command,
        0,
        replies -> followMoves(attempt, queue, command, replies, respond));
  }

  /**
   * Sends a second round where moves require one. A message can leave a partition before its purge,
   * and reach another after that one's; it never moves again, so the second round finds it. Counts
   * are read again if the span has grown since the catalog answered.
   */
  private static void followMoves(
      Attempt attempt,
      QueueRoutes queue,
      Command.Builder command,
      List<Reply> replies,
      Consumer<List<Reply>> next) {
    int span = replies.stream().mapToInt(reply -> reply.getOutcome().getSpan()).max().orElse(0);
    if (command.hasPurge()) {
      sendToPartitions(
          attempt,
          queue,
          span,
          command,
          1,
          later -> next.accept(Stream.concat(replies.stream(), later.stream()).toList()));
    } else if (span > replies.size()) {
      sendToPartitions(attempt, queue, span, command, 1, next);
    } else {
      next.accept(replies);
    }
  }

  private static void sendToPartitions(
      Attempt attempt,
      QueueRoutes queue,
      int span,
      Command.Builder command,
      int round,
      Consumer<List<Reply>> next) {
    Join.<PartitionRef, Reply>runAll(
        IntStream.range(0, span).mapToObj(queue::getPartition).toList(),
        (partition, onReply, onFailure) ->
            PartitionCaller.sendStep(
                attempt,
                queue,
                partition,
                command.clone(),
                round,
                reply -> {
                  if (reply.hasFailure()) {
                    onFailure.accept(reply.getFailure());
                  } else {
                    onReply.accept(reply);
                  }
                }),
        next,
        // Other roots may have applied their parts.
        failure ->
            attempt.sendFailure(command.hasGetCounts() ? failure : Outcomes.toUnknown(failure)));
  }

  private static MessageCountResponse sumCounts(List<Reply> replies) {
    return MessageCountResponse.newBuilder()
        .setMessageCount(
            replies.stream().mapToLong(reply -> reply.getOutcome().getMessageCount()).sum())
        .build();
  }

  private static QueueDescription describeQueue(QueueEntry queue) {
    return QueueDescription.newBuilder()
        .setQueue(queue.getName())
        .setSettings(queue.getSettings())
        .build();
  }
}
