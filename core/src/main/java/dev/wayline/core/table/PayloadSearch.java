package dev.wayline.core.table;

import static java.util.Objects.requireNonNull;

import dev.wayline.core.async.TaskScope;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.table.SpaceMap.Usage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Finds the rows whose payloads are in some objects, by one scan of a table. An object cannot list
 * its rows, because a message keeps its payload when its row key changes.
 */
final class PayloadSearch {
  /** The memory of a {@link Reference} and of the location of its copy. */
  static final int REFERENCE_BYTES = 256;

  private final Table table;
  private final Storage storage;
  private final TaskScope scope;
  private final long maxRowCount;
  private final SequencedMap<Long, Source> sourcesByNonce = new LinkedHashMap<>();
  private long foundRowCount;
  private long scannedRowCount;

  /** A row's key, and the payload that the row had when the scan visited it. */
  record Reference(RowKey key, Payload payload) {
    long getNonce() {
      return payload.getObject().getNonce();
    }
  }

  private static final class Source {
    final Usage usage;
    final List<Reference> references = new ArrayList<>(0);
    long foundBytes;

    Source(Usage usage) {
      this.usage = usage;
    }
  }

  /** The search omits the last {@code objects} while it has over {@code maxRowCount} rows. */
  PayloadSearch(
      Table table,
      Storage storage,
      TaskScope scope,
      SequencedCollection<Usage> objects,
      long maxRowCount) {
    this.table = table;
    this.storage = storage;
    this.scope = scope;
    this.maxRowCount = maxRowCount;
    objects.forEach(usage -> sourcesByNonce.put(usage.object.getNonce(), new Source(usage)));
  }

  /** Reports the references in the order of their objects; after a failure, those found so far. */
  void start(Consumer<List<Reference>> onFound) {
    table.forEachResident(this::addIfInSource);
    scanFrom(
        RowKey.MIN,
        () -> {
          storage.counters().addToCounter(Counter.EVACUATION_SCANNED_ROWS, scannedRowCount);
          onFound.accept(
              sourcesByNonce.values().stream()
                  .flatMap(source -> source.references.stream())
                  .toList());
        });
  }

  private void scanFrom(RowKey start, Runnable onDone) {
    boolean isComplete =
        sourcesByNonce.values().stream()
            .allMatch(source -> source.foundBytes >= source.usage.payloadBytes);
    int pageBytes = storage.config().limits().segmentBytes() / 32;
    Runnable scanPage =
        () ->
            table.readPaged(
                reader -> reader.visitRows(start, RowKey.MAX, pageBytes, this::visitPagedRow),
                next -> next.ifPresentOrElse(key -> scanFrom(key, onDone), onDone),
                _ -> onDone.run());
    // A timer, unlike a queued task, lets the loop read its sockets first.
    scope.scheduleTask(1, isComplete ? onDone : scanPage);
  }

  private void visitPagedRow(RowCursor cursor) {
    scannedRowCount++;
    long nonce = cursor.getPayloadNonce();
    if (nonce != 0 && sourcesByNonce.containsKey(nonce)) {
      Row row = cursor.getRow();
      addIfInSource(row.getKey(), row.getEntry());
    }
  }

  private void addIfInSource(RowKey key, Entry entry) {
    Payload payload = entry.getPayload();
    Source source = payload.hasObject() ? sourcesByNonce.get(payload.getObject().getNonce()) : null;
    if (source == null) {
      return;
    }
    // The references to one object share its DataObject.
    source.references.add(
        new Reference(key, payload.toBuilder().setObject(source.usage.object).build()));
    source.foundBytes += payload.getLength();
    foundRowCount++;
    while (foundRowCount > maxRowCount && sourcesByNonce.size() > 1) {
      foundRowCount -= requireNonNull(sourcesByNonce.pollLastEntry()).getValue().references.size();
    }
  }
}
