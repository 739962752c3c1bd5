package dev.wayline.core.key;

import static java.util.Objects.requireNonNull;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetLeaseResponse;
import dev.wayline.api.v1.ServerStatus;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyState;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.PartitionRef;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.TaskResult;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.table.RowKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs {@link KeyRules} for the keys of one root, and gives each free key to its next waiter. */
public final class KeyMachine {
  /** How long after its first commit a shard expects the calls that waited during a move. */
  private static final long MOVED_CALL_TIMEOUT_MILLIS = 500;

  private final RootView root;
  private final Effects effects;
  private final KeyWriter writer;
  private final TaskLeaseListener taskLeases;
  private final Map<RowKey, WaiterQueue> waiterQueues = new HashMap<>(0);
  private final RefusalPacer refusals = new RefusalPacer();
  private final List<EndedWait> endedWaits = new ArrayList<>(0);

  /** Created by the first read, which most keys' own roots never get. */
  private @Nullable StateReader reader;

  /** Created by the first visit of an expiry pass. */
  private @Nullable ExpiryMarks marks;

  /** Created by the first call of a holder. */
  private @Nullable IdleTimeGuard idleTimeGuard;

  private boolean mayLackWaiters;

  /** Is told about the leases of tasks. */
  public interface TaskLeaseListener {
    /** {@code call} ended the lease that {@code key} had; null stands for its expiry. */
    void onLeaseEnded(RowKey rowKey, KeyState key, @Nullable CallView call);

    /** Someone other than its holder is interested in a key. */
    void onKeyRequested(KeyRow key);

    /** Returns whether the key has a result that its task's partition has not confirmed. */
    boolean hasTaskResult(RowKey rowKey);

    /** Returns such a result of the lease with {@code token}, unless it is a completion. */
    @Nullable TaskResult findUnfinishedResult(RowKey rowKey, long token);
  }

  private record EndedWait(RowKey rowKey, CallView call) {}

  public KeyMachine(RootView root, KeyWriter writer, TaskLeaseListener taskLeases) {
    this.root = root;
    this.effects = root.getEffects();
    this.writer = writer;
    this.taskLeases = taskLeases;
  }

  public void applyCall(KeyRow key, CallView call) {
    if (tryDeferRead(key, call)) {
      return;
    }
    switch (call.getCommand().getOperationCase()) {
      case ACQUIRE -> acquireLease(key, call);
      case GET_LEASE -> {
        taskLeases.onKeyRequested(key);
        effects.confirmReply(call, Reply.newBuilder().setLease(describeLease(key)).build());
      }
      case GET_STATE -> {
        if (call.getCommand().getGetState().hasVersion()) {
          loadHistory(key, call, getReader()::readState);
        } else {
          getReader().readState(key, call);
        }
      }
      case LIST_STATE_VERSIONS -> loadHistory(key, call, getReader()::listVersions);
      case DESCRIBE_KEY -> effects.sendStaleReply(call, KeyReplies.describeKey(key.getState()));
      case GET_KEY_NAME -> KeyReplies.sendName(root, key, call);
      case EXPIRE_KEY ->
          new KeyRemover(
                  root, writer, getMarks(), this::hasUnconfirmedResult, this::onVersionChanged)
              .expireKey(key.getRowKey(), call);
      case WRITE_STATE, COMPLETE -> loadHistory(key, call, this::applyAsHolder);
      case STAGE_STATE -> stageValue(key, call);
      default -> applyAsHolder(key, call);
    }
  }

  /**
   * Grants no key to a waiter for a short time. A move of keys discards the queues of both shards,
   * and the waiters' calls return in any order.
   */
  public void awaitMovedWaiters() {
    mayLackWaiters = true;
    Runnable resumeGrants =
        () -> {
          mayLackWaiters = false;
          List.copyOf(waiterQueues.values()).forEach(WaiterQueue::reviewReservation);
        };
    effects.afterCommit(() -> effects.scheduleTask(MOVED_CALL_TIMEOUT_MILLIS, resumeGrants));
  }

  public boolean hasBackgroundWork() {
    return (marks != null && !marks.isEmpty()) || writer.hasPendingTrim(root);
  }

  public void expireLease(KeyRow key) {
    replaceEntry(key, KeyRules.endLease(key.getEntry()), null);
    serveWaiters(key);
    effects.requestCommit();
  }

