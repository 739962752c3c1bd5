package dev.wayline.core.key;

import static java.util.Objects.requireNonNull;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetLeaseResponse;
import dev.wayline.api.v1.ServerStatus;
import dev.wayline.api.v1.State;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.objectstore.Join;
import dev.wayline.core.proto.Blob;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Holder;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyState;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.EntryId;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.runtime.StateMachine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Runs {@link KeyRules} for the keys of one root, and acts on their changes. */
public final class KeyMachine implements StateMachine {
  private final Root root;
  private final TaskResults taskResults;
  private final Map<EntryId, WaiterQueue> waiterQueues = new HashMap<>();
  private final List<Call> endedWaits = new ArrayList<>();

  public KeyMachine(Root root, CommandSender sender) {
    this.root = root;
    this.taskResults = new TaskResults(root, sender);
    taskResults.resendAll();
  }

  @Override
  public void applyCall(Call call) {
    EntryId id = getId(call);
    Entry entry = getEntry(id, call);
    switch (call.getCommand().getOperationCase()) {
      case ACQUIRE -> acquireLease(id, entry, call);
      case RENEW, RELEASE, REVOKE, WRITE_STATE, STAGE_STATE, COMPLETE -> {
        runRules(entry, call);
        serveWaiters(id);
      }
      case GET_LEASE ->
          root.confirmReply(call, Reply.newBuilder().setLease(describeLease(entry)).build());

      case GET_STATE -> getState(entry, call);
      case ACQUIRE_TASK -> {
        if (isReserved(id)) {
          getWaiterQueue(entry).deferCall(call);
        } else {
          acquireTask(entry, call);
        }
      }
      case CHECK_TASK -> checkTask(entry, call, call.getCommand().getCheckTask());
      case ABANDON_TASK -> abandonTask(entry, call);
      case AWAIT_RELEASE -> awaitRelease(entry, call);
      default -> call.sendFailure(FailureCode.UNAVAILABLE, "is not supported by the key's owner");
    }
  }

  @Override
  public void expireEntry(Entry entry) {
    replaceEntry(entry, KeyRules.endLease(entry), null);
    serveWaiters(EntryId.of(entry));
    root.requestCommit();
  }

  // Waiters are refused last, so that none misses its turn in the commit that refuses it.
  @Override
  public void prepareCommit() {
    endedWaits.removeIf(this::tryRefuseWaiter);
  }

  /** Returns false while the key is reserved: it has no holder, so a refusal would be false. */
  private boolean tryRefuseWaiter(Call call) {
    EntryId id = getId(call);
    if (isReserved(id)) {
      return false;
    }
    WaiterQueue waiters = waiterQueues.get(id);
    if (waiters != null && waiters.suspendCall(call) && call.isLive()) {
      runRules(getEntry(id, call), call);
    }
    return true;
  }

  @Override
  public boolean isBlobGarbage(Digest keyDigest, long token, long nonce) {
    Entry entry = root.getTable().getEntry(EntryId.of(Entry.KEY_FIELD_NUMBER, keyDigest));
    KeyState key = entry == null ? KeyState.getDefaultInstance() : entry.getKey();
    boolean hasTokenEnded = token < key.getToken() || (token == key.getToken() && !key.hasLease());
    return hasTokenEnded && key.getValue().getBlob().getNonce() != nonce;
  }

  @Override
  public void addStatus(ServerStatus.Builder status) {
    waiterQueues.forEach(
        (id, waiters) -> {
          Entry entry = root.getTable().getEntry(id);
          if (entry != null && waiters.getWaiterCount() > 0) {
            status
                .addContendedLeasesBuilder()
                .setKey(entry.getKey().getName())
                .setLease(describeLease(entry));
          }
        });
  }

  private void acquireLease(EntryId id, Entry entry, Call call) {
    boolean canWait = call.getRemainingWaitMillis() > 0;
    boolean isBlocked = isReserved(id) || (canWait && entry.getKey().hasLease());
    if (!isBlocked || root.hasRecord(call)) {
      runRules(entry, call);
    } else if (!canWait && !getWaiterQueue(entry).isReservedFor(call)) {
      getWaiterQueue(entry).deferCall(call);
    } else if (getWaiterQueue(entry).tryAdd(call)) {
      root.checkFreshness(call);
      call.awaitWaitEnd(
          () -> {
            endedWaits.add(call);
            root.requestCommit();
          });
      serveWaiters(id);
    } else {
      call.sendFailure(
          FailureCode.OVERLOADED, "exceeds the limit of " + Limits.MAX_WAITER_COUNT + " waiters");
    }
  }

