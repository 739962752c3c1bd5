package dev.wayline.integration.support;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.ExtendRequest;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.GetClusterStatusRequest;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.GetQueueRequest;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.NackRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.ReleaseRequest;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Request;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/** Creates plain requests, without request IDs, for tests that control every call. */
public final class Requests {
  /** Longer than any test, so that a slow machine cannot expire a lease. */
  public static final int LONG_TTL_MILLIS = 3_600_000;

  private Requests() {}

  public static Request createAcquire(String key) {
    return createAcquire(key, LONG_TTL_MILLIS, 0);
  }

  public static Request createAcquire(String key, int ttlMillis, int waitMillis) {
    var acquire = AcquireRequest.newBuilder().setKey(key).setTtlMs(ttlMillis).setWaitMs(waitMillis);
    return Request.newBuilder().setAcquire(acquire).build();
  }

  public static Request createRenew(String key, long token) {
    var renew = RenewRequest.newBuilder().setKey(key).setToken(token);
    return Request.newBuilder().setRenew(renew).build();
  }

  public static Request createRelease(String key, long token) {
    var release = ReleaseRequest.newBuilder().setKey(key).setToken(token);
    return Request.newBuilder().setRelease(release).build();
  }

  public static Request createGetLease(String key) {
    return Request.newBuilder().setGetLease(GetLeaseRequest.newBuilder().setKey(key)).build();
  }

  public static Request createPutState(String key, long token, String text) {
    return createPutState(key, token, ByteString.copyFromUtf8(text));
  }

  public static Request createPutState(String key, long token, ByteString data) {
    var put = PutStateRequest.newBuilder().setKey(key).setToken(token).setData(data);
    return Request.newBuilder().setPutState(put).build();
  }

  public static Request setSequence(Request putState, long sequence) {
    return putState.toBuilder()
        .setPutState(putState.getPutState().toBuilder().setSequence(sequence))
        .build();
  }

  public static Request createGetState(String key) {
    return Request.newBuilder().setGetState(GetStateRequest.newBuilder().setKey(key)).build();
  }

  public static Request createEnqueue(String queue, String body) {
    return createEnqueue(queue, NewMessage.newBuilder().setBody(ByteString.copyFromUtf8(body)));
  }

  public static Request createEnqueue(String queue, NewMessage.Builder message) {
    var enqueue = EnqueueRequest.newBuilder().setQueue(queue).addMessages(message);
    return Request.newBuilder().setEnqueue(enqueue).build();
  }

  public static Request createEnqueue(String queue, List<ByteString> bodies) {
    var enqueue = EnqueueRequest.newBuilder().setQueue(queue);
    bodies.forEach(body -> enqueue.addMessages(NewMessage.newBuilder().setBody(body)));
    return Request.newBuilder().setEnqueue(enqueue).build();
  }

  public static Request createDequeue(
      String queue, int maxCount, int visibilityMillis, int waitMillis) {
    var dequeue = DequeueRequest.newBuilder().setQueue(queue).setMaxMessages(maxCount);
    dequeue.setVisibilityMs(visibilityMillis).setWaitMs(waitMillis);
    return Request.newBuilder().setDequeue(dequeue).build();
  }

  public static Request createAck(String queue, Delivery delivery) {
    var ack = AckRequest.newBuilder().setQueue(queue).addReceipts(delivery.getReceipt());
    return Request.newBuilder().setAck(ack).build();
  }

  public static Request createNack(String queue, Delivery delivery) {
    var nack = NackRequest.newBuilder().setQueue(queue).addReceipts(delivery.getReceipt());
    return Request.newBuilder().setNack(nack).build();
  }

  public static Request createExtend(String queue, Delivery delivery, int visibilityMillis) {
    var extend = ExtendRequest.newBuilder().setQueue(queue).addReceipts(delivery.getReceipt());
    return Request.newBuilder().setExtend(extend.setVisibilityMs(visibilityMillis)).build();
  }

  public static Request createComplete(String queue, Delivery task, String followUpQueue) {
    var complete = CompleteRequest.newBuilder().setQueue(queue).setReceipt(task.getReceipt());
    complete.addFollowUps(FollowUp.newBuilder().setQueue(followUpQueue));
    return Request.newBuilder().setComplete(complete).build();
  }

  public static Request createGetQueue(String queue) {
    return Request.newBuilder().setGetQueue(GetQueueRequest.newBuilder().setQueue(queue)).build();
  }

  public static Request createGetClusterStatus() {
    return Request.newBuilder()
        .setGetClusterStatus(GetClusterStatusRequest.getDefaultInstance())
        .build();
  }

  public static Request setRequestIdIfAbsent(Request request) {
    return setRequestIdIfAbsent(request, UUID.randomUUID().toString());
  }

  /** Leaves a read unchanged, because it has no request ID. */
  public static Request setRequestIdIfAbsent(Request request, String requestId) {
    FieldDescriptor field =
        Request.getDescriptor().findFieldByNumber(request.getOperationCase().getNumber());
    FieldDescriptor idField = field.getMessageType().findFieldByName("request_id");
    Message.Builder operation = ((Message) request.getField(field)).toBuilder();
    if (idField != null && !operation.hasField(idField)) {
      operation.setField(idField, requestId);
    }
    return request.toBuilder().setField(field, operation.build()).build();
  }

  public static ByteString createRandomBytes(int size, long seed) {
    byte[] bytes = new byte[size];
    new SplittableRandom(seed).nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
