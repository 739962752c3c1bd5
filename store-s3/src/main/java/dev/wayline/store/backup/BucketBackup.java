package dev.wayline.store.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.index.NameRows;
import dev.wayline.core.node.BucketFormat;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.ListedObject;
import dev.wayline.core.proto.BackupManifest;
import dev.wayline.core.proto.BackupPart;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.store.FutureStore;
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
  private static final int CONCURRENCY = ObjectNames.PREFIX_COUNT;

  /** A server treats it like an absent root. Creating it proves the absence. */
  private static final ByteString EMPTY_ROOT =
      Envelope.encodeObject(Envelope.Kind.ROOT, RootVersion.getDefaultInstance());

  private final Transfer transfer;
  private final BlockingStore source;

  /** Lets a repeated command find only parts that are in this destination, and still current. */
  private String partNameSeed = "";

  /** A stored part, and the checksum of each of its roots if they are shared. */
  private record SavedPart(String name, Map<String, HashCode> hashesBySharedRoot) {}

  public BucketBackup(FutureStore source, FutureStore target, Progress progress) {
    this.transfer = new Transfer(source, target, progress);
    this.source = transfer.source;
  }

  /**
   * Runs or resumes the backup.
   *
   * @param detectionTime longer than a running server takes to refresh the member list
   * @throws BackupException with the reason why it cannot be completed
   */
  public void runBackup(Format format, Duration detectionTime) throws InterruptedException {
    if (BucketFormat.isLegacy(format) || format.getFeatureLevel() > FeatureLevel.LATEST) {
      throw new BackupException(
          "The bucket was last served by release 0.1.0, or by a newer release than this one");
    }
    BackupManifest claim = claimTarget(format);
    ServerDetector servers = new ServerDetector(source);
    long markerId = servers.addMarker();
    partNameSeed = claim.getBackupId() + " " + markerId;
    Thread.sleep(detectionTime);
    servers.checkMarker(markerId);

    Format newestFormat = confirmFormat(format);
    List<SavedPart> parts = new ArrayList<>(saveSharedRoots(newestFormat));
    Parallel.mapAll(Transfer.listPrefixes("key/"), CONCURRENCY, this::saveKeyRoots)
        .forEach(parts::addAll);

    servers.checkMarker(markerId);
    Parallel.runAll(parts, CONCURRENCY, this::checkUnchanged);
    transfer.replaceClaim(
        claim,
        claim.toBuilder()
            .setFormat(newestFormat)
            .addAllPartNames(Lists.transform(parts, SavedPart::name))
            .build());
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
    IntStream.range(0, format.getShardCount())
        .forEach(index -> names.add(ObjectNames.getRootName(RootId.forShard(index))));
    if (format.getFeatureLevel() >= FeatureLevel.RELEASE_0_3) {
      NameRows.listRoots(format).forEach(root -> names.add(ObjectNames.getRootName(root)));
    }
    StoredRoot catalog = StoredRoot.decodeRoot(confirmRoot(catalogName), source);
    catalog
        .scanRows(catalog.version().getPaged())
        .forEachRemaining(
            row -> {
              QueueRoutes queue = QueueRoutes.of(format, row.getEntry().getQueue());
              IntStream.range(0, queue.entry().getSpan())
                  .forEach(index -> names.add(ObjectNames.getRootName(queue.getRoot(index))));
            });
    // A closed partition has no messages, but has counters and request records.
    Parallel.mapAll(Transfer.listPrefixes("queue/"), CONCURRENCY, this::listRootNames)
        .forEach(names::addAll);
    parts.addAll(
        Parallel.mapAll(
            Iterables.partition(names, SHARED_ROOTS_PER_PART), CONCURRENCY, this::savePart));
    return parts;
  }

  private List<String> listRootNames(String prefix) {
    List<String> names = new ArrayList<>();
    source.listObjects(prefix, page -> groupIntoParts(page).forEach(names::addAll));
    return names;
  }

  private List<SavedPart> saveKeyRoots(String prefix) {
    List<SavedPart> parts = new ArrayList<>();
    source.listObjects(
        prefix, page -> groupIntoParts(page).forEach(names -> parts.add(savePart(names))));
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
      }
    }
    return new SavedPart(name, hashes);
  }

  private BackupPart.Root copyRoot(String name) {
    BackupPart.Root root = confirmRoot(name);
    transfer.visitRoot(root, transfer::copyReferences);
    return root;
  }

  private BackupPart.Root confirmRoot(String name) {
    ByteString body = source.confirmObject(name, EMPTY_ROOT);
    return BackupPart.Root.newBuilder().setName(name).setBody(body).build();
  }

  private void checkUnchanged(SavedPart part) {
    Parallel.runAll(
        part.hashesBySharedRoot.entrySet(),
        SHARED_ROOTS_PER_PART,
        saved -> {
          if (!hashRoot(confirmRoot(saved.getKey())).equals(saved.getValue())) {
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
