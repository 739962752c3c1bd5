package dev.wayline.core.resharding;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.async.Join;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyPage;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.table.RowKey;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.function.Consumer;

/** Reads the rows of a {@link KeyPage}, with their payloads. */
final class PageReader {
  static final int MAX_ROW_COUNT = 4096;

  /** The destination stores a damaged value as lost, so damage in transit must be ruled out. */
  private static final int MIN_DAMAGED_READ_COUNT = 3;

  private final Shard shard;
  private final Multiset<Payload> damagedReads = HashMultiset.create();

  PageReader(Shard shard) {
    this.shard = shard;
  }

  /**
   * Removes the first of {@code pendingKeys} in the task that reads their entries, so that a later
   * change can add them again. After a failure they are pending again.
   */
  void takeRows(
      NavigableSet<RowKey> pendingKeys, Consumer<List<KeyPage.Row>> onRows, Runnable onFailure) {
    List<RowKey> keys = pendingKeys.stream().limit(MAX_ROW_COUNT).toList();
    shard.table.readPaged(
        reader ->
            keys.stream()
                .map(
                    key ->
                        key.startsWith(ShardRows.MOVING_PREFIX)
                            ? Optional.ofNullable(shard.table.getResident(key))
                            : reader.findEntry(key))
                .toList(),
        entries -> {
          List<KeyPage.Row> rows = selectRows(keys, entries, 4 * shard.getPageBytes());
          List<RowKey> takenKeys = keys.subList(0, rows.size());
          takenKeys.forEach(pendingKeys::remove);
          Join.runAll(
              rows,
              this::inlinePayload,
              shard.root.getScope().guardCallback(onRows),
              shard
                  .root
                  .getScope()
                  .guardCallback(
                      _ -> {
                        pendingKeys.addAll(takenKeys);
                        onFailure.run();
                      }));
        },
        _ -> onFailure.run());
  }

  private static List<KeyPage.Row> selectRows(
      List<RowKey> keys, List<Optional<Entry>> entries, int maxBytes) {
    List<KeyPage.Row> rows = new ArrayList<>();
    for (long byteCount = 0; rows.size() < keys.size() && byteCount < maxBytes; ) {
      KeyPage.Row.Builder row =
          KeyPage.Row.newBuilder().setKey(keys.get(rows.size()).toByteString());
      entries.get(rows.size()).ifPresent(row::setEntry);
      rows.add(row.build());
      byteCount += rows.getLast().getSerializedSize() + row.getEntry().getPayload().getLength();
    }
    return rows;
  }

  private void inlinePayload(
      KeyPage.Row row, Consumer<KeyPage.Row> onRow, Consumer<Failure> onFailure) {
    Payload stored = row.getEntry().getPayload();
    Consumer<Payload> onPayload =
        payload ->
            onRow.accept(
                row.toBuilder().setEntry(row.getEntry().toBuilder().setPayload(payload)).build());
    if (!stored.hasObject()) {
      onRow.accept(row);
    } else if (damagedReads.count(stored) >= MIN_DAMAGED_READ_COUNT) {
      onPayload.accept(Payload.newBuilder().setIsDamaged(true).build());
    } else {
      shard.root.readPayload(
          stored,
          data -> onPayload.accept(Payloads.createInline(Payloads.compactSlice(data))),
          failure -> {
            if (failure.getCode() == FailureCode.DATA_CORRUPTED) {
              damagedReads.add(stored);
            }
            onFailure.accept(failure);
          });
    }
  }
}
