package dev.wayline.core.queue;

import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.async.Join;
import dev.wayline.core.proto.ClaimId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Holder;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Lease;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.task.KeyClient;
import dev.wayline.core.task.KeyClient.KeyReply;
import dev.wayline.core.task.TaskRules;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives messages to a dequeue call: it acquires the keys of the tasks among them, and then claims
 * what it can. A task whose key is held is set aside, and the call tries again.
 */
final class Claimer {
  private static final long RETRY_MILLIS = 1000;
  private static final KeyReply NO_KEY = new KeyReply(Reply.getDefaultInstance(), 0, null);

  private final Partition partition;
  private final Root root;
  private final KeyClient keys;
  private final Backlog backlog;
  private final Listener listener;

  /** The numbers of the acquisitions that may still lead to a claim. */
  private final Set<Long> openClaimNumbers = new HashSet<>();

  private final AcquisitionWindow window = new AcquisitionWindow();
  private long lastClaimNumber;
  private boolean hasRemoteKeys;

  /** Is told how an attempt has ended. */
  interface Listener {
    void onClaimed(Call call);

    void onNothingClaimed(Call call);
  }

  private record Candidate(TakenMessage message, KeyReply grant) {
    boolean isGranted() {
      return message.getKey().isEmpty() || grant.reply().getToken() != 0;
    }

    Candidate withEntry(Entry entry) {
      return new Candidate(new TakenMessage(entry, message.body()), grant);
    }
  }

  Claimer(Partition partition, KeyClient keys, Backlog backlog, Listener listener) {
    this.partition = partition;
    this.root = partition.root;
    this.keys = keys;
    this.backlog = backlog;
    this.listener = listener;
  }

  /** Returns whether the newest task's key was in another root. */
  boolean hasRemoteKeys() {
    return hasRemoteKeys;
  }

  /** Returns whether further deliveries must wait, because the store cannot take their writes. */
  boolean isThrottled() {
    return window.isFull() && root.getStorage().store().isPacingWrites();
  }

  boolean isIdle() {
    return openClaimNumbers.isEmpty();
  }

  /**
   * Starts to acquire the keys of {@code messages} for a request that has no record.
   *
   * @return a function to run once the messages are deliveries, or never will be
   */
  Runnable startDelivery(Call call, List<TakenMessage> messages) {
    call.clearWaitListener();
    long claimNumber = ++lastClaimNumber;
    openClaimNumbers.add(claimNumber);
    List<Candidate> candidates = new ArrayList<>(messages.size());
    Runnable finish =
        Join.afterTwoCalls(
            () -> {
              openClaimNumbers.remove(claimNumber);
              if (partition.scope.isClosed()) {
                candidates.forEach(this::abandonKey);
              }
              partition.scope.runTask(() -> finishDelivery(call, candidates));
            });
    queryKeys(
        messages,
        (task, callback) -> acquireKey(call.getCommand().getDequeue(), task, claimNumber, callback),
        results -> {
          candidates.addAll(results);
          finish.run();
        });
    return finish;
  }

