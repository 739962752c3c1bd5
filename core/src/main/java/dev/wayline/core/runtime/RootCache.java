package dev.wayline.core.runtime;

import static java.util.Objects.requireNonNull;

import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.ServerStatus;
import dev.wayline.core.async.Backoff;
import dev.wayline.core.async.Priority;
import dev.wayline.core.expiry.RootStalls;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import dev.wayline.core.proto.LogPosition;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one root in memory: loads it, applies calls to it, and evicts it. After a lost CAS it loads
 * the root again and applies the unanswered calls again: request records turn those that had been
 * committed into replays.
 */
final class RootCache implements Root.Writer, EvictionTimer.CachedRoot, CommitLoop.Listener {
  private static final Logger logger = LoggerFactory.getLogger(RootCache.class);
  private static final long RETIRE_TIMEOUT_MILLIS = 500;
  private static final int MAX_CONFLICT_COUNT = 6;

  private final RootId id;
  private final LoopContext context;
  private final MachineFactory machines;
  private final BiConsumer<RootCache, List<Call>> onClosed;
  private final Storage storage;
  private final Loop loop;
  private final EvictionTimer eviction;
  private final RootStalls stalls;
  private final OpenCalls openCalls = new OpenCalls();
  private final CommitLoop commits;

  private @Nullable Root root;

  /**
   * The next load inherits from it. Its account is closed, so it counts as {@code discardedBytes}.
   */
  private @Nullable Root discardedRoot;

  private long discardedBytes;
  private Phase phase = Phase.LOADING;
  private Cancellable load = Cancellable.NONE;
  private @Nullable Cancellable retirementTimer;
  private @Nullable MemoryWait memoryWait;
  private boolean isLoadingForDeadline;
  private boolean isReloadRequested;

  private long knownSequence;
  private long minSequence;
  private int failureCount;

  private enum Phase {
    AWAITING_MEMORY,
    LOADING,
    LOADED,
    CLOSED
  }

  /** Creates a cache that passes its unanswered calls to {@code onClosed} at its end. */
  RootCache(
      RootId id,
      LoopContext context,
      MachineFactory machines,
      BiConsumer<RootCache, List<Call>> onClosed) {
    this.id = id;
    this.context = context;
    this.machines = machines;
    this.onClosed = onClosed;
    this.storage = context.storage();
    this.loop = storage.loop();
    this.knownSequence = context.knownVersions().getSequence(id);
    this.eviction = new EvictionTimer(id, loop, storage.stateMemory().getLoadLimit(), this);
    this.stalls = new RootStalls(storage.stalls(), loop.getMonotonicMillis());
    this.commits = new CommitLoop(id, context, stalls, openCalls, this);
  }

  /** {@code moveMillis} is when the root changed its owner, if that was recently. */
  void start(Priority priority, OptionalLong moveMillis) {
    moveMillis.ifPresent(millis -> stalls.recordMove(millis, loop.getMonotonicMillis()));
    loadRoot(priority);
    eviction.start();
  }

  /** Loads a root that was evicted at {@code evictionMillis}, and whose deadline has come. */
  void startForDeadline(long evictionMillis) {
    isLoadingForDeadline = true;
    stalls.requireCommitAfter(evictionMillis);
    start(Priority.NORMAL, OptionalLong.empty());
  }

  void submitCall(Call call, int byteCount) {
    if (phase == Phase.AWAITING_MEMORY) {
      refuseForMemory(call);
      return;
    }
    openCalls.addCall(call, byteCount);
    commits.applyCall(call);
  }

  @Override
  public void reopenCall(Call call) {
    openCalls.reopenCall(call);
  }

  @Override
  public void rerouteCall(Call call) {
    context.rerouter().accept(call);
  }

  @Override
  public void requestReload() {
    isReloadRequested = true;
    commits.retire();
    loop.execute(this::reloadIfFinished);
  }

  /** A root that has left its log is loaded without a fence, which would end that log. */
  private void reloadIfFinished() {
    if (isReloadRequested && retirementTimer == null && !commits.isFinishing()) {
      discardRoot();
      // The holders of arriving keys could not renew, as during a change of owner.
      stalls.recordMove(loop.getMonotonicMillis(), loop.getMonotonicMillis());
      loadRoot(Priority.RENEWAL);
    }
  }

  @Override
  public List<LogPosition> listLogPositions() {
    return commits.listLogPositions();
  }

  RootId getId() {
    return id;
  }

  boolean isClosed() {
    return phase == Phase.CLOSED;
  }

  OpenCalls getOpenCalls() {
    return openCalls;
  }

