package dev.wayline.core.queue.delivery;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.proto.ClaimId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Holder;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Lease;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.storage.TakenMessage;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.task.KeyClient;
import dev.wayline.core.task.KeyClient.KeyReply;
import dev.wayline.core.task.TaskRules;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Acquires the keys of a partition's tasks. A task's <em>claim</em> is open for as long as a lease
 * that was requested for it may still be given to a consumer. A <em>retained</em> lease has been
 * granted, and waits briefly for a consumer; it is given up when anybody else asks for the key.
 */
final class KeyAcquirer {
  private static final int MAX_RETENTION_MILLIS = 2000;

  /** A lease is retained for at most its TTL divided by this. */
  private static final int RETENTION_DIVISOR = 8;

  private final Partition partition;
  private final RootView root;
  private final Effects effects;
  private final KeyClient keys;
  private final Set<Long> openClaimSequences = new HashSet<>();
  private final Map<Long, RetainedLease> retainedBySequence = new HashMap<>();
  private final AcquisitionWindow window;
  private long lastClaimNumber;
  private boolean hasRemoteKeys;

  private record RetainedLease(
      TakenMessage task, KeyReply grant, Command.Dequeue dequeue, Cancellable timer) {}

  KeyAcquirer(Partition partition, KeyClient keys) {
    this.partition = partition;
    this.root = partition.root;
    this.effects = root.getEffects();
    this.keys = keys;
    this.window = new AcquisitionWindow(partition.getLimits());
  }

  boolean hasRemoteKeys() {
    return hasRemoteKeys;
  }

  boolean isThrottled() {
    return window.isFull();
  }

  int getWindowSize() {
    return window.getSize();
  }

  boolean isIdle() {
    return openClaimSequences.isEmpty() && retainedBySequence.isEmpty();
  }

  /**
   * Opens the claim of {@code message} and acquires its key, if it has one. The callback runs even
   * in a closed root.
   */
  void acquireKey(Command.Dequeue dequeue, TakenMessage message, Consumer<KeyReply> callback) {
    if (message.getKey().isEmpty()) {
      callback.accept(KeyReply.NO_KEY);
      return;
    }
    RetainedLease retained = removeRetained(message.getSequence());
    if (retained == null || !isUsable(retained, dequeue)) {
      // The higher claim number supersedes a retained lease.
      requestLease(dequeue, message, 0, callback);
      return;
    }
    openClaimSequences.add(message.getSequence());
    hasRemoteKeys = true;
    Reply reply = retained.grant.reply();
    if (!retained.dequeue.getOwner().equals(dequeue.getOwner())) {
      assignOwner(message, reply.getToken(), dequeue.getOwner());
    }
    long endMillis = root.getMonotonicMillis() + dequeue.getVisibilityMs();
    callback.accept(new KeyReply(reply, Math.min(retained.grant.endMillis(), endMillis), null));
  }

  /** As {@link #acquireKey}, for a lease that still has its whole TTL after it was retained. */
  void acquireAhead(Command.Dequeue dequeue, TakenMessage task, Consumer<KeyReply> callback) {
    requestLease(dequeue, task, getRetentionMillis(dequeue), callback);
  }

  void closeClaim(TakenMessage message) {
    openClaimSequences.remove(message.getSequence());
  }

  /** Keeps an unclaimed lease for the task's next dequeue, if a new one would cost a write. */
  void retainLease(Command.Dequeue dequeue, TakenMessage task, KeyReply grant) {
    if (grant.localKey() != null || grant.reply().getToken() == 0) {
      abandonKey(task, grant);
      return;
    }
    // The timer is the loop's, so that it also frees the key after the root has been closed.
    Cancellable timer =
        root.getStorage()
            .loop()
            .schedule(getRetentionMillis(dequeue), () -> releaseLease(task.getSequence()));
    retainedBySequence.put(task.getSequence(), new RetainedLease(task, grant, dequeue, timer));
    root.getMemory().addBytes(keys.getStateBytes(grant));
  }

  void releaseRetainedLeases() {
    List.copyOf(retainedBySequence.keySet()).forEach(this::releaseLease);
  }

