package dev.wayline.backup;

import com.google.protobuf.ByteString;
import dev.wayline.core.index.NameRows;
import dev.wayline.core.migration.stored.OldFormats;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.KeyScan;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.table.RootCodec;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKind;
import dev.wayline.core.table.StoredRows;
import dev.wayline.transport.FutureStore;
import java.util.List;
import java.util.function.Consumer;

/**
 * Makes the servers of a closed {@code objects} bucket scan for its keys, as after an upgrade. A
 * key's root can survive a loss or a rollback of the index root that had its name.
 */
public final class KeyIndexReset {
  private KeyIndexReset() {}

  /** {@code onSkipped} receives each index root whose requests fail, on any thread. */
  public static void resetIndex(
      FutureStore futureStore, Format format, Consumer<String> onSkipped) {
    if (format.getShardCount() > 0 || !OldFormats.hasKeyIndex(format)) {
      return;
    }
    BlockingStore store = new BlockingStore(futureStore);
    new ClosedBucket(store, format)
        .replaceFormat(stored -> stored.toBuilder().clearHasCompleteKeyIndex().build());
    Parallel.runAll(
        NameRows.listRoots(format),
        NameRows.INDEX_ROOT_COUNT,
        root -> resetScan(store, root, onSkipped));
  }

  private static void resetScan(BlockingStore store, RootId root, Consumer<String> onSkipped) {
    String name = ObjectNames.getRootName(root);
    try {
      var _ =
          store.updateObject(
              name, body -> body == null ? RootCodec.EMPTY_ROOT : clearProgress(name, body));
    } catch (BackupException e) {
      // Servers report such a root themselves, so it does not prevent a recovery.
      if (e.isStoreFailure) {
        onSkipped.accept(name);
      } else if (!e.isDamage()) {
        throw e;
      }
    }
  }

  private static ByteString clearProgress(String name, ByteString body) {
    if (body.equals(RootCodec.EMPTY_ROOT)) {
      return body;
    }
    RootVersion version =
        BlockingStore.decodeObject(name, body, Envelope.Kind.ROOT, RootVersion.parser());
    Row progress =
        new Row(
            RowKind.KEY_SCAN.toKey(),
            Entry.newBuilder().setKeyScan(KeyScan.getDefaultInstance()).build());
    return RootCodec.encodeRoot(
        version.toBuilder()
            .setSequence(version.getSequence() + 1)
            .setResident(
                StoredRows.replaceRows(version.getResident(), List.of(), List.of(progress))));
  }
}
