package dev.wayline.core.admission;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.Request;
import dev.wayline.core.async.Priority;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.RootRef;

/**
 * How a waiting call competes for a resource.
 *
 * @param isPoll whether it is a dequeue that is new work
 * @param flow calls with equal values keep their order, and different flows take turns
 * @param cost the part of its flow's turn that the call uses
 * @param maxDelayMillis the time from the call's arrival after which it must not start
 */
public record AdmissionClass(
    Priority priority, boolean isPoll, Object flow, int cost, long maxDelayMillis) {
  /** The demand of a transfer that has started. All are one flow, and have their own timeouts. */
  public static final AdmissionClass TRANSFER =
      new AdmissionClass(Priority.URGENT, false, "transfer", 1, Long.MAX_VALUE);

  private static final int COMMAND_COST = 1;

  /** Commands start faster than requests, so calls wait before any work has been spent on them. */
  private static final int REQUEST_COST = 4;

  /**
   * A task's acquisition starts a whole job, whereas a waiting task costs nothing. A probe loads
   * and commits a key, which the task's completion makes unnecessary.
   */
  private static final int JOB_COST = 8;

  private static final int BYTES_PER_COST = 1024;
  private static final int MAX_DATA_COST = 1024;

  /** With less of its timeout left, a call would often be applied and end as OUTCOME_UNKNOWN. */
  private static final long COMMIT_RESERVE_MILLIS = 3000;

  private record Flow(Enum<?> operation, long tenantHash) {}

  public static AdmissionClass ofRequest(Request request) {
    String tenant =
        switch (request.getOperationCase()) {
          case ENQUEUE -> request.getEnqueue().getQueue();
          case DEQUEUE -> request.getDequeue().getQueue();
          case ACK -> request.getAck().getQueue();
          case COMPLETE -> request.getComplete().getQueue();
          default -> "";
        };
    return new AdmissionClass(
        Priorities.getPriority(request),
        request.hasDequeue(),
        new Flow(request.getOperationCase(), tenant.hashCode()),
        REQUEST_COST + getDataCost(request.getSerializedSize()),
        getMaxDelayMillis(request.getTimeoutMs()));
  }

  public static AdmissionClass ofCommand(Command command) {
    Priority priority = Priorities.getPriority(command);
    Object flow;
    if (priority == Priority.NORMAL) {
      flow =
          new Flow(
              command.getOperationCase(),
              command.hasAcquireTask()
                  ? command.getAcquireTask().getLease().getTask().getPartition().getHigh()
                  : command.getQueue().getName().hashCode());
    } else {
      // A `next` dequeue must stay behind the acknowledgement or completion on its root.
      RootRef root = command.getRoot();
      flow = root.getKind() == RootRef.Kind.KEY ? RootRef.Kind.KEY : root;
    }
    int timeoutMillis = command.getTimeoutMs();
    return new AdmissionClass(
        priority,
        priority == Priority.NORMAL && command.hasDequeue(),
        flow,
        (command.hasAcquireTask() || command.hasProbeTask() ? JOB_COST : COMMAND_COST)
            + getDataCost(command.getSerializedSize()),
        timeoutMillis - Math.min(COMMIT_RESERVE_MILLIS / 2, timeoutMillis / 4));
  }

  boolean isNewWork() {
    return priority == Priority.NORMAL && !isPoll;
  }

  /** Returns the same value for an enqueue's request and for its command. */
  long getTenantHash() {
    return flow instanceof Flow tenantFlow ? tenantFlow.tenantHash : flow.hashCode();
  }

  private static int getDataCost(int byteCount) {
    return Math.min(MAX_DATA_COST, byteCount / BYTES_PER_COST);
  }

  private static long getMaxDelayMillis(int requestedTimeoutMillis) {
    int timeoutMillis =
        requestedTimeoutMillis > 0
            ? Math.min(requestedTimeoutMillis, Limits.ATTEMPT_TIMEOUT_MILLIS)
            : Limits.ATTEMPT_TIMEOUT_MILLIS;
    return timeoutMillis - Math.min(COMMIT_RESERVE_MILLIS, timeoutMillis / 2);
  }
}
