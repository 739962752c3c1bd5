package dev.wayline.simulation;

import static dev.wayline.simulation.UnrecordedCalls.sendUnrecorded;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.CloseGroupRequest;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.CreateGroupRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.GetGroupRequest;
import dev.wayline.api.v1.GroupStatus;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.Response;
import dev.wayline.backup.KeyIndexReset;
import dev.wayline.backup.ReferenceCheck;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.node.BucketFormat;
import dev.wayline.core.node.BucketRecovery;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.Node;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.QueueEntry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Assertions;

/**
 * An operator's commands on a stopped bucket, and the calls of a pipeline around them. The history
 * checker sees none of them, because a loss of data breaks its promises.
 */
final class OperatorScript {
  static final String REPORTS = "reports";
  static final String ALERTS = "alerts";

  private static final int MAX_ATTEMPT_COUNT = 5;

  final ScriptedCluster script;

  OperatorScript(ScriptedCluster script) {
    this.script = script;
  }

  StoppedBucket stopServers() {
    return StoppedBucket.stopServers(script);
  }

  void startServers(StoppedBucket stopped) {
    loadBucket(stopped);
    script.cluster.startAllServers();
    script.scheduler.runForMillis(10_000);
  }

  /** Runs {@code backup} and {@code restore}, and returns the new bucket. */
  StoppedBucket moveBucket(StoppedBucket source, int shardCount) {
    source.backUp();
    source.restore(shardCount);
    StoppedBucket moved = new StoppedBucket();
    moved.bucket.objects.putAll(source.restored.objects);
    return moved;
  }

  /** Runs the steps of {@code recover} that follow the closing, and returns the new bucket. */
  StoppedBucket recoverBucket(StoppedBucket stopped) {
    Format closed = stopped.getFormat();
    ReferenceCheck check = new ReferenceCheck(stopped.bucket.toFutureStore(), closed);
    check.checkRoots();
    KeyIndexReset.resetIndex(stopped.bucket.toFutureStore(), closed, Assertions::fail);
    loadBucket(stopped);
    assertThat(reopenBucket(closed, check.getMinGeneration())).isEmpty();
    return stopServers();
  }

  /** Runs the last step of {@code recover} on the cluster's store. Returns its refusal, or "". */
  String reopenBucket(Format closed, int minGeneration) {
    Node.LoopResources operator = script.cluster.createOperatorResources();
    List<String> results = new ArrayList<>();
    BucketRecovery recovery = new BucketRecovery(operator.loop(), operator.store(), results::add);
    operator
        .loop()
        .execute(() -> recovery.reopenBucket(closed, minGeneration, 0, _ -> results.add("")));
    script.measureMillisUntil(() -> !results.isEmpty());
    return results.getFirst();
  }

  /** Stores what {@code init} does in place of a lost format. */
  static void replaceFormat(StoppedBucket stopped, Format lost) {
    Layout layout = lost.getShardCount() == 0 ? Layout.OBJECTS : Layout.PACKED;
    Format format = BucketFormat.buildFormat(lost.getBucketId() + 1, layout, lost.getShardCount());
    stopped.bucket.objects.put(
        ObjectNames.FORMAT, Envelope.encodeObject(Envelope.Kind.FORMAT, format));
  }

  String getPartitionName(String queue, int index) {
    QueueEntry entry = QueueEntry.newBuilder().setName(queue).build();
    return ObjectNames.getRootName(
        QueueRoutes.of(script.cluster.getFormat(), entry).getRoot(index));
  }

  /** Creates a group whose report and whose alert have its name as their body. */
  void createGroup(String group) {
    sendCall(
        CreateGroupRequest.newBuilder()
            .setGroup(group)
            .addFollowUps(createFollowUp(REPORTS, group))
            .addFailureFollowUps(createFollowUp(ALERTS, group)));
  }

  void closeGroup(String group) {
    sendCall(CloseGroupRequest.newBuilder().setGroup(group));
  }

  /** Waits first, so that the group's end does not depend on this read. */
  GroupStatus getStatus(String group) {
    script.scheduler.runForMillis(10_000);
    return sendCall(GetGroupRequest.newBuilder().setGroup(group)).getGetGroup();
  }

  void enqueueTask(String queue, String key, String group) {
    NewMessage.Builder task =
        NewMessage.newBuilder().setKey(key).setGroup(group).setBody(ByteString.copyFromUtf8(key));
    sendCall(EnqueueRequest.newBuilder().setQueue(queue).addMessages(task));
  }

  List<Delivery> dequeueMessages(String queue, int maxCount) {
    return sendCall(ScriptedCluster.newDequeue(queue).setMaxMessages(maxCount).setWaitMs(3_000))
        .getDequeue()
        .getMessagesList();
  }

  /** Completes the next task of {@code queue} with a follow-up that has the same body. */
  void completeTask(String queue, String followUpQueue) {
    Delivery task = dequeueMessages(queue, 1).getFirst();
    sendCall(
        CompleteRequest.newBuilder()
            .setQueue(queue)
            .setReceipt(task.getReceipt())
            .addFollowUps(createFollowUp(followUpQueue, task.getBody().toStringUtf8())));
  }

  /** Acknowledges the messages of {@code queue}, and returns their bodies. */
  List<String> drainQueue(String queue) {
    List<String> bodies = new ArrayList<>();
    while (true) {
      List<Delivery> batch = dequeueMessages(queue, 100);
      if (batch.isEmpty()) {
        return bodies;
      }
      var ack = AckRequest.newBuilder().setQueue(queue);
      for (Delivery delivery : batch) {
        bodies.add(delivery.getBody().toStringUtf8());
        ack.addReceipts(delivery.getReceipt());
      }
      sendCall(ack);
    }
  }

  static FollowUp.Builder createFollowUp(String queue, String body) {
    return FollowUp.newBuilder().setQueue(queue).setBody(ByteString.copyFromUtf8(body));
  }

  Response sendCall(Message.Builder request) {
    Response response = sendUnchecked(request);
    assertThat(response.hasFailure()).as("%s: %s", request, response).isFalse();
    return response;
  }

  /** Returns the first answer that is not retryable. */
  Response sendUnchecked(Message.Builder request) {
    for (int attempt = 1; ; attempt++) {
      Response response = sendUnrecorded(script, request);
      if (!Failures.isRetryable(response.getFailure().getCode()) || attempt == MAX_ATTEMPT_COUNT) {
        return response;
      }
      script.scheduler.runForMillis(1_000);
    }
  }

  private void loadBucket(StoppedBucket stopped) {
    script.cluster.replaceBucketWithoutChecks(stopped.getFormat(), stopped.bucket.objects);
    script.cluster.clearStateDirectories();
  }
}
