package dev.wayline.core.queue.relay;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Outgoing;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.queue.relay.OutgoingPart.Bundle;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.table.ResidentRow;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import dev.wayline.core.table.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;

/**
 * Stores the parts of an {@link Outbox}. Most live for under a second, so those of one commit share
 * a row, a <em>bundle</em>. One that lasts longer is split once half of it is confirmed. So a
 * stalled destination keeps little besides its own parts, and a general backlog gets no further
 * rows. See journal/decisions/follow-up-path.md.
 */
public final class OutgoingRows {
  private static final int MAX_BUNDLE_BYTES = 256 << 10;
  private static final long MAX_BUNDLE_AGE_MILLIS = 3000;

  /** Reserved for each part of a bundle, since its split cannot be refused. */
  private static final long SPLIT_ROW_MEMORY_BYTES = 700;

  private final RootView root;
  private final Table table;

  /** Oldest first. */
  private final Deque<Bundle> bundles = new ArrayDeque<>(0);

  OutgoingRows(RootView root) {
    this.root = root;
    this.table = root.getTable();
  }

  public static RowKey toRowKey(long number) {
    return RowKind.OUTGOING.toKey().withLong(number);
  }

  /** Returns a row for each part of {@code row}, which need not be a bundle. */
  public static List<Row> splitRow(Row row) {
    List<Row> rows = new ArrayList<>();
    int offset = 0;
    for (Outgoing header : row.getEntry().getOutgoing().getPartsList()) {
      Payload payload = slicePayload(row.getEntry().getPayload(), offset, header);
      rows.add(
          new Row(toRowKey(row.getKey().getLastLong() + rows.size()), toEntry(header, payload)));
      offset += header.getLength();
    }
    return rows.isEmpty() ? List.of(row) : rows;
  }

  /** Returns the stored parts in the order of their numbers. */
  List<OutgoingPart> loadParts() {
    List<OutgoingPart> parts = new ArrayList<>();
    for (Row row : table.listResident(RowKind.OUTGOING.toKey())) {
      Entry entry = row.getEntry();
      long number = row.getKey().getLastLong();
      int startIndex = parts.size();
      int offset = 0;
      for (Outgoing header : entry.getOutgoing().getPartsList()) {
        parts.add(new OutgoingPart(number++, header, header.getLength()));
        parts.getLast().offset = offset;
        offset += header.getLength();
      }
      if (parts.size() == startIndex) {
        parts.add(
            new OutgoingPart(number, entry.getOutgoing(), Payloads.getSize(entry.getPayload())));
      }
      assignRow(parts.subList(startIndex, parts.size()), table.getResidentRow(row.getKey()));
    }
    return parts;
  }

  /** Stores {@code openParts} under the numbers from {@code firstNumber} on. */
  List<OutgoingPart> storeParts(long firstNumber, Collection<OpenPart> openParts) {
    int maxBytes = root.getFeatureLevel().isActive(FeatureLevel.RELEASE_0_5) ? MAX_BUNDLE_BYTES : 0;
    List<OutgoingPart> parts = new ArrayList<>(openParts.size());
    List<ByteString> data = new ArrayList<>();
    int startIndex = 0;
    int byteCount = 0;
    for (OpenPart open : openParts) {
      if (byteCount > 0 && byteCount + open.byteCount > maxBytes) {
        storeRow(parts.subList(startIndex, parts.size()), data);
        startIndex = parts.size();
        byteCount = 0;
        data.clear();
      }
      OutgoingPart part =
          new OutgoingPart(firstNumber + parts.size(), open.buildHeader(), open.byteCount);
      part.offset = byteCount;
      parts.add(part);
      data.addAll(open.batches);
      byteCount += open.byteCount;
    }
    storeRow(parts.subList(startIndex, parts.size()), data);
    return parts;
  }

  /** Returns the present location of a part's batches. */
  Payload getPayload(OutgoingPart part) {
    Payload payload = requireNonNull(part.row).getEntry().getPayload();
    return part.bundle == null ? payload : slicePayload(payload, part.offset, part.header);
  }

  void removePart(OutgoingPart part) {
    Bundle bundle = part.bundle;
    if (bundle != null) {
      root.getMemory().addBytes(-SPLIT_ROW_MEMORY_BYTES);
    }
    if (bundle == null || --bundle.remainingCount == 0) {
      table.replaceResident(requireNonNull(part.row), null);
    }
    part.row = null;
    if (bundle != null && bundle.isSplitDeferred && bundle.isSparse()) {
      bundle.isSplitDeferred = false;
      bundles.addFirst(bundle);
    }
  }

  void splitOldBundles() {
    while (!bundles.isEmpty()
        && (bundles.element().remainingCount == 0
            || root.getClockMillis() - bundles.element().storeMillis > MAX_BUNDLE_AGE_MILLIS)) {
      Bundle bundle = bundles.remove();
      bundle.isSplitDeferred = !bundle.isSparse();
      if (bundle.remainingCount > 0 && bundle.isSparse()) {
        splitBundle(bundle);
      }
    }
  }

  private void splitBundle(Bundle bundle) {
    List<OutgoingPart> parts = bundle.parts.stream().filter(part -> part.row != null).toList();
    List<Entry> entries =
        parts.stream().map(part -> toEntry(part.header, getPayload(part))).toList();
    parts.forEach(this::removePart);
    for (int index = 0; index < parts.size(); index++) {
      OutgoingPart part = parts.get(index);
      part.bundle = null;
      part.row = putRow(part.number, entries.get(index));
    }
  }

  private void storeRow(List<OutgoingPart> parts, List<ByteString> data) {
    OutgoingPart first = parts.getFirst();
    Payload payload = Payloads.createInline(Payloads.concatenateParts(data));
    Entry entry;
    if (parts.size() == 1) {
      entry = toEntry(first.header, payload);
    } else {
      Outgoing.Builder headers = Outgoing.newBuilder();
      parts.forEach(part -> headers.addParts(part.header));
      entry = Entry.newBuilder().setPayload(payload).setOutgoing(headers).build();
    }
    assignRow(parts, putRow(first.number, entry));
  }

  private void assignRow(List<OutgoingPart> parts, ResidentRow row) {
    Bundle bundle =
        parts.size() == 1 ? null : new Bundle(List.copyOf(parts), root.getClockMillis());
    for (OutgoingPart part : parts) {
      part.row = row;
      part.bundle = bundle;
    }
    if (bundle != null) {
      bundles.add(bundle);
      root.getMemory().addBytes(parts.size() * SPLIT_ROW_MEMORY_BYTES);
    }
  }

  private ResidentRow putRow(long number, Entry entry) {
    ResidentRow row = table.getResidentRow(toRowKey(number));
    table.replaceResident(row, entry);
    return row;
  }

  /** Returns the entry of a row with one part. */
  private static Entry toEntry(Outgoing header, Payload payload) {
    return Entry.newBuilder()
        .setOutgoing(header.toBuilder().clearLength().clearCrc32C())
        .setPayload(
            payload.hasObject()
                ? payload
                : Payloads.createInline(Payloads.compactSlice(payload.getData())))
        .build();
  }

  private static Payload slicePayload(Payload bundle, int offset, Outgoing header) {
    return bundle.hasObject()
        ? Payload.newBuilder()
            .setObject(bundle.getObject())
            .setOffset(bundle.getOffset() + offset)
            .setLength(header.getLength())
            .setCrc32C(header.getCrc32C())
            .build()
        : Payloads.createInline(bundle.getData().substring(offset, offset + header.getLength()));
  }
}
