package dev.wayline.backup;

import dev.wayline.core.group.GroupIds;
import dev.wayline.core.group.GroupRules;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.MemberCounts;
import dev.wayline.core.proto.PartitionRef;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Converts the count records of groups. That of a partition that is left behind counts done
 * messages, but its root may not exist in the new layout. So it is added to partition 0's, both in
 * the member's row and in the group root's copy. Thread-safe.
 */
final class CountRecordMerger {
  private final QueueMapping queues;
  private final Format format;
  private final BiConsumer<RootId, Row> onRow;
  private final Map<RowKey, List<MemberCounts>> recordsByMergedKey = new HashMap<>();

  /** {@code onRow} receives each resident row of the new bucket, and its root. */
  CountRecordMerger(QueueMapping queues, Format format, BiConsumer<RootId, Row> onRow) {
    this.queues = queues;
    this.format = format;
    this.onRow = onRow;
  }

  void addRow(Row row) {
    RowKind kind = RowKind.fromKey(row.getKey());
    MemberCounts counts = row.getEntry().getMemberCounts();
    MemberCounts converted = convertMember(counts);
    if (GroupIds.isGroup(converted.getMember()) || converted.getMember().getIndex() > 0) {
      emitRow(kind, converted);
      return;
    }
    synchronized (this) {
      recordsByMergedKey
          .computeIfAbsent(GroupIds.toRowKey(kind, converted), _ -> new ArrayList<>(1))
          .add(counts);
    }
  }

  /** Runs after every root has been converted. */
  synchronized void emitMergedRows() {
    recordsByMergedKey.forEach(
        (key, records) ->
            emitRow(
                RowKind.fromKey(key),
                records.stream()
                    .sorted(Comparator.comparingInt(counts -> counts.getMember().getIndex()))
                    .reduce(GroupRules::mergeCounts)
                    .map(this::convertMember)
                    .orElseThrow()));
  }

  private MemberCounts convertMember(MemberCounts counts) {
    PartitionRef member = queues.convertMember(counts.getMember());
    return counts.toBuilder().setMember(member).build();
  }

  private void emitRow(RowKind kind, MemberCounts counts) {
    onRow.accept(
        kind == RowKind.MEMBER_COUNTS
            ? GroupIds.getRoot(format, counts.getMember())
            : GroupIds.getGroupRoot(format, counts.getGroup()),
        new Row(
            GroupIds.toRowKey(kind, counts), Entry.newBuilder().setMemberCounts(counts).build()));
  }
}