  /** Ends a task's lease that no consumer was given, and so leaves no result. */
  public void cancelLease(KeyRow key) {
    writer.putEntry(key, KeyRules.endLease(key.getEntry()), null);
    serveWaiters(key);
    effects.requestCommit();
  }

  /** Returns whether a task of {@code partition} may take the free key, and if so uses its turn. */
  public boolean tryTakeTurn(KeyRow key, PartitionRef partition) {
    WaiterQueue waiters = findWaiters(key.getRowKey());
    return waiters == null || waiters.tryTakeTurn(partition);
  }

  /** Answers {@code call} when it is its partition's turn on the key. That is only a hint. */
  public void awaitTurn(KeyRow key, CallView call) {
    if (key.getState().hasLease() || isReserved(key.getRowKey())) {
      effects.checkFreshness(call);
      getOrCreateWaiters(key).addWatcher(call);
    } else {
      effects.sendReply(call, Reply.getDefaultInstance());
    }
  }

  // Waiters are refused last, so that none misses its turn in the commit that refuses it.
  public void prepareCommit() {
    endedWaits.removeIf(this::tryRefuseWaiter);
  }

  public void addStatus(ServerStatus.Builder status) {
    waiterQueues.forEach(
        (rowKey, waiters) -> {
          KeyRow key = KeyRow.findResident(root, rowKey);
          if (key != null && waiters.getWaiterCount() > 0) {
            status
                .addContendedLeasesBuilder()
                .setKey(key.getState().getName())
                .setLease(describeLease(key));
          }
        });
  }

  /** Returns false while the key is reserved: it has no holder, so a refusal would be false. */
  private boolean tryRefuseWaiter(EndedWait wait) {
    WaiterQueue waiters = findWaiters(wait.rowKey);
    if (waiters == null || !waiters.isWaiting(wait.call)) {
      return true;
    }
    KeyRow key = KeyRow.findResident(root, wait.rowKey);
    if (key == null || !key.getState().hasLease()) {
      return false;
    }
    waiters.suspendCall(wait.call);
    runRules(key, wait.call);
    return true;
  }

  private void loadHistory(KeyRow key, CallView call, BiConsumer<KeyRow, CallView> next) {
    if (key.getState().hasHistoryLimit()) {
      KeyRow.loadWithHistory(
          root,
          key.getRowKey(),
          key.getState().getName(),
          row -> next.accept(row, call),
          effects.createFailureHandler(call));
    } else {
      next.accept(key, call);
    }
  }

  private void stageValue(KeyRow key, CallView call) {
    Command command = call.getCommand();
    if (!command.getNewState().getData().isEmpty()
        && KeyRules.isHolder(key.getState(), command.getStageState(), false)
        && !root.getStateMemory().hasStagingSpace(key.getState().getLease())
        && root.getDeduplicator().isNew(call)) {
      root.getCounters().incrementCounter(Counter.MEMORY_REFUSALS);
      effects.sendFailure(
          call, FailureCode.OVERLOADED, "exceeds the server's memory for staged values");
    } else {
      applyAsHolder(key, call);
    }
  }

  private void applyAsHolder(KeyRow key, CallView call) {
    runRules(key, call);
    serveWaiters(key);
  }

  private boolean tryDeferRead(KeyRow key, CallView call) {
    Command command = call.getCommand();
    if (marks == null
        || !(command.hasGetState() || command.hasListStateVersions() || command.hasGetLease())) {
      return false;
    }
    RowKey rowKey = key.getRowKey();
    Consumer<KeyRow> read =
        row -> {
          if (call.isLive()) {
            applyCall(row, call);
          }
        };
    return marks.tryDeferRead(
        key,
        call,
        () ->
            KeyRow.loadRow(
                root, rowKey, command.getKey(), read, effects.createFailureHandler(call)));
  }

  private ExpiryMarks getMarks() {
    if (marks == null) {
      marks = new ExpiryMarks(root);
    }
    return marks;
  }

  private IdleTimeGuard getIdleTimeGuard() {
    if (idleTimeGuard == null) {
      idleTimeGuard = new IdleTimeGuard(writer);
    }
    return idleTimeGuard;
  }

  private boolean hasUnconfirmedResult(RowKey rowKey) {
    return taskLeases.hasTaskResult(rowKey)
        || (idleTimeGuard != null && idleTimeGuard.isUnconfirmed(rowKey));
  }

