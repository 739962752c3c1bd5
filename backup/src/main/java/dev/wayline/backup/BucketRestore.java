package dev.wayline.backup;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.wayline.core.migration.stored.OldFormats;
import dev.wayline.core.node.BucketFormat;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.proto.BackupManifest;
import dev.wayline.core.proto.BackupPart;
import dev.wayline.core.proto.Format;
import dev.wayline.core.runtime.NumberFloors;
import dev.wayline.core.table.RootCodec;
import dev.wayline.transport.FutureStore;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalInt;

/**
 * Builds a new bucket from a backup. Its format is written last, so no server sees a part of it.
 */
public final class BucketRestore {
  private static final int PART_CONCURRENCY = 16;

  private final Transfer transfer;
  private final BackupManifest backup;
  private final InstantSource wallClock;

  /** Reads the backup's manifest, or throws {@link BackupException}. */
  public BucketRestore(
      FutureStore source, FutureStore target, Progress progress, InstantSource wallClock) {
    this.wallClock = wallClock;
    this.transfer = new Transfer(source, target, progress);
    this.backup = readManifest(transfer.source);
    if (backup.getFormat().getFeatureLevel() > FeatureLevel.LATEST) {
      throw new BackupException("The backup needs a newer release than this one");
    }
  }

  /** A stale read shows no manifest, or that of the unfinished backup. */
  private static BackupManifest readManifest(BlockingStore source) {
    String refusal = "The source holds no complete backup";
    Found found = source.findObjectWithRetries(ObjectNames.FORMAT);
    if (found == null) {
      throw new BackupException(refusal + "; if one has just finished, repeat the command");
    }
    BackupManifest manifest = Transfer.decodeManifest(found.body(), refusal);
    if (manifest.getPartNamesCount() == 0) {
      try {
        ByteString newest = source.replaceObject(ObjectNames.FORMAT, stored -> stored);
        manifest = Transfer.decodeManifest(newest, refusal);
      } catch (BackupException e) {
        throw new BackupException(refusal + ", or its reads are stale. " + e.getMessage());
      }
    }
    if (manifest.getPartNamesCount() == 0) {
      throw new BackupException(refusal + "; repeat `wayline backup` to resume it");
    }
    return manifest;
  }

  public Format getOriginalFormat() {
    return backup.getFormat();
  }

  /**
   * Runs or resumes the restore, and returns the new format. A {@code shardCount} of 0 selects
   * {@code objects}.
   *
   * @param minGeneration 0 if the operator has given none
   */
  public Format runRestore(int shardCount, int minGeneration) {
    Format original = backup.getFormat();
    boolean rebuildsIndex =
        shardCount != original.getShardCount() && OldFormats.hasKeyIndex(original);
    Format format =
        BucketFormat.buildFormat(0, shardCount == 0 ? Layout.OBJECTS : Layout.PACKED, shardCount)
            .toBuilder()
            .setFeatureLevel(original.getFeatureLevel())
            .setHasCompleteKeyIndex(original.getHasCompleteKeyIndex() || rebuildsIndex)
            .build();
    OptionalInt counter = Generations.readCounter(transfer.source);
    if (counter.isEmpty() && minGeneration == 0) {
      throw new BackupException(
          "The backup's count of its restores is damaged, so fencing tokens could repeat. Pass --min-generation with more than any earlier restore has printed");
    }
    boolean recordsRestore =
        tryConfirmBackup(minGeneration > 0, counter.isPresent()) && counter.isPresent();
    int lowestGeneration =
        Generations.checkRange(
            Ints.max(minGeneration, original.getGeneration() + 1, counter.orElse(0)));
    BackupManifest claim = claimTarget(format);
    long bucketId = claim.getFormat().getBucketId();
    long horizonMillis = original.getRequestHorizonMs();
    if (format.getShardCount() == original.getShardCount()) {
      List<String> names = backup.getPartNamesList();
      Parallel.runAll(names, PART_CONCURRENCY, name -> copyPart(name, bucketId));
      transfer.target.deleteObjects(Lists.transform(names, name -> getMarkerName(name, bucketId)));
    } else {
      horizonMillis = Math.max(horizonMillis, convertLayout(claim.getFormat()));
    }
    RestoreClock.writeReading(transfer, backup.getClocks(), bucketId);
    // Last, so that a restore that has finished meanwhile has a lower one.
    int generation =
        Generations.checkRange(
            Ints.max(
                lowestGeneration,
                Generations.confirmAlarm(transfer.target),
                NumberFloors.computeMinGeneration(wallClock.millis())));
    if (recordsRestore) {
      generation = Generations.allocateGeneration(transfer.source, generation);
    }
    // Older levels lack the last two fields, without which retries and tokens could repeat.
    Format.Builder restored =
        OldFormats.migrateFormat(claim.getFormat()).toBuilder()
            .setGeneration(generation)
            .setRecoveryGeneration(original.getRecoveryGeneration())
            .setRequestHorizonMs(horizonMillis)
            .setNumberOffset(NumberFloors.computeOffset(wallClock.millis()));
    return publishFormat(claim, restored.build());
  }