  private void runRules(Entry entry, Call call) {
    root.applyOnce(
        call,
        () -> {
          KeyRules.Change change =
              KeyRules.applyCommand(entry, call.getCommand(), root.getClockMillis());
          if (!Outcomes.isRefusal(change.outcome())) {
            replaceEntry(entry, change.entry(), call.getCommand());
          }
          return change.outcome();
        },
        outcome -> sendReply(getEntry(EntryId.of(entry), call), call, outcome));
  }

  private void replaceEntry(Entry previous, Entry next, @Nullable Command command) {
    root.getTable().putEntry(next);
    KeyState key = previous.getKey();
    if (key.getLease().hasTask() && !next.getKey().hasLease()) {
      taskResults.addResult(key, command);
    }
    Blob blob = key.getValue().getBlob();
    if (key.getValue().hasBlob()
        && blob.getNonce() != next.getKey().getValue().getBlob().getNonce()) {
      root.afterCommit(
          () -> root.getStorage().deleter().deleteBlob(root.getId(), key.getName(), blob));
    }
  }

  private void sendReply(Entry entry, Call call, Outcome outcome) {
    Command command = call.getCommand();
    if (Outcomes.isRefusal(outcome)) {
      confirmRefusal(
          entry, call, KeyReplies.describeRefusal(outcome.getRefusal(), call, entry.getKey()));
    } else if (command.hasAcquire()) {
      confirmWithState(entry, call, reportValidity(entry, call, outcome.getValues(0)));
    } else if (command.hasRenew()) {
      root.confirmReply(
          call, reportValidity(entry, call, KeyRules.getHolder(command).getToken()).build());
    } else {
      root.confirmReply(
          call,
          Outcomes.createNumberReply(outcome.getValuesCount() == 0 ? 0 : outcome.getValues(0)));
    }
  }

  /**
   * Rate-limits the refusals of a contended key's pollers. Otherwise the same commit's grant would
   * queue behind them, and its release behind their next calls. See journal/hot-lease.md.
   */
  private void confirmRefusal(Entry entry, Call call, Reply refusal) {
    WaiterQueue waiters = waiterQueues.get(EntryId.of(entry));
    boolean isPoll = call.getCommand().hasAcquire() && call.getCommand().getWaitMs() == 0;
    if (isPoll && waiters != null && waiters.getWaiterCount() > 0) {
      root.confirmReply(
          call,
          () -> {
            int remainingMillis =
                call.getCommand().getTimeoutMs()
                    - call.getMillisUntil(root.getLoop().getMonotonicMillis());
            long delayMillis =
                Math.clamp(remainingMillis / 2, 0, waiters.allocateRefusalDelayMillis());
            root.getLoop().schedule(delayMillis, () -> call.sendReply(refusal));
          });
    } else {
      root.confirmReply(call, refusal);
    }
  }

  private Reply.Builder reportValidity(Entry entry, Call call, long token) {
    boolean isValid =
        KeyRules.isHolder(entry.getKey(), Holder.newBuilder().setToken(token).build(), false);
    return Reply.newBuilder()
        .setToken(token)
        .setValidForMs(isValid ? root.putAndReportValidity(entry.toBuilder(), call) : 0);
  }

  private void getState(Entry entry, Call call) {
    if (!entry.getKey().hasValue()) {
      root.confirmReply(
          call,
          Outcomes.createFailureReply(
              FailureCode.NOT_FOUND, "The " + call.describeSubject() + " has no state"));
    } else {
      confirmWithState(entry, call, Reply.newBuilder());
    }
  }

  /** Adds the key's state to {@code reply}. The value is read while the commit is in flight. */
  private void confirmWithState(Entry entry, Call call, Reply.Builder reply) {
    KeyState key = entry.getKey();
    if (!key.hasValue()) {
      root.confirmReply(call, reply.build());
      return;
    }
    State.Builder state = KeyReplies.describeState(key);
    if (key.getValue().hasBlob()) {
      root.confirmReply(call, reply.setState(state).setBlob(key.getValue().getBlob()).build());
      return;
    }
    Runnable finish =
        Join.afterTwoCalls(
            () -> {
              if (reply.hasFailure()) {
                call.sendFailure(reply.getFailure());
              } else {
                call.sendReply(reply.setState(state).build());
              }
            });
    root.confirmReply(call, finish);
    root.readPayload(
        entry.getPayload(),
        data -> {
          state.setData(data);
          finish.run();
        },
        failure -> {
          // Only a holder can replace a damaged value, so that must not prevent a grant.
          if (failure.getCode() == FailureCode.DATA_CORRUPTED && !call.getCommand().hasGetState()) {
            state.setError(failure);
          } else {
            reply.setFailure(failure);
          }
          finish.run();
        });
  }

