package dev.wayline.core.table;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.async.Join;
import dev.wayline.core.async.Pipeline;
import dev.wayline.core.async.TaskScope;
import dev.wayline.core.objectstore.PayloadReader.Extent;
import dev.wayline.core.proto.DataObject;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.table.SpaceMap.Usage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies the live payloads of some objects to new ones, so that those can be deleted. It finds
 * their rows by a scan, because a message keeps its payload when its row key changes. A row that
 * the scan misses only keeps its object for a later evacuation.
 */
final class Evacuation {
  private final RootContent content;
  private final Table table;
  private final TaskScope scope;
  private final int segmentBytes;
  private final Map<Long, Usage> sources;
  private final Runnable onDone;
  private final Queue<Row> foundRows = new ArrayDeque<>();
  private long foundBytes;
  private @Nullable RowKey scanStart = RowKey.MIN;

  Evacuation(
      RootContent content,
      TaskScope scope,
      int segmentBytes,
      Map<Long, Usage> sources,
      Runnable onDone) {
    this.content = content;
    this.table = content.getTable();
    this.scope = scope;
    this.segmentBytes = segmentBytes;
    this.sources = sources;
    this.onDone = onDone;
  }

  void start() {
    table.forEachResident(
        (key, entry) -> {
          if (isSource(entry.getPayload().getObject().getNonce())) {
            addFoundRow(key, entry);
          }
        });
    continueAt(RowKey.MIN);
  }

  private void visitPagedRow(RowCursor cursor) {
    if (isSource(cursor.getPayloadNonce())) {
      Row row = cursor.getRow();
      addFoundRow(row.getKey(), row.getEntry());
    }
  }

  private boolean isSource(long nonce) {
    return nonce != 0 && sources.containsKey(nonce);
  }

  /** The new row does not keep a block in memory. */
  private void addFoundRow(RowKey key, Entry entry) {
    foundRows.add(new Row(key, entry));
    foundBytes += entry.getPayload().getLength();
  }

  private void continueAt(@Nullable RowKey start) {
    scanStart = start;
    scope.scheduleTask(1, this::runStep);
  }

  private void runStep() {
    RowKey start = scanStart;
    boolean isAnyLeft =
        sources.values().stream().mapToLong(usage -> usage.payloadBytes).sum() > foundBytes;
    if (start != null && isAnyLeft && foundBytes < segmentBytes / 2) {
      table.readPaged(
          reader -> reader.visitRows(start, RowKey.MAX, segmentBytes / 32, this::visitPagedRow),
          next -> continueAt(next.orElse(null)),
          _ -> onDone.run());
    } else if (foundRows.isEmpty()) {
      onDone.run();
    } else {
      List<Row> rows = new ArrayList<>();
      for (long remainingBytes = foundBytes - segmentBytes / 2;
          !foundRows.isEmpty() && foundBytes > remainingBytes; ) {
        rows.add(foundRows.remove());
        foundBytes -= rows.getLast().getEntry().getPayload().getLength();
      }
      Join.<Row, ByteString>runAll(
          rows, this::readPayload, values -> writeObject(rows, values), _ -> onDone.run());
    }
  }

  private void readPayload(Row row, Consumer<ByteString> onData, Consumer<Failure> onFailure) {
    Payload payload = row.getEntry().getPayload();
    content.readPayload(
        payload,
        Extent.OBJECT,
        scope.guardCallback(onData),
        scope.guardCallback(
            failure -> {
              requireNonNull(sources.get(payload.getObject().getNonce())).isCorrupted |=
                  failure.getCode() == FailureCode.DATA_CORRUPTED;
              onFailure.accept(failure);
            }));
  }

  private void writeObject(List<Row> rows, List<ByteString> values) {
    ObjectBuilder builder =
        content.getStager().createBuilder(values.stream().mapToInt(ByteString::size).sum());
    List<Payload> copies = values.stream().map(builder::appendPayload).toList();
    DataObject object = builder.object;
    content
        .getStager()
        .stageObject(
            builder,
            isAdopted -> {
              if (isAdopted) {
                replacePayloads(rows, copies, object);
              } else {
                onDone.run();
              }
            });
  }

  private void replacePayloads(List<Row> rows, List<Payload> copies, DataObject object) {
    // Commits may pass while the rows are read again.
    table.space.retainObject(object);
    Pipeline.runSteps(
        IntStream.range(0, rows.size()).boxed().toList(),
        16,
        (index, onReplaced) -> replacePayload(rows.get(index), copies.get(index), onReplaced),
        () -> {
          table.space.releaseObject(object);
          scope.scheduleTask(1, this::runStep);
        });
  }

  private void replacePayload(Row row, Payload copy, Runnable onReplaced) {
    RowKey key = row.getKey();
    Payload original = row.getEntry().getPayload();
    Entry resident = table.getResident(key);
    if (resident != null && resident.getPayload().equals(original)) {
      table.putResident(key, resident.toBuilder().setPayload(copy).build());
      onReplaced.run();
      return;
    }
    table.readPaged(
        reader -> reader.findEntry(key),
        found -> {
          found
              .filter(entry -> entry.getPayload().equals(original))
              .ifPresent(
                  entry ->
                      table.replacePaged(key, entry, entry.toBuilder().setPayload(copy).build()));
          onReplaced.run();
        },
        _ -> onReplaced.run());
  }
}
