package dev.wayline.core.index;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.FollowUps;
import dev.wayline.core.proto.NewBatch;
import dev.wayline.core.proto.NewBatches;
import dev.wayline.core.queue.storage.BatchDeletions;
import dev.wayline.core.queue.storage.EnqueuedBatches;
import java.util.function.Consumer;

/** Finds the keys of the tasks that a row holds, as pure functions. */
final class TaskKeyRules {
  private TaskKeyRules() {}

  /** Returns the key that all tasks of {@code entry} have, or else the empty string. */
  static String getCommonKey(Entry entry) {
    return entry.hasEnqueuedBatch()
        ? entry.getEnqueuedBatch().getCommonKey()
        : entry.getMessage().getKey();
  }

  /** Returns whether the payload of {@code entry} can have keys that the entry lacks. */
  static boolean needsPayload(Entry entry) {
    return switch (entry.getValueCase()) {
      case ENQUEUED_BATCH -> entry.getEnqueuedBatch().getCommonKey().isEmpty();
      case OUTGOING, TASK_RESULT, GROUP -> true;
      default -> false;
    };
  }

  /** Visits the keys in the {@code payload} of an entry for which {@link #needsPayload} holds. */
  static void visitKeys(Entry entry, ByteString payload, Consumer<String> visitor) {
    if (BatchDeletions.hasDeletedMessages(entry)) {
      Entry compacted = BatchDeletions.compactBatch(entry, payload);
      visitKeys(compacted, compacted.getPayload().getData(), visitor);
    } else if (entry.hasEnqueuedBatch()) {
      EnqueuedBatches.Reader reader =
          new EnqueuedBatches.Reader(payload, entry.getEnqueuedBatch().getOffset());
      visitMessages(reader, entry.getEnqueuedBatch().getRemainingCount(), visitor);
    } else if (entry.hasOutgoing()) {
      visitBatches(payload, visitor);
    } else {
      FollowUps followUps = Envelope.parseVerified(payload, FollowUps.parser());
      Iterables.concat(
              followUps.getBatchesList(),
              followUps.getFailureBatchesList(),
              followUps.getCancelBatchesList())
          .forEach(batch -> visitBatches(batch.getBatches(), visitor));
    }
  }

  private static void visitBatches(ByteString batches, Consumer<String> visitor) {
    for (NewBatch enqueuedBatch :
        Envelope.parseVerified(batches, NewBatches.parser()).getBatchesList()) {
      visitMessages(
          new EnqueuedBatches.Reader(enqueuedBatch.getData(), 0),
          enqueuedBatch.getMessageCount(),
          visitor);
    }
  }

  private static void visitMessages(
      EnqueuedBatches.Reader reader, int count, Consumer<String> visitor) {
    for (int index = 0; index < count; index++) {
      visitor.accept(reader.readMessage().key());
    }
  }
}
