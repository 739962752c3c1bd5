package dev.wayline.backup;

import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.RetentionTotals;
import dev.wayline.core.proto.RootRef;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.retention.RetainedRows;
import dev.wayline.core.table.RootCodec;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.TableBuilder;
import java.util.SplittableRandom;

/** A root of the restored bucket, which collects rows from any number of the backup's roots. */
final class NewRoot {
  private final RootId id;
  private final Format format;
  private final Transfer transfer;
  private final TableBuilder table;

  private long sequence;
  private long retainedRowCount;
  private double expirySumMillis;

  NewRoot(RootId id, Format format, Transfer transfer) {
    this.id = id;
    this.format = format;
    this.transfer = transfer;

    this.table =
        new TableBuilder(
            new SplittableRandom(),
            (object, body) -> transfer.writeObject(ObjectNames.getDataName(id, object), body));
  }

  /**
   * Adds a row of {@code origin} whose payload is inline, and keeps about {@code bufferBytes} in
   * memory.
   */
  synchronized void addRow(Row row, boolean isResident, RootVersion origin, int bufferBytes) {
    // The claims in tasks' leases must be older than the partition's next owner.
    sequence = Math.max(sequence, origin.getSequence());
    Entry.Builder entry = row.getEntry().toBuilder();

    if (entry.getDeadlineMs() != 0) {
      entry.setDeadlineMs(convertDeadline(entry.getDeadlineMs(), origin));
    }
    if (entry.getExpiryMs() != 0) {
      entry.setExpiryMs(convertDeadline(entry.getExpiryMs(), origin));
      retainedRowCount++;
      expirySumMillis += entry.getExpiryMs();
    }
    table.addRow(new Row(row.getKey(), entry.build()), isResident);
    table.flushRows(bufferBytes);
  }

  /** A new root's logical clock starts at 0. */
  static long convertDeadline(long clockMillis, RootVersion origin) {
    return Math.max(1, clockMillis - origin.getClockMs());
  }

  synchronized void writeRoot(RequestHorizon horizon) {
    if (retainedRowCount > 0) {
      RetentionTotals.Builder totals =
          RetentionTotals.newBuilder()
              .setRowCount(retainedRowCount)
              .setExpirySumMs(expirySumMillis);
      table.addRow(
          new Row(RetainedRows.TOTALS_KEY, Entry.newBuilder().setRetentionTotals(totals).build()),
          true);
    }
    RootVersion.Builder version =
        table.buildVersion(id).setSequence(sequence + 1).setFeatureLevel(format.getFeatureLevel());
    horizon.stampVersion(version);
    if (id.kind() == RootRef.Kind.SHARD && format.getFeatureLevel() >= FeatureLevel.RELEASE_0_5) {
      version.setShardCount(format.getShardCount());
    }
    if (id.isSingleKey()) {
      RestoreClock.stampVersion(version, format.getBucketId());
    }
    // An interrupted attempt has stored the same rows, but in objects with other nonces.
    String name = ObjectNames.getRootName(id);
    transfer.writeObject(
        name,
        RootCodec.encodeRoot(version.setCommitId(format.getBucketId())),
        stored ->
            BlockingStore.decodeObject(name, stored, Envelope.Kind.ROOT, RootVersion.parser())
                    .getCommitId()
                == format.getBucketId());
  }
}
