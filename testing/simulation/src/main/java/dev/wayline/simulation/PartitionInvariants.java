package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.PartitionState;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.table.Row;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Verifies at every commit what lets a queue shrink without losing a message or a message ID. */
final class PartitionInvariants {
  private final Format format;
  private final Map<String, Integer> indexLimitsByQueue = new HashMap<>();
  private final Table<String, RootId, PartitionState> partitions = HashBasedTable.create();

  PartitionInvariants(Format format) {
    this.format = format;
  }

  void verifyCommit(RootId root, List<Row> rows) {
    for (Row row : rows) {
      Entry entry = row.getEntry();
      if (entry.hasQueue()) {
        indexLimitsByQueue.put(
            entry.getQueue().getName(), entry.getQueue().getPartitionIndexLimit());
        partitions.row(entry.getQueue().getName()).forEach(this::verifyIndexLimit);
      } else if (entry.getPartition().getQueue().getVersion() > 0) {
        verifySequence(root, entry.getPartition());
        verifyIndexLimit(root, entry.getPartition());
      }
    }
  }

  private void verifySequence(RootId root, PartitionState state) {
    String queue = state.getQueue().getName();
    PartitionState previous = partitions.put(queue, root, state);
    if (previous != null) {
      long addedCount = state.getLastSequence() - previous.getLastSequence();
      verify(addedCount >= 0, "The last_sequence of %s in %s has decreased", queue, root);
      boolean staysClosed = state.getQueue().getVersion() <= previous.getClosedVersion();
      verify(
          addedCount == 0 || !staysClosed,
          "The closed partition of %s in %s took a message",
          queue,
          root);
    }
  }

  private void verifyIndexLimit(RootId root, PartitionState state) {
    QueueEntry queue = state.getQueue();
    int index = QueueRoutes.of(format, queue).getIndexIn(root);
    boolean isOpen =
        !queue.getDeleted()
            && index < queue.getPartitionIndexLimit()
            && queue.getVersion() > state.getClosedVersion();
    verify(
        !isOpen || index < indexLimitsByQueue.getOrDefault(queue.getName(), 0),
        "The open partition %s of %s is outside the catalog's index limit",
        index,
        queue.getName());
  }
}
