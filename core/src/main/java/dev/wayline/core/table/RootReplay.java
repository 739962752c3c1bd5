package dev.wayline.core.table;

import com.google.common.primitives.Chars;
import com.google.protobuf.ByteString;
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
 * Applies the deltas of {@link RootContent#addChanges} to a checkpoint. The result is the root
 * object that a CAS would have stored, so nothing that reads a version needs to know of logs.
 */
public final class RootReplay {
  private final int shardIndex;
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

  public RootReplay(int shardIndex, RootVersion checkpoint) {
    this.shardIndex = shardIndex;
    header = checkpoint;
    resident = new TreeReplay(checkpoint.getResident());
    paged = new TreeReplay(checkpoint.getPaged());
    recordLogs = new ArrayList<>(checkpoint.getRecordLogsList());
  }

  public int getShardIndex() {
    return shardIndex;
  }

  public long getSequence() {
    return header.getSequence();
  }

  /** Returns a version that names no log. */
  public RootVersion buildVersion() {
    return header.toBuilder()
        .clearLogPosition()
        .clearDelta()
        .clearMetadataCrc32C()
        .clearFingerprint()
        .setResident(resident.buildTree())
        .setPaged(paged.buildTree())
        .clearRecordLogs()
        .addAllRecordLogs(recordLogs)
        .build();
  }

  /**
   * Skips a {@code version} that does not follow the present one. The checkpoint is then stale: the
   * root has left the log by a CAS, and has come back.
   */
  public void applyDelta(RootVersion version) {
    if (version.getSequence() != getSequence() + 1) {
      return;
    }
    header = version;
    RootDelta delta = version.getDelta();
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
