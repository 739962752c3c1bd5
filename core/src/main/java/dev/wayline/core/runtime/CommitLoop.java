package dev.wayline.core.runtime;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.wayline.core.async.Priority;
import dev.wayline.core.expiry.RootStalls;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.IfMatch;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.runtime.RootWriter.Committed;
import dev.wayline.core.runtime.RootWriter.Lost;
import dev.wayline.core.runtime.RootWriter.Predicted;
import dev.wayline.core.runtime.RootWriter.Refused;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Commits the loaded {@link Root}. One CAS is in flight, and whatever arrives meanwhile shares the
 * next. A write that proves a version also confirms all earlier ones.
 */
final class CommitLoop {
  /** A root with more inline rows is flushed before it is committed, so that it stays readable. */
  private static final int MAX_INLINE_BYTES = 64 << 20;

  private final RootId id;
  private final Storage storage;
  private final Loop loop;
  private final RootStalls stalls;
  private final OpenCalls openCalls;
  private final Listener listener;
  private final CommitSchedule schedule;

  /** The versions that have been built and not proved, oldest first. */
  private final Deque<Root.Commit> unconfirmedCommits = new ArrayDeque<>(1);

  private @Nullable Root root;
  private @Nullable RootWriter writer;
  private Precondition precondition = new IfAbsent();
  private Phase phase = Phase.STOPPED;
  private boolean isCommitRequested;

  /** When the last successful CAS since the load began. */
  private OptionalLong baseWriteMillis = OptionalLong.empty();

  private int writingBytes;

  private enum Phase {
    STOPPED,
    READY,
    /** A commit starts after the loop's queued tasks, which may add to it. */
    SCHEDULED,
    WRITING,
    /** Waits for the {@link CommitSchedule}. */
    DELAYED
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
  }

  void requestCommit() {
    isCommitRequested = true;
    if (phase == Phase.READY) {
      phase = Phase.SCHEDULED;
      loop.execute(this::startCommit);
    }
  }

  /** Applies {@code call} if a root is loaded. */
  void applyCall(Call call) {
    if (writer != null) {
      writer.raisePriority(call.getPriority());
    }
    if (root != null) {
      root.applyCall(call);
    }
    schedule.recordCall(call);
  }

  /** Returns whether a root is loaded, and no commit is scheduled, in flight or delayed. */
  boolean isIdle() {
    return phase == Phase.READY;
  }

  boolean isWriting() {
    return phase == Phase.WRITING;
  }

  long getWritingBytes() {
    return isWriting() ? writingBytes : 0;
  }

  private void becomeReady() {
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
      current.getScope().runTask(() -> writeVersion(current));
    }
  }

  private void writeVersion(Root current) {
    Root.Commit commit = current.buildCommit();
    // An exception in a nested task has discarded the content that this version was built from.
    if (current.getScope().isClosed()) {
      return;
    }
    isCommitRequested = false;
    openCalls.recordCommitStart();
    unconfirmedCommits.add(commit);
    ByteString body = current.encodeVersion(commit);
    writingBytes = body.size();

    long startMillis = loop.getMonotonicMillis();
    stalls.recordCommitStart(startMillis);
    writer =
        new RootWriter(
            id,
            storage,
            commit.getSequence(),
            body,
            stalls::recordFailedRequest,
            result -> {
              writer = null;
              current.getScope().runTask(() -> handleWriteResult(result, commit, startMillis));
              listener.onWriteEnded();
            });
    // Shared roots are few, and a renewal that arrives during a write must wait for it.
    writer.start(
        precondition,
        baseWriteMillis,
        id.isSingleKey() ? OpenCalls.getHighestPriority(commit.waiters().calls) : Priority.RENEWAL);
    current.getCompactor().onCommit(writingBytes);
  }

  private void handleWriteResult(RootWriter.Result result, Root.Commit commit, long startMillis) {
    switch (result) {
      case Committed(String tag) -> {
        precondition = new IfMatch(tag);
        baseWriteMillis = OptionalLong.of(startMillis);
        listener.onStored(commit.getSequence());
        onCommitted(commit.getSequence(), startMillis);
      }
      case Predicted(String tag) -> onPredicted(tag);
      case Lost() -> listener.onLost();
      case Refused(String reason) -> listener.onRefused(reason);
    }
  }

  private void onCommitted(long sequence, long startMillis) {
    Root current = requireNonNull(root);
    long writeMillis = loop.getMonotonicMillis() - startMillis;
    String expectedReleaseKey = confirmCommits(current, sequence, startMillis);
    if (current.getScope().isClosed()) {
      return;
    }
    phase = Phase.DELAYED;
    if (!schedule.tryStartLinger(expectedReleaseKey, writeMillis)) {
      becomeReady();
    }
  }

  /**
   * Releases what waits for the versions up to {@code sequence}, which a write that began at {@code
   * startMillis} has proved. Returns the last key of their {@link Root#expectRelease} calls.
   */
  private @Nullable String confirmCommits(Root current, long sequence, long startMillis) {
    storage.counters().incrementCounter(Counter.COMMITS);
    stalls.recordCommit(startMillis, loop.getMonotonicMillis());
    String expectedReleaseKey = null;
    while (!current.getScope().isClosed()
        && !unconfirmedCommits.isEmpty()
        && unconfirmedCommits.getFirst().getSequence() <= sequence) {
      Root.Commit commit = unconfirmedCommits.removeFirst();
      CommitWaiters waiters = commit.waiters();
      current.markConfirmed(commit);
      if (!waiters.calls.isEmpty()) {
        listener.onCallsConfirmed();
      }
      if (waiters.expectedReleaseKey != null) {
        expectedReleaseKey = waiters.expectedReleaseKey;
      }
      waiters.calls.forEach(openCalls::confirmCall);
      waiters.actions.forEach(current.getScope()::runTask);
    }
    return expectedReleaseKey;
  }

  private void onPredicted(String tag) {
    precondition = new IfMatch(tag);
    isCommitRequested = true;
    becomeReady();
  }
}