  /** Grants a free key to its first waiter, in the same commit as the release. */
  private void serveWaiters(EntryId id) {
    WaiterQueue waiters = waiterQueues.get(id);
    if (waiters == null) {
      return;
    }
    while (!requireNonNull(root.getTable().getEntry(id)).getKey().hasLease()) {
      Call call = waiters.pollCall();
      if (waiters.isReserved()) {
        return;
      }
      if (call == null) {
        waiters.notifyWatchers();
        break;
      }
      if (call.isLive()) {
        runRules(getEntry(id, call), call);
        root.expectRelease(call.getCommand().getKey());
      }
    }
    for (Call call : waiters.takeDeferredCalls()) {
      if (call.isLive()) {
        applyCall(call);
      }
    }
  }

  private boolean isReserved(EntryId id) {
    WaiterQueue waiters = waiterQueues.get(id);
    return waiters != null && waiters.isReserved();
  }

  private void acquireTask(Entry entry, Call call) {
    Command.AcquireTask request = call.getCommand().getAcquireTask();
    KeyState key = entry.getKey();
    Entry result = taskResults.findResult(key.getName(), request.getLease().getTask());
    if (result != null && result.getTaskResult().getCompleted()) {
      confirmWithResult(result, call);
    } else if (key.getLease().equals(request.getLease())) {
      confirmWithState(entry, call, reportValidity(entry, call, key.getToken()));
    } else if (!key.hasLease() || KeyRules.isSuperseded(key, request)) {
      Entry granted = KeyRules.grantLease(entry, request.getLease(), root.getClockMillis());
      confirmWithState(granted, call, reportValidity(granted, call, granted.getKey().getToken()));
    } else {
      root.confirmReply(call, Reply.getDefaultInstance());
    }
  }

  private void checkTask(Entry entry, Call call, Holder holder) {
    Entry result = taskResults.findResult(entry.getKey().getName(), holder.getTask());
    if (KeyRules.isHolder(entry.getKey(), holder, true)) {
      confirmWithState(entry, call, reportValidity(entry, call, holder.getToken()));
    } else if (result != null
        && (result.getTaskResult().getCompleted()
            || result.getTaskResult().getToken() == holder.getToken())) {
      confirmWithResult(result, call);
    } else {
      root.confirmReply(call, Reply.getDefaultInstance());
    }
  }

  private void confirmWithResult(Entry result, Call call) {
    root.confirmReply(
        call,
        () ->
            taskResults.readResult(
                result,
                handOver -> call.sendReply(Reply.newBuilder().setHandOver(handOver).build()),
                call::sendFailure));
  }

  private void abandonTask(Entry entry, Call call) {
    if (KeyRules.isHolder(entry.getKey(), call.getCommand().getAbandonTask(), true)) {
      root.getTable().putEntry(KeyRules.endLease(entry));
      serveWaiters(EntryId.of(entry));
    }
    root.confirmReply(call, Reply.getDefaultInstance());
  }

  private void awaitRelease(Entry entry, Call call) {
    if (entry.getKey().hasLease()) {
      root.checkFreshness(call);
      getWaiterQueue(entry).addWatcher(call);
    } else {
      call.sendReply(Reply.getDefaultInstance());
    }
  }

  private GetLeaseResponse describeLease(Entry entry) {
    WaiterQueue waiters = waiterQueues.get(EntryId.of(entry));
    return KeyReplies.describeLease(
        entry, root.getClockMillis(), waiters == null ? 0 : waiters.getWaiterCount());
  }

  private WaiterQueue getWaiterQueue(Entry entry) {
    return waiterQueues.computeIfAbsent(
        EntryId.of(entry),
        id ->
            new WaiterQueue(
                root, () -> serveWaiters(id), waiters -> waiterQueues.remove(id, waiters)));
  }

  private Entry getEntry(EntryId id, Call call) {
    Entry entry = root.getTable().getEntry(id);
    return entry != null
        ? entry
        : id.newEntry().setKey(KeyState.newBuilder().setName(call.getCommand().getKey())).build();
  }

  private static EntryId getId(Call call) {
    return EntryId.of(Entry.KEY_FIELD_NUMBER, Digests.hashText(call.getCommand().getKey()));
  }
}
