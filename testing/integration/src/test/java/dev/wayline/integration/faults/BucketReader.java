package dev.wayline.integration.faults;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.node.ObjectInspector;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.proto.StoredTree;
import dev.wayline.core.table.StoredRows;
import dev.wayline.simulator.control.StoreControl;
import java.util.List;

/** Decodes the objects in a simulator. */
record BucketReader(StoreControl store) {
  RootId getPartitionRoot(String queue, int partitionIndex) {
    Format format = readMessage(ObjectNames.FORMAT, Envelope.Kind.FORMAT, Format.parser());
    return QueueRoutes.of(format, QueueEntry.newBuilder().setName(queue).build())
        .getRoot(partitionIndex);
  }

  RootVersion readRoot(RootId root) {
    return readMessage(ObjectNames.getRootName(root), Envelope.Kind.ROOT, RootVersion.parser());
  }

  /** Returns an object as text, and for a root also the rows in its segments. */
  String describeWithRows(String name) {
    StringBuilder text = new StringBuilder(ObjectInspector.describeObject(readBody(name)));
    RootId root = ObjectNames.parseRootName(name);
    RootVersion version = root == null ? RootVersion.getDefaultInstance() : readRoot(root);
    try {
      for (StoredTree tree : List.of(version.getResident(), version.getPaged())) {
        StoredRows.listRows(tree, object -> readBody(ObjectNames.getDataName(root, object)))
            .forEach(row -> text.append(row.getEntry()));
      }
    } catch (CorruptObjectException e) {
      throw new AssertionError(name, e);
    }
    return text.toString();
  }

  private <T extends Message> T readMessage(String name, Envelope.Kind kind, Parser<T> parser) {
    try {
      return Envelope.decodeObject(readBody(name), kind, parser);
    } catch (CorruptObjectException e) {
      throw new AssertionError(name, e);
    }
  }

  private ByteString readBody(String name) {
    return ByteString.copyFrom(store.readObject(name));
  }
}