  /** Returns whether the next version would exceed {@code maxBytes}, or merges are behind. */
  boolean isFull(long maxBytes) {
    return commits.getWritingBytes() + openCalls.getUncommittedBytes() > maxBytes
        || (root != null && root.getCompactor().isBehind());
  }

  /**
   * Returns whether a flush is in progress, and the rows that await one exceed {@code maxBytes}.
   */
  boolean isFlushingMoreThan(long maxBytes) {
    return root != null
        && root.getCompactor().isFlushing()
        && root.getTable().estimateUnflushedMemoryBytes() > maxBytes;
  }

  void onOwnersChanged(Predicate<RootId> hasMoved) {
    Root current = root;
    if (current != null) {
      current.getScope().runTask(() -> current.getMachine().onOwnersChanged(hasMoved));
    }
  }

  void addStatus(ServerStatus.Builder status) {
    if (root != null) {
      StateMachine machine = root.getMachine();
      root.getScope().runTask(() -> machine.addStatus(status));
    }
  }

  @Override
  public void requestCommit() {
    commits.requestCommit();
  }

  @Override
  public void onCompacted() {
    Root current = requireNonNull(root);
    current.afterCommit(
        () -> {
          if (eviction.isIdle()) {
            current.getCompactor().onIdle();
          }
        });
  }

  void evictIfUnused() {
    eviction.evictEarly();
  }

  @Override
  public void reclaimSpace() {
    if (root != null && commits.isIdle()) {
      root.getScope().runTask(root::reclaimSpace);
    }
  }

  @Override
  public boolean isLoaded() {
    return root != null;
  }

  @Override
  public boolean isUnused() {
    return root != null && root.isUnused();
  }

  @Override
  public boolean tryEvict() {
    Root newestRoot = root != null ? root : discardedRoot;
    long nowMillis = loop.getMonotonicMillis();
    long deadlineMillis = newestRoot == null ? Long.MAX_VALUE : newestRoot.getNextDeadlineMillis();
    boolean isEvictable =
        (commits.isIdle() || phase == Phase.LOADING)
            && openCalls.isEmpty()
            && !isLoadingForDeadline
            && !stalls.mayDelayDeadline(deadlineMillis, nowMillis)
            && (newestRoot == null || newestRoot.isEvictable());
    if (isEvictable) {
      stalls.recordEviction(nowMillis);
      if (deadlineMillis != Long.MAX_VALUE) {
        context.evictedDeadlines().scheduleReload(id, deadlineMillis);
      }
      close();
    }
    return isEvictable;
  }

  @Override
  public void yieldMemory() {
    awaitMemory(requireNonNull(root).getMemory().getBytes());
  }

  @Override
  public void awaitMemory(long neededBytes) {
    storage.counters().incrementCounter(Counter.DEFERRED_ROOTS);
    discardRoot();
    dropDiscardedRoot();
    if (id.isSingleKey()) {
      // Other keys leave memory as soon as their calls have ended.
      reloadAfterBackoff();
      return;
    }
    phase = Phase.AWAITING_MEMORY;
    openCalls.copyCalls().forEach(RootCache::refuseForMemory);
    stalls.recordLoadStart(loop.getMonotonicMillis());
    if (memoryWait == null) {
      memoryWait =
          new MemoryWait(
              loop, storage.stateMemory().getLoadLimit(), () -> loadRoot(Priority.URGENT));
    }
    memoryWait.awaitTurn(neededBytes);
  }

  private void endMemoryWait() {
    if (memoryWait != null) {
      memoryWait.cancel();
      memoryWait = null;
    }
  }

  private static void refuseForMemory(Call call) {
    call.sendFailure(
        FailureCode.OVERLOADED, "needs a root that does not fit in its owner's memory now");
  }

  /**
   * Gives the root up. A write in flight may finish first, so that its calls get true replies, and
   * the root may leave its log, so that the next owner need not fence that.
   */
  void retireRoot() {
    eviction.cancel();
    commits.retire();
    if (commits.isFinishing()) {
      retirementTimer = loop.schedule(RETIRE_TIMEOUT_MILLIS, this::close);
    } else {
      close();
    }
  }

  private void loadRoot(Priority priority) {
    phase = Phase.LOADING;
    RootLoader loader =
        new RootLoader(
            id,
            storage,
            context.logs().getServerLogs(),
            machines,
            version -> new Root(id, context, this, stalls, version),
            stalls::recordFailedRequest,
            this::onLoaded,
            this::onLoadFailure);
    load = loader;
    stalls.recordLoadStart(loop.getMonotonicMillis());
    loader.start(
        context.knownVersions().getCommittedSequence(id), knownSequence, minSequence, priority);
  }