  /** Answers a request that has a record, with those of its deliveries that are still current. */
  void replayDequeue(Call call, Outcome outcome) {
    List<TakenMessage> messages = new ArrayList<>();
    long sequence = 0;
    for (int index = 0; index + 1 < outcome.getDeliveriesCount(); index += 2) {
      sequence += outcome.getDeliveries(index);
      Entry message = partition.findInFlight(sequence, outcome.getDeliveries(index + 1));
      if (message != null) {
        messages.add(new TakenMessage(message, null));
      }
    }
    queryKeys(
        messages,
        (task, callback) ->
            keys.queryKey(
                task.getKey(),
                Command.newBuilder().setCheckTask(partition.getHolder(task.entry())),
                callback),
        partition.scope.guardCallback(candidates -> finishReplay(call, candidates)));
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

  private void queryKeys(
      List<TakenMessage> messages,
      BiConsumer<TakenMessage, Consumer<KeyReply>> query,
      Consumer<List<Candidate>> callback) {
    Join.<TakenMessage, Candidate>runAll(
        messages,
        (message, onResult, _) -> {
          if (message.getKey().isEmpty()) {
            onResult.accept(new Candidate(message, NO_KEY));
          } else {
            query.accept(message, reply -> onResult.accept(new Candidate(message, reply)));
          }
        },
        callback,
        _ -> {});
  }

  private void acquireKey(
      Command.Dequeue dequeue, TakenMessage task, long claimNumber, Consumer<KeyReply> callback) {
    Lease.Builder lease =
        Lease.newBuilder()
            .setOwner(dequeue.getOwner())
            .setTtlMs(dequeue.getVisibilityMs())
            .setTask(partition.getTaskId(task.entry()))
            .setClaim(ClaimId.newBuilder().setTerm(root.getTerm()).setNumber(claimNumber));
    long startMillis = root.getStorage().loop().getMonotonicMillis();
    window.recordStart();
    keys.acquireKey(
        task.getKey(),
        Command.AcquireTask.newBuilder()
            .setLease(lease)
            .setDeliveredToken(task.entry().getMessage().getToken())
            .build(),
        grant -> {
          partition.scope.runTask(
              () ->
                  window.recordEnd(
                      root.getStorage().loop().getMonotonicMillis() - startMillis,
                      grant.reply().hasFailure()));
          callback.accept(grant);
        });
  }

  private void finishDelivery(Call call, List<Candidate> candidates) {
    List<Candidate> claimable = new ArrayList<>(candidates.size());
    Failure failure = null;
    for (Candidate candidate : candidates) {
      Entry message = partition.findDelivery(candidate.message.getSequence());
      if (!candidate.message.getKey().isEmpty()) {
        hasRemoteKeys = candidate.grant.localKey() == null;
      }
      if (message != null && candidate.isGranted() && !keys.hasEnded(candidate.grant)) {
        claimable.add(candidate.withEntry(message));
      } else {
        rejectCandidate(candidate, message);
        failure =
            candidate.grant.reply().hasFailure() ? candidate.grant.reply().getFailure() : failure;
      }
    }
    backlog.recordAttempt(claimable.isEmpty());
    DequeueReply reply = new DequeueReply(partition, keys, call);
    if (!claimable.isEmpty()
        && root.getDeduplicator().isNew(call)
        && root.getDeduplicator().applyOnce(call, () -> claimMessages(call, claimable, reply))
            != null) {
      reply.sendAfterCommit();
      listener.onClaimed(call);
      return;
    }
    claimable.forEach(candidate -> rejectCandidate(candidate, candidate.message.entry()));
    if (failure != null) {
      call.sendFailure(failure);
    } else {
      listener.onNothingClaimed(call);
    }
  }

  private Outcome claimMessages(Call call, List<Candidate> candidates, DequeueReply reply) {
    long deadlineMillis = root.getClockMillis() + call.getCommand().getDequeue().getVisibilityMs();
    Outcome.Builder outcome = Outcome.newBuilder();
    long previousSequence = 0;
    for (Candidate candidate : candidates) {
      TakenMessage message = candidate.message;
      // A key of this root reports the end of its lease in the same commit, so it is never asked.
      Entry claimed =
          MessageRules.claimMessage(
              message.entry(),
              candidate.grant.reply().getToken(),
              candidate.grant.localKey() == null ? deadlineMillis : 0);
      partition.replaceDelivery(message.entry(), claimed);
      reply.addDelivery(claimed, message.body(), candidate.grant);
      for (int index = 0; index < MessageRules.countMessages(claimed); index++) {
        outcome
            .addDeliveries(message.getSequence() + index - previousSequence)
            .addDeliveries(claimed.getMessage().getAttempt());
        previousSequence = message.getSequence() + index;
      }
    }
    return outcome.build();
  }

  /** Handles a candidate that is not claimed. {@code message} is null if it has been removed. */
  private void rejectCandidate(Candidate candidate, @Nullable Entry message) {
    abandonKey(candidate);
    Reply reply = candidate.grant.reply();
    Runnable returnDelivery = () -> backlog.returnDelivery(candidate.message.getSequence());
    if (message == null) {
      backlog.blocked.unlockKey(candidate.message.entry());
    } else if (candidate.isGranted()) {
      returnDelivery.run();
    } else if (reply.hasFailure() || reply.hasHandOver()) {
      // A key that has the task's completion is already handing it over.
      partition.scope.scheduleTask(RETRY_MILLIS, returnDelivery);
    } else {
      partition.replaceDelivery(message, null);
      backlog.blocked.addRefused(message);
    }
  }

  private void abandonKey(Candidate candidate) {
    keys.abandonKey(
        candidate.message.getKey(),
        partition.getTaskId(candidate.message.entry()),
        candidate.grant);
  }

  private void finishReplay(Call call, List<Candidate> candidates) {
    if (!root.getStorage().stateMemory().hasReplySpace()) {
      call.sendFailure(FailureCode.OVERLOADED, "exceeds the server's memory for replies");
      return;
    }
    DequeueReply reply = new DequeueReply(partition, keys, call);
    boolean isEmpty = true;
    for (Candidate candidate : candidates) {
      if (candidate.grant.reply().hasFailure()) {
        call.sendFailure(candidate.grant.reply().getFailure());
        return;
      }
      Entry message =
          partition.findInFlight(
              candidate.message.getSequence(), candidate.message.entry().getMessage().getAttempt());
      if (message != null && candidate.isGranted()) {
        reply.addDelivery(message, null, candidate.grant);
        isEmpty = false;
      }
    }
    // A server has repeated it. The client knows of no earlier attempt, and would take it for a
    // call without effect.
    if (isEmpty && call.getCommand().getRequest().getFirstAttempt()) {
      call.sendFailure(
          FailureCode.OUTCOME_UNKNOWN, "took messages whose visibility ended before the reply");
    } else {
      reply.sendAfterCommit();
    }
  }
}
