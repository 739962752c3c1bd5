package dev.wayline.core.queue.storage;

import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.proto.EnqueuedBatch;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Origin;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Deletes messages from a batch, as pure functions. A deletion changes only the batch's row, so it
 * needs no read, and works on a damaged payload. Whoever next reads the payload drops the messages'
 * bytes.
 */
public final class BatchDeletions {
  private BatchDeletions() {}

  /** Returns {@code entry} without its messages at {@code indexes}, or null if none remains. */
  public static @Nullable Entry deleteMessages(
      int partitionIndex, Entry entry, Set<Integer> indexes) {
    if (indexes.size() == MessageRules.countMessages(entry)) {
      return null;
    }
    EnqueuedBatch batch = entry.getEnqueuedBatch();
    Origin origin = MessageIds.getOrigin(batch, partitionIndex);
    Origin.Builder keptIds = origin.toBuilder().clearDistances();
    Set<Integer> deletedIndexes = new TreeSet<>(batch.getDeletedIndexesList());
    int payloadIndex = 0;
    for (int index = 0; index < batch.getRemainingCount(); index++, payloadIndex++) {
      while (deletedIndexes.contains(payloadIndex)) {
        payloadIndex++;
      }
      if (indexes.contains(index)) {
        deletedIndexes.add(payloadIndex);
      } else {
        keptIds.addDistances(MessageIds.getDistance(origin, batch.getRemainingCount() - 1 - index));
      }
    }
    // The batch keeps its last sequence number, which is in its row's key.
    return entry.toBuilder()
        .setEnqueuedBatch(
            batch.toBuilder()
                .setNextSequence(batch.getNextSequence() + indexes.size())
                .setRemainingCount(batch.getRemainingCount() - indexes.size())
                .setOrigin(keptIds)
                .clearDeletedIndexes()
                .addAllDeletedIndexes(deletedIndexes))
        .build();
  }

  public static boolean hasDeletedMessages(Entry entry) {
    return entry.getEnqueuedBatch().getDeletedIndexesCount() > 0;
  }

  /**
   * Returns a batch with an inline payload that has only the remaining messages of {@code data}.
   */
  public static Entry compactBatch(Entry entry, ByteString data) {
    EnqueuedBatch batch = entry.getEnqueuedBatch();
    Set<Integer> deletedIndexes = new HashSet<>(batch.getDeletedIndexesList());
    List<ByteString> messages = new ArrayList<>(batch.getRemainingCount());
    EnqueuedBatches.Reader reader = new EnqueuedBatches.Reader(data, batch.getOffset());
    for (int index = 0; messages.size() < batch.getRemainingCount(); index++) {
      int offset = reader.getOffset();
      reader.readMessage();
      if (!deletedIndexes.contains(index)) {
        messages.add(data.substring(offset, reader.getOffset()));
      }
    }
    return entry.toBuilder()
        .setPayload(Payloads.createInline(Payloads.concatenateParts(messages)))
        .setEnqueuedBatch(batch.toBuilder().clearOffset().clearDeletedIndexes())
        .build();
  }
}
