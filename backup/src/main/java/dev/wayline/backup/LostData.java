package dev.wayline.backup;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.proto.Blob;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyState;
import dev.wayline.core.proto.Outgoing;
import dev.wayline.core.proto.StoredTree;
import dev.wayline.core.queue.relay.OutgoingRows;
import dev.wayline.core.table.Row;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs what a root had in the objects that {@link ReferenceCheck} replaced with placeholders. */
final class LostData {
  private static final Logger logger = LoggerFactory.getLogger(LostData.class);

  private final StoredRoot root;
  private final Set<String> lostNames;
  private final Map<Digest, String> queueNames = new HashMap<>();
  private final Multiset<Digest> messageCountsByQueue = LinkedHashMultiset.create();

  private LostData(StoredRoot root, Set<String> lostNames) {
    this.root = root;
    this.lostNames = lostNames;
  }

  /** Scans {@code root} unless {@code lostNames} is empty. */
  static void logWarnings(StoredRoot root, Set<String> lostNames) {
    if (!lostNames.isEmpty()) {
      new LostData(root, lostNames).scanRoot();
    }
  }

  private void scanRoot() {
    lostNames.forEach(
        name -> logger.warn("The object {} is lost; what it held is copied as damaged", name));
    for (StoredTree tree : List.of(root.version().getResident(), root.version().getPaged())) {
      root.scanRows(tree).forEachRemaining(this::visitRow);
    }
    messageCountsByQueue.forEachEntry(
        (queue, count) -> warnOfLoss(count + " messages of the queue", queueNames.get(queue)));
  }

  private void visitRow(Row row) {
    Entry entry = row.getEntry();
    if (entry.hasPartition()) {
      queueNames.put(row.getKey().getDigest(), entry.getPartition().getQueue().getName());
    }
    if (!isLost(entry)) {
      return;
    }
    switch (entry.getValueCase()) {
      case KEY ->
          warnOfLoss(
              "version " + entry.getKey().getVersion() + " of the key", entry.getKey().getName());
      case ENQUEUED_BATCH ->
          messageCountsByQueue.add(
              row.getKey().getDigest(), entry.getEnqueuedBatch().getRemainingCount());
      case MESSAGE -> messageCountsByQueue.add(row.getKey().getDigest());
      case OUTGOING -> {
        for (Row part : OutgoingRows.splitRow(row)) {
          Outgoing outgoing = part.getEntry().getOutgoing();
          warnOfLoss(outgoing.getMessageCount() + " follow-ups to the queue", outgoing.getQueue());
        }
      }
      case GROUP -> warnOfLoss("the follow-ups of the group", entry.getGroup().getName());
      default -> {
        // The warning about the object covers the other rows.
      }
    }
  }

  private boolean isLost(Entry entry) {
    if (entry.getPayload().hasObject()) {
      return lostNames.contains(ObjectNames.getDataName(root.id(), entry.getPayload().getObject()));
    }
    KeyState key = entry.getKey();
    Blob blob = key.getValue().getBlob();
    return IntStream.range(0, blob.getChunkCrc32CCount())
        .mapToObj(
            index -> ObjectNames.getChunkName(root.getChunkRoot(), key.getName(), blob, index))
        .anyMatch(lostNames::contains);
  }

  private void warnOfLoss(String description, @Nullable String name) {
    logger.warn(
        "Copied as damaged: {} \"{}\" in {}",
        description,
        name,
        ObjectNames.getRootName(root.id()));
  }
}
