package dev.wayline.core.admission;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.Request;
import dev.wayline.core.async.Priority;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.NewBatch;
import dev.wayline.core.proto.RootRef;

/**
 * How a waiting call competes for a resource.
 *
 * @param flow calls with equal values keep their order, and different flows take turns
 * @param cost the part of its flow's turn that the call uses
 * @param maxDelayMillis the time from the call's arrival after which it must not start
 */
public record AdmissionClass(Kind kind, Object flow, int cost, long maxDelayMillis) {
  /** The demand of a transfer that has started. All are one flow, and have their own timeouts. */
  public static final AdmissionClass TRANSFER =
      new AdmissionClass(Kind.ENDS_WORK, "transfer", 1, Long.MAX_VALUE);

  private static final int COMMAND_COST = 1;

  /** Commands start faster than requests, so calls wait before any work has been spent on them. */
  private static final int REQUEST_COST = 4;

  /**
   * A task's acquisition starts a whole job, whereas a waiting task costs nothing. A probe loads
   * and commits a key, which the task's completion makes unnecessary.
   */
  private static final int JOB_COST = 8;

  private static final int BYTES_PER_COST = 4096;
  private static final int MAX_DATA_COST = 1024;

  /** With less of its timeout left, a call would often be applied and end as OUTCOME_UNKNOWN. */
  private static final long COMMIT_RESERVE_MILLIS = 3000;

  /** What a call does to the amount of work in progress. */
  public enum Kind {
    ENDS_WORK,
    /** A completion that starts no job. While these are late, new work gets a smaller share. */
    ENDS_JOB,
    /** A completion with {@code next}. If it went first, jobs would outrun their follow-ups. */
    REPLACES_WORK,
    STARTS_WORK,
    /** Its producer can wait, and so is told to. */
    ENQUEUE,
    POLL
  }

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
        request.hasComplete()
            ? (request.getComplete().hasNext() ? Kind.REPLACES_WORK : Kind.ENDS_JOB)
            : getKind(Priorities.getPriority(request), request.hasEnqueue(), request.hasDequeue()),
        new Flow(request.getOperationCase(), tenant.hashCode()),
        REQUEST_COST * Math.max(1, countTasks(request.getEnqueue()))
            + getDataCost(request.getSerializedSize()),
        getMaxDelayMillis(request));
  }

  /**
   * Each task costs as much as its completion will, so that a saturated loop accepts tasks about as
   * fast as it completes them, in batches of any size.
   */
  private static int countTasks(EnqueueRequest enqueue) {
    int taskCount = 0;
    for (NewMessage message : enqueue.getMessagesList()) {
      taskCount += message.getKey().isEmpty() ? 0 : 1;
    }
    return taskCount;
  }

  /** A batch is limited at its owner too, because its first server may be the least busy one. */
  private static int countTasks(Command.Enqueue enqueue) {
    int taskCount = 0;
    for (NewBatch batch : enqueue.getBatchesList()) {
      taskCount += batch.getHasTasks() ? batch.getMessageCount() : 0;
    }
    return taskCount;
  }

  private static Kind getKind(Priority priority, boolean isEnqueue, boolean isDequeue) {
    if (priority != Priority.NORMAL) {
      return Kind.ENDS_WORK;
    }
    if (isEnqueue) {
      return Kind.ENQUEUE;
    }
    return isDequeue ? Kind.POLL : Kind.STARTS_WORK;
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
        getKind(priority, command.hasEnqueue(), command.hasDequeue()),
        flow,
        (command.hasAcquireTask() || command.hasProbeTask() ? JOB_COST : COMMAND_COST)
            + REQUEST_COST * Math.max(0, countTasks(command.getEnqueue()) - 1)
            + getDataCost(command.getSerializedSize()),
        timeoutMillis - Math.min(COMMIT_RESERVE_MILLIS / 2, timeoutMillis / 4));
  }

  /**
   * Returns the class in {@code objects}. There a {@code next} starts no job by itself, because its
   * key's acquisition waits as new work.
   */
  public AdmissionClass withSeparateAcquisition() {
    return kind == Kind.REPLACES_WORK
        ? new AdmissionClass(Kind.ENDS_JOB, flow, cost, maxDelayMillis)
        : this;
  }

  static Object getPollFlow(String queue) {
    return new Flow(Request.OperationCase.DEQUEUE, queue.hashCode());
  }

  static Object getCompletionFlow(String queue) {
    return new Flow(Request.OperationCase.COMPLETE, queue.hashCode());
  }

  boolean isNewWork() {
    return kind == Kind.ENQUEUE || kind == Kind.STARTS_WORK;
  }

  /** Returns the same value for an enqueue's request and for its command. */
  long getTenantHash() {
    return flow instanceof Flow tenantFlow ? tenantFlow.tenantHash : flow.hashCode();
  }

  private static int getDataCost(int byteCount) {
    return Math.min(MAX_DATA_COST, byteCount / BYTES_PER_COST);
  }

  /** A long poll may spend its wait here: once refused, it would only be sent again. */
  private static long getMaxDelayMillis(Request request) {
    int maxTimeoutMillis =
        Math.clamp(request.getDequeue().getWaitMs(), 0, Limits.MAX_WAIT_MILLIS)
            + Limits.ATTEMPT_TIMEOUT_MILLIS;
    int timeoutMillis =
        request.getTimeoutMs() > 0
            ? Math.min(request.getTimeoutMs(), maxTimeoutMillis)
            : maxTimeoutMillis;
    return timeoutMillis - Math.min(COMMIT_RESERVE_MILLIS, timeoutMillis / 2);
  }
}