  void abandonKey(TakenMessage message, KeyReply grant) {
    keys.abandonKey(message.getKey(), partition.getTaskId(message.entry()), grant);
  }

  /** Tells a key whether its lease was claimed. The commit also fences any earlier term. */
  void verifyClaim(CallView call) {
    Command.VerifyClaim query = call.getCommand().getVerifyClaim();
    Holder holder = query.getHolder();
    long sequence = holder.getTask().getSequence();
    releaseLease(sequence);
    Entry task = partition.findDelivery(sequence);
    if (task != null
        && TaskRules.isDelivery(task.getMessage(), query.getKey(), holder.getToken())) {
      effects.confirmReply(call, Reply.newBuilder().setToken(holder.getToken()).build());
    } else if (query.getClaim().getTerm() == root.getTerm()
        && openClaimSequences.contains(sequence)) {
      effects.sendFailure(call, FailureCode.UNAVAILABLE, "concerns a claim that is in progress");
    } else {
      effects.confirmReply(call, Reply.getDefaultInstance());
    }
  }

  /** A grant can arrive late, when its lease has ended and the key has a newer token and state. */
  private boolean isUsable(RetainedLease retained, Command.Dequeue dequeue) {
    long remainingMillis = retained.grant.endMillis() - root.getMonotonicMillis();
    return retained.dequeue.getVisibilityMs() == dequeue.getVisibilityMs()
        && remainingMillis >= dequeue.getVisibilityMs() / 2;
  }

  private void requestLease(
      Command.Dequeue dequeue, TakenMessage task, int prefetchMillis, Consumer<KeyReply> callback) {
    openClaimSequences.add(task.getSequence());
    Lease.Builder lease =
        Lease.newBuilder()
            .setOwner(dequeue.getOwner())
            .setTtlMs(dequeue.getVisibilityMs())
            .setTask(partition.getTaskId(task.entry()))
            .setDeliveryNonce(root.getDeliveryNonce())
            .setClaim(ClaimId.newBuilder().setTerm(root.getTerm()).setNumber(++lastClaimNumber));
    long startMillis = root.getMonotonicMillis();
    window.recordStart();
    keys.acquireKey(
        task.getKey(),
        Command.AcquireTask.newBuilder()
            .setLease(lease)
            .setDeliveredToken(task.entry().getMessage().getToken())
            .setPrefetchMs(prefetchMillis)
            .build(),
        grant -> {
          partition.effects.runTask(() -> recordReply(grant, startMillis));
          callback.accept(grant);
        });
  }

  private void recordReply(KeyReply grant, long startMillis) {
    hasRemoteKeys = grant.localKey() == null;
    boolean hasFailed = grant.reply().hasFailure();
    window.adaptSize(
        root.getMonotonicMillis() - startMillis,
        hasFailed,
        partition.getQueue().getPartitionCount(),
        root.isStorePacingWrites());
    if (hasFailed) {
      // Quick failures would otherwise take the whole backlog into memory.
      effects.scheduleTask(ClaimRules.RETRY_MILLIS, window::recordEnd);
    } else {
      window.recordEnd();
    }
  }

  private void assignOwner(TakenMessage task, long token, String owner) {
    Holder.Builder holder =
        Holder.newBuilder().setToken(token).setTask(partition.getTaskId(task.entry()));
    keys.queryKey(
        task.getKey(),
        Command.newBuilder()
            .setAssignTask(Command.AssignTask.newBuilder().setHolder(holder).setOwner(owner)),
        _ -> {});
  }

  void releaseLease(long sequence) {
    RetainedLease retained = removeRetained(sequence);
    if (retained != null) {
      abandonKey(retained.task, retained.grant);
    }
  }

  private @Nullable RetainedLease removeRetained(long sequence) {
    RetainedLease retained = retainedBySequence.remove(sequence);
    if (retained != null) {
      retained.timer.cancel();
      partition.effects.runTask(
          () -> root.getMemory().addBytes(-keys.getStateBytes(retained.grant)));
    }
    return retained;
  }

  private static int getRetentionMillis(Command.Dequeue dequeue) {
    return Math.min(MAX_RETENTION_MILLIS, dequeue.getVisibilityMs() / RETENTION_DIVISOR);
  }
}
