package dev.wayline.core.queue;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.proto.DataObject;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.NewRun;
import dev.wayline.core.proto.Run;
import dev.wayline.core.runtime.EntryId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Numbers new messages, and joins adjacent runs so that the backlog has few entries. */
final class RunAppender {
  private final Partition partition;
  private final Backlog backlog;
  private final List<LocatedRun> openRuns = new ArrayList<>();
  private int openBytes;
  private int openCount;

  /** A run at {@code offset} of {@code object}, or inline when that is null. */
  record LocatedRun(NewRun run, @Nullable DataObject object, int offset) {}

  RunAppender(Partition partition, Backlog backlog) {
    this.partition = partition;
    this.backlog = backlog;
  }

  long getNextSequence() {
    return partition.getLastSequence() + openCount + 1;
  }

  void appendRun(LocatedRun located) {
    if (!openRuns.isEmpty() && !canJoin(openRuns.getFirst(), located)) {
      closeRun();
    }
    openRuns.add(located);
    openBytes += located.run.getData().size();
    openCount += located.run.getMessageCount();
  }

  /** Adds the appended messages to the table. This must precede a commit. */
  void closeRun() {
    if (openRuns.isEmpty()) {
      return;
    }
    LocatedRun first = openRuns.getFirst();
    ByteString data =
        Payloads.concatenateParts(Lists.transform(openRuns, located -> located.run.getData()));
    long firstSequence = partition.allocateSequences(openCount);
    backlog.putEntry(
        new EntryId(Entry.RUN_FIELD_NUMBER, 0, firstSequence)
            .newEntry()
            .setPayload(
                first.object == null
                    ? Payloads.createInline(data)
                    : Payloads.createReference(first.object, first.offset, data))
            .setRun(
                Run.newBuilder()
                    .setNextSequence(firstSequence)
                    .setRemainingCount(openCount)
                    .setEnqueuedWallMs(partition.getWallMillis())
                    .setDueWallMs(partition.getDueWallMillis(first.run.getDelayMs())))
            .build());
    openRuns.clear();
    openBytes = 0;
    openCount = 0;
  }

  private boolean canJoin(LocatedRun first, LocatedRun next) {
    return openBytes < Runs.MAX_RUN_BYTES
        && first.run.getDelayMs() == next.run.getDelayMs()
        && Objects.equals(first.object, next.object)
        && (first.object == null || first.offset + openBytes == next.offset);
  }
}
