package dev.wayline.server.security;

import static dev.wayline.server.security.Rights.ADMIN;
import static dev.wayline.server.security.Rights.READ;
import static dev.wayline.server.security.Rights.WRITE;

import com.google.common.collect.Iterables;
import dev.wayline.api.v1.ClusterStatus;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.ServerStatus;

/** The rights that each operation needs, and the parts of a result that a caller may see. */
public final class Authorization {
  private Authorization() {}

  /** Throws unless {@code caller} has the rights for every key and queue in {@code request}. */
  public static void checkRequest(Principal caller, Request request) throws RefusedException {
    switch (request.getOperationCase()) {
      case ACQUIRE -> checkKey(caller, WRITE, request.getAcquire().getKey());
      case RENEW -> checkKey(caller, WRITE, request.getRenew().getKey());
      case RELEASE -> checkKey(caller, WRITE, request.getRelease().getKey());
      case REVOKE -> checkKey(caller, ADMIN, request.getRevoke().getKey());
      case GET_LEASE -> checkKey(caller, READ, request.getGetLease().getKey());
      case PUT_STATE -> checkKey(caller, WRITE, request.getPutState().getKey());
      case GET_STATE -> checkKey(caller, READ, request.getGetState().getKey());
      case DELETE_STATE -> checkKey(caller, WRITE, request.getDeleteState().getKey());
      case ENQUEUE -> {
        checkQueue(caller, WRITE, request.getEnqueue().getQueue());
        for (NewMessage message : request.getEnqueue().getMessagesList()) {
          checkTaskKey(caller, message.getKey());
        }
      }
      case DEQUEUE -> checkQueue(caller, WRITE, request.getDequeue().getQueue());
      case ACK -> checkQueue(caller, WRITE, request.getAck().getQueue());
      case NACK -> checkQueue(caller, WRITE, request.getNack().getQueue());
      case EXTEND -> checkQueue(caller, WRITE, request.getExtend().getQueue());
      case COMPLETE -> {
        checkQueue(caller, WRITE, request.getComplete().getQueue());
        for (FollowUp followUp : request.getComplete().getFollowUpsList()) {
          checkQueue(caller, WRITE, followUp.getQueue());
          checkTaskKey(caller, followUp.getKey());
        }
      }
      case CONFIGURE_QUEUE -> checkQueue(caller, ADMIN, request.getConfigureQueue().getQueue());
      case GET_QUEUE -> checkQueue(caller, READ, request.getGetQueue().getQueue());
      case PURGE_QUEUE -> checkQueue(caller, ADMIN, request.getPurgeQueue().getQueue());
      case REDRIVE_QUEUE -> checkQueue(caller, ADMIN, request.getRedriveQueue().getQueue());
      case DELETE_QUEUE -> checkQueue(caller, ADMIN, request.getDeleteQueue().getQueue());
      case GET_CLUSTER_TIME -> {}
      // The results of the first two are filtered, and the core refuses the third.
      case LIST_QUEUES, GET_CLUSTER_STATUS, OPERATION_NOT_SET -> {}
    }
  }

  public static void checkKey(Principal caller, Rights required, String key)
      throws RefusedException {
    if (caller.rights().compareTo(required) < 0 || !caller.coversKey(key)) {
      throw createDenial(caller, required, "key", key);
    }
  }

  /** Returns {@code status} without the queues and keys that are outside the caller's prefixes. */
  public static ClusterStatus filterStatus(Principal caller, ClusterStatus status) {
    ClusterStatus.Builder filtered = status.toBuilder().clearServers();
    for (ServerStatus server : status.getServersList()) {
      filtered.addServers(
          server.toBuilder()
              .clearQueues()
              .addAllQueues(
                  Iterables.filter(
                      server.getQueuesList(), queue -> caller.coversQueue(queue.getQueue())))
              .clearContendedLeases()
              .addAllContendedLeases(
                  Iterables.filter(
                      server.getContendedLeasesList(), lease -> caller.coversKey(lease.getKey()))));
    }
    return filtered.build();
  }

  /** A task gives its key's lease and state to the consumer, so its producer needs the key. */
  private static void checkTaskKey(Principal caller, String key) throws RefusedException {
    if (!key.isEmpty()) {
      checkKey(caller, WRITE, key);
    }
  }

  private static void checkQueue(Principal caller, Rights required, String queue)
      throws RefusedException {
    if (caller.rights().compareTo(required) < 0 || !caller.coversQueue(queue)) {
      throw createDenial(caller, required, "queue", queue);
    }
  }

  private static RefusedException createDenial(
      Principal caller, Rights required, String kind, String name) {
    return new RefusedException(
        FailureCode.PERMISSION_DENIED,
        "The bearer token named '%s' has no %s right on %s '%s'. Use a token whose rights and %s_prefixes cover it."
            .formatted(caller.name(), required, kind, RefusedException.abbreviateText(name), kind));
  }
}
