package dev.wayline.core.runtime;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.ServerStatus;
import dev.wayline.core.async.Backoff;
import dev.wayline.core.async.Priority;
import dev.wayline.core.clock.RootConflicts;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.IfMatch;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.proto.RootRef;
import dev.wayline.core.runtime.RootWriter.Committed;
import dev.wayline.core.runtime.RootWriter.Lost;
import dev.wayline.core.runtime.RootWriter.Predicted;
import dev.wayline.core.runtime.RootWriter.Refused;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The commit loop of one root object. Calls are applied to the cached {@link Root} as they arrive;
 * one CAS is in flight, and whatever arrives meanwhile shares the next. After a lost CAS it loads
 * the root again and applies the unanswered calls again: request records turn those that had been
 * committed into replays.
 */
final class Committer implements Root.Writer, EvictionTimer.CachedRoot {
  private static final Logger logger = LoggerFactory.getLogger(Committer.class);
  private static final long RETIRE_TIMEOUT_MILLIS = 500;
  private static final int MAX_CONFLICT_COUNT = 6;

  /** Limits the backoff before a deadline to a small part of the other owner's write pause. */
  private static final int MAX_URGENT_DOUBLING_COUNT = 3;

  /** A root with more inline rows is flushed before it is committed, so that it stays readable. */
  private static final int MAX_INLINE_BYTES = 64 << 20;

  private final RootId id;
  private final LoopContext context;
  private final MachineFactory machines;
  private final BiConsumer<Committer, List<Call>> onClosed;
  private final Storage storage;
  private final Loop loop;
  private final EvictionTimer eviction;
  private final RootStalls stalls;
  private final WritePauses pauses;
  private final BlockedCalls blockedCalls;

  /** The calls without a confirmed reply, in order of arrival. */
  private final Set<Call> openCalls = new LinkedHashSet<>(4);

  /**
   * The waiters of the version being written, after those of versions whose tags were only
   * predicted.
   */
  private final List<CommitWaiters> unconfirmedWaiters = new ArrayList<>();

  private @Nullable Root root;
  private @Nullable Root discardedRoot;
  private Precondition precondition = new IfAbsent();
  private Phase phase = Phase.LOADING;
  private Cancellable activity = Cancellable.NONE;
  private Cancellable retirementTimer = Cancellable.NONE;
  private @Nullable LingerTimer lingerTimer;
  private @Nullable MemoryWait memoryWait;
  private boolean isCommitRequested;
  private boolean isRetiring;
  private boolean isLoadingForDeadline;

  private long knownSequence;
  private long commitStartMillis;
  private long minSequence;
  private String polledContentHash = "";

  /** The earliest deadline of the loaded version, without the uncommitted renewals. */
  private long loadedDeadlineMillis = Long.MAX_VALUE;

  private int failureCount;
  private long uncommittedBytes;
  private int rootBytes;

  private enum Phase {
    AWAITING_MEMORY,
    LOADING,
    READY,
    /** A commit starts after the loop's queued tasks, which may add to it. */
    SCHEDULED,
    WRITING,
    LINGERING,
    /** Lets another owner commit; see {@link WritePauses}. */
    PAUSED,
    CLOSED
  }

  /** Creates a committer that passes its unanswered calls to {@code onClosed} at its end. */
  Committer(
      RootId id,
      LoopContext context,
      MachineFactory machines,
      BiConsumer<Committer, List<Call>> onClosed) {
    this.id = id;
    this.context = context;
    this.machines = machines;
    this.onClosed = onClosed;
    this.storage = context.storage();
    this.loop = storage.loop();
    this.knownSequence = context.knownVersions().getSequence(id);
    this.eviction = new EvictionTimer(id, loop, storage.stateMemory().getLoadLimit(), this);
    long rootHash = id.getStableHash();
    RootConflicts conflicts = storage.stalls().getConflicts();
    this.stalls = new RootStalls(rootHash, storage.stalls(), loop.getMonotonicMillis());
    this.pauses = new WritePauses(() -> conflicts.getPeerStallStartMillis(rootHash));
    this.blockedCalls = new BlockedCalls(rootHash, loop, conflicts);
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
    openCalls.add(call);
    uncommittedBytes += byteCount;
    recordPausedCall(call);
    blockedCalls.addCall(call);
    if (activity instanceof RootWriter writer) {
      writer.raisePriority(call.getPriority());
    }
    if (root != null) {
      root.applyCall(call);
    }
    if (lingerTimer != null && lingerTimer.recordCall(call) && phase == Phase.LINGERING) {
      activity.cancel();
      becomeReady();
    }
  }

