package dev.wayline.core.task;

import static java.util.Objects.requireNonNull;

import dev.wayline.api.v1.ServerStatus;
import dev.wayline.core.key.KeyMachine;
import dev.wayline.core.key.KeyReplies;
import dev.wayline.core.key.KeyRow;
import dev.wayline.core.key.KeyRules;
import dev.wayline.core.key.KeyWriter;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Holder;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyState;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.TaskResult;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.task.TaskRules.KeyAnswer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The keys of one root: their clients' commands, and their side of the task protocol. */
public final class TaskKeys implements KeyMachine.TaskLeaseListener {
  private static final long PROBE_COMMIT_DELAY_MILLIS = 3_000;

  /** Counts from the first probe that no probe commit has followed. */
  private static final long MAX_PROBE_COMMIT_DELAY_MILLIS = 30_000;

  private final RootView root;
  private final Effects effects;
  private final KeyMachine keys;
  private final KeyWriter writer;
  private final TaskResults results;
  private final ClaimVerifier verifier;
  private @Nullable Cancellable probeCommit;
  private long probeCommitDeadlineMillis;

  /** {@code trySendInCommit} returns whether a result's partition gets it in the key's commit. */
  public TaskKeys(
      RootView root, KeyWriter writer, Predicate<Command.ApplyTaskResult> trySendInCommit) {

    this.root = root;
    this.effects = root.getEffects();
    this.writer = writer;
    keys = new KeyMachine(root, writer, this);
    results = new TaskResults(root, trySendInCommit);
    verifier = new ClaimVerifier(root, this::cancelLease);
    results.resendAll();
  }

  public void applyCall(CallView call) {
    String name = call.getCommand().getKey();

    KeyRow.loadRow(
        root,
        KeyRow.toRowKey(root, name),
        name,
        key -> applyCall(key, call),
        effects.createFailureHandler(call));
  }

  private void applyCall(KeyRow key, CallView call) {
    if (!call.isLive()) {
      return;
    }
    Command command = call.getCommand();
    switch (command.getOperationCase()) {
      case ACQUIRE_TASK -> {
        Entry result =
            results.findResult(key.getRowKey(), command.getAcquireTask().getLease().getTask());
        confirmAnswer(
            key, call, acquireKey(key, result.getTaskResult(), command.getAcquireTask()), result);
      }
      case CHECK_TASK -> checkTask(key, call, command.getCheckTask());
      case PROBE_TASK -> checkTask(key, call, command.getProbeTask());
      case ABANDON_TASK -> {
        if (KeyRules.isHolder(key.getState(), command.getAbandonTask(), true)) {
          cancelLease(key);
        }
        effects.confirmReply(call, Reply.getDefaultInstance());
      }
      case ASSIGN_TASK -> {
        Command.AssignTask assign = command.getAssignTask();
        if (KeyRules.isHolder(key.getState(), assign.getHolder(), true)) {
          key.putEntry(TaskRules.assignOwner(key.getEntry(), assign.getOwner()));
        }
        effects.sendReply(call, Reply.getDefaultInstance());
      }
      case CANCEL_TASK -> {
        if (KeyRules.isHolder(key.getState(), command.getCancelTask(), true)) {
          key.putEntry(TaskRules.markCancelled(key.getEntry()));
        }
        effects.confirmReply(call, Reply.getDefaultInstance());
      }
      case REVOKE -> revokeLease(key, call);
      case AWAIT_RELEASE -> {
        onKeyRequested(key);
        if (key.getState().getLease().hasTask() && call.getCommand().getWaitMs() == 0) {
          // The verification reveals a stale lease. A commit for each check would keep a second
          // owner of this root from ending an unclaimed one.
          effects.checkFreshness(call);
          effects.sendReply(call, Outcomes.KEY_HELD);
        } else {
          keys.awaitTurn(key, call);
        }
      }
      default -> keys.applyCall(key, call);
    }
  }

  public void expireRow(RowKey rowKey) {
    keys.expireLease(requireNonNull(KeyRow.findResident(root, rowKey)));
  }

  /** See {@link KeyMachine#awaitMovedWaiters}. */
  public void awaitMovedWaiters() {
    keys.awaitMovedWaiters();
  }

  public void prepareCommit() {
    keys.prepareCommit();
  }

  public void onOwnersChanged(Predicate<RootId> hasMoved) {
    verifier.verifyLeases(hasMoved);
  }

  public boolean hasBackgroundWork() {
    return !results.isEmpty() || keys.hasBackgroundWork() || probeCommit != null;
  }

  /** A stale copy hides a result, which nothing else may load until the lease's deadline. */
  private void scheduleProbeCommit() {
    long nowMillis = root.getMonotonicMillis();
    if (probeCommit == null) {
      probeCommitDeadlineMillis = nowMillis + MAX_PROBE_COMMIT_DELAY_MILLIS;
    } else {
      // Frequent probes show a second owner that membership may not know yet.
      probeCommit.cancel();
    }
    probeCommit =
        effects.scheduleTask(
            Math.clamp(probeCommitDeadlineMillis - nowMillis, 0, PROBE_COMMIT_DELAY_MILLIS),
            this::runProbeCommit);
  }

