package dev.wayline.core.runtime;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.core.async.TaskScope;
import dev.wayline.core.expiry.FailoverGraceCutoff;
import dev.wayline.core.expiry.RootStalls;
import dev.wayline.core.memory.StateMemory;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.KeyRanges;
import dev.wayline.core.objectstore.PayloadReader.Extent;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.ShardMap;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.Loop;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.KeyRange;
import dev.wayline.core.proto.LogPosition;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.RootRef;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.table.Compactor;
import dev.wayline.core.table.ContentLoader;
import dev.wayline.core.table.ExpiryIndex;
import dev.wayline.core.table.MemoryAccount;
import dev.wayline.core.table.ObjectStager;
import dev.wayline.core.table.RequestRecords;
import dev.wayline.core.table.RootCodec;
import dev.wayline.core.table.RootContent;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.Table;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A state machine's view of its root object, from one load until a CAS is lost or the root is
 * evicted.
 *
 * <p>The content is tentative: the loaded version may be stale, and changes may never be committed.
 * Nothing computed from it may leave the server except through {@link #confirmReply} or {@link
 * #afterCommit}.
 */
public final class Root implements RootView, Effects.Host {
  /** The longest delay of {@link #expectRelease}, beyond the time for which the key is held. */
  public static final long MAX_LINGER_MILLIS = 10;

  /** Limits the writes that the failed reads of a damaged object cause. */
  private static final long MIN_VERSION_CHECK_INTERVAL_MILLIS = 1000;

  private final LoopContext context;
  private final Writer writer;
  private final TaskScope scope;
  private final Effects effects;
  private final JobRegistry jobs;
  private final RootContent content;
  private final RootClock clock;
  private final FailoverGraceCutoff failoverGraceCutoff;
  private final Deduplicator deduplicator;
  private final Compactor compactor;
  private final ExpiryTimer expiryTimer;
  private final long term;
  private final TimeFloor timeFloor;
  private final @Nullable UnsentDeliveries unsentDeliveries;
  private KeyRange keyRange = KeyRanges.ALL;
  private long deliveryNonce;
  private StateMachine machine = _ -> {};
  private CommitWaiters waiters = new CommitWaiters();
  private long committedChangeCount;
  private long confirmedChangeCount;
  private long nextVersionCheckMillis = Long.MIN_VALUE;
  private boolean isStarted;
  private boolean isConfirmed;

  /** Commits the root. */
  interface Writer {
    void requestCommit();

    void reopenCall(Call call);

    void rerouteCall(Call call);

    /** Loads the root again once its writes have ended, and applies the open calls to that. */
    void requestReload();

    void onCompacted();

    List<LogPosition> listLogPositions();

    /** Discards the root, and loads it again once the server has {@code neededBytes} for it. */
    void awaitMemory(long neededBytes);

    void recoverFromException(RuntimeException exception);
  }

  /** A version, without its content, and what waits for it. */
  record Commit(RootVersion header, long changeCount, long startMillis, CommitWaiters waiters) {
    long getSequence() {
      return header.getSequence();
    }
  }

  Root(RootId id, LoopContext context, Writer writer, RootStalls stalls, RootVersion version) {
    Storage storage = context.storage();
    this.context = context;
    this.writer = writer;
    scope = new TaskScope(storage.loop(), writer::recoverFromException);
    effects = new Effects(this, scope, context.sender(), context.relayLinks());
    jobs = new JobRegistry(effects, context.cleanupLimiter(), null);
    content = new RootContent(id, storage, scope, context.blockCache(), version, getNumberFloor());
    content.getRecords().raiseHorizon(context.format().getRequestHorizonMs());
    clock = new RootClock(storage, context.serviceClock(), version);
    failoverGraceCutoff = new FailoverGraceCutoff(version);
    stalls.setInheritedHorizon(clock.toMonotonicMillis(failoverGraceCutoff.getMillis()));
    expiryTimer =
        new ExpiryTimer(
            storage.loop(),
            scope,
            clock,
            stalls,
            content.getTable().getExpiries(),
            this::requestCommit,
            this::expireRow);
    deduplicator =
        new Deduplicator(
            storage,
            content.getRecords(),
            clock,
            effects,
            id.kind() == RootRef.Kind.SHARD ? ShardMap.computeMaxCount(context.format()) : 0);
    compactor = new Compactor(content, storage, scope, this::onCompacted);
    term = version.getSequence() + 1;
    timeFloor = new TimeFloor(version, storage.readClocks());
    unsentDeliveries = id.isSingleKey() ? null : new UnsentDeliveries(version);
  }

  @Override
  public RootId getId() {
    return content.getId();
  }

  @Override
  public Storage getStorage() {
    return context.storage();
  }

  @Override
  public Format getFormat() {
    return context.format();
  }

  @Override
  public KeyRange getKeyRange() {
    return keyRange;
  }

  /** Precedes the creation of the state machines that use the range. */
  public void setKeyRange(KeyRange keyRange) {
    this.keyRange = keyRange;
  }

  /** Passes on a call whose key is outside {@link #getKeyRange}. */
  public void redirectCall(Call call) {
    if (call.isLive()) {
      getTopology().getShardMap().recordRange(keyRange);
      call.redirectTo(getTopology().getKeyRoot(call.getCommand().getKey()), keyRange);
      writer.rerouteCall(call);
    }
  }

  /** Commits the present content, and then discards all state that is only in memory. */
  public void reloadAfterCommit() {
    afterCommit(writer::requestReload);
  }

  @Override
  public UnsentDeliveries getUnsentDeliveries() {
    return requireNonNull(unsentDeliveries);
  }

  public RequestRecords getRecords() {
    return content.getRecords();
  }

  public Loop getLoop() {
    return getStorage().loop();
  }

  public TaskScope getScope() {
    return scope;
  }

  @Override
  public Table getTable() {
    return content.getTable();
  }

  public ObjectStager getStager() {
    return content.getStager();
  }

  @Override
  public MemoryAccount getMemory() {
    return content.getMemory();
  }

  public CleanupRateLimiter getCleanupLimiter() {
    return context.cleanupLimiter();
  }

  @Override
  public Effects getEffects() {
    return effects;
  }

  @Override
  public JobRegistry getJobs() {
    return jobs;
  }

  @Override
  public Topology getTopology() {
    return context.sender();
  }

  @Override
  public Deduplicator getDeduplicator() {
    return deduplicator;
  }

  @Override
  public long getClockMillis() {
    return clock.getMillis();
  }

  /** Returns a number above all tokens, versions and sequences from before the last recovery. */
  @Override
  public long getNumberFloor() {
    return NumberFloors.getRecoveryFloor(getFormat());
  }

  /**
   * Returns the floor of new tokens and sequence numbers, which follows the time of the load. The
   * loaded version may lack later numbers that the store has lost.
   */
  @Override
  public long getTimeFloor() {
    return NumberFloors.computeTimeFloor(getFormat(), timeFloor.getMillis());
  }

  /** Returns a random number for this load's deliveries, or 0 below feature level 4. */
  @Override
  public long getDeliveryNonce() {
    if (deliveryNonce == 0 && getStorage().featureLevel().isActive(FeatureLevel.RELEASE_0_5)) {
      deliveryNonce = getLoop().getRandom().nextLong();
    }
    return deliveryNonce;
  }

  /** Returns the positions from which the stored root may need the entries of logs. */
  public List<LogPosition> listLogPositions() {
    return writer.listLogPositions();
  }

  /** Returns whether a CAS has succeeded since the load. */
  @Override
  public boolean isConfirmed() {
    return isConfirmed;
  }

  /** Returns a number that is higher for each later load that gets confirmed, on any server. */
  @Override
  public long getTerm() {
    return term;
  }

  /** Sends {@code reply} once a CAS has proved the content from which it was computed. */
  @Override
  public void confirmReply(Call call, Reply reply) {
    confirmReply(call, () -> call.sendReply(reply));
  }

  /** As {@link #confirmReply(Call, Reply)}, for a reply that needs further reads. */
  @Override
  public void confirmReply(Call call, Runnable finishCall) {
    call.clearWaitListener();
    call.markInFlight();
    call.endStage(Counter.COMPLETION_LOAD_MILLISECONDS);
    waiters.calls.add(call);
    waiters.actions.add(finishCall);
    requestCommit();
  }

  /** Makes a committed call that needs another commit survive a reload or a change of owner. */
  @Override
  public void reopenCall(Call call) {
    call.markReturned(/* mayBeApplied= */ true);
    if (call.isLive()) {
      writer.reopenCall(call);
    }
  }

  /** Sends a {@code reply} that may be stale, once the content of its root is durable. */
  @Override
  public void sendStaleReply(Call call, Reply reply) {
    if (getTable().getChangeCount() == confirmedChangeCount) {
      call.sendReply(reply);
    } else {
      confirmReply(call, reply);
    }
  }

  /** Commits the present content, and then runs {@code action}. */
  @Override
  public void afterCommit(Runnable action) {
    waiters.actions.add(action);
    requestCommit();
  }

  /** Without this call or a reply, a change waits for a write that happens anyway. */
  @Override
  public void requestCommit() {
    if (!scope.isClosed()) {
      writer.requestCommit();
    }
  }

  /** Makes sure that {@code call} does not start its wait on a stale version. */
  @Override
  public void checkFreshness(Call call) {
    if (!isConfirmed
        || (call.getCommand().hasAwaitRelease() && call.isRepeated())
        || (call.getCommand().hasRequest() && !call.isOnlyAttempt())) {
      requestCommit();
    }
  }

  /**
   * Delays the commit after the next one briefly, so that it can include a release of {@code key}.
   */
  @Override
  public void expectRelease(String key) {
    waiters.expectedReleaseKey = key;
  }

  /** Stores a lease under a new revision, and returns the monotonic time at which it ends. */
  @Override
  public long putNewRevision(RowKey key, Entry entry) {
    getTable()
        .putResident(key, entry.toBuilder().setRevision(getLoop().getRandom().nextLong()).build());
    return clock.toMonotonicMillis(entry.getDeadlineMs());
  }

  @Override
  public long toMonotonicMillis(long clockMillis) {
    return clock.toMonotonicMillis(clockMillis);
  }

  /** Reads a payload. The callbacks run even if the root has been closed. */
  @Override
  public void readPayload(
      Payload payload, Consumer<ByteString> onData, Consumer<Failure> onFailure) {
    readPayload(payload, Extent.ADAPTIVE, onData, onFailure);
  }

  /** As {@link #readPayload}, for a key's state. In a shard, its neighbors are unrelated keys. */
  @Override
  public void readKeyState(
      Payload payload, Consumer<ByteString> onData, Consumer<Failure> onFailure) {
    readPayload(payload, getId().isSingleKey() ? Extent.ADAPTIVE : Extent.PACED, onData, onFailure);
  }

  private void readPayload(
      Payload payload, Extent extent, Consumer<ByteString> onData, Consumer<Failure> onFailure) {
    Consumer<Failure> onReadFailure =
        failure -> {
          checkVersion();
          onFailure.accept(failure);
        };
    content.readPayload(payload, extent, onData, onReadFailure);
  }

  /** A stale version can reference deleted objects, and only a commit reveals that it is stale. */
  private void checkVersion() {
    long nowMillis = getLoop().getMonotonicMillis();
    if (isStarted && nowMillis >= nextVersionCheckMillis) {
      nextVersionCheckMillis = nowMillis + MIN_VERSION_CHECK_INTERVAL_MILLIS;
      requestCommit();
    }
  }

  /** Reads the resident rows and the request records of {@code version}. */
  void loadContent(RootVersion version, Runnable onLoaded, Consumer<Failure> onFailure) {
    new ContentLoader(content, getStorage(), scope, onFailure, writer::awaitMemory)
        .start(version.getRecordLogsList(), onLoaded);
  }

  /** Moves the inline rows of a root that is being upgraded to a segment, if the store allows. */
  public void flushDuringLoad(Runnable onDone) {
    compactor.flushRows(onDone);
  }

  private void onCompacted() {
    if (isStarted) {
      writer.onCompacted();
    }
  }

  void start(@Nullable Root previous, Function<Root, StateMachine> createMachine) {
    isStarted = true;
    getTable().setReadFailureListener(this::checkVersion);
    if (previous != null) {
      getTable().inheritExpiries(previous.getTable(), clock.getLeadMillis(previous.clock));
      if (unsentDeliveries != null) {
        unsentDeliveries.inheritFrom(previous.getUnsentDeliveries());
      }
    }
    expiryTimer.start();
    committedChangeCount = getTable().getChangeCount();
    confirmedChangeCount = committedChangeCount;
    machine = createMachine.apply(this);
  }

  StateMachine getMachine() {
    return machine;
  }

  @Override
  public Compactor getCompactor() {
    return compactor;
  }

  void applyCall(Call call) {
    if (call.isLive()) {
      scope.runTask(
          () -> {
            expiryTimer.expireDueRows();
            scope.runDeferredActions();
            machine.applyCall(call);
          });
    }
  }

  Commit buildCommit() {
    scope.runDeferredActions();
    machine.prepareCommit();
    RootContent.NextVersion next = content.buildNextVersion(getClockMillis());
    clock.stampVersion(next.version().setCommitId(getLoop().getRandom().nextLong()));
    failoverGraceCutoff.stampVersion(next.version(), getTable().getExpiries().getNextMillis());
    if (getStorage().featureLevel().isActive(FeatureLevel.RELEASE_0_5)) {
      timeFloor.stampVersion(next.version());
      if (getId().kind() == RootRef.Kind.SHARD) {
        next.version().setShardCount(getFormat().getShardCount());
      }
    }
    committedChangeCount = getTable().getChangeCount();
    next.unreferenced()
        .forEach(object -> waiters.actions.add(() -> getStager().deleteObject(object)));
    Commit commit =
        new Commit(
            next.version().build(), committedChangeCount, getLoop().getMonotonicMillis(), waiters);
    waiters = new CommitWaiters();
    if (unsentDeliveries != null) {
      unsentDeliveries.addVersion(commit.header());
    }
    return commit;
  }

  /** Returns the root object of {@code commit}, which must have been built in this task. */
  ByteString encodeVersion(Commit commit, @Nullable LogPosition logPosition) {
    RootVersion.Builder version = commit.header().toBuilder();
    if (logPosition != null) {
      version.setLogPosition(logPosition);
    }
    return RootCodec.encodeRoot(content.addContent(version));
  }

  /** As {@link #encodeVersion}, with only the changes since the previous version. */
  ByteString encodeDelta(Commit commit) {
    return RootCodec.encodeRoot(content.addChanges(commit.header().toBuilder()));
  }

  void markConfirmed(Commit commit) {
    isConfirmed = true;
    confirmedChangeCount = commit.changeCount();
    if (unsentDeliveries != null) {
      unsentDeliveries.markConfirmed(commit.getSequence());
    }
  }

  /** Frees the space that a busy root would free with its next writes. */
  void reclaimSpace() {
    // For millions of small roots, an extra write each costs more than the space.
    if (getId().isSingleKey() && !content.hasDataObjects()) {
      compactor.flushIfMemoryIsShort();
      return;
    }
    if (getTable().getChangeCount() != committedChangeCount
        || content.getRecords().hasExpired(getClockMillis())) {
      requestCommit();
    }
    compactor.onIdle();
  }

  /** A root with data objects stays loaded, so that it deletes them when its records expire. */
  boolean isUnused() {
    return machine.isClosed() && !content.hasDataObjects();
  }

  /** Returns the monotonic time of the earliest deadline, or {@link Long#MAX_VALUE} without one. */
  long getNextDeadlineMillis() {
    ExpiryIndex expiries = getTable().getExpiries();
    return expiries.isEmpty() ? Long.MAX_VALUE : clock.toMonotonicMillis(expiries.getNextMillis());
  }

  boolean isEvictable() {
    StateMemory memory = getStorage().stateMemory();
    boolean isKey = getId().isSingleKey();
    // A task result would keep the memory that its partition needs in order to accept it. That
    // partition loads the key again, and EvictedDeadlines does so for a lease.
    if (isKey && memory.getLoadLimit().hasShortage(getLoop().getMonotonicMillis())) {
      return true;
    }
    return (getTable().getExpiries().isEmpty() || (isKey && memory.isExhausted()))
        && !jobs.hasRunningJobs()
        && !machine.hasBackgroundWork();
  }

  void close() {
    scope.close();
    content.close();
    expiryTimer.cancel();
  }

  private void expireRow(RowKey key) {
    machine.expireRow(key, requireNonNull(getTable().getResident(key)));
  }
}
