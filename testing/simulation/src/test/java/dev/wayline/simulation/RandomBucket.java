package dev.wayline.simulation;

import static dev.wayline.simulation.UnrecordedCalls.sendUnrecorded;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.CloseGroupRequest;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.CreateGroupRequest;
import dev.wayline.api.v1.DeleteMessagesRequest;
import dev.wayline.api.v1.DeleteQueueRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.ListMessagesRequest;
import dev.wayline.api.v1.ListedMessage;
import dev.wayline.api.v1.NackRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.PutKeyPolicyRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.RedriveQueueRequest;
import dev.wayline.api.v1.Response;
import java.util.List;

/** Fills a bucket by random calls. A refusal, as of a held key, is one of their results. */
final class RandomBucket {
  static final ImmutableList<String> QUEUES = ImmutableList.of("plain", "wide", "ordered", "once");
  static final ImmutableList<String> GROUPS = ImmutableList.of("first", "second");
  static final int UNIQUE_ID_COUNT = 4;

  /** Of leases and deliveries. It outlasts the calls, and the first look at a restored bucket. */
  static final int TTL_MILLIS = 300_000;

  private static final int DAY_MILLIS = 86_400_000;
  private static final int KEY_COUNT = 12;

  private final ScriptedCluster scripted;
  private final RandomSource random;
  private final int maxPayloadBytes;

  RandomBucket(ScriptedCluster scripted, RandomSource random, int maxPayloadBytes) {
    this.scripted = scripted;
    this.random = random;
    this.maxPayloadBytes = maxPayloadBytes;
  }

  void sendCalls(int stepCount) {
    configureQueue("wide", QueueSettings.newBuilder().setPartitions(5).setMaxAttempts(2));
    configureQueue("ordered", QueueSettings.newBuilder().setOrderedByKey(true));
    configureQueue("once", QueueSettings.newBuilder().setMaxAttempts(1));
    sendCall(PutKeyPolicyRequest.newBuilder().setPrefix("key1").setHistoryCount(2));
    for (String group : GROUPS) {
      sendCall(CreateGroupRequest.newBuilder().setGroup(group).addFollowUps(createFollowUp()));
    }
    for (int step = 0; step < stepCount; step++) {
      String queue = drawElement(QUEUES);
      switch (random.nextInt(12)) {
        case 0, 1, 2 -> enqueueBatch(queue);
        case 3, 4, 5, 6, 7 -> consumeMessages(queue);
        case 8, 9 -> writeState();
        case 10 -> deleteMessage(queue);
        default -> administerQueue(queue);
      }
    }
    sendCall(CloseGroupRequest.newBuilder().setGroup(GROUPS.getFirst()));
    scripted.scheduler.runForMillis(10_000);
  }

  private void enqueueBatch(String queue) {
    NewMessage.Builder template =
        NewMessage.newBuilder()
            .setDelayMs(drawElement(List.of(0, 0, 0, 100, DAY_MILLIS)))
            .setPriority(queue.equals("ordered") ? "" : drawElement(List.of("", "", "high", "low")))
            .setGroup(random.drawBoolean(0.3) ? drawElement(GROUPS) : "");
    boolean hasTasks = random.drawBoolean(0.4);
    var enqueue = EnqueueRequest.newBuilder().setQueue(queue);
    for (int count = random.nextInt(1, 16); count > 0; count--) {
      NewMessage.Builder message =
          template.clone().setBody(createPayload()).setKey(hasTasks ? drawKey() : "");
      if (random.drawBoolean(0.2)) {
        message.putAttributes("index", Integer.toString(count));
      }
      if (random.drawBoolean(0.03)) {
        message.setUniqueId("id" + random.nextInt(UNIQUE_ID_COUNT)).setUniqueForMs(DAY_MILLIS);
      }
      enqueue.addMessages(message);
    }
    sendCall(enqueue);
  }

