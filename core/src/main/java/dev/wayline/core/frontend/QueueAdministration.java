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
import dev.wayline.api.v1.QueueSettingsUpdate;
import dev.wayline.api.v1.RedriveQueueRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.UpdateQueueSettingsRequest;
import dev.wayline.core.async.Join;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.catalog.QueueSettingsRules;
import dev.wayline.core.objectstore.FeatureLevel;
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
    checkSettings(request.getSettings());
    changeSettings(
        attempt,
        QueueDirectory.newCommand(request.getQueue()).setConfigureQueue(request.getSettings()),
        Response.Builder::setConfigureQueue);
  }

  void updateQueueSettings(Attempt attempt, UpdateQueueSettingsRequest request) {
    attempt.identifyQueueRequest(
        request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    QueueSettingsUpdate update = request.getSettings();
    if (update.hasPartitions()) {
      Validation.checkRange("partitions", update.getPartitions(), 1, Limits.MAX_PARTITION_COUNT);
    }
    checkSettings(QueueSettingsRules.applyUpdate(update, QueueSettings.getDefaultInstance()));
    attempt.requireLevel4("UpdateQueueSettings");
    changeSettings(
        attempt,
        QueueDirectory.newCommand(request.getQueue()).setUpdateQueueSettings(update),
        Response.Builder::setUpdateQueueSettings);
  }

  private static void checkSettings(QueueSettings settings) {
    Validation.checkRange("partitions", settings.getPartitions(), 0, Limits.MAX_PARTITION_COUNT);
    Validation.checkRange("max_in_flight", settings.getMaxInFlight(), 0, Integer.MAX_VALUE);
    Validation.checkRange("max_attempts", settings.getMaxAttempts(), 0, Integer.MAX_VALUE);
    Validation.checkRange(
        "max_messages_per_item", settings.getMaxMessagesPerItem(), 0, Integer.MAX_VALUE);
  }

  /** The catalog decides on the count, because a retry must get its record whatever that is now. */
  private void changeSettings(
      Attempt attempt,
      Command.Builder command,
      BiFunction<Response.Builder, QueueDescription, Response.Builder> setter) {
    Runnable send =
        () ->
            attempt.sendCommand(
                RootId.CATALOG,
                command,
                attempt.onSuccess(reply -> announceSettings(attempt, reply, setter)));
    boolean setsOrder =
        command.getConfigureQueue().getOrderedByKey()
            || command.getUpdateQueueSettings().getOrderedByKey();
    if (!setsOrder || !attempt.getStorage().featureLevel().isActive(FeatureLevel.RELEASE_0_5)) {
      send.run();
      return;
    }
    // Messages that arrive after their partition's count are converted in the background.
    PartitionCaller.findQueue(
        attempt,
        directory,
        command.getQueue().getName(),
        queue ->
            runPartitionSteps(
                attempt,
                queue.entry(),
                queue.entry().getSettings().getOrderedByKey() ? 0 : queue.entry().getSpan(),
                Command.newBuilder().setGetCounts(Command.GetCounts.getDefaultInstance()),
                (_, replies) -> {
                  GetQueueResponse counts = QueueCounts.sumReplies(queue, replies);
                  command.setHasQueuedMessages(
                      QueueCounts.countStored(counts) + counts.getInFlightCount() > 0);
                  send.run();
                }));
  }

  private void announceSettings(
      Attempt attempt,
      Reply catalogReply,
      BiFunction<Response.Builder, QueueDescription, Response.Builder> setter) {
    QueueDescription.Builder result = describeQueue(catalogReply.getQueues(0)).toBuilder();
    // After a retry, the entry can have a later request's settings.
    if (catalogReply.getOutcome().hasSettings()) {
      result.setSettings(catalogReply.getOutcome().getSettings());
    }
    runPartitionSteps(
        attempt,
        catalogReply,
        Command.newBuilder().setUpdateQueue(EMPTY),
        (_, _) -> attempt.sendResponse(setter.apply(Response.newBuilder(), result.build())));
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
          if (catalogReply.hasFailure() && QueueCounts.countStored(counts) == 0) {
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
    runSteps(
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
    runSteps(
        attempt,
        QueueDirectory.newCommand(request.getQueue()).setRecordSpan(EMPTY),
        Command.newBuilder().setRedrive(EMPTY),
        (_, replies) -> Response.newBuilder().setRedriveQueue(sumCounts(replies)));
  }

  void deleteQueue(Attempt attempt, DeleteQueueRequest request) {
    attempt.identifyQueueRequest(
        request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    runSteps(
        attempt,
        QueueDirectory.newCommand(request.getQueue()).setDeleteQueue(EMPTY),
        Command.newBuilder().setPurge(EMPTY),
        (_, replies) -> Response.newBuilder().setDeleteQueue(sumCounts(replies)));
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
    runPartitionSteps(attempt, entry, span, command, onReplies);
  }

  private void runPartitionSteps(
      Attempt attempt,
      QueueEntry entry,
      int span,
      Command.Builder command,
      BiConsumer<QueueRoutes, List<Reply>> onReplies) {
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
