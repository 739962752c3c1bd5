package dev.wayline.core.frontend;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.DeleteMessagesRequest;
import dev.wayline.api.v1.DeleteQueueRequest;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.GetQueueRequest;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.ListMessagesRequest;
import dev.wayline.api.v1.ListQueuesRequest;
import dev.wayline.api.v1.ListQueuesResponse;
import dev.wayline.api.v1.MessageCountResponse;
import dev.wayline.api.v1.PauseQueueRequest;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.QueueDescription;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.QueueSettingsUpdate;
import dev.wayline.api.v1.RedriveQueueRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.ResumeQueueRequest;
import dev.wayline.api.v1.UpdateQueueSettingsRequest;
import dev.wayline.core.async.Join;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.catalog.QueueSettingsRules;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Empty;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.queue.admin.QueueCounts;
import dev.wayline.core.runtime.Outcomes;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The public operations on whole queues: first on the catalog, and then on every partition. */
final class QueueAdministration {
  private static final Empty EMPTY = Empty.getDefaultInstance();

  /** A page of 1,000 entries, each with a name, a reason for a pause and the names of limits. */
  private static final long MAX_LISTING_BYTES = 2 << 20;

  private final QueueDirectory directory;
  private final Format1RecordSearch format1Records = new Format1RecordSearch();

  QueueAdministration(QueueDirectory directory) {
    this.directory = directory;
  }

