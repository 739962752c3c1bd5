package dev.wayline.core.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.async.Join;
import dev.wayline.core.async.Pipeline;
import dev.wayline.core.async.TaskScope;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.PayloadReader.Extent;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.proto.DataObject;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.table.PayloadSearch.Reference;
import dev.wayline.core.table.SpaceMap.Usage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Copies the live payloads of some objects to new ones, so that those can be deleted. It finds
 * their rows, copies the payloads in the order of their objects, and updates the rows in key order.
 * Each step thus reads an object or a block once. See journal/decisions/evacuation.md.
 *
 * <p>Rows change meanwhile. A row is updated only if it still has the payload that was copied. One
 * that is missed keeps its object until a later evacuation.
 */
final class Evacuation {
  private static final int OBJECT_READ_CONCURRENCY = 8;
  private static final int ROW_READ_CONCURRENCY = 16;
  private static final int TYPICAL_ROW_BYTES = 128;

  /** Without it, each evacuation would select the same unreadable sources, and end at them. */
  private static final long UNAVAILABLE_DELAY_MILLIS = 300_000;

  private final RootContent content;
  private final Table table;
  private final Storage storage;
  private final TaskScope scope;
  private final SequencedMap<Long, Usage> sources;
  private final Consumer<Runnable> runAfterFlush;
  private final Runnable onDone;
  private final Queue<Reference> uncopiedReferences = new ArrayDeque<>();
  private final List<Copy> copies = new ArrayList<>();
  private final List<DataObject> newObjects = new ArrayList<>();

  private record ReadPayload(Reference reference, ByteString data) {
    boolean hasFingerprint() {
      return reference.payload().getFingerprint() != 0;
    }
  }

  private record Copy(Reference original, Payload payload) {}

  /** {@code sources} has the objects by nonce, the sparsest or smallest first. */
  Evacuation(
      RootContent content,
      Storage storage,
      TaskScope scope,
      SequencedMap<Long, Usage> sources,
      Consumer<Runnable> runAfterFlush,
      Runnable onDone) {
    this.content = content;
    this.table = content.getTable();
    this.storage = storage;
    this.scope = scope;
    this.sources = sources;
    this.runAfterFlush = runAfterFlush;
    this.onDone = onDone;
  }

  /** Evacuates as many of the sources as have {@code maxRowCount} rows, and at least one. */
  void start(long maxRowCount) {
    new PayloadSearch(table, storage, scope, sources.sequencedValues(), maxRowCount)
        .start(
            references -> {
              uncopiedReferences.addAll(references);
              copyNextPayloads();
            });
  }

  private void copyNextPayloads() {
    if (uncopiedReferences.isEmpty()) {
      copies.sort(Comparator.comparing(copy -> copy.original.key()));
      updateRows(0);
      return;
    }
    List<Reference> references = new ArrayList<>();
    for (long remainingBytes = storage.config().limits().segmentBytes() / 2;
        remainingBytes > 0 && !uncopiedReferences.isEmpty(); ) {
      references.add(uncopiedReferences.remove());
      remainingBytes -= references.getLast().payload().getLength();
    }
    List<ReadPayload> payloads = new ArrayList<>();
    Pipeline.runSteps(
        Multimaps.asMap(Multimaps.index(references, Reference::getNonce)).values(),
        OBJECT_READ_CONCURRENCY,
        (referencesOfObject, onRead) -> readPayloads(referencesOfObject, payloads, onRead),
        () -> writeObject(payloads));
  }

  private void readPayloads(List<Reference> references, List<ReadPayload> output, Runnable onRead) {
    Join.<Reference, ReadPayload>runAll(
        references,
        (reference, onPayload, onFailure) ->
            content.readPayload(
                reference.payload(),
                references.size() == 1 ? Extent.RANGE : Extent.OBJECT,
                // A slice would keep its whole object in memory.
                data ->
                    onPayload.accept(
                        new ReadPayload(
                            reference, ByteString.copyFrom(data.asReadOnlyByteBuffer()))),
                onFailure),
        scope.guardCallback(
            payloads -> {
              output.addAll(payloads);
              onRead.run();
            }),
        scope.guardCallback(
            failure -> {
              requireNonNull(sources.get(references.getFirst().getNonce())).nextEvacuationMillis =
                  failure.getCode() == FailureCode.DATA_CORRUPTED
                      ? Long.MAX_VALUE
                      : storage.loop().getMonotonicMillis() + UNAVAILABLE_DELAY_MILLIS;
              uncopiedReferences.clear();
              onRead.run();
            }));
  }

  private void writeObject(List<ReadPayload> payloads) {
    if (payloads.isEmpty()) {
      copyNextPayloads();
      return;
    }
    ObjectStager stager = content.getStager();
    ObjectBuilder builder =
        stager.createBuilder(payloads.stream().mapToInt(read -> read.data.size()).sum());
    List<Copy> newCopies =
        payloads.stream()
            .map(
                read ->
                    new Copy(
                        read.reference, builder.appendPayload(read.data, read.hasFingerprint())))
            .toList();
    DataObject object = builder.object;
    stager.stageObject(
        builder,
        isAdopted -> {
          if (isAdopted) {
            // Commits pass before the first row references the object.
            table.space.retainObject(object);
            newObjects.add(object);
            copies.addAll(newCopies);
          } else {
            uncopiedReferences.clear();
          }
          copyNextPayloads();
        });
  }

  /** Updates the rows for one flush at a time, so that the root object stays small. */
  private void updateRows(int startIndex) {
    long rowCount =
        Math.max(ROW_READ_CONCURRENCY, storage.config().rootFlushBytes() / TYPICAL_ROW_BYTES);
    int endIndex = (int) Math.min(copies.size(), startIndex + rowCount);
    Pipeline.runSteps(
        copies.subList(startIndex, endIndex),
        ROW_READ_CONCURRENCY,
        this::updateRow,
        () -> {
          if (endIndex < copies.size()) {
            runAfterFlush.accept(() -> updateRows(endIndex));
          } else {
            storage.counters().addToCounter(Counter.EVACUATED_ROWS, copies.size());
            newObjects.forEach(table.space::releaseObject);
            onDone.run();
          }
        });
  }

  private void updateRow(Copy copy, Runnable onUpdated) {
    RowKey key = copy.original.key();
    Payload original = copy.original.payload();
    Entry resident = table.getResident(key);
    if (resident != null && resident.getPayload().equals(original)) {
      table.putResident(key, resident.toBuilder().setPayload(copy.payload).build());
      onUpdated.run();
      return;
    }
    table.readPaged(
        reader -> reader.findEntry(key),
        found -> {
          found
              .filter(entry -> entry.getPayload().equals(original))
              .ifPresent(
                  entry ->
                      table.replacePaged(
                          key, entry, entry.toBuilder().setPayload(copy.payload).build()));
          onUpdated.run();
        },
        _ -> onUpdated.run());
  }
}
