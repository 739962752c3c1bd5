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
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stops a server's commits and deletions for good once its store has gone back to an earlier state,
 * or another process has stored an alarm. All loops share one instance. See
 * journal/rollback-detection.md.
 */
public final class RollbackDetector implements StoreGuard {
  public static final String ALARM_MESSAGE =
      "The bucket is out of service, because its store lost acknowledged writes or a recovery began."
          + " Stop the workers, run `wayline recover`, and restart the servers";

  private static final Failed ALARM_FAILURE =
      new Failed(true, ALARM_MESSAGE, Failed.Cause.PERMANENT);

  /** Commits need no reads, so an unreadable alarm must not hold them up. */
  private static final long ALARM_READ_TIMEOUT_MILLIS = 300;

  private volatile List<CommitBarrier> barriers = List.of();
  private volatile boolean isAlarmed;

  /** No stored alarm applies until the generation is known. */
  private int generation = Integer.MAX_VALUE;

  public boolean isAlarmed() {
    return isAlarmed;
  }

  /**
   * Starts to watch the store. {@code onAlarm} runs at most once, on the loop of {@code storage}.
   */
  public void start(Storage storage, ObjectStore store, Runnable onAlarm) {
    List<CommitBarrier> created = new ArrayList<>();
    for (int index = 0; index < store.getEndpointCount(); index++) {
      String name = ObjectNames.getWitnessName(index, storage.processClocks().getLocalProcessId());
      Witness witness = new Witness(storage.store(), name, storage.config().hasMd5Tags());
      created.add(
          new CommitBarrier(
              storage.loop(),
              store.getMinRestartMillis(),
              new Checker(storage, witness, onAlarm)::runCheck,
              witness::pingEndpoint));
    }
    barriers = List.copyOf(created);
  }

  /** Sets the generation that each later check compares with the stored alarm. */
  public void setGeneration(int generation) {
    this.generation = generation;
  }

  /**
   * Creates or checks the witness on each endpoint. {@code onIntact} runs unless there is an alarm.
   */
  public void checkWitnesses(Loop loop, Runnable onIntact) {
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
  public void recordPeerCommit() {
    barriers.forEach(CommitBarrier::recordCommit);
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
          barrier.awaitCheck(loop, () -> onChecked.accept(true));
        },
        _ -> task.run(),
        _ -> {});
  }

  private final class Checker {
    private final Storage storage;
    private final StoredAlarm alarm;
    private final Witness witness;
    private final Runnable onAlarm;

    Checker(Storage storage, Witness witness, Runnable onAlarm) {
      this.storage = storage;
      this.alarm = new StoredAlarm(storage.store());
      this.witness = witness;
      this.onAlarm = onAlarm;
    }

    void runCheck(Consumer<Witness.Verdict> onVerdict) {
      Runnable onStep = Join.afterTwoCalls(() -> onVerdict.accept(Witness.Verdict.INTACT));
      StoreRequest<?> read = readAlarm(onStep);
      read.setTimeout(ALARM_READ_TIMEOUT_MILLIS, onStep);
      witness.runCheck(
          verdict -> {
            if (verdict == Witness.Verdict.INTACT) {
              onStep.run();
              return;
            }
            read.cancel();
            if (verdict == Witness.Verdict.ROLLED_BACK) {
              stopServing();
            }
            onVerdict.accept(verdict);
          });
    }

    private StoreRequest<?> readAlarm(Runnable onRead) {
      return alarm.readAlarm(
          minGeneration -> {
            if (generation < minGeneration) {
              stopServing();
            }
            onRead.run();
          });
    }

    private void stopServing() {
      if (!isAlarmed) {
        isAlarmed = true;
        storage.counters().incrementCounter(Counter.ROLLBACK_ALARMS);
        onAlarm.run();
      }
    }
  }
}