  /** A mutation that waits in a pause uses up the lease that it sets, so that is a stall. */
  private void recordPausedCall(Call call) {
    if (phase == Phase.PAUSED && call.getCommand().hasRequest()) {
      stalls.recordLoadStart(loop.getMonotonicMillis());
      // Only a commit ends the stall.
      isCommitRequested = true;
    }
  }

  void removeCall(Call call) {
    openCalls.remove(call);
    blockedCalls.removeCall(call);
    if (openCalls.isEmpty()) {
      uncommittedBytes = 0;
    }
  }

  @Override
  public void reopenCall(Call call) {
    openCalls.add(call);
  }

  boolean hasOpenCalls() {
    return !openCalls.isEmpty();
  }

  void reportOpenCalls() {
    openCalls.forEach(blockedCalls::addCall);
  }

  Collection<Call> getOpenCalls() {
    return openCalls;
  }

  /** In any other phase, a load or a CAS reveals a newer version. */
  boolean isReady() {
    return phase == Phase.READY && !isCommitRequested;
  }

  /** Each load leads to a commit, so two owners would reload in turn if only sequences counted. */
  void reloadIfChanged(long sequence, String contentHash) {
    if (!isReady() || sequence < knownSequence || contentHash.equals(polledContentHash)) {
      return;
    }
    polledContentHash = contentHash;
    if (sequence > knownSequence) {
      minSequence = sequence;
      discardRoot();
      loadRoot(getPriority(openCalls));
    }
  }

  private boolean isViewSplit() {
    return storage.stalls().getConflicts().isViewSplit(loop.getMonotonicMillis());
  }