  private void runProbeCommit() {
    probeCommit = null;
    effects.requestCommit();
  }

  public void addStatus(ServerStatus.Builder status) {
    keys.addStatus(status);
  }

  @Override
  public void onLeaseEnded(RowKey rowKey, KeyState key, @Nullable CallView call) {
    verifier.forgetLease(rowKey);
    results.addResult(rowKey, key, call);
  }

  @Override
  public void onKeyRequested(KeyRow key) {
    verifier.verifyLease(key.getRowKey(), key.getState());
  }

  @Override
  public boolean hasTaskResult(RowKey rowKey) {
    return !results.listResults(rowKey).isEmpty();
  }

  @Override
  public @Nullable TaskResult findUnfinishedResult(RowKey rowKey, long token) {
    return results.listResults(rowKey).stream()
        .filter(result -> result.getToken() == token && !result.getCompleted())
        .findAny()
        .orElse(null);
  }

  KeyAnswer acquireKey(KeyRow key, TaskResult result, Command.AcquireTask request) {
    KeyAnswer answer = TaskRules.answerAcquire(key.getState(), result, request);
    if (answer == KeyAnswer.GRANT) {
      if (!keys.tryTakeTurn(key, request.getLease().getTask().getPartition())) {
        return KeyAnswer.NONE;
      }
      key.putEntry(
          KeyRules.grantLease(
              key.getEntry(),
              request.getLease(),
              root.getClockMillis() + request.getPrefetchMs(),
              root.getNumberFloor(),
              root.getTimeFloor()));
    }
    return answer;
  }

  /** Only a reservation keeps a task from a free key. */
  static Reply describeRefusal(KeyRow key) {
    return Reply.newBuilder().setIsReserved(!key.getState().hasLease()).build();
  }

  void cancelLease(KeyRow key) {
    verifier.forgetLease(key.getRowKey());
    keys.cancelLease(key);
  }

  /** The partition of a task first gives up a prefetched lease, or it would deliver it as valid. */
  private void revokeLease(KeyRow key, CallView call) {
    KeyState state = key.getState();
    if (!KeyRules.isHolder(state, call.getCommand().getRevoke(), false)
        || !state.getLease().hasTask()) {
      keys.applyCall(key, call);
      return;
    }
    verifier.queryClaim(
        state,
        reply -> {
          if (reply.hasFailure()) {
            effects.sendFailure(call, reply.getFailure());
          } else {
            KeyRow.loadRow(
                root,
                key.getRowKey(),
                state.getName(),
                row -> keys.applyCall(row, call),
                effects.createFailureHandler(call));
          }
        });
  }

  private void checkTask(KeyRow key, CallView call, Holder holder) {
    Entry result = results.findResult(key.getRowKey(), holder.getTask());
    KeyAnswer answer = TaskRules.answerCheck(key.getState(), result.getTaskResult(), holder);
    if (call.getCommand().getRenewsIfDue() && KeyRules.isHolder(key.getState(), holder, false)) {
      int ttlMillis = key.getState().getLease().getTtlMs();
      key.putEntry(KeyRules.renewIfDue(key.getEntry(), ttlMillis, root.getClockMillis()));
    }
    if (answer == KeyAnswer.LEASE && call.getCommand().hasProbeTask() && root.isConfirmed()) {
      int remainingMillis =
          (int) Math.max(0, key.getEntry().getDeadlineMs() - root.getClockMillis());
      scheduleProbeCommit();
      effects.sendReply(
          call,
          Reply.newBuilder().setToken(holder.getToken()).setValidForMs(remainingMillis).build());
    } else {
      confirmAnswer(key, call, answer, result);
    }
  }

  private void confirmAnswer(KeyRow key, CallView call, KeyAnswer answer, Entry result) {
    switch (answer) {
      case GRANT, LEASE -> confirmLease(key, call);
      case RESULT -> results.confirmWithResult(result, call);
      case NONE ->
          effects.confirmReply(
              call,
              call.getCommand().hasAcquireTask()
                  ? describeRefusal(key)
                  : Reply.getDefaultInstance());
    }
  }

  private void confirmLease(KeyRow key, CallView call) {
    Command command = call.getCommand();
    if (command.hasAcquireTask() && !command.getAcquireTask().getHasNameLog()) {
      writer.indexName(key, call);
    }
    Reply.Builder reply = KeyReplies.reportValidity(key, call, key.getState().getToken());
    KeyReplies.confirmWithState(root, key, call, reply.setIsUnindexed(KeyWriter.isUnindexed(key)));
  }
}
