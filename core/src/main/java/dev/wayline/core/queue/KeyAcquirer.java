package dev.wayline.core.queue;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.proto.ClaimId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Holder;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Lease;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.task.KeyClient;
import dev.wayline.core.task.KeyClient.KeyReply;
import dev.wayline.core.task.TaskRules;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Acquires the keys of a partition's tasks. Each acquisition belongs to a numbered <em>claim</em>,
 * which is open for as long as its lease may still be given to a consumer.
 */
final class KeyAcquirer {
  private final Partition partition;
  private final Root root;
  private final KeyClient keys;
  private final Set<Long> openClaimNumbers = new HashSet<>();
  private final AcquisitionWindow window = new AcquisitionWindow();
  private long lastClaimNumber;
  private boolean hasRemoteKeys;

  KeyAcquirer(Partition partition, KeyClient keys) {
    this.partition = partition;
    this.root = partition.root;
    this.keys = keys;
  }

  boolean hasRemoteKeys() {
    return hasRemoteKeys;
  }

  boolean isThrottled() {
    return window.isFull() && root.getStorage().store().isPacingWrites();
  }

  boolean isIdle() {
    return openClaimNumbers.isEmpty();
  }

  long openClaim() {
    openClaimNumbers.add(++lastClaimNumber);
    return lastClaimNumber;
  }

  void closeClaim(long claimNumber) {
    openClaimNumbers.remove(claimNumber);
  }

  /** Acquires the key of {@code message}, if any. The callback runs even in a closed root. */
  void acquireKey(
      Command.Dequeue dequeue,
      TakenMessage message,
      long claimNumber,
      Consumer<KeyReply> callback) {
    if (message.getKey().isEmpty()) {
      callback.accept(KeyReply.NO_KEY);
      return;
    }
    Lease.Builder lease =
        Lease.newBuilder()
            .setOwner(dequeue.getOwner())
            .setTtlMs(dequeue.getVisibilityMs())
            .setTask(partition.getTaskId(message.entry()))
            .setClaim(ClaimId.newBuilder().setTerm(root.getTerm()).setNumber(claimNumber));
    long startMillis = root.getLoop().getMonotonicMillis();
    window.recordStart();
    keys.acquireKey(
        message.getKey(),
        Command.AcquireTask.newBuilder()
            .setLease(lease)
            .setDeliveredToken(message.entry().getMessage().getToken())
            .build(),
        grant -> {
          partition.scope.runTask(() -> recordReply(grant, startMillis));
          callback.accept(grant);
        });
  }

  void abandonKey(TakenMessage message, KeyReply grant) {
    keys.abandonKey(message.getKey(), partition.getTaskId(message.entry()), grant);
  }

  /** Tells a key whether its lease was claimed. The commit also fences any earlier term. */
  void verifyClaim(Call call) {
    Command.VerifyClaim query = call.getCommand().getVerifyClaim();
    Holder holder = query.getHolder();
    Entry task = partition.findDelivery(holder.getTask().getSequence());
    if (task != null
        && TaskRules.isDelivery(task.getMessage(), query.getKey(), holder.getToken())) {
      root.confirmReply(call, Reply.newBuilder().setToken(holder.getToken()).build());
    } else if (query.getClaim().getTerm() == root.getTerm()
        && openClaimNumbers.contains(query.getClaim().getNumber())) {
      call.sendFailure(FailureCode.UNAVAILABLE, "concerns a claim that is in progress");
    } else {
      root.confirmReply(call, Reply.getDefaultInstance());
    }
  }

  private void recordReply(KeyReply grant, long startMillis) {
    hasRemoteKeys = grant.localKey() == null;
    window.recordEnd(root.getLoop().getMonotonicMillis() - startMillis, grant.reply().hasFailure());
  }
}
