package dev.wayline.core.node;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import dev.wayline.api.v1.Failure;
import dev.wayline.core.async.Join;
import dev.wayline.core.async.Pipeline;
import dev.wayline.core.catalog.CatalogMachine;
import dev.wayline.core.key.KeyRow;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.ObjectStore.Range;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.PartitionState;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.proto.TaskResult;
import dev.wayline.core.queue.PartitionImporter;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.task.TaskKeys;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the entries of a format 1 root into rows. No payload is read or moved, and the root's next
 * commit stores format 2.
 */
final class Format1Upgrade {
  /** Format 1 put no limit on the size of a segment. */
  private static final int READ_BYTES = 8 << 20;

  private static final int CONCURRENCY = 8;
  private static final int ENTRIES_PER_STEP = 4096;

  private final Root root;
  private final CommandSender sender;
  private final NavigableMap<EntryId, Entry> entries =
      new TreeMap<>(
          Comparator.comparingInt(EntryId::kind)
              .thenComparingLong(EntryId::high)
              .thenComparingLong(EntryId::low));
  private @Nullable PartitionImporter importer;
  private @Nullable Failure failure;

  private record EntryId(int kind, long high, long low) {}

  Format1Upgrade(Root root, CommandSender sender) {
    this.root = root;
    this.sender = sender;
  }

  void start(RootVersion version, Runnable onDone, Consumer<Failure> onFailure) {
    Join.<Payload, ByteString>runAll(
        version.getV1SegmentsList(),
        this::readSegment,
        root.getScope()
            .guardCallback(
                segments -> {
                  Iterator<Entry> stored =
                      Iterators.concat(
                          Iterators.transform(segments.iterator(), Format1Upgrade::parseEntries));
                  visitInSteps(
                      Iterators.concat(stored, version.getV1EntriesList().iterator()),
                      this::mergeEntry,
                      () -> convertEntries(version, onDone));
                }),
        onFailure);
  }

  private void convertEntries(RootVersion version, Runnable onDone) {
    // A root that filled the old server's heap does not fit twice.
    visitInSteps(
        Stream.generate(entries::pollFirstEntry).limit(entries.size()).iterator(),
        entry -> convertEntry(entry.getKey(), entry.getValue()),
        () -> {
          if (importer != null) {
            importer.finish();
          }
          // The next commit deletes the segments that hold no payload.
          version
              .getV1SegmentsList()
              .forEach(segment -> root.getStager().tryAdopt(segment.getObject()));
          onDone.run();
        });
  }

  /** In one task, a large root would stall the loop until the peers took the root over. */
  private <T> void visitInSteps(Iterator<T> elements, Consumer<T> visitor, Runnable onDone) {
    Iterators.limit(elements, ENTRIES_PER_STEP).forEachRemaining(visitor);
    if (elements.hasNext()) {
      root.getScope().scheduleTask(1, () -> visitInSteps(elements, visitor, onDone));
    } else {
      onDone.run();
    }
  }

  /** Parses a V1Segment one entry at a time. */
  private static Iterator<Entry> parseEntries(ByteString segment) {
    CodedInputStream input = segment.newCodedInput();
    return new AbstractIterator<>() {
      @Override
      protected @Nullable Entry computeNext() {
        try {
          return input.readTag() == 0 ? endOfData() : Entry.parseFrom(input.readByteArray());
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    };
  }

  private void readSegment(
      Payload location, Consumer<ByteString> onData, Consumer<Failure> onFailure) {
    if (location.getLength() <= READ_BYTES) {
      root.readPayload(location, onData, onFailure);
      return;
    }
    String name = ObjectNames.getDataName(root.getId(), location.getObject());
    ByteString[] parts = new ByteString[Math.ceilDiv(location.getLength(), READ_BYTES)];
    Pipeline.runSteps(
        Iterables.filter(IntStream.range(0, parts.length).boxed().toList(), _ -> failure == null),
        CONCURRENCY,
        (index, onRead) -> {
          int length = Math.min(READ_BYTES, location.getLength() - index * READ_BYTES);
          root.getStorage()
              .store()
              .getData(
                  name,
                  new Range(location.getOffset() + (long) index * READ_BYTES, length),
                  length,
                  data -> data,
                  data -> {
                    parts[index] = data;
                    onRead.run();
                  },
                  readFailure -> {
                    failure = readFailure;
                    onRead.run();
                  });
        },
        () -> {
          if (failure != null) {
            onFailure.accept(failure);
          } else if (Digests.computeCrc32c(parts) != location.getCrc32C()) {
            onFailure.accept(
                root.getStorage().store().reportCorruption(name, "its checksum does not match"));
          } else {
            onData.accept(ByteString.copyFrom(Arrays.asList(parts)));
          }
        });
  }

  private void mergeEntry(Entry entry) {
    entries.put(new EntryId(entry.getV1Kind(), entry.getV1High(), entry.getV1Low()), entry);
  }

  private void convertEntry(EntryId id, Entry stored) {
    Entry.Builder entry = stored.toBuilder().clearV1Kind().clearV1High().clearV1Low();
    switch (stored.getValueCase()) {
      case KEY ->
          KeyRow.createRow(root, KeyRow.toRowKey(new Digest(id.high, id.low)), "")
              .putEntry(entry.build());
      case TASK_RESULT -> {
        TaskResult result = stored.getTaskResult();
        root.getTable()
            .putResident(
                TaskKeys.toResultKey(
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
      case RUN -> getImporter().addMessages(entry.build());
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
        .setSpan(count)
        .setInitialPartitionCount(count)
        .setRootPartitionCount(root.getFormat().getShardCount() > 0 ? count : 0)
        .build();
  }
}
