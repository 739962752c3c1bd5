package dev.wayline.core.runtime;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.wayline.core.async.Priority;
import dev.wayline.core.commitlog.CommitLog;
import dev.wayline.core.commitlog.CommitLog.Delta;
import dev.wayline.core.commitlog.CommitLog.Pin;
import dev.wayline.core.commitlog.CommitLogs;
import dev.wayline.core.expiry.RootStalls;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.IfMatch;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.proto.LogPosition;
import dev.wayline.core.runtime.RootWriter.Committed;
import dev.wayline.core.runtime.RootWriter.Lost;
import dev.wayline.core.runtime.RootWriter.Predicted;
import dev.wayline.core.runtime.RootWriter.Refused;
import dev.wayline.core.table.Compactor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Commits the loaded {@link Root}. One CAS is in flight, and whatever arrives meanwhile shares the
 * next. After a CAS that names a {@link CommitLog}, commits are deltas in that log instead, and a
 * CAS is only a checkpoint beside them. A write that proves a version also confirms all earlier
 * ones.
 */
final class CommitLoop implements CommitLog.Member {
  /** A root with more inline rows is flushed before it is committed, so that it stays readable. */
  private static final int MAX_INLINE_BYTES = 64 << 20;

  private static final long NO_CHECKPOINT = Long.MAX_VALUE;

  private final RootId id;
  private final Storage storage;
  private final Loop loop;
  private final RootStalls stalls;
  private final OpenCalls openCalls;
  private final Listener listener;
  private final CommitSchedule schedule;
  private final CommitLogs logs;
  private final LogPins pins = new LogPins();

  /** The versions that have been built and not proved, oldest first. */
  private final Deque<Root.Commit> unconfirmedCommits = new ArrayDeque<>(1);

  private @Nullable Root root;
  private @Nullable RootWriter writer;
  private Precondition precondition = new IfAbsent();
  private Phase phase = Phase.STOPPED;
  private boolean isCommitRequested;

  /** When the last successful CAS since the load began. */
  private OptionalLong baseWriteMillis = OptionalLong.empty();

  /** The size of the last version or delta. */
  private int writingBytes;

  /** Not null while the phase is {@link Phase#LOGGING}. */
  private @Nullable CommitLog log;

  /** The next checkpoint waits until the compactor has ended this many flushes. */
  private long checkpointFlushCount = NO_CHECKPOINT;

  /** The outages of the root's endpoint before the CAS with which it entered its log. */
  private long attachOutageCount;

  /** Null once the store has shown that it kept the CAS with which the root entered its log. */
  private @Nullable Attachment unverifiedAttachment;

  private boolean hasDeltaAfterCheckpoint;
  private boolean isRetiring;

  private enum Phase {
    STOPPED,
    READY,
    /** A commit starts after the loop's queued tasks, which may add to it. */
    SCHEDULED,
    WRITING,
    /** Waits for the {@link CommitSchedule}. */
    DELAYED,
    LOGGING
  }

  /** No replay reads the log if a rollback has undone this CAS, so the deltas wait for a check. */
  private static final class Attachment {
    final String tag;
    Cancellable read = Cancellable.NONE;

    /** The newest version that the log has acknowledged, or 0 before the first. */
    long loggedSequence;

    Attachment(String tag) {
      this.tag = tag;
    }
  }

  /** Receives the results of the writes. */
  interface Listener {
    /** The root object has the version {@code sequence}. */
    void onStored(long sequence);

    void onCallsConfirmed();

    /** Another version is the newest. The listener must call {@link CommitLoop#stop}. */
    void onLost();

    /** The store will never take the version. The listener must call {@link CommitLoop#stop}. */
    void onRefused(String reason);

    /** Follows each write, whatever its result. */
    void onWriteEnded();
  }

  CommitLoop(
      RootId id, LoopContext context, RootStalls stalls, OpenCalls openCalls, Listener listener) {
    this.id = id;
    this.storage = context.storage();
    this.loop = storage.loop();
    this.stalls = stalls;
    this.openCalls = openCalls;
    this.listener = listener;
    this.logs = context.logs();
    this.schedule = new CommitSchedule(id, context, this::becomeReady);
  }

