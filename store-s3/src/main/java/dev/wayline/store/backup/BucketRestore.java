package dev.wayline.store.backup;

import com.google.protobuf.ByteString;
import dev.wayline.core.node.BucketFormat;
import dev.wayline.core.node.BucketRecovery;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.proto.BackupManifest;
import dev.wayline.core.proto.BackupPart;
import dev.wayline.core.proto.Format;
import dev.wayline.store.FutureStore;
import java.security.SecureRandom;
import java.util.List;

/**
 * Builds a new bucket from a backup. Its format is written last, so no server sees a part of it.
 */
public final class BucketRestore {
  private static final int PART_CONCURRENCY = 16;

  private final Transfer transfer;
  private final BackupManifest backup;

  /** Reads the backup's manifest, or throws {@link BackupException}. */
  public BucketRestore(FutureStore source, FutureStore target, Progress progress) {
    this.transfer = new Transfer(source, target, progress);
    String refusal = "The source holds no complete backup";
    Found found = transfer.source.findObject(ObjectNames.FORMAT);
    if (found == null) {
      throw new BackupException(refusal);
    }
    this.backup = Transfer.decodeManifest(found.body(), refusal);
    if (backup.getPartNamesCount() == 0) {
      throw new BackupException(refusal + "; repeat `wayline backup` to resume it");
    }
    if (backup.getFormat().getFeatureLevel() > FeatureLevel.LATEST) {
      throw new BackupException("The backup needs a newer release than this one");
    }
  }

  public Format getOriginalFormat() {
    return backup.getFormat();
  }

  /**
   * Runs or resumes the restore, and returns the new format. A {@code shardCount} of 0 selects
   * {@code objects}.
   */
  public Format runRestore(int shardCount, int minGeneration) {
    Format original = backup.getFormat();
    boolean rebuildsIndex =
        shardCount != original.getShardCount()
            && original.getFeatureLevel() >= FeatureLevel.RELEASE_0_3;
    Format format =
        BucketFormat.buildFormat(0, shardCount == 0 ? Layout.OBJECTS : Layout.PACKED, shardCount)
            .toBuilder()
            .setFeatureLevel(original.getFeatureLevel())
            .setHasCompleteKeyIndex(original.getHasCompleteKeyIndex() || rebuildsIndex)
            .setGeneration(Math.max(minGeneration, original.getGeneration() + 1))
            .build();
    if (format.getGeneration() > BucketRecovery.MAX_GENERATION) {
      throw new BackupException("The bucket has used all of its generations");
    }
    BackupManifest claim =
        BackupManifest.newBuilder()
            .setFormat(format)
            .setBackupId(backup.getBackupId())
            .setIsRestore(true)
            .build();
    transfer.updateManifest(
        stored -> {
          if (stored != null && !stored.equals(claim)) {
            throw new BackupException(
                "The destination holds a backup, or a restore with other options; choose an empty prefix");
          }
          return claim;
        });

    if (format.getShardCount() == original.getShardCount()) {
      Parallel.runAll(backup.getPartNamesList(), PART_CONCURRENCY, this::copyPart);
      transfer.target.deleteObjects(backup.getPartNamesList());
    } else {
      convertLayout(format);
    }
    return publishFormat(claim);
  }

  /** An object with the part's name marks it as done, for a repeated command. */
  private void copyPart(String name) {
    List<BackupPart.Root> roots = readRoots(name);
    if (transfer.target.findObject(name) != null) {
      transfer.progress.rootCount.add(roots.size());
      return;
    }
    Parallel.runAll(
        roots,
        roots.size(),
        root -> {
          transfer.visitRoot(root, transfer::copyReferences);
          transfer.writeObject(root.getName(), root.getBody());
        });
    transfer.writeObject(
        name, Envelope.encodeObject(Envelope.Kind.BACKUP_PART, BackupPart.getDefaultInstance()));
  }

  private void convertLayout(Format format) {
    List<String> names = backup.getPartNamesList();
    LayoutConversion conversion = new LayoutConversion(transfer, backup.getFormat(), format);
    transfer.visitRoot(readRoots(names.getFirst()).getFirst(), conversion::convertCatalog);
    Parallel.runAll(
        names.subList(1, names.size()),
        PART_CONCURRENCY,
        name ->
            Parallel.runAll(
                readRoots(name),
                Transfer.MAX_PART_ROOT_COUNT,
                root -> transfer.visitRoot(root, conversion::convertRoot)));
    conversion.finishRoots();
  }

  private List<BackupPart.Root> readRoots(String partName) {
    return transfer
        .source
        .readObject(
            partName,
            null,
            body -> Envelope.decodeObject(body, Envelope.Kind.BACKUP_PART, BackupPart.parser()))
        .getRootsList();
  }

  /** Keeps a format that an earlier attempt has published, since servers may have changed it. */
  private Format publishFormat(BackupManifest claim) {
    ByteString claimBody = Envelope.encodeObject(Envelope.Kind.BACKUP, claim);
    ByteString formatBody =
        Envelope.encodeObject(
            Envelope.Kind.FORMAT,
            claim.getFormat().toBuilder().setBucketId(new SecureRandom().nextLong()).build());
    ByteString published =
        transfer.target.updateObject(
            ObjectNames.FORMAT,
            stored -> stored == null || stored.equals(claimBody) ? formatBody : stored);
    return BlockingStore.decodeObject(
        ObjectNames.FORMAT, published, Envelope.Kind.FORMAT, Format.parser());
  }
}