  private StateReader getReader() {
    if (reader == null) {
      reader = new StateReader(root, writer);
    }
    return reader;
  }

  private void onVersionChanged(KeyRow key) {
    if (reader != null) {
      reader.onVersionChanged(key);
    }
  }

  private void acquireLease(KeyRow key, CallView call) {
    taskLeases.onKeyRequested(key);
    RowKey rowKey = key.getRowKey();
    // A wait that has ended during a move still needs its position, for the waiter's next call.
    boolean canWait =
        call.getRemainingWaitMillis() > 0 || (mayLackWaiters && call.getCommand().getWaitMs() > 0);
    boolean isBlocked =
        isReserved(rowKey) || (canWait && (key.getState().hasLease() || mayLackWaiters));
    if (!isBlocked || !root.getDeduplicator().isNew(call)) {
      runRules(key, call);
    } else if (!canWait && !getOrCreateWaiters(key).isReservedFor(call)) {
      getOrCreateWaiters(key).deferCall(call);
    } else if (getOrCreateWaiters(key).tryAdd(call)) {
      effects.checkFreshness(call);
      effects.awaitWaitEnd(
          call,
          () -> {
            endedWaits.add(new EndedWait(rowKey, call));
            effects.requestCommit();
          });
      serveWaiters(key);
    } else {
      effects.sendFailure(
          call,
          FailureCode.OVERLOADED,
          "exceeds the limit of " + Limits.MAX_WAITER_COUNT + " waiters");
    }
  }

  private void runRules(KeyRow key, CallView call) {
    Command command = call.getCommand();

    Outcome outcome =
        root.getDeduplicator()
            .applyOnce(
                call,
                KeyRules.isNewerThanWrites(key.getState(), command.getRequest()),
                () -> {
                  KeyRules.Change change =
                      KeyRules.applyCommand(
                          key.getEntry(),
                          command,
                          root.getClockMillis(),
                          root.getNumberFloor(),
                          root.getTimeFloor());
                  if (!Outcomes.isRefusal(change.outcome())) {
                    Entry next = recordIfProgress(change.entry(), key, command);
                    replaceEntry(key, recordIfDeletion(next, command), call);
                  }
                  return change.outcome();
                });
    if (outcome == null) {
      return;
    }
    if (!Outcomes.isRefusal(outcome) && (command.hasAcquire() || command.hasWriteState())) {
      writer.indexName(key, call);
    }
    if (Outcomes.isRefusal(outcome)) {
      confirmRefusal(
          key, call, KeyReplies.describeRefusal(outcome.getRefusal(), call, key.getState()));
    } else if (command.hasAcquire()) {
      KeyReplies.confirmWithState(
          root, key, call, KeyReplies.reportValidity(key, call, outcome.getToken()));
    } else if (command.hasRenew()) {
      long token = KeyRules.getHolder(command).getToken();
      boolean isCancelled =
          key.getState().getLease().getIsCancelled() && key.getState().getToken() == token;
      effects.confirmReply(
          call, KeyReplies.reportValidity(key, call, token).setIsCancelled(isCancelled).build());
    } else {
      getIdleTimeGuard().confirmReply(key, call, createReply(key, command, outcome));
    }
  }

  private Entry recordIfProgress(Entry next, KeyRow key, Command command) {
    return command.hasWriteState() && root.getFeatureLevel().isActive(FeatureLevel.RELEASE_0_5)
        ? KeyRules.recordProgress(next, key.getState().getLease())
        : next;
  }

  /** Lets a later creation under the same lease be judged after the records have expired. */
  private Entry recordIfDeletion(Entry entry, Command command) {
    boolean isDeletion = command.hasWriteState() && !command.hasNewState();
    if (!isDeletion || !entry.getKey().hasLease()) {
      return entry;
    }
    // The deletion's own record does not exist yet.
    long maxRequestTimeMillis =
        Math.max(
            root.getDeduplicator().getMaxRequestTimeMillis(), command.getRequest().getTimeMs());
    return KeyRules.recordDeletion(entry, maxRequestTimeMillis);
  }

