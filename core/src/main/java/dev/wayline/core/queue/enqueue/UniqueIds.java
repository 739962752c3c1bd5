package dev.wayline.core.queue.enqueue;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.group.GroupRules;
import dev.wayline.core.metrics.Counters;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.NewBatch;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.queue.partition.GroupAccounting;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.retention.RetainedRows;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The unique IDs of one enqueue. Partition 0, which is never retired, stores all IDs of its queue,
 * each in the commit that adds its message. The message may then move like any other.
 */
final class UniqueIds {
  private final RetainedRows retained;
  private final Counters counters;
  private final Format format;
  private final FeatureLevel featureLevel;
  private final GroupAccounting accounting;
  private final List<String> messageGroups;
  private final RowKey prefix;
  private final Command.Enqueue enqueue;
  private BitSet duplicateIndexes = new BitSet(0);

  /**
   * What is known of the originals of IDs without a stored group.
   *
   * @param excludedGroups those that cannot have such an original
   * @param groupsBySequence those of the originals that were found
   */
  record GroupEvidence(Set<String> excludedGroups, Map<Long, String> groupsBySequence) {
    static final GroupEvidence NONE = new GroupEvidence(Set.of(), Map.of());
  }

  UniqueIds(Partition partition, Command.Enqueue enqueue) {
    this.retained = partition.retained;
    this.prefix = partition.getRowPrefix(RowKind.UNIQUE_ID);
    this.enqueue = enqueue;
    this.counters = partition.root.getCounters();
    this.featureLevel = partition.root.getFeatureLevel();
    this.format = partition.root.getFormat();
    this.accounting = partition.groups;
    this.messageGroups = UniqueIdRules.listGroups(enqueue.getBatchesList());
  }

  /** Reports the messages that are no duplicates. They must be stored within {@code onBatches}. */
  void selectNewBatches(
      CallView call, Consumer<List<NewBatch>> onBatches, Consumer<Failure> onFailure) {
    retained.loadRows(
        Lists.transform(enqueue.getUniqueIdsList(), this::toRowKey),
        call::isLive,
        () -> {
          duplicateIndexes =
              UniqueIdRules.findDuplicates(
                  enqueue.getUniqueIdsList(), id -> retained.findRow(toRowKey(id)) != null);
          onBatches.accept(
              UniqueIdRules.removeMessages(enqueue.getBatchesList(), duplicateIndexes));
        },
        onFailure);
  }

  /**
   * Returns the groups of the duplicates whose IDs were stored without a group, or before a
   * recovery: a rollback may have lost that group, and a new one of its name must fail.
   */
  Set<String> listGroupsToJoin() {
    Set<String> groups = new LinkedHashSet<>(0);
    for (Command.UniqueId id : enqueue.getUniqueIdsList()) {
      Entry row = retained.findRow(toRowKey(id));
      String group = getGroup(id);
      if (row != null && !group.isEmpty() && (!row.hasOriginalGroup() || predatesRecovery(row))) {
        groups.add(group);
      }
    }
    return groups;
  }

  /** Returns the originals whose groups a duplicate must match, and their IDs' rows lack. */
  Set<Long> listOriginalsWithoutGroup() {
    Set<Long> sequences = new LinkedHashSet<>(0);
    for (Command.UniqueId id : enqueue.getUniqueIdsList()) {
      Entry row = retained.findRow(toRowKey(id));
      if (row != null && !getGroup(id).isEmpty() && !row.hasOriginalGroup()) {
        sequences.add(row.getOriginalSequence());
      }
    }
    return sequences;
  }

  /** Returns a refusal if a duplicate names a group that would not wait for its original. */
  @Nullable Outcome findConflict(GroupEvidence evidence) {
    Map<Digest, String> firstGroups = new HashMap<>();
    for (Command.UniqueId id : enqueue.getUniqueIdsList()) {
      String group = getGroup(id);
      Entry row = retained.findRow(toRowKey(id));
      String originalGroup = firstGroups.computeIfAbsent(UniqueIdRules.getDigest(id), _ -> group);
      if (row != null) {
        originalGroup =
            row.hasOriginalGroup()
                ? row.getOriginalGroup()
                : evidence.groupsBySequence.get(row.getOriginalSequence());
      }
      boolean isConflict =
          originalGroup == null
              ? evidence.excludedGroups.contains(group)
              : !group.isEmpty() && !group.equals(originalGroup);
      if (isConflict) {
        Outcome.Builder refusal =
            Outcome.newBuilder()
                .setRefusal(FailureCode.INVALID_ARGUMENT)
                .addDuplicateIndexes(id.getMessageIndex());
        if (originalGroup != null && featureLevel.isActive(FeatureLevel.RELEASE_0_5)) {
          refusal.setOriginalGroup(originalGroup);
        }
        return refusal.build();
      }
    }
    return null;
  }

  /** Stores the IDs of the new messages, which are numbered from {@code firstSequence}. */
  Outcome storeIds(long firstSequence) {
    Outcome.Builder outcome = Outcome.newBuilder().setFirstSequence(firstSequence);
    for (Command.UniqueId id : enqueue.getUniqueIdsList()) {
      RowKey key = toRowKey(id);
      if (duplicateIndexes.get(id.getMessageIndex())) {
        Entry row = requireNonNull(retained.findRow(key));
        outcome
            .addDuplicateIndexes(id.getMessageIndex())
            .addOriginalSequences(row.getOriginalSequence());
        if (predatesRecovery(row)) {
          accounting.recordLoss(getGroup(id));
        }
      } else {
        long sequence = firstSequence + id.getMessageIndex() - outcome.getDuplicateIndexesCount();
        Entry.Builder row = Entry.newBuilder().setOriginalSequence(sequence);
        // An inherited group proves feature level 4, even before this server knows that.
        if (featureLevel.isActive(FeatureLevel.RELEASE_0_5)
            || accounting.isInherited(getGroup(id))) {
          row.setOriginalGroup(getGroup(id));
        }
        retained.putRow(key, row, id.getDurationMs());
      }
    }
    counters.addToCounter(Counters.Counter.DUPLICATE_MESSAGES, outcome.getDuplicateIndexesCount());
    return outcome.build();
  }

  private boolean predatesRecovery(Entry row) {
    return GroupRules.predatesRecovery(row.getOriginalSequence(), format);
  }

  private String getGroup(Command.UniqueId id) {
    return messageGroups.get(id.getMessageIndex());
  }

  private RowKey toRowKey(Command.UniqueId id) {
    return prefix.withDigest(UniqueIdRules.getDigest(id));
  }
}
