package dev.wayline.backup;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.wayline.core.clock.ProcessClocks;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.proto.BackupPart;
import dev.wayline.core.proto.ClockReadings;
import dev.wayline.core.proto.KeyState;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.proto.StoredTree;
import dev.wayline.core.table.RootCodec;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the newest version of each root, as the bucket's next server would load it. Thread-safe.
 */
final class SourceRoots {
  private static final Logger logger = LoggerFactory.getLogger(SourceRoots.class);

  /** No time passes while no server runs. */
  private static final long NOW_MILLIS = 0;

  private final BlockingStore store;
  private final ProcessClocks clocks = new ProcessClocks(0);

  SourceRoots(BlockingStore store) {
    this.store = store;
  }

  /** Runs before {@link #confirmRoot}. Damaged readings only delay expiries, as for a server. */
  ClockReadings loadClocks() {
    ByteString body =
        store.confirmUnlessDamaged(
            ObjectNames.CLOCKS,
            Envelope.encodeObject(Envelope.Kind.CLOCKS, ClockReadings.getDefaultInstance()));
    ClockReadings readings =
        BlockingStore.decodeObject(
            ObjectNames.CLOCKS, body, Envelope.Kind.CLOCKS, ClockReadings.parser());
    clocks.importReadings(NOW_MILLIS, readings);
    return readings;
  }

  /** Marks damaged inline values, and adds the time since the root's last commit to its clock. */
  BackupPart.Root confirmRoot(String name) {
    ByteString body = store.confirmObject(name, RootCodec.EMPTY_ROOT);
    RootVersion version;
    try {
      version = Envelope.decodeObject(body, Envelope.Kind.ROOT, RootVersion.parser());
    } catch (CorruptObjectException e) {
      version = RootCodec.salvageRoot(body);
      if (version == null) {
        throw new BackupException(name, e);
      }
      body = RootCodec.encodeRoot(version.toBuilder());
      reportDamagedValues(BackupPart.Root.newBuilder().setName(name).setBody(body).build());
    }
    if (version.hasLogPosition()) {
      version =
          StoredLog.replayLog(
              store,
              requireNonNull(ObjectNames.parseRootName(name)),
              version,
              loss -> {
                throw loss;
              });
      body = RootCodec.encodeRoot(version.toBuilder());
    }
    long elapsedMillis =
        clocks.getMinElapsedMillis(NOW_MILLIS, version.getProcessId(), version.getProcessClockMs());
    if (elapsedMillis > 0) {
      body =
          RootCodec.encodeRoot(
              version.toBuilder()
                  .setClockMs(version.getClockMs() + elapsedMillis)
                  .clearProcessId()
                  .clearProcessClockMs());
    }
    return BackupPart.Root.newBuilder().setName(name).setBody(body).build();
  }

  private void reportDamagedValues(BackupPart.Root salvaged) {
    StoredRoot root = StoredRoot.decodeRoot(salvaged, store);
    for (StoredTree tree : List.of(root.version().getResident(), root.version().getPaged())) {
      root.scanRows(tree.toBuilder().clearLayers().build())
          .forEachRemaining(
              row -> {
                KeyState key = row.getEntry().getKey();
                if (row.getEntry().getPayload().getIsDamaged()) {
                  logger.warn(
                      "Version {} of the key \"{}\" is damaged in {}, and is backed up as damaged",
                      key.getVersion(),
                      key.getName(),
                      salvaged.getName());
                }
              });
    }
  }
}
