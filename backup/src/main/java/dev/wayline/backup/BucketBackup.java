package dev.wayline.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.wayline.core.catalog.CatalogMachine;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.index.NameRows;
import dev.wayline.core.migration.stored.OldFormats;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.ListedObject;
import dev.wayline.core.proto.BackupManifest;
import dev.wayline.core.proto.BackupPart;
import dev.wayline.core.proto.ClockReadings;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.ShardState.Phase;
import dev.wayline.core.rollback.ServerFence;
import dev.wayline.core.table.RootCodec;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKind;
import dev.wayline.transport.FutureStore;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Copies a bucket whose servers are stopped.
 *
 * <p>Every protocol between roots involves a <em>shared</em> root, which is any but a key's own. So
 * the copy is consistent if no shared root changes from before the first key is read until after
 * the last, even if a paused server has escaped the {@link ServerDetector}.
 */
public final class BucketBackup {
  private static final int PART_BYTES = 8 << 20;
  private static final int SHARED_ROOTS_PER_PART = 16;

  /** Their sizes are unknown, and each can have an inline value of 64 KiB. */
  private static final int UNLISTED_ROOTS_PER_PART = 64;

  private static final int QUEUE_CONCURRENCY = 256;
  private static final int CONCURRENCY = ObjectNames.PREFIX_COUNT;

  private final Transfer transfer;
  private final BlockingStore source;
  private final SourceRoots roots;
  private final IndexedKeys keys = new IndexedKeys();

  /** Lets a repeated command find only parts that are in this destination, and still current. */
  private String partNameSeed = "";

  /** A stored part, and the checksum of each of its roots if they are shared. */
  private record SavedPart(String name, Map<String, HashCode> hashesBySharedRoot) {}

  public BucketBackup(FutureStore source, FutureStore target, Progress progress) {
    this.transfer = new Transfer(source, target, progress);
    this.source = transfer.source;
    this.roots = new SourceRoots(transfer.source);
  }

  /**
   * Runs or resumes the backup.
   *
   * @param detectionTime longer than a running server takes to refresh the member list
   * @throws BackupException with the reason why it cannot be completed
   */
  public void runBackup(Format format, Duration detectionTime) throws InterruptedException {
    if (OldFormats.isFormat1(format) || format.getFeatureLevel() > FeatureLevel.LATEST) {
      throw new BackupException(
          "The bucket was last served by release 0.1.0, or by a newer release than this one");
    }
    BackupManifest claim = claimTarget(format);
    ServerDetector servers = new ServerDetector(source);
    partNameSeed =
        claim.getBackupId()
            + " "
            + servers.getFingerprint()
            + " "
            + readPrefixIds(claim.getBackupId());
    Thread.sleep(detectionTime);
    servers.checkNoServer();

    Format newestFormat = confirmFormat(format);
    checkNoAlarm(newestFormat);
    ClockReadings clocks = roots.loadClocks();
    List<SavedPart> parts = new ArrayList<>(saveSharedRoots(newestFormat));
    if (newestFormat.getShardCount() == 0) {
      parts.addAll(saveKeyRoots(newestFormat));
    }

    Thread.sleep(Math.min(detectionTime.toMillis(), ServerFence.EFFECT_MILLIS));
    servers.checkNoServer();
    Parallel.runAll(parts, CONCURRENCY, this::checkUnchanged);
    checkNoAlarm(newestFormat);
    BackupManifest.Builder manifest =
        claim.toBuilder()
            .setFormat(newestFormat)
            .addAllPartNames(Lists.transform(parts, SavedPart::name));
    if (newestFormat.getFeatureLevel() >= FeatureLevel.RELEASE_0_5) {
      manifest.setClocks(clocks.toBuilder().clearReadings().clearServing());
    }
    transfer.replaceClaim(claim, manifest.build());
  }

  /** A restore would serve the bucket without its alarm, and without the repairs of a recovery. */
  private void checkNoAlarm(Format format) {
    if (Generations.hasAlarm(source, format)) {
      throw new BackupException(
          "The bucket has a rollback alarm, so it may have lost writes. Run `wayline recover`, and then repeat this command");
    }
  }

  private BackupManifest claimTarget(Format format) {
    transfer.checkNoRootListed();
    BackupManifest claim =
        BackupManifest.newBuilder()
            .setFormat(format)
            .setBackupId(new SecureRandom().nextLong())
            .build();
    return transfer.updateManifest(
        stored -> {
          if (stored != null && (stored.getIsRestore() || stored.getPartNamesCount() > 0)) {
            throw new BackupException(
                "The destination holds a complete backup or a restore; choose an empty prefix");
          }
          // Release 0.3.0 stored no ID before the backup was complete.
          return stored == null || stored.getBackupId() == 0 ? claim : stored;
        });
  }