  void start(Root loaded, Precondition loadedPrecondition) {
    root = loaded;
    precondition = loadedPrecondition;
    baseWriteMillis = OptionalLong.empty();
    becomeReady();
  }

  /** Abandons the writes in flight, which may still be applied. */
  void stop() {
    if (writer != null) {
      writer.cancel();
      writer = null;
    }
    schedule.cancel();
    unconfirmedCommits.clear();
    root = null;
    phase = Phase.STOPPED;
    isCommitRequested = false;
    log = null;
    clearAttachment();
    pins.abandon();
  }

  /** Starts no further commit, except one that takes the root out of its log. */
  void retire() {
    isRetiring = true;
    leaveLog();
  }

  void cancelRetirement() {
    isRetiring = false;
  }

  /** Returns whether a CAS is in flight, or the root has not left its log yet. */
  boolean isFinishing() {
    return writer != null || !pins.isEmpty();
  }

  List<LogPosition> listLogPositions() {
    return pins.listPositions();
  }

  void requestCommit() {
    boolean wasRequested = isCommitRequested;
    isCommitRequested = true;
    if (phase == Phase.READY) {
      scheduleCommit();
    } else if (log != null && !wasRequested) {
      log.requestDelta(this);
    }
  }

  /** Applies {@code call} if a root is loaded. */
  void applyCall(Call call) {
    if (writer != null && phase == Phase.WRITING) {
      writer.raisePriority(call.getPriority());
    }
    if (root != null) {
      root.applyCall(call);
    }
    if (schedule.recordCall(call) && log != null) {
      log.expediteEntry();
    }
  }

  /** Returns whether a root is loaded, and no commit is scheduled, in flight or delayed. */
  boolean isIdle() {
    return phase == Phase.READY;
  }

  long getWritingBytes() {
    return unconfirmedCommits.isEmpty() ? 0 : writingBytes;
  }

  private void becomeReady() {
    phase = Phase.READY;
    if (isCommitRequested || !pins.isEmpty()) {
      scheduleCommit();
    }
  }

