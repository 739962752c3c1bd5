package dev.wayline.core.lane;

import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Origin;
import dev.wayline.core.proto.Run;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Deletes messages from a run, as pure functions. A deletion changes only the run's row, so it
 * needs no read, and works on a damaged payload. Whoever next reads the payload drops the messages'
 * bytes.
 */
public final class RunDeletions {
  private RunDeletions() {}

  /** Returns {@code entry} without its messages at {@code indexes}, or null if none remains. */
  public static @Nullable Entry deleteMessages(
      int partitionIndex, Entry entry, Set<Integer> indexes) {
    if (indexes.size() == MessageRules.countMessages(entry)) {
      return null;
    }
    Run run = entry.getRun();
    Origin origin = MessageIds.getOrigin(run, partitionIndex);
    Origin.Builder keptIds = origin.toBuilder().clearDistances();
    Set<Integer> deletedIndexes = new TreeSet<>(run.getDeletedIndexesList());
    int payloadIndex = 0;
    for (int index = 0; index < run.getRemainingCount(); index++, payloadIndex++) {
      while (deletedIndexes.contains(payloadIndex)) {
        payloadIndex++;
      }
      if (indexes.contains(index)) {
        deletedIndexes.add(payloadIndex);
      } else {
        keptIds.addDistances(MessageIds.getDistance(origin, run.getRemainingCount() - 1 - index));
      }
    }
    // The run keeps its last sequence number, which is in its row's key.
    return entry.toBuilder()
        .setRun(
            run.toBuilder()
                .setNextSequence(run.getNextSequence() + indexes.size())
                .setRemainingCount(run.getRemainingCount() - indexes.size())
                .setOrigin(keptIds)
                .clearDeletedIndexes()
                .addAllDeletedIndexes(deletedIndexes))
        .build();
  }

  public static boolean hasDeletedMessages(Entry entry) {
    return entry.getRun().getDeletedIndexesCount() > 0;
  }

  /** Returns a run with an inline payload that has only the remaining messages of {@code data}. */
  public static Entry compactRun(Entry entry, ByteString data) {
    Run run = entry.getRun();
    Set<Integer> deletedIndexes = new HashSet<>(run.getDeletedIndexesList());
    List<ByteString> messages = new ArrayList<>(run.getRemainingCount());
    Runs.Reader reader = new Runs.Reader(data, run.getOffset());
    for (int index = 0; messages.size() < run.getRemainingCount(); index++) {
      int offset = reader.getOffset();
      reader.readMessage();
      if (!deletedIndexes.contains(index)) {
        messages.add(data.substring(offset, reader.getOffset()));
      }
    }
    return entry.toBuilder()
        .setPayload(Payloads.createInline(Payloads.concatenateParts(messages)))
        .setRun(run.toBuilder().clearOffset().clearDeletedIndexes())
        .build();
  }
}
