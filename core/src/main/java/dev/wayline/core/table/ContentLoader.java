package dev.wayline.core.table;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.core.async.Join;
import dev.wayline.core.async.TaskScope;
import dev.wayline.core.objectstore.PayloadReader.Extent;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.RecordLog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Reads a root's resident rows and request records into its {@link RootContent}. The memory of the
 * rows is not known in advance, so the server's limit is checked before each page.
 */
public final class ContentLoader {
  private static final long READ_POOL_RETRY_MILLIS = 10;

  private final RootContent content;
  private final Storage storage;
  private final TaskScope scope;
  private final Consumer<Failure> onFailure;
  private final LongConsumer onMemoryShortage;

  /**
   * Creates a loader.
   *
   * @param onFailure receives each failed read
   * @param onMemoryShortage receives a lower bound of the root's memory, and must close {@code
   *     scope}
   */
  public ContentLoader(
      RootContent content,
      Storage storage,
      TaskScope scope,
      Consumer<Failure> onFailure,
      LongConsumer onMemoryShortage) {
    this.content = content;
    this.storage = storage;
    this.scope = scope;
    this.onFailure = onFailure;
    this.onMemoryShortage = onMemoryShortage;
  }

  public void start(List<RecordLog> logs, Runnable onLoaded) {
    List<Payload> parts = new ArrayList<>(0);
    logs.forEach(log -> parts.addAll(log.getPartsList()));
    long recordBytes = 0;
    for (Payload part : parts) {
      recordBytes += part.getLength();
    }
    if (!tryAdmitBytes(recordBytes)) {
      return;
    }
    MemoryAccount memory = content.getMemory();
    if (!memory.tryReserveReadBuffer(recordBytes + content.getTable().resident.countLayerBytes())) {
      scope.scheduleTask(READ_POOL_RETRY_MILLIS, () -> start(logs, onLoaded));
      return;
    }
    Runnable onHalfLoaded =
        Join.afterTwoCalls(
            () -> {
              memory.releaseReadBuffer();
              onLoaded.run();
            });
    Join.<Payload, ByteString>runAll(
        parts,
        (part, onData, onPartFailure) ->
            content.readPayload(part, Extent.RANGE, onData, onPartFailure),
        scope.guardCallback(
            values -> {
              content.getRecords().loadLogs(logs, values.iterator());
              onHalfLoaded.run();
            }),
        onFailure);
    loadRows(RowKey.MIN, onHalfLoaded);
  }

  private void loadRows(RowKey start, Runnable onLoaded) {
    Table table = content.getTable();
    new TreeReader(table.fetcher, table.resident)
        .runQuery(
            reader -> reader.scanRows(start, RowKey.MAX, storage.config().limits().segmentBytes()),
            page -> {
              if (tryAdmitBytes(0)) {
                page.rows().forEach(table::loadResident);
                if (page.next() == null) {
                  onLoaded.run();
                } else {
                  continueAt(page.next(), onLoaded);
                }
              }
            },
            onFailure);
  }

  private void continueAt(RowKey start, Runnable onLoaded) {
    scope.executeTask(() -> loadRows(start, onLoaded));
  }

  private boolean tryAdmitBytes(long byteCount) {
    boolean isAdmitted = storage.hasMemoryFor(content.getId(), byteCount);
    if (!isAdmitted) {
      onMemoryShortage.accept(content.getMemory().getBytes() + byteCount);
    }
    return isAdmitted;
  }
}
