package dev.wayline.integration.scenarios;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.ExtendRequest;
import dev.wayline.api.v1.NackRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.ReleaseRequest;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Request;
import java.util.List;
import java.util.Random;

/** Plain requests, for clients that must not renew, release or number anything by themselves. */
final class Requests {
  private Requests() {}

  static Request createAcquire(String key, int ttlMillis, int waitMillis) {
    return Request.newBuilder()
        .setAcquire(
            AcquireRequest.newBuilder().setKey(key).setTtlMs(ttlMillis).setWaitMs(waitMillis))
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

  static Request createPut(String key, long token, String text) {
    return Request.newBuilder()
        .setPutState(
            PutStateRequest.newBuilder()
                .setKey(key)
                .setToken(token)
                .setData(ByteString.copyFromUtf8(text)))
        .build();
  }

  static Request createEnqueue(String queue, List<ByteString> bodies) {
    EnqueueRequest.Builder request = EnqueueRequest.newBuilder().setQueue(queue);
    bodies.forEach(body -> request.addMessages(NewMessage.newBuilder().setBody(body)));
    return Request.newBuilder().setEnqueue(request).build();
  }

  static Request createDequeue(String queue, int visibilityMillis) {
    return Request.newBuilder()
        .setDequeue(
            DequeueRequest.newBuilder()
                .setQueue(queue)
                .setVisibilityMs(visibilityMillis)
                .setWaitMs(60_000))
        .build();
  }

  static Request createAck(String queue, String receipt) {
    return Request.newBuilder()
        .setAck(AckRequest.newBuilder().setQueue(queue).addReceipts(receipt))
        .build();
  }

  static Request createNack(String queue, String receipt) {
    return Request.newBuilder()
        .setNack(NackRequest.newBuilder().setQueue(queue).addReceipts(receipt))
        .build();
  }

  static Request createExtend(String queue, String receipt, int visibilityMillis) {
    return Request.newBuilder()
        .setExtend(
            ExtendRequest.newBuilder()
                .setQueue(queue)
                .addReceipts(receipt)
                .setVisibilityMs(visibilityMillis))
        .build();
  }

  static Request setRequestId(Request request, String requestId) {
    FieldDescriptor field =
        Request.getDescriptor().findFieldByNumber(request.getOperationCase().getNumber());
    Message.Builder operation = ((Message) request.getField(field)).toBuilder();
    operation.setField(field.getMessageType().findFieldByName("request_id"), requestId);
    return request.toBuilder().setField(field, operation.build()).build();
  }

  static ByteString createRandomBytes(int size, long seed) {
    byte[] bytes = new byte[size];
    new Random(seed).nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
