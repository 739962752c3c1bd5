package dev.wayline.core.queue;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.wayline.api.v1.Failure;
import dev.wayline.core.metrics.Counters;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.NewRun;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.retention.RetainedRows;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * The unique IDs of one enqueue. Partition 0, which is never retired, stores all IDs of its queue,
 * each in the commit that adds its message. The message may then move like any other.
 */
final class UniqueIds {
  private final RetainedRows retained;
  private final Counters counters;
  private final RowKey prefix;
  private final Command.Enqueue enqueue;
  private BitSet duplicateIndexes = new BitSet(0);

  UniqueIds(Partition partition, Command.Enqueue enqueue) {
    this.retained = partition.retained;
    this.prefix = partition.getRowPrefix(RowKind.UNIQUE_ID);
    this.enqueue = enqueue;
    this.counters = partition.root.getStorage().counters();
  }

  /** Reports the messages that are no duplicates. They must be stored within {@code onRuns}. */
  void selectNewRuns(Call call, Consumer<List<NewRun>> onRuns, Consumer<Failure> onFailure) {
    retained.loadRows(
        Lists.transform(enqueue.getUniqueIdsList(), this::toRowKey),
        call::isLive,
        () -> {
          duplicateIndexes =
              UniqueIdRules.findDuplicates(
                  enqueue.getUniqueIdsList(), id -> retained.findRow(toRowKey(id)) != null);
          onRuns.accept(UniqueIdRules.removeMessages(enqueue.getRunsList(), duplicateIndexes));
        },
        onFailure);
  }

  /** Stores the IDs of the new messages, which are numbered from {@code firstSequence}. */
  Outcome storeIds(long firstSequence) {
    Outcome.Builder outcome = Outcome.newBuilder().setFirstSequence(firstSequence);
    for (Command.UniqueId id : enqueue.getUniqueIdsList()) {
      RowKey key = toRowKey(id);
      if (duplicateIndexes.get(id.getMessageIndex())) {
        outcome
            .addDuplicateIndexes(id.getMessageIndex())
            .addOriginalSequences(requireNonNull(retained.findRow(key)).getOriginalSequence());
      } else {
        long sequence = firstSequence + id.getMessageIndex() - outcome.getDuplicateIndexesCount();
        retained.putRow(key, Entry.newBuilder().setOriginalSequence(sequence), id.getDurationMs());
      }
    }
    counters.addToCounter(Counters.Counter.DUPLICATE_MESSAGES, outcome.getDuplicateIndexesCount());
    return outcome.build();
  }

  private RowKey toRowKey(Command.UniqueId id) {
    return prefix.withDigest(UniqueIdRules.getDigest(id));
  }
}
