package dev.wayline.core.queue.enqueue;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.wayline.core.group.GroupEvent;
import dev.wayline.core.objectstore.ObjectRepair;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.proto.DataObject;
import dev.wayline.core.proto.EnqueuedBatch;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Move;
import dev.wayline.core.proto.NewBatch;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.queue.delivery.DeliveryScheduler;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.relay.MessageMover;
import dev.wayline.core.queue.storage.EnqueuedBatches;
import dev.wayline.core.queue.storage.MessageRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Numbers new messages, and joins adjacent batches so that the backlog has few rows. */
public final class BatchAppender {
  /** Delayed batches are not read in the order of their item, so a small one is kept in its row. */
  private static final int MAX_COPIED_BYTES = 2048;

  private final Partition partition;
  private final DeliveryScheduler scheduler;
  private final MessageMover mover;
  private final List<LocatedBatch> openBatches = new ArrayList<>();
  private long firstOpenSequence;
  private int openBytes;
  private int openCount;

  /** A batch at {@code offset} of {@code object}, or inline when that is null. */
  public record LocatedBatch(NewBatch batch, @Nullable DataObject object, int offset) {
    public static List<LocatedBatch> listInline(List<NewBatch> batches) {
      return Lists.transform(batches, batch -> new LocatedBatch(batch, null, 0));
    }

    /** Locates {@code data}, which starts with this batch. */
    Payload toPayload(ByteString data) {
      boolean isDelayed = batch.getDelayMs() != 0 || batch.getMove().getDueWallMs() != 0;
      return object == null || (isDelayed && data.size() <= MAX_COPIED_BYTES)
          ? Payloads.createInline(Payloads.compactSlice(data))
          : Payloads.createReference(object, offset, data);
    }
  }

  BatchAppender(Partition partition, DeliveryScheduler scheduler, MessageMover mover) {
    this.mover = mover;
    this.partition = partition;
    this.scheduler = scheduler;
  }

  /** Returns the sequence number of the first message. */
  long appendBatches(List<LocatedBatch> batches) {
    checkState(
        partition.mayStore(Lists.transform(batches, LocatedBatch::batch)),
        "messages were added to the closed partition %s",
        partition.getIndex());
    long firstSequence = partition.allocateSequences(0);
    for (LocatedBatch located : batches) {
      if (!openBatches.isEmpty() && !canJoin(openBatches.getFirst(), located)) {
        closeBatch();
      }
      firstOpenSequence = partition.allocateSequences(located.batch.getMessageCount()) - openCount;
      openBatches.add(located);
      openBytes += located.batch.getData().size();
      openCount += located.batch.getMessageCount();
    }
    return firstSequence;
  }

  /** Adds the appended messages to their subqueue. This must precede a commit. */
  public void closeBatch() {
    if (openBatches.isEmpty()) {
      return;
    }
    LocatedBatch first = openBatches.getFirst();
    ByteString data =
        Payloads.concatenateParts(Lists.transform(openBatches, located -> located.batch.getData()));
    long wallMillis = partition.getClusterTimeMillis();
    EnqueuedBatch.Builder batch =
        EnqueuedBatch.newBuilder()
            .setNextSequence(firstOpenSequence)
            .setRemainingCount(openCount)
            .setEnqueuedWallMs(wallMillis)
            .setDueWallMs(MessageRules.computeDueWallMillis(wallMillis, first.batch.getDelayMs()))
            .setCommonKey(first.batch.getCommonKey());
    if (first.batch.hasTraits()) {
      batch.setTraits(first.batch.getTraits());
    }
    if (first.batch.hasMove()) {
      // Not earlier: a search that sees the arrival in the totals must also count its messages.
      mover.recordArrival(first.batch);
      Move move = first.batch.getMove();
      batch
          .setOrigin(move.getOrigin())
          .setEnqueuedWallMs(move.getEnqueuedWallMs())
          .setDueWallMs(move.getDueWallMs());
    }
    Entry entry =
        Entry.newBuilder().setPayload(first.toPayload(data)).setEnqueuedBatch(batch).build();
    if (ObjectRepair.needsFingerprint(entry)) {
      entry =
          entry.toBuilder()
              .setPayload(ObjectRepair.addFingerprint(entry.getPayload(), data))
              .build();
    }
    boolean hasTasks = Iterables.any(openBatches, located -> located.batch.getHasTasks());
    boolean isSplit = Iterables.any(openBatches, located -> mover.isSplitOnArrival(located.batch));
    boolean usesSequencer = scheduler.converter.tryUseSequencer();
    if (partition.isOrdered() && hasTasks && !isSplit && !usesSequencer) {
      entry = scheduler.converter.toOrderedBatch(entry);
    }
    partition.groups.countEvent(entry, GroupEvent.ARRIVED);
    if (partition.groups.isCancelled(entry)) {
      partition.groups.countEvent(entry, GroupEvent.REMOVED);
    } else if (isSplit) {
      mover.splitNewBatch(entry, data);
    } else if (usesSequencer && hasTasks) {
      MessageRules.splitEnqueuedBatch(entry, data)
          .forEach(scheduler.getSubqueues()::addSingleMessage);
    } else {
      scheduler.getSubqueues().addEntry(entry);
    }
    scheduler
        .getSubqueues()
        .setHasTasks(first.batch.getHasTasks() && first.batch.getCommonKey().isEmpty());
    openBatches.clear();
    openBytes = 0;
    openCount = 0;
  }

  private boolean canJoin(LocatedBatch first, LocatedBatch next) {
    return openBytes < EnqueuedBatches.MAX_BATCH_BYTES
        && !first.batch.hasMove()
        && !next.batch.hasMove()
        && first.batch.getDelayMs() == next.batch.getDelayMs()
        && first.batch.getTraits().equals(next.batch.getTraits())
        && first.batch.getCommonKey().equals(next.batch.getCommonKey())
        && Objects.equals(first.object, next.object)
        && (first.object == null || first.offset + openBytes == next.offset);
  }
}
