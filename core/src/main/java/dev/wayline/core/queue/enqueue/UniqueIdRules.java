package dev.wayline.core.queue.enqueue;

import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.port.CallerScope;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.NewBatch;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.queue.storage.EnqueuedBatches;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Which messages of an enqueue are duplicates, and which IDs the reply has, as pure functions. */
public final class UniqueIdRules {
  private UniqueIdRules() {}

  /** Returns the indexes of the messages whose ID is stored, or occurs earlier in {@code ids}. */
  static BitSet findDuplicates(List<Command.UniqueId> ids, Predicate<Command.UniqueId> isStored) {
    BitSet duplicateIndexes = new BitSet();
    Set<Digest> seenDigests = new HashSet<>();
    for (Command.UniqueId id : ids) {
      duplicateIndexes.set(
          id.getMessageIndex(), !seenDigests.add(getDigest(id)) || isStored.test(id));
    }
    return duplicateIndexes;
  }

  /** Returns the group of each message of {@code batches}. */
  static List<String> listGroups(List<NewBatch> batches) {
    List<String> groups = new ArrayList<>();
    batches.forEach(
        batch ->
            groups.addAll(
                Collections.nCopies(batch.getMessageCount(), batch.getTraits().getGroup())));
    return groups;
  }

  static Digest getDigest(Command.UniqueId id) {
    return new Digest(id.getHigh(), id.getLow());
  }

  /** Returns {@code batches} without the messages at {@code indexes}, and without empty batches. */
  static List<NewBatch> removeMessages(List<NewBatch> batches, BitSet indexes) {
    if (indexes.isEmpty()) {
      return batches;
    }
    List<NewBatch> remainingBatches = new ArrayList<>();
    int messageIndex = 0;
    for (NewBatch batch : batches) {
      List<ByteString> messages = new ArrayList<>();
      EnqueuedBatches.Reader reader = new EnqueuedBatches.Reader(batch.getData(), 0);
      for (int count = batch.getMessageCount(); count > 0; count--) {
        int offset = reader.getOffset();
        reader.readMessage();
        if (!indexes.get(messageIndex++)) {
          messages.add(batch.getData().substring(offset, reader.getOffset()));
        }
      }
      if (!messages.isEmpty()) {
        remainingBatches.add(
            batch.toBuilder()
                .setMessageCount(messages.size())
                .setData(Payloads.concatenateParts(messages))
                .build());
      }
    }
    return remainingBatches;
  }

  /** Describes the refusal of {@code duplicate}, whose group is not that of its original. */
  public static Failure describeConflict(Outcome refusal, NewMessage duplicate, CallerScope scope) {
    String original;
    if (!refusal.hasOriginalGroup()) {
      original = "outside that group, from before feature level 4";
    } else if (refusal.getOriginalGroup().isEmpty()) {
      original = "without a group";
    } else {
      original = "of the group \"" + scope.maskName(refusal.getOriginalGroup()) + '"';
    }
    return Failures.create(
        refusal.getRefusal(),
        "The group \"%s\" cannot wait for the unique_id \"%s\", which belongs to a message %s; use another unique_id, such as one that includes the group's name"
            .formatted(duplicate.getGroup(), duplicate.getUniqueId(), original));
  }

  /** Returns the sequence number of each of a request's messages, or of its original. */
  public static long[] listSequences(Outcome outcome, int messageCount) {
    long[] sequences = new long[messageCount];
    int duplicateCount = 0;
    for (int index = 0; index < messageCount; index++) {
      boolean isDuplicate =
          duplicateCount < outcome.getDuplicateIndexesCount()
              && outcome.getDuplicateIndexes(duplicateCount) == index;
      sequences[index] =
          isDuplicate
              ? outcome.getOriginalSequences(duplicateCount++)
              : outcome.getFirstSequence() + index - duplicateCount;
    }
    return sequences;
  }
}