  /** Returns whether the next version would exceed {@code maxBytes}, or merges are behind. */
  boolean isFull(long maxBytes) {
    return (phase == Phase.WRITING ? rootBytes : 0) + uncommittedBytes > maxBytes
        || (root != null && root.getCompactor().isBehind());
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
    isCommitRequested = true;
    if (phase == Phase.READY) {
      phase = Phase.SCHEDULED;
      loop.execute(this::startCommit);
    }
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
    if (root != null && phase == Phase.READY) {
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
        (phase == Phase.READY || phase == Phase.LOADING)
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
    activity.cancel();
    discardRoot();
    discardedRoot = null;
    if (id.isSingleKey()) {
      // Other keys leave memory as soon as their calls have ended.
      reloadAfterBackoff();
      return;
    }
    phase = Phase.AWAITING_MEMORY;
    List.copyOf(openCalls).forEach(Committer::refuseForMemory);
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

  /** Gives the root up. A write in flight may finish first, so that its calls get true replies. */
  void retireRoot() {
    isRetiring = true;
    eviction.cancel();
    if (phase == Phase.WRITING) {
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
            machines,
            version -> new Root(id, context, this, stalls, version),
            stalls::recordFailedRequest,
            this::onLoaded,
            this::onLoadFailure);
    activity = loader;
    stalls.recordLoadStart(loop.getMonotonicMillis());
    loader.start(
        context.knownVersions().getCommittedSequence(id), knownSequence, minSequence, priority);
  }

  private void onLoaded(Root loaded, Precondition loadedPrecondition) {
    root = loaded;
    isLoadingForDeadline = false;
    precondition = loadedPrecondition;
    recordSequence(loaded.getTerm() - 1);
    loaded.start(discardedRoot, machines::createMachine);
    discardedRoot = null;
    // Only the state machines know the memory that batches of deliveries reserve.
    if (!storage.hasMemoryFor(id, 0)) {
      yieldMemory();
      return;
    }
    endMemoryWait();
    loadedDeadlineMillis = loaded.getNextDeadlineMillis();
    boolean hasDeadlines = !loaded.getTable().getExpiries().isEmpty();
    stalls.recordLoad(hasDeadlines, loop.getMonotonicMillis());
    becomeReady();
    List.copyOf(openCalls).forEach(loaded::applyCall);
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
    activity.cancel();
    discardRoot();
    List.copyOf(openCalls)
        .forEach(call -> call.sendFailure(FailureCode.UNAVAILABLE, "met an internal error"));
    reloadAfterBackoff();
  }

  private void onLoadFailure(Failure failure) {
    if (failure.getCode() == FailureCode.DATA_CORRUPTED) {
      List.copyOf(openCalls).forEach(call -> call.sendFailure(failure));
      close();
    } else {
      reloadAfterBackoff();
    }
  }

  private void reloadAfterBackoff() {
    reloadAfterBackoff(Integer.MAX_VALUE);
  }

  private void reloadAfterBackoff(int maxDoublingCount) {
    int doublingCount = Math.min(failureCount++, maxDoublingCount);
    isLoadingForDeadline = false;
    phase = Phase.LOADING;
    activity = Backoff.scheduleRetry(loop, doublingCount, () -> loadRoot(getPriority(openCalls)));
  }

  private void becomeReady() {
    activity = Cancellable.NONE;
    phase = Phase.READY;
    if (isCommitRequested) {
      requestCommit();
    }
  }

  private void startCommit() {
    if (phase != Phase.SCHEDULED) {
      return;
    }
    Root current = requireNonNull(root);
    if (current.getTable().getInlineBytes() > MAX_INLINE_BYTES) {
      phase = Phase.READY;
      current.getScope().runTask(current.getCompactor()::startFlush);
    } else {
      phase = Phase.WRITING;
      current.getScope().runTask(() -> writeVersion(current, current.buildCommit()));
    }
  }

  private void writeVersion(Root current, Root.Commit commit) {
    // An exception in a nested task has discarded the content that this version was built from.
    if (current.getScope().isClosed()) {
      return;
    }
    isCommitRequested = false;
    uncommittedBytes = 0;
    rootBytes = commit.body().size();
    unconfirmedWaiters.add(commit.waiters());

    long startMillis = loop.getMonotonicMillis();
    stalls.recordCommitStart(startMillis);
    RootWriter writer =
        new RootWriter(
            id,
            storage,
            commit,
            stalls::recordFailedRequest,
            result -> {
              current.getScope().runTask(() -> handleWriteResult(result, commit, startMillis));
              if (isRetiring) {
                close();
              }
            });
    activity = writer;
    // Shared roots are few, and a renewal that arrives during a write must wait for it.
    writer.start(
        precondition,
        current.isConfirmed() ? OptionalLong.of(commitStartMillis) : OptionalLong.empty(),
        id.isSingleKey() ? getPriority(commit.waiters().calls) : Priority.RENEWAL);
    current.getCompactor().onCommit(rootBytes);
  }

  private void handleWriteResult(RootWriter.Result result, Root.Commit commit, long startMillis) {
    switch (result) {
      case Committed(String tag) -> {
        knownSequence = commit.sequence();
        commitStartMillis = startMillis;
        context.knownVersions().recordCommit(id, knownSequence);
        long endMillis = loop.getMonotonicMillis();
        stalls.recordCommit(startMillis, endMillis);
        blockedCalls.endStall();
        onCommitted(tag, endMillis - startMillis);
      }
      case Predicted(String tag) -> onPredicted(tag);
      case Lost() -> onLost();
      case Refused(String reason) -> onRefused(reason);
    }
  }

  private void onCommitted(String tag, long writeMillis) {
    storage.counters().incrementCounter(Counter.COMMITS);
    precondition = new IfMatch(tag);
    failureCount = 0;
    Root current = requireNonNull(root);
    current.markConfirmed();
    // Before the waiters' actions, which may expire a row and so remove its deadline.
    long deadlineMillis = current.getNextDeadlineMillis();
    String expectedReleaseKey = null;
    List<CommitWaiters> confirmedWaiters = List.copyOf(unconfirmedWaiters);
    unconfirmedWaiters.clear();
    for (CommitWaiters waiters : confirmedWaiters) {
      if (!waiters.calls.isEmpty()) {
        eviction.recordReply();
      }
      if (waiters.expectedReleaseKey != null) {
        expectedReleaseKey = waiters.expectedReleaseKey;
      }
      waiters.calls.forEach(openCalls::remove);
      waiters.actions.forEach(current.getScope()::runTask);
    }
    if (current.getScope().isClosed()) {
      return;
    }
    if (isViewSplit()) {
      reportOpenCalls();
    }
    if (pauses.tryStartPause(deadlineMillis, loop.getMonotonicMillis())) {
      phase = Phase.PAUSED;
      if (isCommitRequested) {
        openCalls.forEach(this::recordPausedCall);
      }
      blockedCalls.startStall(openCalls);
      continuePause();
      return;
    }
    if (lingerTimer == null && expectedReleaseKey != null) {
      lingerTimer = new LingerTimer(loop);
    }
    long lingerMillis =
        lingerTimer == null ? 0 : lingerTimer.startLinger(expectedReleaseKey, writeMillis);
    if (id.kind() == RootRef.Kind.QUEUE) {
      // Partitions would otherwise take the writes that a throttling store leaves for keys.
      lingerMillis = storage.store().getBatchDelayMillis();
    }
    if (!id.isSingleKey() && expectedReleaseKey == null) {
      lingerMillis = Math.max(lingerMillis, context.pacer().computeIntervalMillis() - writeMillis);
    }
    if (lingerMillis > 0) {
      phase = Phase.LINGERING;
      activity = loop.schedule(lingerMillis, this::becomeReady);
    } else {
      becomeReady();
    }
  }

  private void continuePause() {
    if (pauses.tryEndPause(loop.getMonotonicMillis())) {
      becomeReady();
    } else {
      activity = loop.schedule(WritePauses.POLL_MILLIS, this::continuePause);
    }
  }

  private void onPredicted(String tag) {
    // One prediction is usually right. If every write is hedged, a conflict ends in a series.
    if (unconfirmedWaiters.size() > 1) {
      blockedCalls.startStall(openCalls);
    }
    precondition = new IfMatch(tag);
    isCommitRequested = true;
    becomeReady();
  }

  private void onLost() {
    storage.counters().incrementCounter(Counter.CAS_CONFLICTS);
    minSequence = knownSequence + 1;
    discardRoot();
    blockedCalls.startStall(openCalls);
    // Shortly before a deadline, the renewals must be open when the other writer pauses.
    boolean isDeadlineNear =
        loadedDeadlineMillis <= loop.getMonotonicMillis() + WritePauses.RETRY_LEAD_MILLIS;
    if (failureCount >= MAX_CONFLICT_COUNT) {
      // The other writer is unreachable from here, but clients may be able to reach it.
      for (Call call : List.copyOf(openCalls)) {
        if (!isDeadlineNear || call.getPriority() != Priority.RENEWAL) {
          call.sendFailure(FailureCode.UNAVAILABLE, "conflicts with the writes of another server");
        }
      }
    }
    reloadAfterBackoff(isDeadlineNear ? MAX_URGENT_DOUBLING_COUNT : Integer.MAX_VALUE);
  }

  private void onRefused(String reason) {
    discardRoot();
    List.copyOf(openCalls)
        .forEach(
            call ->
                call.sendFailure(FailureCode.UNAVAILABLE, "was refused by the store: " + reason));
    reloadAfterBackoff();
  }

  private void discardRoot() {
    if (root != null) {
      root.close();
      discardedRoot = root;
      root = null;
    }
    isCommitRequested = false;
    unconfirmedWaiters.clear();
    openCalls.forEach(call -> call.markReturned(true));
  }

  private void close() {
    phase = Phase.CLOSED;
    activity.cancel();
    eviction.cancel();
    retirementTimer.cancel();
    endMemoryWait();
    blockedCalls.endStall();
    discardRoot();
    onClosed.accept(this, List.copyOf(openCalls));
  }

  private static Priority getPriority(Collection<Call> calls) {
    Priority highest = Priority.NORMAL;
    for (Call call : calls) {
      highest = Comparators.min(highest, call.getPriority());
    }
    return highest;
  }
}
