package dev.wayline.core.runtime;

import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.async.Join;
import dev.wayline.core.async.Priority;
import dev.wayline.core.async.TaskScope;
import dev.wayline.core.commitlog.LogReplay;
import dev.wayline.core.commitlog.ServerLogs;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.objectstore.StoreClient;
import dev.wayline.core.objectstore.StoreGuard;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.GetResult;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.IfMatch;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.table.RootCodec;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads some version of a root, with its log, resident rows and request records. While those parts
 * are in transit it reads the root again, and changes to any newer version.
 */
final class RootLoader implements Cancellable {
  /** After this many reads of a version that lost a CAS, another CAS checks that it is stale. */
  private static final int MAX_STALE_READ_COUNT = 13;

  private static final int READS_PER_ROLLBACK_CHECK = 6;

  /** Lets the load end although another server keeps writing the root. */
  private static final int MAX_VERSION_READ_COUNT = 5;

  /** The next commit drops a damaged value, so damage in transit must be ruled out first. */
  private static final int MIN_DAMAGED_READ_COUNT = 8;

  private final RootId id;
  private final Storage storage;
  private final ServerLogs logs;
  private final MachineFactory machines;
  private final Function<RootVersion, Root> rootFactory;
  private final Runnable onFailedRequest;
  private final BiConsumer<Root, StoredVersion> onLoaded;
  private final Consumer<Failure> onFailure;
  private Cancellable rootRead = Cancellable.NONE;
  private Cancellable logReplay = Cancellable.NONE;
  private @Nullable Root loadingRoot;
  private long loadingSequence = -1;
  private int versionReadCount;
  private int damagedReadCount;
  private boolean isFinished;

  /** The root object from which a load started. Its log may have had later versions. */
  record StoredVersion(long sequence, Precondition precondition) {}

  RootLoader(
      RootId id,
      Storage storage,
      ServerLogs logs,
      MachineFactory machines,
      Function<RootVersion, Root> rootFactory,
      Runnable onFailedRequest,
      BiConsumer<Root, StoredVersion> onLoaded,
      Consumer<Failure> onFailure) {
    this.id = id;
    this.storage = storage;
    this.logs = logs;
    this.machines = machines;
    this.rootFactory = rootFactory;
    this.onFailedRequest = onFailedRequest;
    this.onLoaded = onLoaded;
    this.onFailure = onFailure;
  }

  /**
   * Starts the load.
   *
   * @param committedSequence a version that this process wrote; the root never precedes it again
   * @param knownSequence a version that has existed; an earlier one is never used
   * @param expectedSequence a version that a lost CAS implies
   */
  void start(long committedSequence, long knownSequence, long expectedSequence, Priority priority) {
    rootRead =
        storage
            .store()
            .getObject(
                ObjectNames.getRootName(id),
                priority,
                (result, request) -> {
                  if (result instanceof Failed) {
                    onFailedRequest.run();
                    return isFinished;
                  }
                  RootVersion version = decodeVersion(result);
                  if (version == null) {
                    return isFinished;
                  }
                  StoreGuard guard = storage.store().getGuard();
                  if (version.getCommitId() == guard.getRollbackCommitId()) {
                    guard.recordRollback();
                    return false;
                  }
                  if (version.getSequence() < committedSequence
                      && request.getResultCount() % READS_PER_ROLLBACK_CHECK == 0) {
                    checkForRollback(version, getPrecondition(result));
                  }
                  if (version.getSequence() < knownSequence
                      || (version.getSequence() < expectedSequence
                          && request.getResultCount() < MAX_STALE_READ_COUNT)) {
                    storage.counters().incrementCounter(Counter.STALE_READS);
                    return false;
                  }
                  if (version.getSequence() > loadingSequence) {
                    loadVersion(version, getPrecondition(result));
                  }
                  // A stale version would cost a lost CAS, or seconds if its parts are deleted.
                  if (!isFinished && ++versionReadCount < MAX_VERSION_READ_COUNT) {
                    start(0, 0, 0, priority);
                  }
                  return true;
                });
  }

  @Override
  public void cancel() {
    isFinished = true;
    rootRead.cancel();
    discardRoot();
  }

