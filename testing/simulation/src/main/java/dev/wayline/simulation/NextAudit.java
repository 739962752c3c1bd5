package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.RevokeRequest;
import dev.wayline.checker.HistoryRecorder;
import java.util.List;

/** Verifies, on an empty {@code queue} and a free {@code key}, what a {@code next} may take. */
record NextAudit(Simulation simulation, String queue, String key) {
  /**
   * The {@code next} of a refused completion must hide no message. A partition knows that its task
   * was completed before, but not that its lease was revoked.
   */
  void verifyRefusedCompletion() {
    Delivery task = receiveTask();
    if (simulation.scheduler.getRandom().nextBoolean()) {
      createComplete(task).awaitSuccess();
    } else {
      var revoke = RevokeRequest.newBuilder().setKey(key).setToken(task.getToken());
      simulation.clients.createCall(revoke).awaitSuccess();
    }
    ByteString body = enqueueMessage("");
    createComplete(task).awaitResponse();
    verify(
        simulation.audit.consumeMessages(queue, 5_000).contains(body),
        "A refused completion took a message of %s",
        queue);
    simulation.audit.drainQueues(List.of(queue));
  }

  /**
   * What a retry has delivered must stay hidden, although the completion's result transfer is late.
   */
  void verifyLateResultTransfer() {
    Delivery task = receiveTask();
    enqueueMessage("");
    simulation.cluster.getNetwork().setResultTransferDelayMillis(2_000);
    Response response = createComplete(task).withTimeoutMillis(400).awaitSuccess();
    simulation.cluster.getNetwork().setResultTransferDelayMillis(0);
    verify(
        response.getComplete().getNext().getMessagesCount()
                + simulation.audit.consumeMessages(queue, 3_000).size()
            <= 1,
        "A message of %s was delivered by a next, and then by a dequeue",
        queue);
    simulation.audit.drainQueues(List.of(queue));
  }

  private ByteString enqueueMessage(String messageKey) {
    ByteString body = simulation.clients.createPayload(HistoryRecorder.BODY_ID_BYTES);
    EnqueueRequest.Builder enqueue = EnqueueRequest.newBuilder().setQueue(queue).setPartition(0);
    enqueue.addMessagesBuilder().setKey(messageKey).setBody(body);
    simulation.clients.createCall(enqueue).awaitSuccess();
    return body;
  }

  private Delivery receiveTask() {
    enqueueMessage(key);
    var dequeue =
        DequeueRequest.newBuilder().setQueue(queue).setWaitMs(5_000).setVisibilityMs(10_000);
    List<Delivery> tasks =
        simulation.clients.createCall(dequeue).awaitSuccess().getDequeue().getMessagesList();
    verify(
        tasks.size() == 1, "No progress: a consumer of %s did not get the task of %s", queue, key);
    return tasks.getFirst();
  }

  private ClientCall createComplete(Delivery task) {
    var complete = CompleteRequest.newBuilder().setQueue(queue).setReceipt(task.getReceipt());
    complete.getNextBuilder().setVisibilityMs(10_000);
    return simulation
        .clients
        .createCall(complete)
        .withIdKind(ClientCall.IdKind.GENERATED)
        .withDeliveries(List.of(task));
  }
}
