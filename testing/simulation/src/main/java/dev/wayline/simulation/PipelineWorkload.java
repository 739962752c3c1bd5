package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;

import com.google.protobuf.Message;
import dev.wayline.api.v1.CancelGroupRequest;
import dev.wayline.api.v1.CloseGroupRequest;
import dev.wayline.api.v1.CreateGroupRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.GetGroupRequest;
import dev.wayline.api.v1.GroupStatus;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Response;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The groups, unique IDs and queue settings of one run, and a client that administers them. */
final class PipelineWorkload {
  private static final int RECENT_GROUP_COUNT = 3;
  private static final int MAX_DRAIN_COUNT_PER_GROUP = 20;

  private final Workload workload;
  private final Clients clients;
  private final RandomSource random;
  private final double groupFraction;
  private final double uniqueFraction;
  private final double cancelFraction;
  private final QueueSettings targetSettings;

  /** Oldest first. The first creation also proves that the bucket's feature level has risen. */
  private final List<String> createdGroups = new ArrayList<>();

  /** The created groups with failure follow-ups, which prove that they have feature level 4. */
  private final Set<String> level4Groups = new HashSet<>();

  private QueueSettings settings = QueueSettings.getDefaultInstance();
  private int lastGroupNumber;

  PipelineWorkload(Workload workload, Clients clients) {
    this.workload = workload;
    this.clients = clients;
    this.random = workload.getRandom();
    groupFraction = random.drawElement(List.of(0.0, 0.3, 0.9));
    uniqueFraction = random.drawElement(List.of(0.0, 0.0, 0.5));
    cancelFraction = random.drawElement(List.of(0.0, 0.5));
    targetSettings =
        QueueSettings.newBuilder()
            .setOrderedByKey(random.drawBoolean(0.4))
            .setMaxInFlight(random.drawBoolean(0.4) ? random.nextInt(1, 5) : 0)
            .build();
    // Later, most queues have messages and refuse it. Even now it races with the first enqueues.
    if (targetSettings.getOrderedByKey() && random.nextBoolean()) {
      settings = QueueSettings.newBuilder().setOrderedByKey(true).build();
    }
  }

  void sendNextCall() {
    Runnable next = () -> workload.scheduleStep(random.nextInt(1_000), this::sendNextCall);
    int choice = createdGroups.isEmpty() ? 0 : random.nextInt(5);
    if (choice == 0) {
      createGroup(next);
      return;
    }
    Message.Builder request;
    if (choice <= 2 && !settings.equals(targetSettings)) {
      // The queues may have grown by now, so their retired partitions drain under the settings.
      settings = targetSettings;
      workload.getQueues().forEach(new Administrator(workload)::configureQueue);
    }
    if (choice <= 2) {
      request = GetGroupRequest.newBuilder().setGroup(drawRecentGroup());
    } else if (random.drawBoolean(cancelFraction)) {
      request = CancelGroupRequest.newBuilder().setGroup(drawRecentGroup());
    } else {
      request = CloseGroupRequest.newBuilder().setGroup(drawRecentGroup());
    }
    workload.createCall(request).start(_ -> next.run());
  }

  /** Returns the settings that every configuration includes from now on. */
  QueueSettings getSettings() {
    return settings;
  }

  void addDrawnFields(EnqueueRequest.Builder request) {
    if (createdGroups.isEmpty()) {
      return;
    }
    boolean hasGroups = random.drawBoolean(groupFraction);
    for (NewMessage.Builder message : request.getMessagesBuilderList()) {
      if (hasGroups && random.drawBoolean(0.9)) {
        message.setGroup(random.drawBoolean(0.8) ? createdGroups.getLast() : drawRecentGroup());
      }
      if (random.drawBoolean(uniqueFraction)) {
        // A duplicate in another group gets its whole request refused.
        message
            .setUniqueId((random.nextBoolean() ? message.getGroup() : "") + "u" + random.nextInt(8))
            .setUniqueForMs(random.drawBoolean(0.1) ? 0 : random.drawLogUniform(100, 30_000));
      }
    }
  }