  /** The frontend of a release without a receipt does not know the task that it must hand over. */
  private Reply createReply(KeyRow key, Command command, Outcome outcome) {
    Reply reply = Outcomes.createReply(outcome);
    boolean endsLease = command.hasRelease() || command.getWriteState().getRelease();
    TaskResult result =
        endsLease && !KeyRules.getHolder(command).hasTask()
            ? taskLeases.findUnfinishedResult(
                key.getRowKey(), KeyRules.getHolder(command).getToken())
            : null;
    return result == null
        ? reply
        : reply.toBuilder()
            .setApplyTaskResult(Command.ApplyTaskResult.newBuilder().setResult(result))
            .build();
  }

  private void replaceEntry(KeyRow key, Entry next, @Nullable CallView call) {
    KeyState previous = key.getState();
    writer.putEntry(key, next, call == null ? null : call.getCommand());
    WaiterQueue waiters = findWaiters(key.getRowKey());
    if (waiters != null && previous.hasLease()) {
      waiters.onLeaseChanged(previous.getLease());
    }
    if (previous.getLease().hasTask() && !next.getKey().hasLease()) {
      taskLeases.onLeaseEnded(key.getRowKey(), previous, call);
    }
    if (next.getKey().getVersion() != previous.getVersion()) {
      onVersionChanged(key);
    }
  }

  /**
   * Rate-limits the refusals of a contended key's pollers. Otherwise the same commit's grant would
   * queue behind them, and its release behind their next calls. See
   * journal/measurements/hot-lease.md. Without waiters, the limit only bounds the growth of the
   * request records.
   */
  private void confirmRefusal(KeyRow key, CallView call, Reply refusal) {
    WaiterQueue waiters = findWaiters(key.getRowKey());
    boolean isPoll = call.getCommand().hasAcquire() && call.getCommand().getWaitMs() == 0;
    boolean hasWaiters = waiters != null && waiters.getWaiterCount() > 0;
    if (isPoll) {
      effects.confirmReply(
          call,
          () -> {
            int remainingMillis =
                call.getCommand().getTimeoutMs() - call.getMillisUntil(root.getMonotonicMillis());
            long delayMillis =
                Math.clamp(
                    remainingMillis / 2,
                    0,
                    hasWaiters
                        ? requireNonNull(waiters)
                            .refusals
                            .allocateDelayMillis(root.getClockMillis())
                        : refusals.allocateDelayAfterBurst(root.getClockMillis()));
            effects.sendReplyLater(call, refusal, delayMillis);
          });
    } else {
      effects.confirmReply(call, refusal);
    }
  }

  /** Grants a free key to its first waiter, in the same commit as the release. */
  private void serveWaiters(KeyRow key) {
    WaiterQueue waiters = findWaiters(key.getRowKey());
    if (waiters == null) {
      return;
    }
    while (!key.getState().hasLease()) {
      CallView call = waiters.pollCall(mayLackWaiters);
      if (waiters.isReserved()) {
        waiters.announceReservation();
        return;
      }
      if (call == null) {
        break;
      }
      runRules(key, call);
      effects.expectRelease(call.getCommand().getKey());
      waiters.onGranted(key.getState().getLease());
    }
    waiters.takeDeferredCalls().forEach(call -> runRules(key, call));
    waiters.announceHolder();
    waiters.closeIfEmpty();
  }

  private boolean isReserved(RowKey rowKey) {
    WaiterQueue waiters = findWaiters(rowKey);
    return waiters != null && waiters.isReserved();
  }

  private GetLeaseResponse describeLease(KeyRow key) {
    WaiterQueue waiters = findWaiters(key.getRowKey());
    return KeyReplies.describeLease(
        key.getEntry(), root.getClockMillis(), waiters == null ? 0 : waiters.getWaiterCount());
  }

  private @Nullable WaiterQueue findWaiters(RowKey rowKey) {
    return waiterQueues.isEmpty() ? null : waiterQueues.get(rowKey);
  }

  private WaiterQueue getOrCreateWaiters(KeyRow key) {
    String name = key.getState().getName();
    return waiterQueues.computeIfAbsent(
        key.getRowKey(),
        rowKey ->
            new WaiterQueue(
                root,
                () -> loadAndServe(rowKey, name),
                waiters -> waiterQueues.remove(rowKey, waiters)));
  }

  private void loadAndServe(RowKey rowKey, String name) {
    KeyRow.loadRow(
        root,
        rowKey,
        name,
        this::serveWaiters,
        _ -> effects.scheduleTask(1000, () -> loadAndServe(rowKey, name)));
  }
}
