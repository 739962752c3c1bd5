package dev.wayline.client;

import dev.wayline.api.v1.Request;
import org.jspecify.annotations.Nullable;

/** The fields of a mutation that the retry layer controls. Generated messages share no setters. */
record RetryFields(String requestId, boolean firstAttempt, int waitMillis) {
  /** Returns null if {@code request} is not a mutation. */
  static @Nullable RetryFields readFrom(Request request) {
    return switch (request.getOperationCase()) {
      case ACQUIRE ->
          new RetryFields(
              request.getAcquire().getRequestId(),
              request.getAcquire().getFirstAttempt(),
              request.getAcquire().getWaitMs());
      case RENEW ->
          new RetryFields(
              request.getRenew().getRequestId(), request.getRenew().getFirstAttempt(), 0);
      case RELEASE ->
          new RetryFields(
              request.getRelease().getRequestId(), request.getRelease().getFirstAttempt(), 0);
      case REVOKE ->
          new RetryFields(
              request.getRevoke().getRequestId(), request.getRevoke().getFirstAttempt(), 0);
      case PUT_STATE ->
          new RetryFields(
              request.getPutState().getRequestId(), request.getPutState().getFirstAttempt(), 0);
      case DELETE_STATE ->
          new RetryFields(
              request.getDeleteState().getRequestId(),
              request.getDeleteState().getFirstAttempt(),
              0);
      case ENQUEUE ->
          new RetryFields(
              request.getEnqueue().getRequestId(), request.getEnqueue().getFirstAttempt(), 0);
      case DEQUEUE ->
          new RetryFields(
              request.getDequeue().getRequestId(),
              request.getDequeue().getFirstAttempt(),
              request.getDequeue().getWaitMs());
      case ACK ->
          new RetryFields(request.getAck().getRequestId(), request.getAck().getFirstAttempt(), 0);
      case NACK ->
          new RetryFields(request.getNack().getRequestId(), request.getNack().getFirstAttempt(), 0);
      case EXTEND ->
          new RetryFields(
              request.getExtend().getRequestId(), request.getExtend().getFirstAttempt(), 0);
      case COMPLETE ->
          new RetryFields(
              request.getComplete().getRequestId(), request.getComplete().getFirstAttempt(), 0);
      case CONFIGURE_QUEUE ->
          new RetryFields(
              request.getConfigureQueue().getRequestId(),
              request.getConfigureQueue().getFirstAttempt(),
              0);
      case PURGE_QUEUE ->
          new RetryFields(
              request.getPurgeQueue().getRequestId(), request.getPurgeQueue().getFirstAttempt(), 0);
      case REDRIVE_QUEUE ->
          new RetryFields(
              request.getRedriveQueue().getRequestId(),
              request.getRedriveQueue().getFirstAttempt(),
              0);
      case DELETE_QUEUE ->
          new RetryFields(
              request.getDeleteQueue().getRequestId(),
              request.getDeleteQueue().getFirstAttempt(),
              0);
      case GET_LEASE,
          GET_STATE,
          GET_QUEUE,
          LIST_QUEUES,
          GET_CLUSTER_STATUS,
          GET_CLUSTER_TIME,
          GET_ROUTING_TABLE,
          OPERATION_NOT_SET ->
          null;
    };
  }

  void writeTo(Request.Builder request) {
    switch (request.getOperationCase()) {
      case ACQUIRE ->
          request.setAcquire(
              request.getAcquire().toBuilder()
                  .setRequestId(requestId)
                  .setFirstAttempt(firstAttempt)
                  .setWaitMs(waitMillis));
      case RENEW ->
          request.setRenew(
              request.getRenew().toBuilder().setRequestId(requestId).setFirstAttempt(firstAttempt));
      case RELEASE ->
          request.setRelease(
              request.getRelease().toBuilder()
                  .setRequestId(requestId)
                  .setFirstAttempt(firstAttempt));
      case REVOKE ->
          request.setRevoke(
              request.getRevoke().toBuilder()
                  .setRequestId(requestId)
                  .setFirstAttempt(firstAttempt));
      case PUT_STATE ->
          request.setPutState(
              request.getPutState().toBuilder()
                  .setRequestId(requestId)
                  .setFirstAttempt(firstAttempt));
      case DELETE_STATE ->
          request.setDeleteState(
              request.getDeleteState().toBuilder()
                  .setRequestId(requestId)
                  .setFirstAttempt(firstAttempt));
      case ENQUEUE ->
          request.setEnqueue(
              request.getEnqueue().toBuilder()
                  .setRequestId(requestId)
                  .setFirstAttempt(firstAttempt));
      case DEQUEUE ->
          request.setDequeue(
              request.getDequeue().toBuilder()
                  .setRequestId(requestId)
                  .setFirstAttempt(firstAttempt)
                  .setWaitMs(waitMillis));
      case ACK ->
          request.setAck(
              request.getAck().toBuilder().setRequestId(requestId).setFirstAttempt(firstAttempt));
      case NACK ->
          request.setNack(
              request.getNack().toBuilder().setRequestId(requestId).setFirstAttempt(firstAttempt));
      case EXTEND ->
          request.setExtend(
              request.getExtend().toBuilder()
                  .setRequestId(requestId)
                  .setFirstAttempt(firstAttempt));
      case COMPLETE ->
          request.setComplete(
              request.getComplete().toBuilder()
                  .setRequestId(requestId)
                  .setFirstAttempt(firstAttempt));
      case CONFIGURE_QUEUE ->
          request.setConfigureQueue(
              request.getConfigureQueue().toBuilder()
                  .setRequestId(requestId)
                  .setFirstAttempt(firstAttempt));
      case PURGE_QUEUE ->
          request.setPurgeQueue(
              request.getPurgeQueue().toBuilder()
                  .setRequestId(requestId)
                  .setFirstAttempt(firstAttempt));
      case REDRIVE_QUEUE ->
          request.setRedriveQueue(
              request.getRedriveQueue().toBuilder()
                  .setRequestId(requestId)
                  .setFirstAttempt(firstAttempt));
      case DELETE_QUEUE ->
          request.setDeleteQueue(
              request.getDeleteQueue().toBuilder()
                  .setRequestId(requestId)
                  .setFirstAttempt(firstAttempt));
      default ->
          throw new IllegalArgumentException(request.getOperationCase() + " is not a mutation");
    }
  }
}