  /** Puts a follow-up of {@code task} mostly into its group, else into another or none. */
  void drawFollowUpGroup(Delivery task, FollowUp.Builder followUp) {
    // The audit waits for the sink's follow-ups, so no cancel may remove them.
    boolean isForSink = followUp.getQueue().equals(Workload.SINK_QUEUE);
    if (!isForSink && !createdGroups.isEmpty() && random.drawBoolean(groupFraction / 4)) {
      followUp.setGroup(drawRecentGroup());
    } else if (isForSink || (mayLeaveGroup(task) && random.drawBoolean(0.1))) {
      followUp.setNoGroup(!task.getGroup().isEmpty());
    } else if (!level4Groups.contains(task.getGroup()) || random.drawBoolean(0.3)) {
      followUp.setGroup(task.getGroup());
    }
  }

  /** Returns whether a follow-up of {@code task} can join no group, which may need no_group. */
  boolean mayLeaveGroup(Delivery task) {
    return task.getGroup().isEmpty() || !level4Groups.isEmpty();
  }

  boolean drawSkip() {
    return !level4Groups.isEmpty() && random.nextBoolean();
  }

  /** Closes every group, and consumes until each has ended. */
  void finishGroups(Audit audit) {
    List<String> queues =
        Stream.concat(workload.getQueues().stream(), Stream.of(Workload.SINK_QUEUE)).toList();
    // A creation with an unknown outcome can hold an earlier group, so every name is tried.
    for (int number = createdGroups.isEmpty() ? 0 : lastGroupNumber; number > 0; number--) {
      var close = CloseGroupRequest.newBuilder().setGroup("g" + number);
      for (int drainCount = 0;
          !hasEnded(clients.createCall(close).awaitResponse(), close.getGroup());
          drainCount++) {
        verify(
            drainCount < MAX_DRAIN_COUNT_PER_GROUP,
            "No progress: the group %s does not end",
            close.getGroup());
        audit.drainQueues(queues);
      }
    }
  }

  private boolean hasEnded(Response response, String group) {
    if (response.getFailure().getCode() == FailureCode.NOT_FOUND) {
      verify(!createdGroups.contains(group), "The group %s was lost", group);
      return true;
    }
    GroupStatus status = response.getCloseGroup();
    return status.getState().equals("finished")
        || status.getState().equals("failed")
        || (status.getState().equals("cancelled")
            && status.getPendingCount() + status.getDeadCount() == 0);
  }

  private void createGroup(Runnable onDone) {
    var request = CreateGroupRequest.newBuilder().setGroup("g" + ++lastGroupNumber);
    request.addFollowUpsBuilder().setQueue(Workload.SINK_QUEUE).setBody(workload.drawMessageBody());
    request
        .addFollowUpsBuilder()
        .setQueue(workload.drawQueue())
        .setKey(workload.drawMessageKey())
        .setBody(workload.drawMessageBody())
        .setGroup(createdGroups.isEmpty() || random.drawBoolean(0.7) ? "" : drawRecentGroup());
    if (random.drawBoolean(0.7)) {
      for (FollowUp.Builder followUp :
          List.of(request.addFailureFollowUpsBuilder(), request.addCancelFollowUpsBuilder())) {
        followUp
            .setQueue(Workload.SINK_QUEUE)
            .setBody(workload.drawMessageBody())
            .putAllAttributes(workload.drawAttributes());
      }
    }
    workload
        .createCall(request)
        .start(
            response -> {
              if (response.hasCreateGroup()) {
                createdGroups.add(request.getGroup());
                if (request.getFailureFollowUpsCount() > 0) {
                  level4Groups.add(request.getGroup());
                }
              }
              onDone.run();
            });
  }

  String drawAnyGroup() {
    return createdGroups.isEmpty() ? "g1" : drawRecentGroup();
  }

  private String drawRecentGroup() {
    return createdGroups
        .reversed()
        .get(random.nextInt(Math.min(RECENT_GROUP_COUNT, createdGroups.size())));
  }
}
