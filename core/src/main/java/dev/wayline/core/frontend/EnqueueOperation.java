package dev.wayline.core.frontend;

import dev.wayline.api.Failures;
import dev.wayline.api.GrownCounts;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.EnqueueResponse;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Response;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.group.GroupRules;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.queue.enqueue.UniqueIdRules;
import dev.wayline.core.queue.storage.EnqueuedBatches;
import dev.wayline.core.queue.storage.MessageIds;
import dev.wayline.core.runtime.Outcomes;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;

/** The public operation that adds messages to a queue. */
final class EnqueueOperation {
  /** A retry with the new partition count goes to other partitions, so it need not back off. */
  private static final int REROUTE_DELAY_MILLIS = 20;

  private final PartitionCaller caller;
  private final QueueDirectory directory;
  private final PartitionWindows windows;
  private final Format1RecordSearch format1Records = new Format1RecordSearch();

  EnqueueOperation(QueueDirectory directory, PartitionWindows windows) {
    this.caller = new PartitionCaller(directory);
    this.directory = directory;
    this.windows = windows;
  }

  void enqueueMessages(ClientRequest clientRequest, EnqueueRequest request) {
    int requestHash =
        clientRequest.identifyQueueRequest(
            request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    Validation.checkMessages("messages", request.getMessagesList());
    EnqueueCall call = new EnqueueCall(clientRequest, request, requestHash);
    caller.openQueue(
        clientRequest,
        request.getQueue(),
        queue ->
            PartitionCaller.reserveShards(
                clientRequest,
                queue,
                queue.fromPublicCount(request.getPartitionCount()),
                () -> call.routeRequest(queue)));
  }

  /** The steps of one attempt. */
  private final class EnqueueCall {
    private final ClientRequest clientRequest;
    private final EnqueueRequest request;
    private final int requestHash;
    private final Command.Enqueue enqueue;
    private final Set<String> groups;

    EnqueueCall(ClientRequest clientRequest, EnqueueRequest request, int requestHash) {
      this.clientRequest = clientRequest;
      this.request = request;
      this.requestHash = requestHash;
      groups = Validation.checkGroups(request.getMessagesList()).elementSet();
      List<Command.UniqueId> uniqueIds = Validation.checkUniqueIds(request.getMessagesList());
      int grownCount = GrownCounts.decodeCount(request.getPartitionCount());
      boolean isPinned = request.hasPartition() || !uniqueIds.isEmpty();
      enqueue =
          Command.Enqueue.newBuilder()
              .addAllBatches(EnqueuedBatches.encodeMessages(request.getMessagesList()))
              .setSelector(request.hasPartition() ? request.getPartition() : requestHash)
              .addAllUniqueIds(uniqueIds)
              .setIsUnpinned(!isPinned)
              .setStatedPartitionCount(grownCount > 0 ? grownCount : request.getPartitionCount())
              .setCommonKey(
                  isPinned ? "" : EnqueuedBatches.findCommonKey(request.getMessagesList()))
              .build();
    }

    void routeRequest(QueueRoutes queue) {
      if (enqueue.getUniqueIdsCount() > 0) {
        sendEnqueue(queue, 0, this::sendResponse);
        return;
      }
      if (request.hasPartition()) {
        format1Records.findNamedIndex(
            clientRequest,
            queue,
            request.getPartition(),
            index -> sendEnqueue(queue, index, this::sendResponse));
        return;
      }
      if (getRoutingCount(queue) >= Math.max(2, queue.entry().getPartitionCount())) {
        sendEnqueue(queue, selectFirstPartition(queue), this::sendResponse);
      } else {
        windows.submitEnqueue(
            clientRequest, queue, createPendingCall(queue), this::sendPartitionCount);
      }
    }

    private PartitionWindows.PendingCall createPendingCall(QueueRoutes queue) {
      return new PartitionWindows.PendingCall() {
        @Override
        public void sendCommand(Runnable onEnd) {
          sendEnqueue(
              queue,
              selectFirstPartition(queue),
              (newest, index, reply) -> {
                sendResponse(newest, index, reply);
                onEnd.run();
              });
        }

        @Override
        public boolean tryRedirect() {
          QueueRoutes newest = directory.getRoutes(request.getQueue());
          if (newest.entry().getPartitionCount() <= getRoutingCount(queue)) {
            return false;
          }
          if (request.getPartitionCount() != 0) {
            sendPartitionCount(OptionalInt.empty());
          } else if (request.getRequestId().isEmpty()) {
            routeRequest(newest);
          } else {
            // Every attempt of this request starts at the same partition.
            return false;
          }
          return true;
        }
      };
    }

    /** If all enqueues timed out on a saturated partition, no producer would learn the count. */
    private void sendPartitionCount(OptionalInt retryDelayMillis) {
      String message =
          "Queue \""
              + request.getQueue()
              + "\" has too many open enqueues with partition_count "
              + request.getPartitionCount()
              + "; retry";
      QueueRoutes queue = directory.getRoutes(request.getQueue());
      Failure.Builder failure =
          Failures.create(FailureCode.OVERLOADED, message).toBuilder()
              .setPartitionCount(queue.getPublicCount());
      int statedCount = enqueue.getStatedPartitionCount();
      retryDelayMillis.ifPresent(failure::setRetryAfterMs);
      if (statedCount != 0 && queue.entry().getPartitionCount() > statedCount) {
        failure.setRetryAfterMs(REROUTE_DELAY_MILLIS);
      }
      clientRequest.sendFailure(failure.build());
    }

    /** Only a request without an ID, which nobody can repeat, may depend on the present count. */
    private int getRoutingCount(QueueRoutes queue) {
      if (request.getPartitionCount() != 0) {
        int count = queue.fromPublicCount(request.getPartitionCount());
        return PartitionCaller.isUsable(clientRequest, queue, count) ? count : queue.getBaseCount();
      }
      return request.getRequestId().isEmpty()
          ? queue.entry().getPartitionCount()
          : queue.entry().getInitialPartitionCount();
    }

    private int selectFirstPartition(QueueRoutes queue) {
      return request.getPartitionCount() == 0 && !request.getRequestId().isEmpty()
          ? queue.selectInitialPartition(requestHash)
          : queue.selectIndex(getRoutingCount(queue), requestHash, enqueue.getCommonKey());
    }

    private void sendEnqueue(QueueRoutes queue, int index, PartitionCaller.Callback callback) {
      caller.followRedirects(
          clientRequest, queue, index, Command.newBuilder().setEnqueue(enqueue), callback);
    }

    private Failure describeRefusal(Outcome refusal) {
      return refusal.getDuplicateIndexesCount() == 0
          ? GroupRules.describeRefusal(refusal, groups)
          : UniqueIdRules.describeConflict(
              refusal,
              request.getMessages(refusal.getDuplicateIndexes(0)),
              clientRequest.getScope());
    }

    private void sendResponse(QueueRoutes queue, int index, Reply reply) {
      if (reply.hasFailure()) {
        clientRequest.sendFailure(reply.getFailure());
        return;
      }
      if (Outcomes.isRefusal(reply.getOutcome())) {
        clientRequest.sendFailure(describeRefusal(reply.getOutcome()));
        return;
      }
      EnqueueResponse.Builder result =
          EnqueueResponse.newBuilder()
              .setPartitionCount(queue.getPublicCount())
              .setIsCongested(reply.getIsCongested())
              .addAllDuplicateIndexes(reply.getOutcome().getDuplicateIndexesList());
      for (long sequence :
          UniqueIdRules.listSequences(reply.getOutcome(), request.getMessagesCount())) {
        result.addMessageIds(MessageIds.formatId(index, sequence));
      }
      clientRequest.sendResponse(Response.newBuilder().setEnqueue(result));
    }
  }
}