  /**
   * Returns a random ID for each prefix of the destination, which is stored under that prefix. A
   * part's objects are under all of them, so the part is not done if one is on another endpoint
   * now.
   */
  private List<Long> readPrefixIds(long backupId) {
    return Parallel.mapAll(
        // With one name for all backups, a stale read could return the ID of a deleted one.
        Transfer.listPrefixes("prefix-id-" + Long.toHexString(backupId)),
        CONCURRENCY,
        name -> {
          BackupManifest id =
              BackupManifest.newBuilder().setBackupId(new SecureRandom().nextLong()).build();
          Found stored = transfer.target.findObject(name);
          ByteString body =
              stored != null
                  ? stored.body()
                  : transfer.target.createObject(
                      name, Envelope.encodeObject(Envelope.Kind.BACKUP, id));
          return BlockingStore.decodeObject(
                  name, body, Envelope.Kind.BACKUP, BackupManifest.parser())
              .getBackupId();
        });
  }

  private Format confirmFormat(Format firstRead) {
    ByteString known = Envelope.encodeObject(Envelope.Kind.FORMAT, firstRead);
    return BlockingStore.decodeObject(
        ObjectNames.FORMAT,
        source.confirmObject(ObjectNames.FORMAT, known),
        Envelope.Kind.FORMAT,
        Format.parser());
  }

  private List<SavedPart> saveSharedRoots(Format format) {
    String catalogName = ObjectNames.getRootName(RootId.CATALOG);
    List<SavedPart> parts = Lists.newArrayList(savePart(List.of(catalogName)));
    Set<String> names = new TreeSet<>();
    if (OldFormats.hasKeyIndex(format)) {
      NameRows.listRoots(format).forEach(root -> names.add(ObjectNames.getRootName(root)));
    }
    StoredRoot catalog = StoredRoot.decodeRoot(roots.confirmRoot(catalogName), source);
    Entry counts = catalog.findResident(CatalogMachine.SHARD_COUNTS_KEY);
    IntStream.range(
            0, counts == null ? format.getShardCount() : counts.getShardCounts().getIndexLimit())
        .forEach(index -> names.add(ObjectNames.getRootName(RootId.forShard(index))));
    Iterable<Row> rows = () -> catalog.scanRows(catalog.version().getPaged());
    Parallel.mapAll(
            Iterables.filter(
                rows,
                row ->
                    row.getEntry().hasQueue()
                        && RowKind.fromKey(row.getKey()) != RowKind.ROOT_QUEUE),
            QUEUE_CONCURRENCY,
            row -> findPartitionNames(QueueRoutes.of(format, row.getEntry().getQueue())))
        .forEach(names::addAll);
    // A partition that was never in its queue's index limit can still have redirected a request.
    Parallel.mapAll(Transfer.listPrefixes("queue/"), CONCURRENCY, this::listRootNames)
        .forEach(names::addAll);
    parts.addAll(
        Parallel.mapAll(
            Iterables.partition(names, SHARED_ROOTS_PER_PART), CONCURRENCY, this::savePart));
    return parts;
  }

  /**
   * Includes the closed partitions, which have request records and unique IDs. Each has committed
   * its closing, so they end at the first absent root above the index limit.
   */
  private List<String> findPartitionNames(QueueRoutes queue) {
    List<String> names = new ArrayList<>();
    for (int index = 0; index < queue.getBaseCount() && !queue.isInShard(index); index++) {
      String name = ObjectNames.getRootName(queue.getRoot(index));
      names.add(name);
      if (index >= queue.entry().getPartitionIndexLimit()
          && roots.confirmRoot(name).getBody().equals(RootCodec.EMPTY_ROOT)) {
        break;
      }
    }
    return names;
  }

  private List<String> listRootNames(String prefix) {
    List<String> names = new ArrayList<>();
    source.listObjects(prefix, page -> groupIntoParts(page).forEach(names::addAll));
    return names;
  }

  private List<SavedPart> saveKeyRoots(Format format) {
    List<String> allPrefixes = Transfer.listPrefixes("key/");
    if (!format.getHasCompleteKeyIndex()) {
      checkOldKeysIndexed(format);
      Parallel.runAll(allPrefixes, CONCURRENCY, this::awaitCurrentListing);
    }
    List<SavedPart> parts = new ArrayList<>();
    for (List<String> prefixes : Lists.partition(allPrefixes, keys.computeMaxPrefixCount())) {
      Map<String, Set<RootId>> indexedRoots = keys.scanRoots(format, prefixes);
      Parallel.mapAll(
              prefixes,
              CONCURRENCY,
              prefix -> savePrefix(prefix, requireNonNull(indexedRoots.get(prefix))))
          .forEach(parts::addAll);
    }
    return parts;
  }

