package dev.wayline.core.table;

import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectRepair;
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

  Payload appendPayload(ByteString data, boolean needsFingerprint) {
    Payload location = appendBytes(data);
    payloadEnd = nextOffset;
    return needsFingerprint ? ObjectRepair.addFingerprint(location, data) : location;
  }

  Payload appendRecords(ByteString data) {
    Payload location = appendBytes(data);
    return ObjectRepair.addFingerprint(location, data);
  }

  private Payload appendBytes(ByteString data) {
    Payload location = Payloads.createReference(object, nextOffset, data);
    parts.add(data);
    nextOffset += data.size();
    return location;
  }

  /** Adds sorted {@code rows} to the end of {@code layer}, as one segment. */
  void appendSegment(StoredLayer.Builder layer, List<Row> rows) {
    if (!rows.isEmpty()) {
      SegmentBuilder encoded = new SegmentBuilder(blockBytes);
      rows.forEach(encoded::addRow);
      appendSegment(layer, encoded);
    }
  }

  /** As above, for a segment that is not empty. */
  void appendSegment(StoredLayer.Builder layer, SegmentBuilder rows) {
    SegmentIndex.Builder index = SegmentIndex.newBuilder();
    int startOffset = nextOffset;
    List<Block> blocks = rows.finishSegment(index);
    for (Block block : blocks) {
      Payload location = appendBytes(block.toByteString());
      decoded.blocks().put(new Address(object.getNonce(), location.getOffset()), block);
      index
          .addLastKeys(block.getRow(block.getRowCount() - 1).getKey().toByteString())
          .addLengths(block.getSize())
          .addCrc32C(location.getCrc32C());
      index.addFingerprints(ObjectRepair.computeFingerprint(block.toByteString()));
    }
    SegmentIndex stored = index.build();
    ByteString encodedIndex = stored.toByteString();
    SegmentRef segment =
        SegmentRef.newBuilder()
            .setFirstKey(blocks.getFirst().getRow(0).getKey().toByteString())
            .setBlockBytes(nextOffset - startOffset)
            .setIndex(appendBytes(encodedIndex))
            .setIndexFingerprint(ObjectRepair.computeFingerprint(encodedIndex))
            .build();
    decoded.indexes().put(Address.ofIndex(segment), new BlockIndex(segment, stored));
    layer
        .addSegments(segment)
        .setRowCount(layer.getRowCount() + rows.getRowCount())
        .setTombstoneCount(layer.getTombstoneCount() + rows.getTombstoneCount());
  }

  ByteString buildBody() {
    return Envelope.encodeObject(Envelope.Kind.SEGMENT, parts);
  }

  /** Returns the body, and caches its parts: the store may not return a new object for a while. */
  ByteString buildAndCache(PayloadReader reader, BlockCache cache) {
    ByteString body = buildBody();
    if (payloadEnd > 0) {
      reader.addToCache(object, body.substring(0, payloadEnd));
    }
    decoded.indexes().forEach(cache.indexes::put);
    decoded.blocks().forEach(cache.blocks::put);
    return body;
  }
}
