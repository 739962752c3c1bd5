package dev.wayline.core.migration;

import static com.google.common.base.Preconditions.checkState;

import dev.wayline.api.v1.Failure;
import dev.wayline.core.catalog.CatalogMachine;
import dev.wayline.core.key.KeyRow;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.PartitionState;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.proto.TaskResult;
import dev.wayline.core.queue.PartitionImporter;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.task.TaskResults;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns the entries of a format 1 root into rows, and flushes them as they accumulate. Only the IDs
 * of the entries stay in memory. The root's next commit stores format 2.
 */
public final class Format1Upgrade {
  private static final int ENTRIES_PER_STEP = 4096;

  private final Root root;
  private final CommandSender sender;
  private final Set<EntryId> visitedIds = new HashSet<>();
  private @Nullable PartitionImporter importer;

  private record EntryId(int kind, long high, long low) {}

  public Format1Upgrade(Root root, CommandSender sender) {
    this.root = root;
    this.sender = sender;
  }

  public void start(RootVersion version, Runnable onDone, Consumer<Failure> onFailure) {
    // The next commit deletes the segments that hold no payload.
    version.getV1SegmentsList().forEach(this::adoptObject);
    convertEntries(new Format1Reader(root, version, onFailure), onDone);
  }

  /** In one task, a large root would stall the loop until the peers took the root over. */
  private void convertEntries(Format1Reader reader, Runnable onDone) {
    Runnable resume = () -> root.getScope().scheduleTask(1, () -> convertEntries(reader, onDone));
    Storage storage = root.getStorage();
    long maxInlineBytes =
        storage.stateMemory().isUnderPressure()
            ? storage.config().rootFlushBytes()
            : storage.config().limits().segmentBytes();
    if (root.getTable().getInlineBytes() > maxInlineBytes) {
      root.flushDuringLoad(resume);
      return;
    }
    for (int count = 0; count < ENTRIES_PER_STEP; count++) {
      Entry entry = reader.pollEntry();
      if (entry == null) {
        if (reader.hasUnreadBytes()) {
          reader.fillBuffer(resume);
        } else {
          finishUpgrade(onDone);
        }
        return;
      }
      EntryId id = new EntryId(entry.getV1Kind(), entry.getV1High(), entry.getV1Low());
      if (visitedIds.add(id)) {
        adoptObject(entry.getPayload());
        convertEntry(id, entry);
      }
    }
    resume.run();
  }

  private void finishUpgrade(Runnable onDone) {
    if (importer != null) {
      importer.finish();
    }
    onDone.run();
  }

  private void adoptObject(Payload payload) {
    if (payload.hasObject()) {
      root.getStager().tryAdopt(payload.getObject());
    }
  }

  private void convertEntry(EntryId id, Entry stored) {
    Entry.Builder entry = stored.toBuilder().clearV1Kind().clearV1High().clearV1Low();
    switch (stored.getValueCase()) {
      case KEY ->
          KeyRow.createRow(
                  root, KeyRow.toRowKey(new Digest(id.high, id.low)), stored.getKey().getName())
              .putEntry(entry.build());
      case TASK_RESULT -> {
        TaskResult result = stored.getTaskResult();
        root.getTable()
            .putResident(
                TaskResults.toResultKey(
                    KeyRow.toRowKey(Digests.hashText(result.getKey())), result.getTask()),
                entry.build());
      }
      case QUEUE ->
          CatalogMachine.replaceQueue(
              root, QueueEntry.getDefaultInstance(), upgradeQueue(stored.getQueue()));
      case PARTITION -> {
        PartitionState state = stored.getPartition();
        getImporter()
            .setCounters(
                upgradeQueue(state.getQueue()),
                state.getLastSequence(),
                state.getV1LastOutgoingNumber());
      }
      case ENQUEUED_BATCH -> getImporter().addMessages(entry.build());
      case MESSAGE ->
          getImporter()
              .addMessages(
                  entry.setMessage(stored.getMessage().toBuilder().setSequence(id.low)).build());
      case OUTGOING ->
          getImporter()
              .addOutgoing(
                  id.low,
                  entry
                      .setOutgoing(
                          stored.getOutgoing().toBuilder().setSourceQueue(root.getId().high()))
                      .build());
      case OUTGOING_NUMBER -> getImporter().addRelayMark(id.high, id.low, entry.build());
      default ->
          checkState(
              stored.getValueCase() == Entry.ValueCase.VALUE_NOT_SET,
              "format 1 has no %s",
              stored.getValueCase());
    }
  }

  private PartitionImporter getImporter() {
    if (importer == null) {
      importer = new PartitionImporter(root, sender);
    }
    return importer;
  }

  /**
   * The queue keeps its partitions as roots of their own, so that receipts and retries find them.
   */
  private QueueEntry upgradeQueue(QueueEntry queue) {
    int count = queue.getSettings().getPartitions();
    return queue.toBuilder()
        .setPartitionCount(count)
        .setPartitionIndexLimit(count)
        .setInitialPartitionCount(count)
        .setRootPartitionCount(root.getFormat().getShardCount() > 0 ? count : 0)
        .build();
  }
}