  /**
   * Until the servers' scan has ended, one wrong listing would omit a key without any error. The
   * scan after a recovery does not count: it only checks an index that has every key already,
   * unless the store has lost it.
   */
  private void checkOldKeysIndexed(Format format) {
    if (format.getRecoveryGeneration() == 0 && !keys.isScanComplete()) {
      throw new BackupException(
          "The bucket's index lacks its keys from before release 0.3.0, so a backup could omit some. Run a server until `wayline key list` is complete, stop it, and repeat this command");
    }
  }

  /** Nothing but a listing may know a key that was last used before feature level 2. */
  private void awaitCurrentListing(String prefix) {
    String name = prefix + "marker-" + Digests.hashText(partNameSeed).toHex();
    var _ = source.createObject(name, RootCodec.EMPTY_ROOT);
    source.awaitListing(name);
    source.deleteObjects(List.of(name));
  }

  /** Saves the listed roots, and then those of {@code indexedRoots} that the listing omits. */
  private List<SavedPart> savePrefix(String prefix, Set<RootId> indexedRoots) {
    List<SavedPart> parts = new ArrayList<>();
    source.listObjects(
        prefix,
        page -> {
          for (List<String> names : groupIntoParts(page)) {
            names.forEach(name -> indexedRoots.remove(ObjectNames.parseRootName(name)));
            parts.add(savePart(names));
          }
        });
    List<String> unlistedNames =
        indexedRoots.stream().map(ObjectNames::getRootName).sorted().toList();
    for (List<String> names : Lists.partition(unlistedNames, UNLISTED_ROOTS_PER_PART)) {
      parts.add(savePart(names));
    }
    return parts;
  }

  private static List<List<String>> groupIntoParts(List<ListedObject> page) {
    List<List<String>> groups = new ArrayList<>();
    long byteCount = PART_BYTES;
    for (ListedObject object : page) {
      if (ObjectNames.parseRootName(object.name()) != null) {
        if (byteCount >= PART_BYTES || groups.getLast().size() == Transfer.MAX_PART_ROOT_COUNT) {
          groups.add(new ArrayList<>());
          byteCount = 0;
        }
        groups.getLast().add(object.name());
        byteCount += object.size();
      }
    }
    return groups;
  }

  /** The name follows from {@code rootNames}, so a repeated command finds the finished parts. */
  private SavedPart savePart(List<String> rootNames) {
    String digest = Digests.hashText(partNameSeed + " " + rootNames).toHex();
    String name = digest.charAt(0) + "/backup/" + digest;
    Found stored = transfer.target.findObject(name);
    BackupPart part;
    if (stored != null) {
      part =
          BlockingStore.decodeObject(
              name, stored.body(), Envelope.Kind.BACKUP_PART, BackupPart.parser());
      transfer.progress.rootCount.add(rootNames.size());
    } else {
      part =
          BackupPart.newBuilder()
              .addAllRoots(Parallel.mapAll(rootNames, rootNames.size(), this::copyRoot))
              .build();
      transfer.writeObject(name, Envelope.encodeObject(Envelope.Kind.BACKUP_PART, part));
    }
    Map<String, HashCode> hashes = new HashMap<>();
    for (BackupPart.Root root : part.getRootsList()) {
      if (!requireNonNull(ObjectNames.parseRootName(root.getName())).isSingleKey()) {
        hashes.put(root.getName(), hashRoot(root));
        transfer.scanRoot(root, keys::addRoot);
      }
    }
    return new SavedPart(name, hashes);
  }

  private BackupPart.Root copyRoot(String name) {
    BackupPart.Root root = roots.confirmRoot(name);
    transfer.visitRoot(
        root,
        stored -> {
          checkNoKeyInTransit(stored);
          transfer.copyReferences(stored);
        });
    return root;
  }

  /** Which chunks such keys need depends on another root. */
  private static void checkNoKeyInTransit(StoredRoot root) {
    Entry state = root.findShardState();
    Phase phase = state == null ? Phase.IDLE : state.getShardState().getPhase();
    if (phase == Phase.FROZEN || phase == Phase.OPENING) {
      throw new BackupException(
          "The servers stopped while "
              + root.id()
              + " handed keys over for a new shard count. Run a server for a minute, stop it, and repeat this command");
    }
  }

  private void checkUnchanged(SavedPart part) {
    Parallel.runAll(
        part.hashesBySharedRoot.entrySet(),
        SHARED_ROOTS_PER_PART,
        saved -> {
          if (!hashRoot(roots.confirmRoot(saved.getKey())).equals(saved.getValue())) {
            throw new BackupException(
                "A server has written "
                    + saved.getKey()
                    + " during the backup; stop it, and back up to an empty prefix");
          }
        });
  }

  private static HashCode hashRoot(BackupPart.Root root) {
    return Hashing.sha256().hashBytes(root.getBody().asReadOnlyByteBuffer());
  }
}