  private void onLoaded(Root loaded, RootLoader.StoredVersion stored) {
    root = loaded;
    load = Cancellable.NONE;
    isLoadingForDeadline = false;
    recordSequence(stored.sequence());
    loaded.start(discardedRoot, machines::createMachine);
    // An exception in a nested task has discarded the root.
    if (loaded.getScope().isClosed()) {
      return;
    }
    dropDiscardedRoot();
    // Only the state machines know the memory that batches of deliveries reserve.
    if (!storage.hasMemoryFor(id, 0)) {
      yieldMemory();
      return;
    }
    endMemoryWait();
    boolean hasDeadlines = !loaded.getTable().getExpiries().isEmpty();
    stalls.recordLoad(hasDeadlines, loop.getMonotonicMillis());
    phase = Phase.LOADED;
    commits.start(loaded, stored.precondition());
    openCalls.copyCalls().forEach(loaded::applyCall);
  }

  private void recordSequence(long sequence) {
    knownSequence = sequence;
    context.knownVersions().recordSequence(id, sequence);
  }

  /**
   * Discards tentative state that may be inconsistent. The calls fail, since one may be the cause.
   */
  @Override
  public void recoverFromException(RuntimeException exception) {
    logger.error("The root {} is loaded again after an exception", id, exception);
    discardRoot();
    openCalls.failCalls(FailureCode.UNAVAILABLE, "met an internal error");
    reloadAfterBackoff();
  }

  private void onLoadFailure(Failure failure) {
    if (failure.getCode() == FailureCode.DATA_CORRUPTED) {
      openCalls.copyCalls().forEach(call -> call.sendFailure(failure));
      close();
    } else {
      reloadAfterBackoff();
    }
  }

  private void reloadAfterBackoff() {
    isLoadingForDeadline = false;
    phase = Phase.LOADING;
    load = Backoff.scheduleRetry(loop, failureCount++, this::reloadRoot);
  }

  private void reloadRoot() {
    loadRoot(OpenCalls.getHighestPriority(openCalls.copyCalls()));
  }

  @Override
  public void onStored(long sequence) {
    knownSequence = sequence;
    failureCount = 0;
    context.knownVersions().recordCommit(id, sequence);
  }

  @Override
  public void onCallsConfirmed() {
    eviction.recordReply();
  }

  @Override
  public void onWriteEnded() {
    reloadIfFinished();
    if (retirementTimer != null && phase != Phase.CLOSED && !commits.isFinishing()) {
      close();
    }
  }

  @Override
  public void onLost() {
    storage.counters().incrementCounter(Counter.CAS_CONFLICTS);
    minSequence = knownSequence + 1;
    discardRoot();
    if (failureCount >= MAX_CONFLICT_COUNT) {
      // The other writer is unreachable from here, but clients may be able to reach it.
      openCalls.failCalls(FailureCode.UNAVAILABLE, "conflicts with the writes of another server");
    }
    reloadAfterBackoff();
  }

  @Override
  public void onRefused(String reason) {
    discardRoot();
    openCalls.failCalls(FailureCode.UNAVAILABLE, "was refused by the store: " + reason);
    reloadAfterBackoff();
  }

  private void discardRoot() {
    load.cancel();
    commits.stop();
    if (isReloadRequested && retirementTimer == null) {
      commits.cancelRetirement();
    }
    isReloadRequested = false;
    if (root != null) {
      dropDiscardedRoot();
      discardedBytes = phase == Phase.CLOSED ? 0 : root.getMemory().getBytes();
      if (discardedBytes != 0) {
        storage.stateMemory().addBytes(discardedBytes);
      }
      root.close();
      if (id.mayHavePartitions()) {
        // The present task may still use the rows.
        loop.execute(root.getTable()::releaseRowsWithoutDeadlines);
      }
      discardedRoot = root;
      root = null;
    }
    openCalls.copyCalls().forEach(call -> call.markReturned(true));
  }

  private void dropDiscardedRoot() {
    discardedRoot = null;
    if (discardedBytes != 0) {
      storage.stateMemory().addBytes(-discardedBytes);
      discardedBytes = 0;
    }
  }

  private void close() {
    phase = Phase.CLOSED;
    eviction.cancel();
    if (retirementTimer != null) {
      retirementTimer.cancel();
    }
    endMemoryWait();
    discardRoot();
    dropDiscardedRoot();
    onClosed.accept(this, openCalls.copyCalls());
  }
}