  /**
   * Rewrites a version that was replaced, which succeeds only if the root has gone back to it. The
   * same write marks the root, because this server may stop before its peers can read the alarm.
   */
  private void checkForRollback(RootVersion oldVersion, Precondition precondition) {
    long commitId = storage.store().getGuard().getRollbackCommitId();
    ByteString marked = RootCodec.encodeRoot(oldVersion.toBuilder().setCommitId(commitId));
    writeMark(
        marked,
        precondition,
        () -> {
          // The refusal may be for a gateway's repeat of the applied write.
          if (storage.config().hasMd5Tags()) {
            writeMark(marked, new IfMatch(Digests.computeMd5Hex(marked)), () -> {});
          }
        });
  }

  private void writeMark(ByteString marked, Precondition precondition, Runnable onNotWritten) {
    StoreClient store = storage.store();
    store.putObject(
        ObjectNames.getRootName(id),
        marked,
        precondition,
        Priority.NORMAL,
        (result, _) -> {
          if (result instanceof Written) {
            store.getGuard().recordRollback();
          } else {
            onNotWritten.run();
          }
          return true;
        });
  }

  private static Precondition getPrecondition(GetResult result) {
    return result instanceof Found found ? new IfMatch(found.tag()) : new IfAbsent();
  }

  /** Returns null if the read must be repeated, or after it has failed the load. */
  private @Nullable RootVersion decodeVersion(GetResult result) {
    try {
      return result instanceof Found found
          ? Envelope.decodeObject(found.body(), Envelope.Kind.ROOT, RootVersion.parser())
          : RootVersion.getDefaultInstance();
    } catch (CorruptObjectException e) {
      RootVersion salvaged = RootCodec.salvageRoot(((Found) result).body());
      if (salvaged != null && ++damagedReadCount < MIN_DAMAGED_READ_COUNT) {
        return null;
      }
      Failure failure =
          storage.store().reportCorruption(ObjectNames.getRootName(id), e.getMessage());
      if (salvaged == null) {
        failLoad(failure);
      }
      return salvaged;
    }
  }

  private void loadVersion(RootVersion version, Precondition precondition) {
    int level = version.getFeatureLevel();
    if (!storage.featureLevel().tryActivate(level)) {
      failLoad(
          Failures.create(
              FailureCode.UNAVAILABLE, storage.featureLevel().describeUnsupported(level)));
      return;
    }
    discardRoot();
    loadingSequence = version.getSequence();
    StoredVersion stored = new StoredVersion(loadingSequence, precondition);
    if (version.hasLogPosition()) {
      logReplay =
          logs.replayLog(
              storage.loop(),
              id.index(),
              version,
              result -> handleReplay(result, version, stored),
              onFailedRequest);
    } else {
      loadParts(version, stored);
    }
  }

  private void handleReplay(LogReplay.Result result, RootVersion checkpoint, StoredVersion stored) {
    switch (result) {
      case LogReplay.Replayed(RootVersion version) -> loadParts(version, stored);
      case LogReplay.Damaged(Failure failure) -> failLoad(failure);
      case LogReplay.Hole() -> {
        checkForRollback(checkpoint, stored.precondition());
        failLoad(Failures.create(FailureCode.UNAVAILABLE, "The log of " + id + " has a hole"));
      }
    }
  }

  private void loadParts(RootVersion version, StoredVersion stored) {
    Root root = rootFactory.apply(version);
    loadingRoot = root;
    Runnable finishLoad =
        () -> {
          loadingRoot = null;
          cancel();
          onLoaded.accept(root, stored);
        };
    TaskScope scope = root.getScope();
    Runnable onHalfLoaded = Join.afterTwoCalls(() -> scope.runTask(finishLoad));
    Consumer<Failure> fail = scope.guardCallback(this::failLoad);
    scope.runTask(() -> root.loadContent(version, onHalfLoaded, fail));
    scope.runTask(() -> machines.upgradeRoot(root, version, onHalfLoaded, fail));
  }

  private void failLoad(Failure failure) {
    cancel();
    onFailure.accept(failure);
  }

  private void discardRoot() {
    logReplay.cancel();
    if (loadingRoot != null) {
      loadingRoot.close();
    }
  }
}
