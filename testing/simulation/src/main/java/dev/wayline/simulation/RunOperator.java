package dev.wayline.simulation;

import com.google.protobuf.Message;
import dev.wayline.api.v1.DeleteLimitRequest;
import dev.wayline.api.v1.DescribeGroupRequest;
import dev.wayline.api.v1.ListGroupsRequest;
import dev.wayline.api.v1.ListLimitsRequest;
import dev.wayline.api.v1.ListMessagesRequest;
import dev.wayline.api.v1.PauseQueueRequest;
import dev.wayline.api.v1.PutLimitRequest;
import dev.wayline.api.v1.RedriveGroupRequest;
import dev.wayline.api.v1.ResumeQueueRequest;

/** A client that lists, describes and redrives groups, pauses queues and edits limits. */
final class RunOperator {
  private static final int MAX_PAUSE_MILLIS = 3_000;

  private final Workload workload;
  private final RandomSource random;

  RunOperator(Workload workload) {
    this.workload = workload;
    this.random = workload.getRandom();
  }

  void sendNextCall() {
    String group = workload.getPipelines().drawAnyGroup();
    switch (random.nextInt(6)) {
      case 0 -> pauseQueue(workload.drawQueue());
      case 1 -> listGroups(ListGroupsRequest.newBuilder().setPageSize(random.nextInt(1, 5)));
      case 2 -> sendCall(DescribeGroupRequest.newBuilder().setGroup(group));
      case 3 -> sendCall(RedriveGroupRequest.newBuilder().setGroup(group));
      case 4 -> editLimit();
      default -> {
        var list =
            ListMessagesRequest.newBuilder()
                .setQueue(workload.drawQueue())
                .setState(random.drawElement(MessageOperator.STATES));
        sendCall(
            random.nextBoolean()
                ? list.setGroup(group)
                : list.setKey(random.drawElement(workload.getKeys())));
      }
    }
  }

  private void pauseQueue(String queue) {
    Runnable resume = () -> sendCall(ResumeQueueRequest.newBuilder().setQueue(queue));
    workload
        .createCall(PauseQueueRequest.newBuilder().setQueue(queue).setReason("maintenance"))
        .start(_ -> workload.scheduleStep(random.nextInt(MAX_PAUSE_MILLIS), resume));
  }

  /** The checker does not know limits, so no queue names it. {@code LimitFaultsTest} has those. */
  private void editLimit() {
    Runnable delete = () -> sendCall(DeleteLimitRequest.newBuilder().setLimit("limit"));
    Runnable list =
        () ->
            workload
                .createCall(ListLimitsRequest.newBuilder())
                .start(_ -> workload.scheduleStep(delete));
    workload
        .createCall(PutLimitRequest.newBuilder().setLimit("limit").setMaxConcurrent(1))
        .start(_ -> workload.scheduleStep(list));
  }

  private void listGroups(ListGroupsRequest.Builder request) {
    workload
        .createCall(request)
        .start(
            response -> {
              String token = response.getListGroups().getNextPageToken();
              workload.scheduleStep(
                  token.isEmpty()
                      ? this::sendNextCall
                      : () -> listGroups(request.setPageToken(token)));
            });
  }

  private void sendCall(Message.Builder operation) {
    workload.createCall(operation).start(_ -> workload.scheduleStep(this::sendNextCall));
  }
}
