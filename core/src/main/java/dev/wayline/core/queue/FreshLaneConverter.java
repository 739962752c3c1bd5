package dev.wayline.core.queue;

import com.google.protobuf.ByteString;
import dev.wayline.core.lane.LaneCursor;
import dev.wayline.core.lane.Lanes;
import dev.wayline.core.lane.MessageRules;
import dev.wayline.core.lane.Runs;
import dev.wayline.core.lane.TakenMessage;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.MessagePriority;
import dev.wayline.core.runtime.Call;
import java.util.function.Supplier;

/**
 * Gives the {@link dev.wayline.core.lane.KeySequencer} the runs that an ordered queue has from
 * before it used the sequencer. Nothing may overtake them, so until the fresh lane is empty, new
 * tasks enter it too and consumers take nothing from it.
 */
final class FreshLaneConverter {
  private static final long STEP_MILLIS = 20;
  private static final int ROWS_PER_STEP = 256;
  private static final int MAX_ARRIVAL_COUNT = 1024;
  private static final long MIN_UNFLUSHED_LIMIT_BYTES = 512 << 10;

  private final Partition partition;

  private final Supplier<Lanes> lanes;
  private boolean isRunning;
  private boolean hasConverted;
  private long lastConversionMillis;

  FreshLaneConverter(Partition partition, Supplier<Lanes> lanes) {
    this.partition = partition;

    this.lanes = lanes;
  }

  /** Returns whether runs remain to be converted. A retired partition only drains. */
  boolean isActive() {
    return partition.isOrdered()
        && !partition.state.getUsesSequencer()
        && partition.getIndex() == 0
        && !lanes.get().isFreshLaneEmpty();
  }

  boolean isRunning() {
    return isRunning;
  }

  boolean ownsCursor(LaneCursor cursor) {
    return isActive() && cursor.equals(lanes.get().getFreshCursor());
  }

  boolean hasConvertedDuring(Call call) {
    // getMillisUntil rounds down, and the millisecond of the arrival must count.
    return hasConverted && call.getMillisUntil(lastConversionMillis + 2) > 0;
  }

  /** Returns whether new tasks go directly to the sequencer, and switches to that if possible. */
  boolean tryUseSequencer() {
    if (!partition.isOrdered()) {
      return false;
    }
    if (lanes.get().isFreshLaneEmpty()) {
      partition.state.setUsesSequencer(true).clearConvertsFreshLane();
    }
    return partition.state.getUsesSequencer();
  }

  /** Makes a new run of tasks enter the lane of all others, whatever its priority and delay. */
  Entry toOrderedRun(Entry entry) {
    boolean defersPriority = isActive();
    Entry.Builder ordered = entry.toBuilder();
    ordered
        .getRunBuilder()
        .clearDueWallMs()
        .setDefersPriority(defersPriority)
        .getTraitsBuilder()
        .setPriority(
            defersPriority ? entry.getRun().getTraits().getPriority() : MessagePriority.NORMAL)
        .setNotBeforeWallMs(
            Math.max(
                entry.getRun().getDueWallMs(), entry.getRun().getTraits().getNotBeforeWallMs()));
    return ordered.build();
  }

  /** Returns whether {@code message} comes from such a run, and must now wait for its delay. */
  boolean isEarly(Entry message) {
    long dueWallMillis = message.getMessage().getTraits().getNotBeforeWallMs();
    return dueWallMillis != 0 && dueWallMillis > partition.getWallMillis();
  }

  static Entry toDelayedMessage(Entry early) {
    Entry.Builder delayed = early.toBuilder();
    long dueWallMillis = early.getMessage().getTraits().getNotBeforeWallMs();
    delayed
        .getMessageBuilder()
        .setDueWallMs(dueWallMillis)
        .setReadyWallMs(dueWallMillis)
        .getTraitsBuilder()
        .clearNotBeforeWallMs();
    return delayed.build();
  }

  void startIfNeeded() {
    if (!isRunning && isActive()) {
      scheduleStep(lanes.get().getFreshCursor().getFailureCount());
    }
  }

  /** After a failed read, the next maintenance resumes. */
  private void scheduleStep(int initialFailureCount) {
    isRunning = true;
    partition.scope.scheduleTask(
        STEP_MILLIS,
        () -> {
          isRunning = false;
          LaneCursor cursor = lanes.get().getFreshCursor();
          if (isActive() && cursor.getFailureCount() == initialFailureCount) {
            if (partition.root.isConfirmed()) {
              convertRuns(cursor);
            }
            scheduleStep(initialFailureCount);
          }
        });
  }

  private void convertRuns(LaneCursor cursor) {
    int rowCount = 0;
    while (rowCount < ROWS_PER_STEP
        && lanes.get().sequencer.getArrivalCount() < MAX_ARRIVAL_COUNT) {
      if (needsFlush()) {
        partition.root.getCompactor().startFlush();
        return;
      }
      Entry run = cursor.lane.peekEntry();
      ByteString data = run == null ? null : cursor.findData(run);
      if (run == null || data == null) {
        return;
      }
      partition.state.setConvertsFreshLane(true);
      if (run.getRun().getDefersPriority() || isDelayed(run) || hasTasks(run, data)) {
        rowCount += splitRun(cursor, run);
      } else {
        lanes.get().moveToRetryLane(cursor, run);
        rowCount++;
      }
      hasConverted = true;
      lastConversionMillis = partition.root.getLoop().getMonotonicMillis();
      partition.root.requestCommit();
      if (tryUseSequencer()) {
        return;
      }
    }
  }

  /** The limit is half of that in {@link ArrivalLimit}, so that producers are still admitted. */
  private boolean needsFlush() {
    long limitBytes =
        partition.root.getStorage().stateMemory().isUnderPressure()
            ? 0
            : partition.getLimits().stateBytes() / 16;
    return partition.table.estimateUnflushedMemoryBytes()
        > Math.max(limitBytes, MIN_UNFLUSHED_LIMIT_BYTES);
  }

  /** Gives the first messages of {@code run} a row each, and returns their number. */
  private int splitRun(LaneCursor cursor, Entry run) {
    int rowCount = 0;
    for (TakenMessage taken : lanes.get().takeMessages(cursor, run, ROWS_PER_STEP)) {
      for (Entry message : MessageRules.splitIfBatch(taken.entry())) {
        lanes.get().addSingleMessage(isDelayed(run) ? toDelayedMessage(message) : message);
        rowCount++;
      }
    }
    return rowCount;
  }

  private static boolean isDelayed(Entry run) {
    return run.getRun().getTraits().getNotBeforeWallMs() != 0;
  }

  private static boolean hasTasks(Entry run, ByteString data) {
    Runs.Reader reader = new Runs.Reader(data, run.getRun().getOffset());
    while (reader.getOffset() < data.size()) {
      if (!reader.readMessage().key().isEmpty()) {
        return true;
      }
    }
    return false;
  }
}
