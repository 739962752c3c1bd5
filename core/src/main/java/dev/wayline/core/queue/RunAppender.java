package dev.wayline.core.queue;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.wayline.core.group.TallyEvent;
import dev.wayline.core.lane.MessageRules;
import dev.wayline.core.lane.Runs;
import dev.wayline.core.objectstore.ObjectRepair;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.proto.DataObject;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Move;
import dev.wayline.core.proto.NewRun;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Numbers new messages, and joins adjacent runs so that the backlog has few rows. */
final class RunAppender {
  /** Delayed runs are not read in the order of their item, so a small one is kept in its row. */
  private static final int MAX_COPIED_BYTES = 2048;

  private final Partition partition;
  private final Backlog backlog;
  private final MessageMover mover;
  private final List<LocatedRun> openRuns = new ArrayList<>();
  private long firstOpenSequence;
  private int openBytes;
  private int openCount;

  /** A run at {@code offset} of {@code object}, or inline when that is null. */
  record LocatedRun(NewRun run, @Nullable DataObject object, int offset) {
    static List<LocatedRun> listInline(List<NewRun> runs) {
      return Lists.transform(runs, run -> new LocatedRun(run, null, 0));
    }

    /** Locates {@code data}, which starts with this run. */
    Payload toPayload(ByteString data) {
      boolean isDelayed = run.getDelayMs() != 0 || run.getMove().getDueWallMs() != 0;
      return object == null || (isDelayed && data.size() <= MAX_COPIED_BYTES)
          ? Payloads.createInline(data)
          : Payloads.createReference(object, offset, data);
    }
  }

  RunAppender(Partition partition, Backlog backlog, MessageMover mover) {
    this.mover = mover;
    this.partition = partition;
    this.backlog = backlog;
  }

  /** Returns the sequence number of the first message. */
  long appendRuns(List<LocatedRun> runs) {
    checkState(
        partition.mayStore(Lists.transform(runs, LocatedRun::run)),
        "messages were added to the closed partition %s",
        partition.getIndex());
    long firstSequence = partition.allocateSequences(0);
    for (LocatedRun located : runs) {
      if (!openRuns.isEmpty() && !canJoin(openRuns.getFirst(), located)) {
        closeRun();
      }
      firstOpenSequence = partition.allocateSequences(located.run.getMessageCount()) - openCount;
      openRuns.add(located);
      if (located.run.hasMove()) {
        mover.recordArrival(located.run);
      }
      openBytes += located.run.getData().size();
      openCount += located.run.getMessageCount();
    }
    return firstSequence;
  }

  /** Adds the appended messages to their lane. This must precede a commit. */
  void closeRun() {
    if (openRuns.isEmpty()) {
      return;
    }
    LocatedRun first = openRuns.getFirst();
    ByteString data =
        Payloads.concatenateParts(Lists.transform(openRuns, located -> located.run.getData()));
    long wallMillis = partition.getWallMillis();
    Run.Builder run =
        Run.newBuilder()
            .setNextSequence(firstOpenSequence)
            .setRemainingCount(openCount)
            .setEnqueuedWallMs(wallMillis)
            .setDueWallMs(MessageRules.computeDueWallMillis(wallMillis, first.run.getDelayMs()))
            .setCommonKey(first.run.getCommonKey());
    if (first.run.hasTraits()) {
      run.setTraits(first.run.getTraits());
    }
    if (first.run.hasMove()) {
      Move move = first.run.getMove();
      run.setOrigin(move.getOrigin())
          .setEnqueuedWallMs(move.getEnqueuedWallMs())
          .setDueWallMs(move.getDueWallMs());
    }
    Entry entry = Entry.newBuilder().setPayload(first.toPayload(data)).setRun(run).build();
    if (ObjectRepair.needsFingerprint(entry)) {
      entry =
          entry.toBuilder()
              .setPayload(ObjectRepair.addFingerprint(entry.getPayload(), data))
              .build();
    }
    boolean hasTasks = Iterables.any(openRuns, located -> located.run.getHasTasks());
    boolean isSplit = Iterables.any(openRuns, located -> mover.isSplitOnArrival(located.run));
    boolean usesSequencer = backlog.converter.tryUseSequencer();
    if (partition.isOrdered() && hasTasks && !isSplit && !usesSequencer) {
      entry = backlog.converter.toOrderedRun(entry);
    }
    partition.groups.countEvent(entry, TallyEvent.ARRIVED);
    if (partition.groups.isCancelled(entry)) {
      partition.groups.countEvent(entry, TallyEvent.REMOVED);
    } else if (isSplit) {
      mover.splitNewRun(entry, data);
    } else if (usesSequencer && hasTasks) {
      MessageRules.splitRun(entry, data).forEach(backlog.getLanes()::addSingleMessage);
    } else {
      backlog.getLanes().addEntry(entry);
    }
    backlog.getLanes().setHasTasks(first.run.getHasTasks() && first.run.getCommonKey().isEmpty());
    openRuns.clear();
    openBytes = 0;
    openCount = 0;
  }

  private boolean canJoin(LocatedRun first, LocatedRun next) {
    return openBytes < Runs.MAX_RUN_BYTES
        && !first.run.hasMove()
        && !next.run.hasMove()
        && first.run.getDelayMs() == next.run.getDelayMs()
        && first.run.getTraits().equals(next.run.getTraits())
        && first.run.getCommonKey().equals(next.run.getCommonKey())
        && Objects.equals(first.object, next.object)
        && (first.object == null || first.offset + openBytes == next.offset);
  }
}
