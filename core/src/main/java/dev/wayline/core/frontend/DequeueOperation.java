package dev.wayline.core.frontend;

import com.google.common.util.concurrent.Runnables;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.proto.Command;
import java.util.function.IntConsumer;

/** The public operation that delivers messages. */
final class DequeueOperation {
  private final QueueDirectory directory;
  private final PartitionCaller caller;
  private final PartitionWindows windows;
  private final Format1RecordSearch format1Records = new Format1RecordSearch();
  private final RedirectRecorder redirects;

  DequeueOperation(QueueDirectory directory, PartitionWindows windows, RedirectRecorder redirects) {
    this.redirects = redirects;
    this.directory = directory;
    this.caller = new PartitionCaller(directory);
    this.windows = windows;
  }

  void dequeueMessages(ClientRequest clientRequest, DequeueRequest request) {
    int requestHash =
        clientRequest.identifyQueueRequest(
            request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    clientRequest.setWait(request.getWaitMs());
    Command.Dequeue.Builder dequeue =
        Validation.checkDequeue(
                request.getMaxMessages(), request.getVisibilityMs(), request.getOwner())
            .setSelector(request.hasPartition() ? request.getPartition() : requestHash)
            .setFollowsRedirects(!request.hasPartition());
    caller.openQueue(
        clientRequest,
        request.getQueue(),
        queue -> {
          Command.Builder command = Command.newBuilder().setDequeue(dequeue);
          IntConsumer submitPoll =
              index ->
                  windows.submitDequeue(
                      clientRequest,
                      queue,
                      index,
                      createPoll(clientRequest, queue, index, command, requestHash));
          if (request.hasPartition()) {
            format1Records.findNamedIndex(clientRequest, queue, request.getPartition(), submitPoll);
          } else {
            submitPoll.accept(queue.selectInitialPartition(requestHash));
          }
        });
  }

  private PartitionWindows.PendingCall createPoll(
      ClientRequest clientRequest,
      QueueRoutes queue,
      int index,
      Command.Builder command,
      int requestHash) {

    return new PartitionWindows.PendingCall() {
      @Override
      public void sendCommand(Runnable onEnd) {
        caller.followRedirects(
            clientRequest,
            queue,
            index,
            command,
            (routes, lastIndex, reply) -> {
              if (reply.hasFailure()) {
                clientRequest.sendFailure(reply.getFailure());
              } else {
                clientRequest.sendResponse(
                    Response.newBuilder()
                        .setDequeue(
                            PartitionCaller.toDequeueResponse(
                                clientRequest, routes, routes.getRoot(lastIndex), reply)));
              }
              onEnd.run();
            });
      }

      @Override
      public boolean tryRedirect() {
        int count = directory.getRoutes(queue.entry().getName()).entry().getPartitionCount();
        int targetIndex = queue.selectIndex(count, requestHash, "");
        // Without one of these reasons, consumers would circle among full partitions.
        boolean isRedirected =
            (index == 0 || count != queue.entry().getPartitionCount())
                && targetIndex != index
                && !command.getDequeue().getFollowsRedirects();
        if (isRedirected) {
          redirects.redirectPoll(
              clientRequest, queue, index, targetIndex, () -> sendCommand(Runnables.doNothing()));
        }
        return isRedirected;
      }
    };
  }
}