  void configureQueue(ClientRequest clientRequest, ConfigureQueueRequest request) {
    clientRequest.identifyQueueRequest(
        request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    checkSettings(clientRequest, request.getSettings());
    changeSettings(
        clientRequest,
        QueueDirectory.newCommand(request.getQueue()).setConfigureQueue(request.getSettings()),
        Response.Builder::setConfigureQueue);
  }

  void updateQueueSettings(ClientRequest clientRequest, UpdateQueueSettingsRequest request) {
    clientRequest.identifyQueueRequest(
        request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    QueueSettingsUpdate update = request.getSettings();
    if (update.hasPartitions()) {
      Validation.checkRange("partitions", update.getPartitions(), 1, Limits.MAX_PARTITION_COUNT);
    }
    checkSettings(
        clientRequest, QueueSettingsRules.applyUpdate(update, QueueSettings.getDefaultInstance()));
    clientRequest.requireLevel4("UpdateQueueSettings");
    changeSettings(
        clientRequest,
        QueueDirectory.newCommand(request.getQueue()).setUpdateQueueSettings(update),
        Response.Builder::setUpdateQueueSettings);
  }

  void pauseQueue(ClientRequest clientRequest, PauseQueueRequest request) {
    clientRequest.identifyQueueRequest(
        request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    Validation.checkRequiredName("reason", request.getReason());
    clientRequest.requireLevel4("PauseQueue");
    changeSettings(
        clientRequest,
        QueueDirectory.newCommand(request.getQueue()).setSetPauseReason(request.getReason()),
        (response, queue) ->
            response.setPauseQueue(queue.toBuilder().setPauseReason(request.getReason())));
  }

  void resumeQueue(ClientRequest clientRequest, ResumeQueueRequest request) {
    clientRequest.identifyQueueRequest(
        request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    clientRequest.requireLevel4("ResumeQueue");
    changeSettings(
        clientRequest,
        QueueDirectory.newCommand(request.getQueue()).setSetPauseReason(""),
        (response, queue) -> response.setResumeQueue(queue.toBuilder().clearPauseReason()));
  }

  private static void checkSettings(ClientRequest clientRequest, QueueSettings settings) {
    if (settings.hasLimits()) {
      LimitOperations.checkNames(clientRequest, settings.getLimits());
    }
    Validation.checkRange("partitions", settings.getPartitions(), 0, Limits.MAX_PARTITION_COUNT);
    Validation.checkRange("max_in_flight", settings.getMaxInFlight(), 0, Integer.MAX_VALUE);
    Validation.checkRange("max_attempts", settings.getMaxAttempts(), 0, Integer.MAX_VALUE);
    Validation.checkRange(
        "max_messages_per_item", settings.getMaxMessagesPerItem(), 0, Integer.MAX_VALUE);
  }

  /**
   * The catalog decides on the count, because a retry must get its record whatever that is now.
   *
   * <p>The count closes each empty partition. A message that arrives later must first raise the
   * queue's version, so the catalog can tell whether the count still holds.
   */
  private void changeSettings(
      ClientRequest clientRequest,
      Command.Builder command,
      BiFunction<Response.Builder, QueueDescription, Response.Builder> setter) {
    Runnable send =
        () ->
            clientRequest.sendCommand(
                RootId.CATALOG,
                command,
                clientRequest.onSuccess(
                    reply -> {
                      if (reply.hasOutcome()) {
                        announceSettings(clientRequest, reply, setter);
                      } else {
                        changeSettings(clientRequest, command, setter);
                      }
                    }));
    boolean setsOrder =
        command.getConfigureQueue().getOrderedByKey()
            || command.getUpdateQueueSettings().getOrderedByKey();
    if (!setsOrder
        || !clientRequest.getStorage().featureLevel().isActive(FeatureLevel.RELEASE_0_5)) {
      send.run();
      return;
    }
    PartitionCaller.findQueue(
        clientRequest,
        directory,
        command.getQueue().getName(),
        queue ->
            runPartitionSteps(
                clientRequest,
                queue.entry(),
                queue.entry().getSettings().getOrderedByKey()
                    ? 0
                    : queue.entry().getPartitionIndexLimit(),
                Command.newBuilder()
                    .setGetCounts(Command.GetCounts.newBuilder().setClosesIfEmpty(true)),
                (_, replies) -> {
                  // Moves can make the sum 0 although a partition had a message, and stayed open.
                  command
                      .setCountedQueueVersion(queue.entry().getVersion())
                      .setHasQueuedMessages(
                          QueueCounts.hasMessages(QueueCounts.sumReplies(queue, replies))
                              || replies.stream()
                                  .map(Reply::getCounts)
                                  .anyMatch(QueueCounts::hasMessages));
                  send.run();
                }));
  }

  private void announceSettings(
      ClientRequest clientRequest,
      Reply catalogReply,
      BiFunction<Response.Builder, QueueDescription, Response.Builder> setter) {
    QueueDescription.Builder result = describeQueue(catalogReply.getQueues(0)).toBuilder();
    // After a retry, the entry can have a later request's settings.
    if (catalogReply.getOutcome().hasSettings()) {
      result.setSettings(catalogReply.getOutcome().getSettings());
    }
    runPartitionSteps(
        clientRequest,
        catalogReply,
        Command.newBuilder().setUpdateQueue(EMPTY),
        (_, _) -> clientRequest.sendResponse(setter.apply(Response.newBuilder(), result.build())));
  }

  void getQueue(ClientRequest clientRequest, GetQueueRequest request) {
    findQueue(
        clientRequest,
        Validation.checkQueue(request.getQueue()),
        reply ->
            countMessages(
                clientRequest,
                reply,
                counts -> clientRequest.sendResponse(Response.newBuilder().setGetQueue(counts))));
  }

  /** Reports the catalog's reply if it has an entry, which may be that of a deleted queue. */
  private static void findQueue(ClientRequest clientRequest, String name, Consumer<Reply> onFound) {
    clientRequest.sendCommand(
        RootId.CATALOG,
        QueueDirectory.newCommand(name).setFindQueue(EMPTY),
        reply -> {
          if (reply.getQueuesCount() == 0) {
            clientRequest.sendFailure(reply.getFailure());
          } else {
            onFound.accept(reply);
          }
        });
  }

  /** Fails {@code clientRequest} for a deleted queue, unless messages wait in it. */
  private void countMessages(
      ClientRequest clientRequest, Reply catalogReply, Consumer<GetQueueResponse> onCounts) {
    runPartitionSteps(
        clientRequest,
        catalogReply,
        Command.newBuilder().setGetCounts(Command.GetCounts.getDefaultInstance()),
        (queue, replies) -> {
          GetQueueResponse counts = QueueCounts.sumReplies(queue, replies);
          if (catalogReply.hasFailure() && QueueCounts.countStored(counts) == 0) {
            clientRequest.sendFailure(catalogReply.getFailure());
          } else {
            onCounts.accept(counts);
          }
        });
  }

  void listQueues(ClientRequest clientRequest, ListQueuesRequest request) {
    Validation.checkName("prefix", request.getPrefix());
    Validation.checkName("page_token", request.getPageToken());
    if (!clientRequest.tryReserveListing(MAX_LISTING_BYTES)) {
      return;
    }
    clientRequest.sendCommand(
        RootId.CATALOG,
        Command.newBuilder().setListQueues(request),
        clientRequest.respondWith(
            (response, reply) ->
                response.setListQueues(
                    ListQueuesResponse.newBuilder()
                        .setNextPageToken(reply.getNextPageToken())
                        .addAllQueues(
                            Lists.transform(
                                reply.getQueuesList(), QueueAdministration::describeQueue)))));
  }

  void listMessages(ClientRequest clientRequest, ListMessagesRequest request) {
    Consumer<Consumer<QueueEntry>> readEntry =
        onEntry ->
            findQueue(
                clientRequest,
                request.getQueue(),
                reply -> {
                  if (reply.hasFailure()) {
                    countMessages(clientRequest, reply, _ -> onEntry.accept(reply.getQueues(0)));
                  } else {
                    onEntry.accept(reply.getQueues(0));
                  }
                });
    new MessageListing(directory, clientRequest, request, readEntry).start();
  }

  void deleteMessages(ClientRequest clientRequest, DeleteMessagesRequest request) {
    clientRequest.identifyQueueRequest(
        request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    new MessageEdit(
            directory,
            clientRequest,
            request.getQueue(),
            request.getMessageIdsList(),
            /* isDeletion= */ true,
            request.getSkip())
        .start();
  }

  void purgeQueue(ClientRequest clientRequest, PurgeQueueRequest request) {
    clientRequest.identifyQueueRequest(
        request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    runSteps(
        clientRequest,
        QueueDirectory.newCommand(request.getQueue()).setRecordIndexLimit(EMPTY),
        Command.newBuilder().setPurge(EMPTY),
        (_, replies) -> Response.newBuilder().setPurgeQueue(sumCounts(replies)));
  }

  void redriveQueue(ClientRequest clientRequest, RedriveQueueRequest request) {
    clientRequest.identifyQueueRequest(
        request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    if (request.getMessageIdsCount() > 0) {
      if (request.getAll()) {
        throw Validation.createInvalid("The request has both message_ids and all; set only one");
      }
      new MessageEdit(
              directory,
              clientRequest,
              request.getQueue(),
              request.getMessageIdsList(),
              /* isDeletion= */ false,
              /* isSkip= */ false)
          .start();
      return;
    }
    runSteps(
        clientRequest,
        QueueDirectory.newCommand(request.getQueue()).setRecordIndexLimit(EMPTY),
        Command.newBuilder().setRedrive(EMPTY),
        (_, replies) -> Response.newBuilder().setRedriveQueue(sumCounts(replies)));
  }

  void deleteQueue(ClientRequest clientRequest, DeleteQueueRequest request) {
    clientRequest.identifyQueueRequest(
        request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    runSteps(
        clientRequest,
        QueueDirectory.newCommand(request.getQueue()).setDeleteQueue(EMPTY),
        Command.newBuilder().setPurge(EMPTY),
        (_, replies) -> Response.newBuilder().setDeleteQueue(sumCounts(replies)));
  }

  /** A record without an index limit is from when the queue had its initial partitions. */
  private static int getIndexLimit(Reply catalogReply) {
    return catalogReply.getOutcome().hasPartitionIndexLimit()
        ? catalogReply.getOutcome().getPartitionIndexLimit()
        : catalogReply.getQueues(0).getInitialPartitionCount();
  }

  private void runSteps(
      ClientRequest clientRequest,
      Command.Builder catalogCommand,
      Command.Builder partitionCommand,
      BiFunction<QueueRoutes, List<Reply>, Response.Builder> createResponse) {
    clientRequest.sendCommand(
        RootId.CATALOG,
        catalogCommand,
        clientRequest.onSuccess(
            reply -> {
              QueueEntry entry = reply.getQueues(0);
              IntConsumer runPartitions =
                  indexLimit ->
                      runPartitionSteps(
                          clientRequest,
                          entry,
                          indexLimit,
                          partitionCommand,
                          (queue, replies) ->
                              clientRequest.sendResponse(createResponse.apply(queue, replies)));
              if (catalogCommand.hasRecordIndexLimit()) {
                format1Records.findIndexLimit(
                    clientRequest,
                    directory.updateQueue(entry),
                    getIndexLimit(reply),
                    runPartitions);
              } else {
                runPartitions.accept(getIndexLimit(reply));
              }
            }));
  }

  private void runPartitionSteps(
      ClientRequest clientRequest,
      Reply catalogReply,
      Command.Builder command,
      BiConsumer<QueueRoutes, List<Reply>> onReplies) {
    runPartitionSteps(
        clientRequest, catalogReply.getQueues(0), getIndexLimit(catalogReply), command, onReplies);
  }

  private void runPartitionSteps(
      ClientRequest clientRequest,
      QueueEntry entry,
      int partitionIndexLimit,
      Command.Builder command,
      BiConsumer<QueueRoutes, List<Reply>> onReplies) {
    QueueRoutes queue = directory.updateQueue(entry);
    Consumer<List<Reply>> respond = all -> onReplies.accept(queue.withEntry(entry), all);
    sendToPartitions(
        clientRequest,
        queue,
        partitionIndexLimit,
        command,
        0,
        replies -> followMoves(clientRequest, queue, command, replies, respond));
  }

  /**
   * Sends a second round where moves require one. A message can leave a partition before its purge,
   * and reach another after that one's; it never moves again, so the second round finds it. Counts
   * are read again if the index limit has grown since the catalog answered.
   */
  private static void followMoves(
      ClientRequest clientRequest,
      QueueRoutes queue,
      Command.Builder command,
      List<Reply> replies,
      Consumer<List<Reply>> next) {
    int partitionIndexLimit =
        replies.stream()
            .mapToInt(reply -> reply.getOutcome().getPartitionIndexLimit())
            .max()
            .orElse(0);
    if (command.hasPurge()) {
      sendToPartitions(
          clientRequest,
          queue,
          partitionIndexLimit,
          command,
          1,
          later -> endPurge(clientRequest, queue, replies, later, next));
    } else if (partitionIndexLimit > replies.size()) {
      sendToPartitions(clientRequest, queue, partitionIndexLimit, command, 1, next);
    } else {
      next.accept(replies);
    }
  }

  /** Lets the groups end that have lost messages, now that no follow-up can meet the purge. */
  private static void endPurge(
      ClientRequest clientRequest,
      QueueRoutes queue,
      List<Reply> firstRound,
      List<Reply> secondRound,
      Consumer<List<Reply>> next) {
    Map<Integer, Command> commandsByIndex = new TreeMap<>();
    for (List<Reply> replies : List.of(firstRound, secondRound)) {
      for (int index = 0; index < replies.size(); index++) {
        long id = replies.get(index).getOutcome().getOpenPurgeId();
        if (id != 0) {
          commandsByIndex.put(
              index, Command.newBuilder().setPurge(EMPTY).setEndedPurgeId(id).build());
        }
      }
    }
    sendCommands(
        clientRequest,
        queue,
        commandsByIndex,
        2,
        _ -> next.accept(Stream.concat(firstRound.stream(), secondRound.stream()).toList()));
  }

  private static void sendToPartitions(
      ClientRequest clientRequest,
      QueueRoutes queue,
      int partitionIndexLimit,
      Command.Builder command,
      int round,
      Consumer<List<Reply>> next) {
    Command built = command.build();
    sendCommands(
        clientRequest,
        queue,
        Maps.toMap(IntStream.range(0, partitionIndexLimit).iterator(), _ -> built),
        round,
        next);
  }

  private static void sendCommands(
      ClientRequest clientRequest,
      QueueRoutes queue,
      Map<Integer, Command> commandsByIndex,
      int round,
      Consumer<List<Reply>> next) {
    Failure refusal = clientRequest.reserveFanOut(commandsByIndex.size());
    if (refusal != null) {
      // The catalog has applied its part of a change, and a retry continues with the partitions.
      boolean isRead = commandsByIndex.values().iterator().next().hasGetCounts();
      clientRequest.sendFailure(isRead ? refusal : Outcomes.toUnknown(refusal));
      return;
    }
    Join.<Map.Entry<Integer, Command>, Reply>runAll(
        List.copyOf(commandsByIndex.entrySet()),
        (step, onReply, onFailure) ->
            PartitionCaller.sendStep(
                clientRequest,
                queue,
                queue.getPartition(step.getKey()),
                step.getValue().toBuilder(),
                round,
                reply -> {
                  if (!reply.hasFailure()) {
                    onReply.accept(reply);
                  } else if (step.getValue().hasGetCounts()) {
                    onFailure.accept(reply.getFailure());
                  } else {
                    // Other roots may have applied their parts.
                    onFailure.accept(Outcomes.toUnknown(reply.getFailure()));
                  }
                }),
        next,
        clientRequest::sendFailure);
  }

  private static MessageCountResponse sumCounts(List<Reply> replies) {
    return MessageCountResponse.newBuilder()
        .setMessageCount(
            replies.stream().mapToLong(reply -> reply.getOutcome().getMessageCount()).sum())
        .build();
  }

  private static QueueDescription describeQueue(QueueEntry queue) {
    QueueDescription.Builder description =
        QueueDescription.newBuilder().setQueue(queue.getName()).setSettings(queue.getSettings());
    return (queue.getPauseReason().isEmpty()
            ? description
            : description.setPauseReason(queue.getPauseReason()))
        .build();
  }
}
