package dev.wayline.core.table;

import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.PayloadReader;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.proto.DataObject;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.SegmentIndex;
import dev.wayline.core.proto.SegmentRef;
import dev.wayline.core.proto.StoredLayer;
import dev.wayline.core.table.BlockCache.Address;
import java.util.ArrayList;
import java.util.List;

/** Lays out one segment object: payloads first, and then segments. */
final class ObjectBuilder {
  final DataObject object;
  private final int blockBytes;
  private final List<ByteString> parts = new ArrayList<>();
  private final SegmentFetcher.Parts decoded = new SegmentFetcher.Parts();
  private int nextOffset = Envelope.HEADER_BYTES;
  private int payloadEnd;

  ObjectBuilder(DataObject object, int blockBytes) {
    this.object = object;
    this.blockBytes = blockBytes;
  }

  Payload appendPayload(ByteString data) {
    Payload location = appendBytes(data);
    payloadEnd = nextOffset;
    return location;
  }

  Payload appendBytes(ByteString data) {
    Payload location = Payloads.createReference(object, nextOffset, data);
    parts.add(data);
    nextOffset += data.size();
    return location;
  }

  /** Adds sorted {@code rows} to the end of {@code layer}, as one segment. */
  void appendSegment(StoredLayer.Builder layer, List<Row> rows) {
    if (rows.isEmpty()) {
      return;
    }
    SegmentIndex.Builder index = SegmentIndex.newBuilder();
    int startOffset = nextOffset;
    int start = 0;
    int byteCount = 0;
    int tombstoneCount = 0;
    for (int end = 1; end <= rows.size(); end++) {
      Row row = rows.get(end - 1);
      byteCount += row.getSize();
      tombstoneCount += row.isTombstone() ? 1 : 0;
      if (byteCount >= blockBytes || end == rows.size()) {
        Block block = Block.encodeRows(rows.subList(start, end));
        Payload location = appendBytes(block.toByteString());
        decoded.blocks().put(new Address(object.getNonce(), location.getOffset()), block);
        index
            .addLastKeys(row.getKey().toByteString())
            .addLengths(block.getSize())
            .addCrc32C(location.getCrc32C());
        start = end;
        byteCount = 0;
      }
    }
    BlockIndex.addFilter(index, rows);
    SegmentIndex stored = index.build();
    SegmentRef segment =
        SegmentRef.newBuilder()
            .setFirstKey(rows.getFirst().getKey().toByteString())
            .setBlockBytes(nextOffset - startOffset)
            .setIndex(appendBytes(stored.toByteString()))
            .build();
    decoded.indexes().put(Address.ofIndex(segment), new BlockIndex(segment, stored));
    layer
        .addSegments(segment)
        .setRowCount(layer.getRowCount() + rows.size())
        .setTombstoneCount(layer.getTombstoneCount() + tombstoneCount);
  }

  /** Returns the body, and caches its parts: the store may not return a new object for a while. */
  ByteString buildAndCache(PayloadReader reader, BlockCache cache) {
    ByteString body = Envelope.encodeObject(Envelope.Kind.SEGMENT, parts);
    if (payloadEnd > 0) {
      reader.addToCache(object, body.substring(0, payloadEnd));
    }
    decoded.indexes().forEach(cache.indexes::put);
    decoded.blocks().forEach(cache.blocks::put);
    return body;
  }
}