  /** Proves that the manifest is not a deleted backup's. Returns false if no write succeeds. */
  private boolean tryConfirmBackup(boolean mayBeReadOnly, boolean isCounterIntact) {
    String changed = "The source was replaced, and its reads are stale; repeat the command";
    try {
      if (isCounterIntact) {
        var _ = Generations.confirmCounter(transfer.source);
      }
      ByteString manifest = transfer.source.replaceObject(ObjectNames.FORMAT, stored -> stored);
      if (!Transfer.decodeManifest(manifest, changed).equals(backup)) {
        throw new BackupException(changed);
      }
      return true;
    } catch (BackupException e) {
      if (!e.isStoreFailure) {
        throw e;
      }
      if (!mayBeReadOnly) {
        throw new BackupException(
            "The backup cannot record this restore, so fencing tokens could repeat. Allow writes to it, or pass --min-generation with more than any earlier restore has printed. "
                + e.getMessage());
      }
      return false;
    }
  }

  /**
   * Returns this restore's claim. It has the new bucket's ID only once the target was found empty,
   * and that ID tells the restore's own objects from those of any other.
   */
  private BackupManifest claimTarget(Format format) {
    BackupManifest unchecked =
        BackupManifest.newBuilder()
            .setFormat(format)
            .setBackupId(backup.getBackupId())
            .setIsRestore(true)
            .build();
    BackupManifest claim =
        transfer.updateManifest(
            stored -> {
              if (stored != null && !withBucketId(stored, 0).equals(unchecked)) {
                throw new BackupException(
                    "The destination holds a backup, or a restore with other options; choose an empty prefix");
              }
              return requireNonNullElse(stored, unchecked);
            });
    if (!claim.equals(unchecked)) {
      return claim;
    }
    transfer.target.awaitListing(ObjectNames.FORMAT);
    transfer.checkNoRootListed();
    BackupManifest checked = withBucketId(claim, new SecureRandom().nextLong());
    transfer.replaceClaim(claim, checked);
    return checked;
  }

  private static BackupManifest withBucketId(BackupManifest claim, long bucketId) {
    return claim.toBuilder().setFormat(claim.getFormat().toBuilder().setBucketId(bucketId)).build();
  }

  /** Names the object that marks a part as done, for a repeated command. */
  private static String getMarkerName(String partName, long bucketId) {
    return partName + "-" + HexFormat.of().toHexDigits(bucketId);
  }

  private void copyPart(String name, long bucketId) {
    List<BackupPart.Root> roots = readRoots(name);
    String markerName = getMarkerName(name, bucketId);
    if (transfer.target.findObject(markerName) != null) {
      transfer.progress.rootCount.add(roots.size());
      return;
    }
    Parallel.runAll(
        roots,
        roots.size(),
        root -> {
          transfer.visitRoot(root, transfer::copyReferences);
          transfer.writeObject(root.getName(), encodeRestoredRoot(root, bucketId));
        });
    transfer.writeObject(
        markerName,
        Envelope.encodeObject(Envelope.Kind.BACKUP_PART, BackupPart.getDefaultInstance()));
  }

  private ByteString encodeRestoredRoot(BackupPart.Root stored, long bucketId) {
    StoredRoot root = StoredRoot.decodeRoot(stored, transfer.source);
    return root.id().isSingleKey()
        ? RootCodec.encodeRoot(RestoreClock.stampVersion(root.version().toBuilder(), bucketId))
        : stored.getBody();
  }

  /** Returns the request horizon. */
  private long convertLayout(Format format) {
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
    return conversion.finishRoots();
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
  private Format publishFormat(BackupManifest claim, Format format) {
    transfer.replaceClaim(
        claim,
        Envelope.encodeObject(Envelope.Kind.FORMAT, format),
        stored ->
            BlockingStore.decodeObject(
                        ObjectNames.FORMAT, stored, Envelope.Kind.FORMAT, Format.parser())
                    .getBucketId()
                == format.getBucketId());
    return format;
  }
}
