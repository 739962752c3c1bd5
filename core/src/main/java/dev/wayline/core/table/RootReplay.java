package dev.wayline.core.table;

import com.google.common.primitives.Chars;
import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.LogEntry;
import dev.wayline.core.proto.RecordLog;
import dev.wayline.core.proto.RootDelta;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.proto.StoredLayer;
import dev.wayline.core.proto.StoredTree;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Applies the deltas of {@link RootContent#buildDelta} to a checkpoint. The result is the root
 * object that a CAS would have stored, so nothing that reads a version needs to know of logs.
 */
public final class RootReplay {
  private final RootId root;
  private final TreeReplay resident;
  private final TreeReplay paged;
  private List<RecordLog> recordLogs;
  private RootVersion header;

  private static final class TreeReplay {
    final Map<ByteString, ByteString> rowsByKey = new LinkedHashMap<>();
    List<StoredLayer> layers = List.of();

    TreeReplay(StoredTree stored) {
      applyChanges(stored, List.of(), true);
    }

    void applyChanges(StoredTree changes, List<ByteString> removedKeys, boolean hasStructure) {
      layers = hasStructure ? changes.getLayersList() : layers;
      removedKeys.forEach(rowsByKey::remove);
      for (ByteString row : changes.getRowsList()) {
        int keyEnd = Row.KEY_OFFSET + Chars.fromBytes(row.byteAt(0), row.byteAt(1));
        rowsByKey.put(row.substring(Row.KEY_OFFSET, keyEnd), row);
      }
    }

    StoredTree buildTree() {
      return StoredTree.newBuilder().addAllLayers(layers).addAllRows(rowsByKey.values()).build();
    }
  }

  public RootReplay(RootId root, RootVersion checkpoint) {
    this.root = root;
    header = checkpoint;
    resident = new TreeReplay(checkpoint.getResident());
    paged = new TreeReplay(checkpoint.getPaged());
    recordLogs = new ArrayList<>(checkpoint.getRecordLogsList());
  }

  public long getSequence() {
    return header.getSequence();
  }

  /**
   * Skips a delta that does not follow the present version. The checkpoint is then stale: the root
   * has left the log by a CAS, and has come back.
   */
  public void applyEntry(LogEntry entry) {
    for (RootDelta delta : entry.getDeltasList()) {
      if (delta.getShardIndex() == root.index()
          && delta.getVersion().getSequence() == getSequence() + 1) {
        applyDelta(delta);
      }
    }
  }

  /** Returns a version that names no log. */
  public RootVersion buildVersion() {
    return header.toBuilder()
        .clearLogPosition()
        .clearMetadataCrc32C()
        .clearFingerprint()
        .setResident(resident.buildTree())
        .setPaged(paged.buildTree())
        .clearRecordLogs()
        .addAllRecordLogs(recordLogs)
        .build();
  }

  private void applyDelta(RootDelta delta) {
    header = delta.getVersion();
    boolean hasStructure = delta.getHasStructure();
    resident.applyChanges(header.getResident(), delta.getRemovedResidentKeysList(), hasStructure);
    paged.applyChanges(header.getPaged(), delta.getRemovedPagedKeysList(), hasStructure);
    if (hasStructure) {
      recordLogs = new ArrayList<>(header.getRecordLogsList());
    } else if (header.getRecordLogsCount() > 0) {
      RecordLog previous = recordLogs.removeLast();
      RecordLog appended = header.getRecordLogs(0);
      recordLogs.add(
          appended.toBuilder()
              .addAllParts(previous.getPartsList())
              .setTail(previous.getTail().concat(appended.getTail()))
              .build());
    }
  }
}
