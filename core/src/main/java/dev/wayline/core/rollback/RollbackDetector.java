package dev.wayline.core.rollback;

import dev.wayline.api.v1.Failure;
import dev.wayline.core.async.Join;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.objectstore.StoreGuard;
import dev.wayline.core.objectstore.StoreGuard.Barrier;
import dev.wayline.core.objectstore.StoreRequest;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.port.ObjectStore.Failed;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops a server's commits and deletions for good once its store has gone back to an earlier state,
 * or another process has stored an alarm. All loops share one instance. See
 * journal/decisions/rollback-detection.md.
 */
public final class RollbackDetector implements StoreGuard {
  public static final String ALARM_MESSAGE =
      "The bucket is out of service, because its store lost acknowledged writes or a recovery began."
          + " Stop the workers, run `wayline recover`, and restart the servers";

  private static final Logger logger = LoggerFactory.getLogger(RollbackDetector.class);
  private static final Failed ALARM_FAILURE =
      new Failed(true, ALARM_MESSAGE, Failed.Cause.PERMANENT);

  /** Commits need no reads, so an unreadable alarm must not hold them up. */
  private static final long ALARM_READ_TIMEOUT_MILLIS = 300;

  /** A server that starts after a rollback has no evidence, so an idle one must look for it. */
  private static final long POLL_MILLIS = 400;

  /** A running server whose store answers promptly has stored its alarm within this time. */
  public static final long DETECTION_MILLIS = 1000;

  private volatile List<CommitBarrier> barriers = List.of();
  private volatile boolean isAlarmed;
  private final List<RollbackMarker> rollbackMarkers = new ArrayList<>();
  private Consumer<List<Long>> sequenceListener = _ -> {};
  private volatile Runnable raiseAlarm = () -> {};

  /** No stored alarm applies until the generation is known. */
  private volatile int generation = Integer.MAX_VALUE;

  public boolean isAlarmed() {
    return isAlarmed;
  }

  /**
   * Starts to watch the store. {@code onAlarm} runs at most once, on the loop of {@code storage}.
   */
  public void start(Storage storage, ObjectStore store, Runnable onAlarm) {
    List<CommitBarrier> created = new ArrayList<>();
    for (int index = 0; index < store.getEndpointCount(); index++) {
      long processId = storage.processClocks().getLocalProcessId();
      String name = ObjectNames.getRollbackMarkerName(index, processId);
      RollbackMarker rollbackMarker =
          new RollbackMarker(storage.store(), name, storage.config().hasMd5Tags());
      rollbackMarkers.add(rollbackMarker);
      ExistenceMarker existenceMarker =
          new ExistenceMarker(
              storage.store(), ObjectNames.getExistenceMarkerName(index, processId));
      Checker checker = new Checker(storage, rollbackMarker, existenceMarker, onAlarm);
      created.add(
          new CommitBarrier(
              storage.loop(),
              store.getMinRestartMillis(),
              checker::runCheck,
              checker::runReadCheck,
              rollbackMarker::pingEndpoint,
              rollbackMarker::createsOnIfMatch));
    }
    raiseAlarm = () -> storage.loop().execute(() -> stopCluster(storage, onAlarm));
    barriers = List.copyOf(created);
  }

  /**
   * Checks each endpoint periodically until there is an alarm. Call it on the loop of the start.
   */
  public void startPolling(Loop loop) {
    loop.schedule(
        POLL_MILLIS,
        () -> {
          if (!isAlarmed) {
            barriers.forEach(CommitBarrier::pollRollbackMarker);
            startPolling(loop);
          }
        });
  }

  /**
   * Reports each rollback marker's confirmed sequence, now and after each write check. Call it on
   * the loop of the start.
   */
  public void watchSequences(Consumer<List<Long>> listener) {
    sequenceListener = listener;
    reportSequences();
  }

  private void reportSequences() {
    sequenceListener.accept(
        rollbackMarkers.stream().map(RollbackMarker::getConfirmedSequence).toList());
  }

  /**
   * Extends the rollback markers at once, so that they follow every commit. Call it on the same
   * loop.
   */
  public void startChecks() {
    barriers.forEach(CommitBarrier::startCheck);
  }

  /** Sets the generation that each later check compares with the stored alarm. */
  public void setGeneration(int generation) {
    this.generation = generation;
  }

  /**
   * Creates or checks the rollback marker on each endpoint. {@code onIntact} runs unless there is
   * an alarm.
   */
  public void checkRollbackMarkers(Loop loop, Runnable onIntact) {
    barriers.forEach(CommitBarrier::recordInterruption);
    awaitAllEndpoints(
        loop,
        () -> {
          if (!isAlarmed) {
            onIntact.run();
          }
        });
  }

  @Override
  public @Nullable Failed getAlarm() {
    return isAlarmed ? ALARM_FAILURE : null;
  }

  @Override
  public void recordCommit() {
    barriers.forEach(CommitBarrier::recordCommit);
  }

  @Override
  public void recordPeerCommit() {
    recordCommit();
  }

  @Override
  public void recordRollback() {
    raiseAlarm.run();
  }

  @Override
  public long getRollbackCommitId() {
    return ROLLBACK_COMMIT_ID_BASE + generation;
  }

  @Override
  public @Nullable Barrier findBarrier(String name) {
    List<CommitBarrier> current = barriers;
    return current.isEmpty()
        ? null
        : current.get(ObjectNames.getEndpointIndex(name.charAt(0), current.size()));
  }

  @Override
  public void awaitAllEndpoints(Loop loop, Runnable task) {
    Join.runAll(
        barriers,
        (CommitBarrier barrier, Consumer<Boolean> onChecked, Consumer<Failure> _) -> {
          barrier.checkSilence(loop.getMonotonicMillis());
          long checkNumber = barrier.requestCheck();
          barrier.awaitCheck(
              loop,
              () -> barrier.awaitWriteVerdict(checkNumber, loop, () -> onChecked.accept(true)));
        },
        _ -> task.run(),
        _ -> {});
  }

