package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.CloseGroupRequest;
import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.CreateGroupRequest;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.GetGroupRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.QueueSettings;
import picocli.CommandLine.Option;

/** The pipeline features that a {@link JobCycleModel} can use for its tasks. */
final class ModelPipeline {
  private static final String GROUP = "night";

  @Option(names = "--group", description = "All tasks join one group, whose follow-up is timed.")
  boolean usesGroup;

  @Option(names = "--unique-ids")
  boolean usesUniqueIds;

  @Option(names = "--ordered-by-key")
  boolean isOrderedByKey;

  @Option(names = "--max-in-flight")
  int maxInFlight;

  private long taskCount;

  void prepareQueue(Clients clients, String queue) {
    if (usesGroup) {
      clients
          .createCall(
              CreateGroupRequest.newBuilder()
                  .setGroup(GROUP)
                  .addFollowUps(FollowUp.newBuilder().setQueue(GROUP)))
          .awaitSuccess();
    }
    if (isOrderedByKey || maxInFlight > 0) {
      var settings =
          QueueSettings.newBuilder().setOrderedByKey(isOrderedByKey).setMaxInFlight(maxInFlight);
      clients
          .createCall(ConfigureQueueRequest.newBuilder().setQueue(queue).setSettings(settings))
          .awaitSuccess();
    }
  }

  NewMessage.Builder newTask() {
    taskCount++;
    return NewMessage.newBuilder()
        .setGroup(usesGroup ? GROUP : "")
        .setUniqueId(usesUniqueIds ? "task/" + taskCount : "");
  }

  /** Closes the group, waits for its follow-up, and describes the result. */
  String finishGroup(Clients clients, ModelClient client) {
    clients.createCall(CloseGroupRequest.newBuilder().setGroup(GROUP)).awaitSuccess();
    var dequeue = DequeueRequest.newBuilder().setQueue(GROUP).setWaitMs(Limits.MAX_WAIT_MILLIS);
    while (clients.createCall(dequeue).awaitSuccess().getDequeue().getMessagesCount() == 0) {
      verify(
          client.scheduler.getMillis() - client.figures.lastCompletionMillis
              < Limits.MAX_WAIT_MILLIS,
          "The group does not finish");
    }
    long delayMillis = client.scheduler.getMillis() - client.figures.lastCompletionMillis;
    long doneCount =
        clients
            .createCall(GetGroupRequest.newBuilder().setGroup(GROUP))
            .awaitSuccess()
            .getGetGroup()
            .getDoneCount();
    return "%d of %d tasks are done; the follow-up was delivered %d ms after the last completion"
        .formatted(doneCount, taskCount, delayMillis);
  }
}
