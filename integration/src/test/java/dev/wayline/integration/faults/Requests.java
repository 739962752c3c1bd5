package dev.wayline.integration.faults;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.GetClusterStatusRequest;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.GetQueueRequest;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.ReleaseRequest;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Request;
import java.util.SplittableRandom;
import java.util.UUID;

/** Creates requests. Each mutation gets a new request ID. */
final class Requests {
  /** Longer than any test, so that a slow machine cannot expire a lease. */
  static final int LONG_TTL_MILLIS = 3_600_000;

  private Requests() {}

  static Request createAcquire(String key) {
    return createAcquire(key, LONG_TTL_MILLIS, 0);
  }

  static Request createAcquire(String key, int ttlMillis, int waitMillis) {
    var acquire = AcquireRequest.newBuilder().setKey(key).setTtlMs(ttlMillis).setWaitMs(waitMillis);
    return Request.newBuilder().setAcquire(acquire.setRequestId(createId())).build();
  }

  static Request createRenew(String key, long token) {
    var renew = RenewRequest.newBuilder().setKey(key).setToken(token);
    return Request.newBuilder().setRenew(renew.setRequestId(createId())).build();
  }

  static Request createRelease(String key, long token) {
    var release = ReleaseRequest.newBuilder().setKey(key).setToken(token);
    return Request.newBuilder().setRelease(release.setRequestId(createId())).build();
  }

  static Request createGetLease(String key) {
    return Request.newBuilder().setGetLease(GetLeaseRequest.newBuilder().setKey(key)).build();
  }

  static Request createPutState(String key, long token, String text) {
    return createPutState(key, token, ByteString.copyFromUtf8(text));
  }

  static Request createPutState(String key, long token, ByteString data) {
    var put = PutStateRequest.newBuilder().setKey(key).setToken(token).setData(data);
    return Request.newBuilder().setPutState(put.setRequestId(createId())).build();
  }

  static Request createGetState(String key) {
    return Request.newBuilder().setGetState(GetStateRequest.newBuilder().setKey(key)).build();
  }

  static Request createEnqueue(String queue, String body) {
    return createEnqueue(queue, NewMessage.newBuilder().setBody(ByteString.copyFromUtf8(body)));
  }

  static Request createEnqueue(String queue, NewMessage.Builder message) {
    var enqueue = EnqueueRequest.newBuilder().setQueue(queue).addMessages(message);
    return Request.newBuilder().setEnqueue(enqueue.setRequestId(createId())).build();
  }

  static Request createDequeue(String queue, int maxCount, int visibilityMillis, int waitMillis) {
    var dequeue = DequeueRequest.newBuilder().setQueue(queue).setMaxMessages(maxCount);
    dequeue.setVisibilityMs(visibilityMillis).setWaitMs(waitMillis);
    return Request.newBuilder().setDequeue(dequeue.setRequestId(createId())).build();
  }

  static Request createAck(String queue, Delivery delivery) {
    var ack = AckRequest.newBuilder().setQueue(queue).addReceipts(delivery.getReceipt());
    return Request.newBuilder().setAck(ack.setRequestId(createId())).build();
  }

  static Request createComplete(String queue, Delivery task, String followUpQueue) {
    var complete = CompleteRequest.newBuilder().setQueue(queue).setReceipt(task.getReceipt());
    complete.addFollowUps(FollowUp.newBuilder().setQueue(followUpQueue));
    return Request.newBuilder().setComplete(complete.setRequestId(createId())).build();
  }

  static Request createGetQueue(String queue) {
    return Request.newBuilder().setGetQueue(GetQueueRequest.newBuilder().setQueue(queue)).build();
  }

  static Request createGetClusterStatus() {
    return Request.newBuilder()
        .setGetClusterStatus(GetClusterStatusRequest.getDefaultInstance())
        .build();
  }

  static ByteString createRandomBytes(int size, long seed) {
    byte[] bytes = new byte[size];
    new SplittableRandom(seed).nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  private static String createId() {
    return UUID.randomUUID().toString();
  }
}
