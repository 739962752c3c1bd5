package dev.wayline.bench.load;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.ExtendRequest;
import dev.wayline.api.v1.GetQueueRequest;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.NackRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.ReleaseRequest;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Request;
import java.util.List;

/** Builds the requests that the logical clients send. */
final class Requests {
  static final int LONG_POLL_MILLIS = 20_000;
  private static final String OWNER = "bench";

  private Requests() {}

  static Request createAcquire(String key, int ttlMillis, int waitMillis, String waiterId) {
    var acquire = AcquireRequest.newBuilder().setKey(key).setOwner(OWNER).setTtlMs(ttlMillis);
    return Request.newBuilder()
        .setAcquire(acquire.setWaitMs(waitMillis).setWaiterId(waiterId))
        .build();
  }

  static Request createRenew(String key, long token) {
    return Request.newBuilder()
        .setRenew(RenewRequest.newBuilder().setKey(key).setToken(token))
        .build();
  }

  static Request createRelease(String key, long token) {
    return Request.newBuilder()
        .setRelease(ReleaseRequest.newBuilder().setKey(key).setToken(token))
        .build();
  }

  static Request createGetState(String key) {
    return Request.newBuilder().setGetState(GetStateRequest.newBuilder().setKey(key)).build();
  }

  static Request createEnqueue(String queue, List<ByteString> bodies) {
    var enqueue = EnqueueRequest.newBuilder().setQueue(queue);
    bodies.forEach(body -> enqueue.addMessages(NewMessage.newBuilder().setBody(body)));
    return Request.newBuilder().setEnqueue(enqueue).build();
  }

  static Request createNack(String queue, Delivery delivery) {
    return Request.newBuilder()
        .setNack(NackRequest.newBuilder().setQueue(queue).addReceipts(delivery.getReceipt()))
        .build();
  }

  static Request createExtend(String queue, Delivery delivery, int visibilityMillis) {
    var extend = ExtendRequest.newBuilder().setQueue(queue).addReceipts(delivery.getReceipt());
    return Request.newBuilder().setExtend(extend.setVisibilityMs(visibilityMillis)).build();
  }

  static Request createConfigureQueue(Topology.QueueSpec queue) {
    var settings = QueueSettings.newBuilder().setPartitions(queue.partitionCount());
    return Request.newBuilder()
        .setConfigureQueue(
            ConfigureQueueRequest.newBuilder().setQueue(queue.name()).setSettings(settings))
        .build();
  }

  static Request createGetQueue(String queue) {
    return Request.newBuilder().setGetQueue(GetQueueRequest.newBuilder().setQueue(queue)).build();
  }
}
