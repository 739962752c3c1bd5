package dev.wayline.core.frontend;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.DeleteQueueRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetQueueRequest;
import dev.wayline.api.v1.ListQueuesRequest;
import dev.wayline.api.v1.ListQueuesResponse;
import dev.wayline.api.v1.MessageCountResponse;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.QueueDescription;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.RedriveQueueRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.core.objectstore.Join;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Empty;
import dev.wayline.core.proto.Command.OpenMode;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.queue.QueueCounts;
import dev.wayline.core.queue.QueueDirectory;
import dev.wayline.core.queue.QueueDirectory.CachedQueue;
import dev.wayline.core.runtime.Outcomes;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** The public operations on whole queues: first on the catalog, and then on every partition. */
final class QueueAdministration {
  private static final Empty EMPTY = Empty.getDefaultInstance();

  private QueueAdministration() {}

  static void configureQueue(Attempt attempt, ConfigureQueueRequest request) {
    MessageOperations.identifyRequest(
        attempt, request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    QueueSettings settings = request.getSettings();
    Validation.checkRange("partitions", settings.getPartitions(), 0, Limits.MAX_PARTITION_COUNT);
    Validation.checkRange("max_attempts", settings.getMaxAttempts(), 0, Integer.MAX_VALUE);
    Validation.checkRange(
        "max_messages_per_item", settings.getMaxMessagesPerItem(), 0, Integer.MAX_VALUE);
    sendToCatalog(
        attempt,
        QueueDirectory.newCommand(request.getQueue()).setConfigureQueue(settings),
        queue ->
            sendToPartitions(
                attempt,
                queue,
                Command.newBuilder().setConfirm(EMPTY),
                _ ->
                    attempt.sendResponse(
                        Response.newBuilder().setConfigureQueue(describeQueue(queue)))));
  }

  static void getQueue(Attempt attempt, GetQueueRequest request) {
    sendToCatalog(
        attempt,
        createLookup(Validation.checkQueue(request.getQueue())),
        queue ->
            sendToPartitions(
                attempt,
                queue,
                Command.newBuilder().setGetCounts(EMPTY),
                replies ->
                    attempt.sendResponse(
                        Response.newBuilder()
                            .setGetQueue(
                                replies.stream()
                                    .map(Reply::getCounts)
                                    .reduce(QueueCounts::mergeCounts)
                                    .orElseThrow()))));
  }

  static void listQueues(Attempt attempt, ListQueuesRequest request) {
    Validation.checkName("prefix", request.getPrefix());
    Validation.checkName("page_token", request.getPageToken());
    attempt.sendCommand(
        RootId.CATALOG,
        Command.newBuilder().setListQueues(request),
        attempt.respondWith(
            (response, reply) -> {
              ListQueuesResponse.Builder page =
                  ListQueuesResponse.newBuilder().setNextPageToken(reply.getNextPageToken());
              reply.getQueuesList().stream()
                  .filter(queue -> !queue.getDeleted())
                  .forEach(queue -> page.addQueues(describeQueue(queue)));
              response.setListQueues(page);
            }));
  }

  static void purgeQueue(Attempt attempt, PurgeQueueRequest request) {
    MessageOperations.identifyRequest(
        attempt, request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    changeMessages(
        attempt,
        createLookup(request.getQueue()).setOpenQueue(OpenMode.FIND_ANY),
        Command.newBuilder().setPurge(EMPTY),
        Response.Builder::setPurgeQueue);
  }

  static void redriveQueue(Attempt attempt, RedriveQueueRequest request) {
    MessageOperations.identifyRequest(
        attempt, request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    changeMessages(
        attempt,
        createLookup(request.getQueue()).setOpenQueue(OpenMode.FIND_ANY),
        Command.newBuilder().setRedrive(EMPTY),
        Response.Builder::setRedriveQueue);
  }

  static void deleteQueue(Attempt attempt, DeleteQueueRequest request) {
    MessageOperations.identifyRequest(
        attempt, request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    changeMessages(
        attempt,
        QueueDirectory.newCommand(request.getQueue()).setDeleteQueue(EMPTY),
        Command.newBuilder().setPurge(EMPTY),
        Response.Builder::setDeleteQueue);
  }

  private static void changeMessages(
      Attempt attempt,
      Command.Builder catalogCommand,
      Command.Builder partitionCommand,
      BiFunction<Response.Builder, MessageCountResponse, Response.Builder> setter) {
    sendToCatalog(
        attempt,
        catalogCommand,
        queue ->
            sendToPartitions(
                attempt,
                queue,
                partitionCommand,
                replies -> {
                  long count = replies.stream().mapToLong(Reply::getNumber).sum();
                  attempt.sendResponse(
                      setter.apply(
                          Response.newBuilder(),
                          MessageCountResponse.newBuilder().setMessageCount(count).build()));
                }));
  }

  private static void sendToCatalog(
      Attempt attempt, Command.Builder command, Consumer<QueueEntry> next) {
    attempt.sendCommand(
        RootId.CATALOG, command, attempt.onSuccess(reply -> next.accept(reply.getQueues(0))));
  }

  private static void sendToPartitions(
      Attempt attempt, QueueEntry queue, Command.Builder command, Consumer<List<Reply>> next) {
    Join.<RootId, Reply>runAll(
        CachedQueue.of(queue).listPartitions(),
        (partition, onReply, onFailure) ->
            attempt.sendCommand(
                partition,
                command.clone().setQueue(queue),
                reply -> {
                  if (reply.hasFailure()) {
                    onFailure.accept(reply.getFailure());
                  } else {
                    onReply.accept(reply);
                  }
                }),
        next,
        failure -> {
          // The catalog or another partition may have applied its part.
          boolean isPartial =
              !command.hasGetCounts() && failure.getCode() != FailureCode.REQUEST_ID_CONFLICT;
          attempt.sendFailure(isPartial ? Outcomes.toUnknown(failure) : failure);
        });
  }

  private static Command.Builder createLookup(String name) {
    return QueueDirectory.newCommand(name).setOpenQueue(OpenMode.FIND);
  }

  private static QueueDescription describeQueue(QueueEntry queue) {
    return QueueDescription.newBuilder()
        .setQueue(queue.getName())
        .setSettings(queue.getSettings())
        .build();
  }
}
