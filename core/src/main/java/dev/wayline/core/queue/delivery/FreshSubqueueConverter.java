package dev.wayline.core.queue.delivery;

import com.google.protobuf.ByteString;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.MessagePriority;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.storage.EnqueuedBatches;
import dev.wayline.core.queue.storage.MessageRules;
import dev.wayline.core.queue.storage.SubqueueCursor;
import dev.wayline.core.queue.storage.Subqueues;
import dev.wayline.core.queue.storage.TakenMessage;
import dev.wayline.core.runtime.BackgroundJob;
import dev.wayline.core.runtime.CallView;
import java.util.function.Supplier;

/**
 * Gives the {@link dev.wayline.core.queue.storage.KeySequencer} the batches that an ordered queue
 * has from before it used the sequencer. Nothing may overtake them, so until the fresh subqueue is
 * empty, new tasks enter it too and consumers take nothing from it.
 */
public final class FreshSubqueueConverter extends BackgroundJob {
  private static final long STEP_MILLIS = 20;
  private static final int ROWS_PER_STEP = 256;
  private static final int MAX_ARRIVAL_COUNT = 1024;
  private static final long MIN_UNFLUSHED_LIMIT_BYTES = 512 << 10;

  private final Partition partition;

  private final Supplier<Subqueues> subqueues;

  private boolean hasConverted;
  private long lastConversionMillis;

  FreshSubqueueConverter(Partition partition, Supplier<Subqueues> subqueues) {
    super(partition.jobs);
    this.partition = partition;

    this.subqueues = subqueues;
  }

  /** Returns whether batches remain to be converted. A retired partition only drains. */
  boolean isActive() {
    return partition.isOrdered()
        && !partition.getState().getUsesSequencer()
        && partition.getIndex() == 0
        && !subqueues.get().isFreshSubqueueEmpty();
  }

  boolean ownsCursor(SubqueueCursor cursor) {
    return isActive() && cursor.equals(subqueues.get().getFreshCursor());
  }

  public boolean hasConvertedDuring(CallView call) {
    // getMillisUntil rounds down, and the millisecond of the arrival must count.
    return hasConverted && call.getMillisUntil(lastConversionMillis + 2) > 0;
  }

  /** Returns whether new tasks go directly to the sequencer, and switches to that if possible. */
  public boolean tryUseSequencer() {
    if (!partition.isOrdered()) {
      return false;
    }
    if (subqueues.get().isFreshSubqueueEmpty()) {
      partition.editState().setUsesSequencer(true).clearConvertsFreshSubqueue();
    }
    return partition.getState().getUsesSequencer();
  }

  /**
   * Makes a new batch of tasks enter the subqueue of all others, whatever its priority and delay.
   */
  public Entry toOrderedBatch(Entry entry) {
    boolean defersPriority = isActive();
    Entry.Builder ordered = entry.toBuilder();
    ordered
        .getEnqueuedBatchBuilder()
        .clearDueWallMs()
        .setDefersPriority(defersPriority)
        .getTraitsBuilder()
        .setPriority(
            defersPriority
                ? entry.getEnqueuedBatch().getTraits().getPriority()
                : MessagePriority.NORMAL)
        .setNotBeforeWallMs(
            Math.max(
                entry.getEnqueuedBatch().getDueWallMs(),
                entry.getEnqueuedBatch().getTraits().getNotBeforeWallMs()));
    return ordered.build();
  }

  /** Returns whether {@code message} comes from such a batch, and must now wait for its delay. */
  boolean isEarly(Entry message) {
    long dueWallMillis = message.getMessage().getTraits().getNotBeforeWallMs();
    return dueWallMillis != 0 && dueWallMillis > partition.getClusterTimeMillis();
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

  @Override
  protected boolean hasWork() {
    return isActive();
  }

  @Override
  protected void startRun() {
    scheduleStep(subqueues.get().getFreshCursor().getFailureCount());
  }

  /** After a failed read, the next maintenance resumes. */
  private void scheduleStep(int initialFailureCount) {

    partition.effects.scheduleTask(
        STEP_MILLIS,
        () -> {
          SubqueueCursor cursor = subqueues.get().getFreshCursor();
          if (isActive() && cursor.getFailureCount() == initialFailureCount) {
            if (partition.root.isConfirmed()) {
              convertBatches(cursor);
            }
            scheduleStep(initialFailureCount);
          } else {
            finishRun();
          }
        });
  }

  private void convertBatches(SubqueueCursor cursor) {
    int rowCount = 0;
    while (rowCount < ROWS_PER_STEP
        && subqueues.get().sequencer.getArrivalCount() < MAX_ARRIVAL_COUNT) {
      if (needsFlush()) {
        partition.effects.startFlush();
        return;
      }
      Entry batch = cursor.subqueue.peekEntry();
      ByteString data = batch == null ? null : cursor.findData(batch);
      if (batch == null || data == null) {
        return;
      }
      partition.editState().setConvertsFreshSubqueue(true);
      if (batch.getEnqueuedBatch().getDefersPriority()
          || isDelayed(batch)
          || hasTasks(batch, data)) {
        rowCount += splitEnqueuedBatch(cursor, batch);
      } else {
        subqueues.get().moveToRetrySubqueue(cursor, batch);
        rowCount++;
      }
      hasConverted = true;
      lastConversionMillis = partition.root.getMonotonicMillis();
      partition.effects.requestCommit();
      if (tryUseSequencer()) {
        return;
      }
    }
  }

  /** The limit is half of that in {@code ArrivalLimit}, so that producers are still admitted. */
  private boolean needsFlush() {
    long limitBytes =
        partition.root.getStateMemory().isUnderPressure()
            ? 0
            : partition.getLimits().stateBytes() / 16;
    return partition.table.estimateUnflushedMemoryBytes()
        > Math.max(limitBytes, MIN_UNFLUSHED_LIMIT_BYTES);
  }

  /** Gives the first messages of {@code batch} a row each, and returns their number. */
  private int splitEnqueuedBatch(SubqueueCursor cursor, Entry batch) {
    int rowCount = 0;
    for (TakenMessage taken : subqueues.get().takeMessages(cursor, batch, ROWS_PER_STEP)) {
      for (Entry message : MessageRules.splitIfBatch(taken.entry())) {
        subqueues.get().addSingleMessage(isDelayed(batch) ? toDelayedMessage(message) : message);
        rowCount++;
      }
    }
    return rowCount;
  }

  private static boolean isDelayed(Entry batch) {
    return batch.getEnqueuedBatch().getTraits().getNotBeforeWallMs() != 0;
  }

  private static boolean hasTasks(Entry batch, ByteString data) {
    EnqueuedBatches.Reader reader =
        new EnqueuedBatches.Reader(data, batch.getEnqueuedBatch().getOffset());
    while (reader.getOffset() < data.size()) {
      if (!reader.readMessage().key().isEmpty()) {
        return true;
      }
    }
    return false;
  }
}