  /**
   * The peers have no evidence, and stale reads can hide the alarm from them, so this server keeps
   * the root until they are fenced. With such reads, a peer is fenced only once it has seen the
   * alarm.
   */
  private void stopCluster(Storage storage, Runnable onAlarm) {
    if (tryStopCommits(storage)) {
      logger.error(ALARM_MESSAGE);
      new StoredAlarm(storage.store()).raiseAlarm(generation + 1, _ -> {});
      new ServerFence(storage.store(), barriers.size())
          .fencePeers(storage.processClocks().getLocalProcessId(), onAlarm);
    }
  }

  private void stopServing(Storage storage, Runnable onAlarm) {
    if (tryStopCommits(storage)) {
      onAlarm.run();
    }
  }

  /** Also stops the writes of the rollback markers, for which a peer's fence may be waiting. */
  private boolean tryStopCommits(Storage storage) {
    if (isAlarmed) {
      return false;
    }
    isAlarmed = true;
    storage.counters().incrementCounter(Counter.ROLLBACK_ALARMS);
    return true;
  }

  private final class Checker {
    private final Storage storage;
    private final StoredAlarm alarm;
    private final RollbackMarker rollbackMarker;
    private final ExistenceMarker existenceMarker;
    private final Runnable onAlarm;
    private long verifiedSequence;

    Checker(
        Storage storage,
        RollbackMarker rollbackMarker,
        ExistenceMarker existenceMarker,
        Runnable onAlarm) {
      this.existenceMarker = existenceMarker;
      this.storage = storage;
      this.alarm = new StoredAlarm(storage.store());
      this.rollbackMarker = rollbackMarker;
      this.onAlarm = onAlarm;
    }

    void runCheck(Consumer<RollbackMarker.Verdict> onVerdict) {
      if (isAlarmed) {
        // The rollback marker must stop changing, so that the CAS of a fence can succeed.
        storage.loop().execute(() -> onVerdict.accept(RollbackMarker.Verdict.ROLLED_BACK));
        return;
      }
      Runnable onStep = Join.afterTwoCalls(() -> onVerdict.accept(RollbackMarker.Verdict.INTACT));
      StoreRequest<?> read = readAlarm(onStep);
      read.setTimeout(ALARM_READ_TIMEOUT_MILLIS, onStep);
      checkObjects(
          verdict -> {
            if (verdict == RollbackMarker.Verdict.INTACT) {
              reportSequences();
              // Spares the later read checks their read of the existence marker.
              verifyVersion(rollbackMarker.getConfirmedSequence(), _ -> {});
              onStep.run();
              return;
            }
            read.cancel();
            if (verdict == RollbackMarker.Verdict.ROLLED_BACK) {
              stopServing(storage, onAlarm);
            }
            onVerdict.accept(verdict);
          });
    }

    void runReadCheck(Consumer<RollbackMarker.Verdict> onVerdict) {
      if (!existenceMarker.isCreated()) {
        storage.loop().execute(() -> onVerdict.accept(RollbackMarker.Verdict.INCONCLUSIVE));
      } else if (rollbackMarker.getMaxSentSequence() <= verifiedSequence) {
        rollbackMarker.runReadCheck(sequence -> verifyVersion(sequence, onVerdict), onVerdict);
      } else {
        Consumer<RollbackMarker.Verdict> addVerdict = joinTwoVerdicts(onVerdict);
        rollbackMarker.runReadCheck(
            _ -> addVerdict.accept(RollbackMarker.Verdict.INTACT), addVerdict);
        existenceMarker.runReadCheck(addVerdict);
      }
    }

    /** A CAS may have written a new version to a store that had lost the rollback marker. */
    private void verifyVersion(long sequence, Consumer<RollbackMarker.Verdict> onVerdict) {
      if (sequence <= verifiedSequence) {
        onVerdict.accept(RollbackMarker.Verdict.INTACT);
        return;
      }
      existenceMarker.runReadCheck(
          verdict -> {
            if (verdict == RollbackMarker.Verdict.INTACT) {
              verifiedSequence = Math.max(verifiedSequence, sequence);
            }
            onVerdict.accept(verdict);
          });
    }

    private void checkObjects(Consumer<RollbackMarker.Verdict> onVerdict) {
      if (existenceMarker.isCreated()) {
        Consumer<RollbackMarker.Verdict> addVerdict = joinTwoVerdicts(onVerdict);
        rollbackMarker.runCheck(addVerdict);
        existenceMarker.runCheck(addVerdict);
        return;
      }
      // In this order, a state of the store that lacks the rollback marker also lacks the existence
      // marker.
      rollbackMarker.runCheck(
          verdict -> {
            if (verdict == RollbackMarker.Verdict.INTACT) {
              existenceMarker.createExistenceMarker(onVerdict);
            } else {
              onVerdict.accept(verdict);
            }
          });
    }

    private static Consumer<RollbackMarker.Verdict> joinTwoVerdicts(
        Consumer<RollbackMarker.Verdict> onWorst) {
      List<RollbackMarker.Verdict> verdicts = new ArrayList<>();
      return verdict -> {
        verdicts.add(verdict);
        if (verdicts.size() == 2) {
          onWorst.accept(Collections.max(verdicts));
        }
      };
    }

    private StoreRequest<?> readAlarm(Runnable onRead) {
      return alarm.readAlarm(
          minGeneration -> {
            if (generation < minGeneration) {
              stopServing(storage, onAlarm);
            }
            onRead.run();
          });
    }
  }
}