  private void consumeMessages(String queue) {
    var dequeue =
        DequeueRequest.newBuilder()
            .setQueue(queue)
            .setMaxMessages(random.nextInt(1, 4))
            .setVisibilityMs(TTL_MILLIS)
            .setWaitMs(300);
    for (Delivery delivery : sendCall(dequeue).getDequeue().getMessagesList()) {
      String receipt = delivery.getReceipt();
      switch (random.nextInt(4)) {
        case 0 -> sendCall(AckRequest.newBuilder().setQueue(queue).addReceipts(receipt));
        case 1 ->
            sendCall(
                NackRequest.newBuilder()
                    .setQueue(queue)
                    .addReceipts(receipt)
                    .setError("error " + delivery.getMessageId())
                    .setDelayMs(drawElement(List.of(0, 0, DAY_MILLIS))));
        case 2 ->
            sendCall(
                CompleteRequest.newBuilder()
                    .setQueue(queue)
                    .setReceipt(receipt)
                    .setState(createPayload(Math.min(maxPayloadBytes, 1000)))
                    .addFollowUps(createFollowUp()));
        default -> {}
      }
    }
  }

  private void writeState() {
    String key = drawKey();
    Response grant = sendCall(AcquireRequest.newBuilder().setKey(key).setTtlMs(TTL_MILLIS));
    if (grant.hasAcquire()) {
      sendCall(
          PutStateRequest.newBuilder()
              .setKey(key)
              .setToken(grant.getAcquire().getToken())
              .setSequence(1)
              .setData(createPayload(Math.min(20 * maxPayloadBytes, 200_000)))
              .setRelease(random.drawBoolean(0.8)));
    }
  }

  private void deleteMessage(String queue) {
    var list =
        ListMessagesRequest.newBuilder()
            .setQueue(queue)
            .setState(drawElement(List.of("ready", "delayed")));
    List<ListedMessage> messages = sendCall(list).getListMessages().getMessagesList();
    if (!messages.isEmpty()) {
      sendCall(
          DeleteMessagesRequest.newBuilder()
              .setQueue(queue)
              .addMessageIds(drawElement(messages).getMessageId()));
    }
  }

  private void administerQueue(String queue) {
    switch (random.nextInt(6)) {
      case 0 -> sendCall(PurgeQueueRequest.newBuilder().setQueue(queue));
      case 1 -> sendCall(DeleteQueueRequest.newBuilder().setQueue("plain"));
      case 2, 3 -> redriveDeadLetters(scripted, queue);
      default ->
          configureQueue(
              "wide",
              QueueSettings.newBuilder().setPartitions(random.nextInt(1, 8)).setMaxAttempts(2));
    }
  }

  static void redriveDeadLetters(ScriptedCluster scripted, String queue) {
    var list = ListMessagesRequest.newBuilder().setQueue(queue).setState("dead");
    List<ListedMessage> dead = sendUnrecorded(scripted, list).getListMessages().getMessagesList();
    if (!dead.isEmpty()) {
      sendUnrecorded(
          scripted,
          RedriveQueueRequest.newBuilder()
              .setQueue(queue)
              .addAllMessageIds(Lists.transform(dead, ListedMessage::getMessageId)));
    }
  }

  private void configureQueue(String queue, QueueSettings.Builder settings) {
    sendCall(ConfigureQueueRequest.newBuilder().setQueue(queue).setSettings(settings));
  }

  private FollowUp.Builder createFollowUp() {
    return FollowUp.newBuilder().setQueue(drawElement(QUEUES)).setBody(createPayload());
  }

  private ByteString createPayload() {
    return createPayload(maxPayloadBytes);
  }

  private ByteString createPayload(int maxBytes) {
    return scripted.clients.createPayload(random.drawLogUniform(8, maxBytes));
  }

  private String drawKey() {
    return "key" + random.nextInt(KEY_COUNT);
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private Response sendCall(Message.Builder operation) {
    return sendUnrecorded(scripted, operation);
  }
}
