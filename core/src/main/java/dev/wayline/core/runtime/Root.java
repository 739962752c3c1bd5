package dev.wayline.core.runtime;

import com.google.protobuf.ByteString;
import dev.wayline.api.RequestIds;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.PayloadReader.Extent;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import dev.wayline.core.proto.DataObject;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.RequestKey;
import dev.wayline.core.proto.RootVersion;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A state machine's view of its root object, from one load until a CAS is lost or the root is
 * evicted.
 *
 * <p>The content is tentative: the loaded version may be stale, and changes may never be committed.
 * Nothing computed from it may leave the server except through {@link #confirmReply} or {@link
 * #afterCommit}.
 */
public final class Root {
  /** The longest delay of {@link #expectRelease}. */
  public static final long MAX_LINGER_MILLIS = 10;

  private final RootId id;
  private final Storage storage;
  private final Committer committer;
  private final RootContent content = new RootContent(this::scheduleExpiry);
  private final Compactor compactor;
  private final long term;

  /** The logical clock minus monotonic time. */
  private final long clockOffsetMillis;

  private StateMachine machine = _ -> {};
  private Batch batch = new Batch();
  private Cancellable expiryTimer = Cancellable.NONE;
  private long expiryTimerMillis = Long.MAX_VALUE;
  private long committedChangeCount;
  private boolean isConfirmed;
  private boolean isClosed;

  /** A version that is ready to be written. */
  record Commit(long sequence, ByteString body, Batch batch) {}

  Root(RootId id, Storage storage, Committer committer, RootLoader.Loaded loaded) {
    this.id = id;
    this.storage = storage;
    this.committer = committer;
    this.compactor = new Compactor(this, content, storage);
    this.term = loaded.version().getSequence() + 1;
    this.clockOffsetMillis = loaded.version().getClockMs() - loaded.knownSinceMillis();
    storage.clusterClock().advanceTo(getLoop(), loaded.version().getClusterTimeMs());
    content.loadVersion(loaded.version(), loaded.parts());
    committedChangeCount = content.table.getChangeCount();
  }

  public RootId getId() {
    return id;
  }

  public Storage getStorage() {
    return storage;
  }

  public Loop getLoop() {
    return storage.loop();
  }

  public Table getTable() {
    return content.table;
  }

  /** Returns the logical clock, which never runs faster than real time. */
  public long getClockMillis() {
    return getLoop().getMonotonicMillis() + clockOffsetMillis;
  }

  /** Returns whether a CAS has succeeded since the load. */
  public boolean isConfirmed() {
    return isConfirmed;
  }

  /** Returns a number that is higher for each later load that gets confirmed, on any server. */
  public long getTerm() {
    return term;
  }

  public boolean isClosed() {
    return isClosed;
  }

  public boolean hasRecord(Call call) {
    return content.records.findOutcome(call.getCommand().getRequest()) != null;
  }

  /**
   * Runs {@code rule} and records its outcome, unless the request has a record already. Either way
   * {@code responder} builds the reply from the outcome, so a replay needs no code of its own.
   */
  public void applyOnce(Call call, Supplier<Outcome> rule, Consumer<Outcome> responder) {
    RequestKey request = call.getCommand().getRequest();
    Outcome outcome = content.records.findOutcome(request);
    if (outcome == null) {
      outcome = rule.get();
      if (Outcomes.isRefusal(outcome) && isBelowHorizon(request)) {
        refuseLateCall(call);
        return;
      }
      // A recorded refusal keeps a delayed earlier attempt from being applied after it.
      if (!Outcomes.isRefusal(outcome) || !call.isOnlyAttempt()) {
        content.records.addRecord(request, outcome, getClockMillis());
      }
    }
    if (outcome.getRefusal() == FailureCode.REQUEST_ID_CONFLICT) {
      String message =
          "The request_id was used for a different request on "
              + call.describeSubject()
              + "; use a new one";
      confirmReply(call, Outcomes.createFailureReply(outcome.getRefusal(), message));
    } else {
      responder.accept(outcome);
    }
  }

  /** Sends {@code reply} once a CAS has proved the content from which it was computed. */
  public void confirmReply(Call call, Reply reply) {
    confirmReply(call, () -> call.sendReply(reply));
  }

  /** As {@link #confirmReply(Call, Reply)}, for a reply that needs further reads. */
  public void confirmReply(Call call, Runnable finishCall) {
    call.clearWaitListener();
    call.markInFlight();
    batch.calls.add(call);
    batch.actions.add(finishCall);
    requestCommit();
  }

  /** Commits the present content, and then runs {@code action} unless the root has been closed. */
  public void afterCommit(Runnable action) {
    batch.actions.add(() -> runIfOpen(action));
    requestCommit();
  }

  /** Without this call or a reply, a change waits for a write that happens anyway. */
  public void requestCommit() {
    if (!isClosed) {
      committer.requestCommit();
    }
  }

  /** Makes sure that {@code call} does not start its wait on a stale version. */
  public void checkFreshness(Call call) {
    if (!isConfirmed || (call.getCommand().hasRequest() && !call.isOnlyAttempt())) {
      requestCommit();
    }
  }

  /**
   * Delays the commit after the next one briefly, so that it can include a release of {@code key}.
   */
  public void expectRelease(String key) {
    batch.expectedReleaseKey = key;
  }

  /** Stores a lease under a new revision, and returns its {@code valid_for_ms} for {@code call}. */
  public int putAndReportValidity(Entry.Builder entry, Call call) {
    content.table.putEntry(entry.setRevision(getLoop().getRandom().nextLong()).build());
    return call.getMillisUntil(entry.getDeadlineMs() - clockOffsetMillis);
  }

  /** Reads a payload. The callbacks run even if the root has been closed. */
  public void readPayload(
      Payload payload, Consumer<ByteString> onData, Consumer<Failure> onFailure) {
    storage.reader().readPayload(id, payload, Extent.ADAPTIVE, onData, onFailure);
  }

  public DataObject createDataObject(int size) {
    long nonce = getLoop().getRandom().nextLong();
    return DataObject.newBuilder().setEpoch(content.epoch).setNonce(nonce).setSize(size).build();
  }

  /** Writes a data object. No callback runs if the root has been closed. */
  public void stageObject(
      DataObject object, ByteString body, Runnable onWritten, Consumer<Failure> onFailure) {
    String name = ObjectNames.getDataName(id, object);
    Runnable finish =
        () -> {
          if (isClosed) {
            storage.deleter().deleteObject(name);
          } else {
            storage.reader().addToCache(object, body);
            runIfOpen(onWritten);
          }
        };
    storage.store().putData(name, body, finish, guardCallback(onFailure));
  }

  /**
   * Allows references to a staged object until the next commit, which deletes it if it has none.
   * Returns false when its epoch has ended, because cleanup may then have deleted it.
   */
  public boolean tryAdopt(DataObject object) {
    content.space.registerObject(object);
    return object.getEpoch() == content.epoch;
  }

  /** Returns a callback that does nothing once the root has been closed. */
  public <T> Consumer<T> guardCallback(Consumer<T> callback) {
    return value -> runIfOpen(() -> callback.accept(value));
  }

  /** Runs {@code task} after the loop's queued tasks, unless the root has been closed. */
  public void executeTask(Runnable task) {
    getLoop().execute(() -> runIfOpen(task));
  }

  public Cancellable scheduleTask(long delayMillis, Runnable task) {
    return getLoop().schedule(delayMillis, () -> runIfOpen(task));
  }

  void start(Function<Root, StateMachine> machineFactory, @Nullable Root previous) {
    if (previous != null) {
      content.table.inheritExpiries(
          previous.content.table, clockOffsetMillis - previous.clockOffsetMillis);
    }
    machine = machineFactory.apply(this);
  }

  StateMachine getMachine() {
    return machine;
  }

  void applyCall(Call call) {
    runIfOpen(
        () -> {
          if (!call.isLive() || !checkRequestTime(call)) {
            return;
          }
          expireEntries();
          if (call.getCommand().hasCollect()) {
            OrphanCollector.collectOrphans(this, content, call);
          } else {
            machine.applyCall(call);
          }
        });
  }

  /** Returns false after it has failed a call whose generated request ID is too old or too new. */
  private boolean checkRequestTime(Call call) {
    RequestKey request = call.getCommand().getRequest();
    long clusterTimeMillis = storage.clusterClock().getTimeMillis(getLoop());
    boolean isEarly = request.getTimeMs() > clusterTimeMillis + RequestIds.MAX_LEAD_MILLIS;
    boolean isLate = isBelowHorizon(request) && !call.isSelfOrdering();
    if ((!isEarly && !isLate) || hasRecord(call)) {
      return true;
    }
    if (isEarly) {
      call.sendFailure(
          Outcomes.createTimeFailure(
              FailureCode.UNAVAILABLE, "is ahead of the cluster time", clusterTimeMillis));
    } else {
      refuseLateCall(call);
    }
    return false;
  }

  private boolean isBelowHorizon(RequestKey request) {
    return request.getTimeMs() != 0 && request.getTimeMs() <= content.records.getHorizonMillis();
  }

  private void refuseLateCall(Call call) {
    call.sendFailure(
        Outcomes.createTimeFailure(
            FailureCode.OUTCOME_UNKNOWN,
            "is so old that the record of an earlier attempt may have been dropped",
            storage.clusterClock().getTimeMillis(getLoop())));
  }

  Commit buildCommit() {
    machine.prepareCommit();
    long commitId = getLoop().getRandom().nextLong();
    long clockMillis = getClockMillis();
    RootVersion version =
        content.buildNextVersion(commitId, clockMillis).toBuilder()
            .setClusterTimeMs(storage.clusterClock().getTimeMillis(getLoop()))
            .setProcessId(storage.processClocks().getLocalProcessId())
            .setProcessClockMs(clockMillis - clockOffsetMillis)
            .build();
    committedChangeCount = content.table.getChangeCount();
    for (DataObject object : content.space.removeUnreferenced()) {
      batch.actions.add(
          () -> {
            storage.reader().removeFromCache(object);
            storage.deleter().deleteObject(ObjectNames.getDataName(id, object));
          });
    }
    Commit commit =
        new Commit(
            version.getSequence(), Envelope.encodeObject(Envelope.Kind.ROOT, version), batch);
    batch = new Batch();
    compactor.onCommit(commit.body.size());
    return commit;
  }

  void markConfirmed() {
    isConfirmed = true;
  }

  boolean isIdle() {
    return committer.isIdle();
  }

  /** Frees the space that a busy root would free with its next writes. */
  void reclaimSpace() {
    // For millions of small roots, an extra write each costs more than the space.
    if (id.isSingleKey() && content.space.getStoredBytes() == 0) {
      return;
    }
    if (content.table.getChangeCount() != committedChangeCount
        || content.records.hasExpired(getClockMillis())) {
      requestCommit();
    }
    compactor.onIdle();
  }

  boolean isEvictable() {
    return content.table.getDeadlineCount() == 0 && !machine.hasBackgroundWork();
  }

  void close() {
    isClosed = true;
    expiryTimer.cancel();
  }

  /** Runs {@code action} unless the root has been closed. An exception in it reloads the root. */
  public void runIfOpen(Runnable action) {
    if (isClosed) {
      return;
    }
    try {
      action.run();
    } catch (RuntimeException e) {
      committer.recoverFromException(e);
    }
  }

  private void expireEntries() {
    long clockMillis = getClockMillis();
    while (content.table.getNextExpiryMillis() <= clockMillis) {
      machine.expireEntry(content.table.pollNextExpiry());
    }
  }

  private void scheduleExpiry(long expiryMillis) {
    if (expiryMillis < expiryTimerMillis) {
      expiryTimer.cancel();
      expiryTimerMillis = expiryMillis;
      expiryTimer =
          scheduleTask(
              Math.max(0, expiryMillis - getClockMillis()),
              () -> {
                expiryTimerMillis = Long.MAX_VALUE;
                expireEntries();
                scheduleExpiry(content.table.getNextExpiryMillis());
              });
    }
  }
}
