package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;

import com.google.common.collect.Lists;
import com.google.protobuf.Message;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.CancelGroupRequest;
import dev.wayline.api.v1.CloseGroupRequest;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.CreateGroupRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DescribeGroupRequest;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.GetGroupRequest;
import dev.wayline.api.v1.GroupDescription;
import dev.wayline.api.v1.GroupStatus;
import dev.wayline.api.v1.NackRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Response;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The calls that the directed tests of a group's end share. */
final class GroupScript {
  static final String REPORTS = "reports";
  static final String ALERTS = "alerts";

  final ScriptedCluster script;

  GroupScript(ScriptedCluster script) {
    this.script = script;
  }

  /** Returns a creation with a report, and an alert for each of the other two ends. */
  CreateGroupRequest.Builder newGroup(String group) {
    return newPlainGroup(group)
        .addFailureFollowUps(newFollowUp(ALERTS).putAttributes("list", "failure"))
        .addCancelFollowUps(newFollowUp(ALERTS).putAttributes("list", "cancel"));
  }

  /** Returns a creation with only a report, which feature level 3 accepts. */
  CreateGroupRequest.Builder newPlainGroup(String group) {
    return CreateGroupRequest.newBuilder().setGroup(group).addFollowUps(newFollowUp(REPORTS));
  }

  FollowUp.Builder newFollowUp(String queue) {
    return FollowUp.newBuilder().setQueue(queue).setBody(script.clients.createPayload(100));
  }

  /** Enqueues a task for each of {@code uniqueIds}, which may be empty, in one call. */
  Response enqueueTasks(String group, String... uniqueIds) {
    List<NewMessage> tasks =
        Arrays.stream(uniqueIds)
            .map(
                id ->
                    script.createMessage("key").toBuilder().setGroup(group).setUniqueId(id).build())
            .toList();
    return script.createEnqueue(QUEUE, tasks).awaitResponse();
  }

  Delivery dequeueTask() {
    return script.dequeueMessages(newDequeue(QUEUE)).getFirst();
  }

  void completeTask(Delivery task, FollowUp.Builder... followUps) {
    var complete = CompleteRequest.newBuilder().setQueue(QUEUE).setReceipt(task.getReceipt());
    Arrays.stream(followUps).forEach(complete::addFollowUps);
    script.clients.createCall(complete).withDeliveries(List.of(task)).awaitSuccess();
  }

  void closeGroup(String group) {
    sendCall(CloseGroupRequest.newBuilder().setGroup(group));
  }

  GroupStatus cancelGroup(String group) {
    return sendCall(CancelGroupRequest.newBuilder().setGroup(group)).getCancelGroup();
  }

  /** Waits first, so that the group's end does not depend on this read. */
  GroupStatus getStatus(String group) {
    script.scheduler.runForMillis(3_000);
    return sendCall(GetGroupRequest.newBuilder().setGroup(group)).getGetGroup();
  }

  /** Removes and returns the messages that {@code queue} has after a few seconds. */
  List<Delivery> drainQueue(String queue) {
    script.scheduler.runForMillis(3_000);
    List<Delivery> deliveries =
        script.dequeueMessages(newDequeue(queue).setMaxMessages(100).setWaitMs(1_000));
    if (!deliveries.isEmpty()) {
      script.createAck(queue, deliveries).awaitSuccess();
    }
    return deliveries;
  }

  /** Enqueues {@code count} plain messages of {@code group}, which may be empty. */
  void enqueueMessages(String queue, String group, int count) {
    List<NewMessage> messages =
        Stream.generate(() -> script.createMessage("").toBuilder().setGroup(group).build())
            .limit(count)
            .toList();
    Lists.partition(messages, Limits.MAX_BATCH_COUNT)
        .forEach(batch -> script.createEnqueue(queue, batch).awaitSuccess());
  }

  /** Nacks the {@code count} ready messages of {@code queue}, which gets a limit of one attempt. */
  void createDeadLetters(String queue, int count) {
    sendCall(
        ConfigureQueueRequest.newBuilder()
            .setQueue(queue)
            .setSettings(QueueSettings.newBuilder().setMaxAttempts(1)));
    for (int deadCount = 0; deadCount < count; ) {
      List<Delivery> deliveries =
          script.dequeueMessages(
              newDequeue(queue)
                  .setOwner("host:1")
                  .setMaxMessages(Math.min(count - deadCount, Limits.MAX_BATCH_COUNT)));
      nackMessages(queue, deliveries, "invalid row");
      deadCount += deliveries.size();
    }
  }

  void nackMessages(String queue, List<Delivery> deliveries, String error) {
    var nack =
        NackRequest.newBuilder()
            .setQueue(queue)
            .setError(error)
            .addAllReceipts(Lists.transform(deliveries, Delivery::getReceipt));
    script.clients.createCall(nack).withDeliveries(deliveries).awaitSuccess();
  }

  GroupDescription describeGroup(String group) {
    return sendCall(DescribeGroupRequest.newBuilder().setGroup(group)).getDescribeGroup();
  }

  void restartServers() {
    script.cluster.killAllServers();
    script.scheduler.runForMillis(1_000);
    script.cluster.startAllServers();
  }

  /** Restarts the servers on a restore of their bucket in the other layout. */
  void convertLayout() {
    StoppedBucket.convertBucket(script, script.cluster.getFormat().getShardCount() == 0 ? 4 : 0);
  }

  Response sendCall(Message.Builder request) {
    return script.clients.createCall(request).awaitSuccess();
  }
}
