package dev.wayline.simulation;

import com.google.protobuf.Message;
import dev.wayline.api.v1.BackfillScheduleRequest;
import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.DeleteQueueRequest;
import dev.wayline.api.v1.DeleteScheduleRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetClusterStatusRequest;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.GetQueueRequest;
import dev.wayline.api.v1.GetRoutingTableRequest;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.ListQueuesRequest;
import dev.wayline.api.v1.ListSchedulesRequest;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.PutScheduleRequest;
import dev.wayline.api.v1.RedriveQueueRequest;
import dev.wayline.api.v1.RevokeRequest;
import dev.wayline.api.v1.UpdateQueueSettingsRequest;
import java.util.List;

/** A client that holds no lease: it reads, revokes, and administers queues. */
final class Administrator {
  private enum Action {
    REVOKE,
    CONFIGURE,
    UPDATE_SETTINGS,
    REDRIVE,
    PURGE,
    DELETE_QUEUE,
    GET_QUEUE,
    LIST_QUEUES,
    USE_SCHEDULE,
    GET_ROUTING_TABLE,
    GET_CLUSTER_STATUS
  }

  private final Workload workload;
  private final RandomSource random;
  private final List<Action> enabledActions;

  Administrator(Workload workload) {
    this.workload = workload;
    this.random = workload.getRandom();
    this.enabledActions = random.drawSubset(Action.values());
  }

  void configureQueue(String queue) {
    ConfigureQueueRequest.Builder request = drawConfiguration(queue);
    workload
        .createCall(request.clone())
        .start(
            response -> {
              // A queue with messages refuses the order, but must still get the other settings.
              if (response.getFailure().getCode() == FailureCode.INVALID_ARGUMENT) {
                request.getSettingsBuilder().clearOrderedByKey();
                workload.createCall(request).start(_ -> {});
              }
            });
  }

  void sendNextCall() {
    if (enabledActions.isEmpty() || random.drawBoolean(0.75)) {
      workload
          .createCall(GetStateRequest.newBuilder().setKey(workload.drawKey()))
          .withStreaming(random.nextBoolean())
          .start(_ -> workload.scheduleStep(this::sendNextCall));
      return;
    }
    String queue = workload.drawQueue();
    switch (random.drawElement(enabledActions)) {
      case REVOKE -> revokeLease(workload.drawKey());
      case CONFIGURE -> sendCall(drawConfiguration(queue));
      case UPDATE_SETTINGS -> sendCall(drawUpdate(queue));
      case REDRIVE -> sendCall(RedriveQueueRequest.newBuilder().setQueue(queue));
      case PURGE -> sendCall(PurgeQueueRequest.newBuilder().setQueue(queue));
      case DELETE_QUEUE -> sendCall(DeleteQueueRequest.newBuilder().setQueue(queue));
      case GET_QUEUE -> sendCall(GetQueueRequest.newBuilder().setQueue(queue));
      case LIST_QUEUES -> sendCall(ListQueuesRequest.newBuilder());
      case USE_SCHEDULE -> useSchedule(queue);
      case GET_ROUTING_TABLE -> sendCall(GetRoutingTableRequest.newBuilder());
      case GET_CLUSTER_STATUS -> sendCall(GetClusterStatusRequest.newBuilder());
    }
  }

  private void revokeLease(String key) {
    workload
        .createCall(GetLeaseRequest.newBuilder().setKey(key))
        .start(
            response -> {
              long token = Math.max(1, response.getGetLease().getToken());
              workload.scheduleStep(
                  () -> sendCall(RevokeRequest.newBuilder().setKey(key).setToken(token)));
            });
  }

  /**
   * The checker would take a task for a phantom, so none occurs. {@code ScheduleTest} has those.
   */
  private void useSchedule(String queue) {
    String name = "schedule";
    sendCalls(
        List.of(
            PutScheduleRequest.newBuilder()
                .setSchedule(name)
                .setCron("0 0 29 2 *")
                .setTimeZone("UTC")
                .setQueue(queue)
                .setKey(name),
            BackfillScheduleRequest.newBuilder()
                .setSchedule(name)
                .setFirstDate("2019-01-01")
                .setLastDate("2019-12-31"),
            ListSchedulesRequest.newBuilder(),
            DeleteScheduleRequest.newBuilder().setSchedule(name)));
  }

  private void sendCalls(List<Message.Builder> operations) {
    if (operations.isEmpty()) {
      sendNextCall();
    } else {
      List<Message.Builder> remaining = operations.subList(1, operations.size());
      workload
          .createCall(operations.getFirst())
          .start(_ -> workload.scheduleStep(() -> sendCalls(remaining)));
    }
  }

  private ConfigureQueueRequest.Builder drawConfiguration(String queue) {
    return ConfigureQueueRequest.newBuilder()
        .setQueue(queue)
        .setSettings(
            workload.getPipelines().getSettings().toBuilder()
                .setPartitions(random.nextInt(Workload.MAX_PARTITION_COUNT + 1))
                .setMaxAttempts(random.nextBoolean() ? 0 : random.nextInt(1, 4))
                .setMaxMessagesPerItem(random.nextInt(3)));
  }

  /** The checker follows the order and the limit through configurations, so this keeps both. */
  private UpdateQueueSettingsRequest.Builder drawUpdate(String queue) {
    var update = UpdateQueueSettingsRequest.newBuilder().setQueue(queue);
    if (random.nextBoolean()) {
      update
          .getSettingsBuilder()
          .setPartitions(random.nextInt(1, Workload.MAX_PARTITION_COUNT + 1));
    } else {
      update.getSettingsBuilder().setMaxMessagesPerItem(random.nextInt(3));
    }
    return update;
  }

  private void sendCall(Message.Builder operation) {
    workload.createCall(operation).start(_ -> workload.scheduleStep(this::sendNextCall));
  }
}