  private void scheduleCommit() {
    phase = Phase.SCHEDULED;
    loop.execute(this::startCommit);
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
      current.getScope().runTask(() -> writeVersion(current));
    }
  }

  private void writeVersion(Root current) {
    // The first CAS after a load may meet another owner, which would fence the log.
    CommitLog nextLog =
        isCommitRequested && current.isConfirmed() && !isRetiring ? logs.findOpenLog(id) : null;
    if (nextLog != null) {
      attachOutageCount = getOutageCount();
    }
    Root.Commit commit = buildCommit(current);
    if (commit != null) {
      // Shared roots are few, and a renewal that arrives during a write must wait for it.
      Priority priority =
          id.isSingleKey()
              ? OpenCalls.getHighestPriority(commit.waiters().calls)
              : Priority.RENEWAL;
      writingBytes = startWrite(current, commit, nextLog, priority);
      current.getCompactor().onCommit(writingBytes);
    }
  }

  /** Returns null if an exception in a nested task has discarded the root. */
  private Root.@Nullable Commit buildCommit(Root current) {
    Root.Commit commit = current.buildCommit();
    if (current.getScope().isClosed()) {
      return null;
    }
    isCommitRequested = false;
    openCalls.recordCommitStart();
    unconfirmedCommits.add(commit);
    stalls.recordCommitStart(commit.startMillis());
    return commit;
  }

  /** Starts a CAS of a version that names {@code namedLog}, if any, and returns its size. */
  @CanIgnoreReturnValue
  private int startWrite(
      Root current, Root.Commit commit, @Nullable CommitLog namedLog, Priority priority) {
    Pin pin = namedLog == null ? null : pins.addPin(namedLog, this);
    ByteString body = current.encodeVersion(commit, pin == null ? null : pin.getPosition());
    checkpointFlushCount = NO_CHECKPOINT;
    hasDeltaAfterCheckpoint = false;
    writer =
        new RootWriter(
            id,
            storage,
            commit.getSequence(),
            body,
            stalls::recordFailedRequest,
            result -> {
              writer = null;
              current.getScope().runTask(() -> handleWriteResult(result, commit, pin));
              listener.onWriteEnded();
            });
    writer.start(precondition, baseWriteMillis, priority);
    return body.size();
  }

  private void handleWriteResult(RootWriter.Result result, Root.Commit commit, @Nullable Pin pin) {
    switch (result) {
      case Committed(String tag) -> {
        precondition = new IfMatch(tag);
        baseWriteMillis = OptionalLong.of(commit.startMillis());
        pins.recordStored(pin);
        listener.onStored(commit.getSequence());
        onCommitted(commit, pin == null ? null : pin.getLog(), tag);
      }
      case Predicted(String tag) -> onPredicted(tag);
      case Lost() -> listener.onLost();
      case Refused(String reason) -> listener.onRefused(reason);
    }
  }

  private void onCommitted(Root.Commit commit, @Nullable CommitLog namedLog, String tag) {
    Root current = requireNonNull(root);
    long writeMillis = loop.getMonotonicMillis() - commit.startMillis();
    String expectedReleaseKey = confirmCommits(current, commit.getSequence());
    if (current.getScope().isClosed()) {
      return;
    }
    if (phase == Phase.LOGGING) {
      confirmAttachment();
      return;
    }
    if (namedLog != null && !namedLog.isClosed() && !isRetiring) {
      unverifiedAttachment = new Attachment(tag);
      enterLog(namedLog);
      return;
    }
    phase = Phase.DELAYED;
    if (!schedule.tryStartLinger(expectedReleaseKey, writeMillis)) {
      becomeReady();
    }
  }

  /**
   * Releases what waits for the versions up to {@code sequence}, which a write has proved. Returns
   * the last key of their {@link Root#expectRelease} calls.
   */
  private @Nullable String confirmCommits(Root current, long sequence) {
    List<Root.Commit> commits = new ArrayList<>(1);
    while (!unconfirmedCommits.isEmpty()
        && unconfirmedCommits.getFirst().getSequence() <= sequence) {
      commits.add(unconfirmedCommits.removeFirst());
    }
    // A checkpoint and its delta prove the same version.
    if (commits.isEmpty()) {
      return null;
    }
    recordCommit(commits.getLast());
    current.markConfirmed(commits.getLast());
    String expectedReleaseKey = null;
    for (Root.Commit commit : commits) {
      CommitWaiters waiters = commit.waiters();
      if (!waiters.calls.isEmpty()) {
        listener.onCallsConfirmed();
        waiters.calls.forEach(call -> call.recordCommit(commit.startMillis()));
      }
      if (waiters.expectedReleaseKey != null) {
        expectedReleaseKey = waiters.expectedReleaseKey;
      }
      if (!current.getScope().isClosed()) {
        waiters.calls.forEach(openCalls::confirmCall);
      }
      waiters.actions.forEach(current.getScope()::runTask);
    }
    return expectedReleaseKey;
  }

  private void recordCommit(Root.Commit commit) {
    long nowMillis = loop.getMonotonicMillis();
    storage.counters().incrementCounter(Counter.COMMITS);
    logs.recordCommit(id, nowMillis - commit.startMillis());
    stalls.recordCommit(commit.startMillis(), nowMillis);
    if (!unconfirmedCommits.isEmpty()) {
      stalls.recordCommitStart(unconfirmedCommits.getFirst().startMillis());
    }
  }

  private void onPredicted(String tag) {
    precondition = new IfMatch(tag);
    // The next checkpoint proves the tag. Another owner would have fenced the log.
    if (phase == Phase.LOGGING) {
      if (unverifiedAttachment != null) {
        leaveLog();
      }
      return;
    }
    isCommitRequested = true;
    becomeReady();
  }

  private void enterLog(CommitLog namedLog) {
    phase = Phase.LOGGING;
    log = namedLog;
    if (isCommitRequested) {
      namedLog.requestDelta(this);
    }
  }

  /** Continues by CAS. The first one also confirms the deltas that are in flight. */
  private void leaveLog() {
    if (phase != Phase.LOGGING) {
      return;
    }
    log = null;
    clearAttachment();
    if (writer != null) {
      phase = Phase.WRITING;
    } else {
      becomeReady();
    }
  }

  @Override
  public @Nullable Delta buildDelta(CommitLog requester) {
    if (!requester.equals(log)) {
      return null;
    }
    Root current = requireNonNull(root);
    List<Delta> deltas = new ArrayList<>(1);
    current.getScope().runTask(() -> addDelta(current, requester, deltas));
    return current.getScope().isClosed() || deltas.isEmpty() ? null : deltas.getFirst();
  }

  private void addDelta(Root current, CommitLog target, List<Delta> deltas) {
    if (current.getTable().getInlineBytes() > MAX_INLINE_BYTES) {
      leaveLog();
      return;
    }
    Root.Commit commit = buildCommit(current);
    if (commit == null) {
      return;
    }
    ByteString body = current.encodeDelta(commit);
    deltas.add(new Delta(id.index(), commit.getSequence(), body));
    writingBytes = body.size();
    hasDeltaAfterCheckpoint = true;
    if (current.getCompactor().getEndedFlushCount() >= checkpointFlushCount) {
      startWrite(current, commit, target, Priority.URGENT);
    }
    current.getCompactor().onDelta();
  }

  @Override
  public void onAcknowledged(CommitLog source, long sequence) {
    // The store may have lost the root object that names the log, which only a CAS would show.
    if (source.equals(log) && getOutageCount() != attachOutageCount) {
      leaveLog();
    }
    if (!source.equals(log)) {
      return;
    }
    Attachment attachment = unverifiedAttachment;
    if (attachment == null) {
      confirmDeltas(sequence);
      return;
    }
    // After this read, a rollback of the root object also undoes an entry, which the log notices.
    if (attachment.loggedSequence == 0) {
      attachment.read =
          storage
              .store()
              .findVersion(
                  ObjectNames.getRootName(id),
                  attachment.tag,
                  this::confirmAttachment,
                  this::requestCheckpoint);
    }
    attachment.loggedSequence = sequence;
  }

  /** Follows a read of the root object's version, or a checkpoint that has replaced it. */
  private void confirmAttachment() {
    long loggedSequence = unverifiedAttachment == null ? 0 : unverifiedAttachment.loggedSequence;
    clearAttachment();
    if (loggedSequence > 0) {
      confirmDeltas(loggedSequence);
    }
  }

  private void clearAttachment() {
    if (unverifiedAttachment != null) {
      unverifiedAttachment.read.cancel();
      unverifiedAttachment = null;
    }
  }

  /** Has the next delta's version written by CAS too. */
  private void requestCheckpoint() {
    checkpointFlushCount = 0;
    requestCommit();
  }

  private long getOutageCount() {
    return storage.store().getGuard().getOutageCount(ObjectNames.getRootName(id));
  }

  private void confirmDeltas(long sequence) {
    Root current = requireNonNull(root);
    current
        .getScope()
        .runTask(
            () -> {
              String expectedReleaseKey = confirmCommits(current, sequence);
              if (expectedReleaseKey != null) {
                schedule.expectRelease(expectedReleaseKey);
              }
            });
  }

  @Override
  public boolean tryStartCheckpoint() {
    if (phase != Phase.LOGGING || writer != null || checkpointFlushCount != NO_CHECKPOINT) {
      return false;
    }
    Root current = requireNonNull(root);
    if (!hasDeltaAfterCheckpoint && !isCommitRequested) {
      leaveLog();
    } else if (unverifiedAttachment == null) {
      current.getScope().runTask(() -> prepareCheckpoint(current.getCompactor()));
    } else {
      // A checkpoint before the root's first entry would not verify the attachment.
      return false;
    }
    return true;
  }

  /** The checkpoint is the first version after the flush, when the root object is smallest. */
  private void prepareCheckpoint(Compactor compactor) {
    compactor.prepareCheckpoint();
    checkpointFlushCount = compactor.getEndedFlushCount() + (compactor.isFlushing() ? 1 : 0);
    requestCommit();
  }

  @Override
  public void onLogClosed(CommitLog closed) {
    if (closed.equals(log)) {
      leaveLog();
    }
  }
}
