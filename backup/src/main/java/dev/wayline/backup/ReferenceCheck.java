package dev.wayline.backup;

import com.google.protobuf.ByteString;
import dev.wayline.core.node.ObjectInspector;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.proto.BackupPart;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.table.RootCodec;
import dev.wayline.transport.FutureStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;

/**
 * Finds what the roots of a stopped bucket reference, and the store has lost. A server takes a 404
 * for stale and waits for ever, so each lost object is replaced with a placeholder, which reads as
 * damaged. Creating it also proves the loss.
 */
public final class ReferenceCheck {
  private static final int CONCURRENCY = 8;

  /** More indicate an outage, in which each further object would cost a retry timeout. */
  private static final int MAX_SKIPPED_OBJECT_COUNT = 16;

  private static final List<String> ROOT_PREFIXES =
      Stream.of("catalog/", "index/", "shard/", "queue/", "key/")
          .flatMap(directory -> Transfer.listPrefixes(directory).stream())
          .toList();

  private final BlockingStore store;
  private final ClosedBucket bucket;
  private final UsedGenerations usedGenerations = new UsedGenerations();
  private final CatalogRepair catalogRepair;
  private final ShardRepair shardRepair;
  private final Set<String> unusableRootNames = new ConcurrentSkipListSet<>();
  private final Set<String> truncatedRootNames = new ConcurrentSkipListSet<>();
  private final Set<String> skippedNames = new ConcurrentSkipListSet<>();

  public ReferenceCheck(FutureStore store, Format format) {
    this.store = new BlockingStore(store);
    this.bucket = new ClosedBucket(this.store, format);
    this.catalogRepair = new CatalogRepair(bucket);
    this.shardRepair = new ShardRepair(bucket);
  }

  /**
   * Changes only the shards that name a commit log, and what {@link CatalogRepair} and {@link
   * ShardRepair} do.
   *
   * @throws BackupException with the names of the roots that have lost segments or request records
   */
  public void checkRoots() {
    awaitListings();
    checkListedRoots();
    throwIfRootsAreUnusable();
  }

  /**
   * As {@link #checkRoots}, but returns false if requests keep failing or listings do not catch up.
   */
  public boolean tryCheckRoots() {
    try {
      if (!store.canListObjects(ROOT_PREFIXES.getFirst())) {
        checkShards();
        return false;
      }
      try {
        awaitListings();
      } catch (BackupException e) {
        if (!e.isStoreFailure) {
          checkShards();
        }
        throw e;
      }
      checkListedRoots();
    } catch (BackupException e) {
      throwIfRootsAreUnusable();
      return false;
    }
    throwIfRootsAreUnusable();
    return true;
  }

  /** Returns a generation above that of every number in the checked roots. */
  public int getMinGeneration() {
    return usedGenerations.getMaxGeneration() + 1;
  }

  /** Returns the queues that were paused, because the catalog has lost their limits. */
  public Map<String, String> getPauseReasonsByQueue() {
    return catalogRepair.getPauseReasonsByQueue();
  }

  /** Returns the objects that were not checked, because their requests kept failing. */
  public List<String> listSkippedNames() {
    return List.copyOf(skippedNames);
  }

  /** Returns the shards that may have lost commits with a damaged or lost entry of their log. */
  public List<String> listTruncatedRootNames() {
    return List.copyOf(truncatedRootNames);
  }

  /** Needs no listing. A hole in a log would raise the alarm again, and a key needs one shard. */
  private void checkShards() {
    if (shardRepair.computeIndexLimit() > 0) {
      checkRoot(CatalogRepair.CATALOG_NAME);
      for (int index = 0; index < shardRepair.computeIndexLimit(); index++) {
        checkRoot(ObjectNames.getRootName(RootId.forShard(index)));
      }
      shardRepair.repairShards();
    }
  }

  private void awaitListings() {
    String markerName = "marker-" + UUID.randomUUID();
    Parallel.runAll(
        ROOT_PREFIXES, ROOT_PREFIXES.size(), prefix -> awaitMarker(prefix + markerName));
  }

  private void checkListedRoots() {
    Parallel.runAll(
        ROOT_PREFIXES,
        CONCURRENCY,
        prefix ->
            store.listObjects(
                prefix,
                page -> Parallel.runAll(page, CONCURRENCY, object -> checkRoot(object.name()))));
    if (unusableRootNames.isEmpty()) {
      try {
        catalogRepair.repairCatalog();
        shardRepair.repairShards();
      } catch (BackupException e) {
        handleFailure(CatalogRepair.CATALOG_NAME, e);
      }
    }
  }

  private void throwIfRootsAreUnusable() {
    if (!unusableRootNames.isEmpty()) {
      // The servers of a later recovery delete the segments that they have replaced.
      bucket.checkClosed();
      throw new BackupException(
          "These roots cannot be loaded, because the store has lost their rows. Restore a"
              + " backup; or delete them, which loses their keys and messages, and repeat this"
              + " command:\n"
              + String.join("\n", unusableRootNames));
    }
  }

  private void awaitMarker(String name) {
    var _ = store.createObject(name, RootCodec.EMPTY_ROOT);
    store.awaitListing(name);
    store.deleteObjects(List.of(name));
  }

  private void checkRoot(String name) {
    if (ObjectNames.parseRootName(name) == null) {
      return;
    }
    try {
      StoredRoot root = confirmWithoutLog(name);
      usedGenerations.recordVersion(root.version());
      List<String> structureNames =
          ObjectInspector.listStructure(root.version()).stream()
              .filter(Payload::hasObject)
              .map(payload -> ObjectNames.getDataName(root.id(), payload.getObject()))
              .distinct()
              .toList();
      if (Parallel.mapAll(structureNames, CONCURRENCY, this::markIfLost).contains(true)) {
        unusableRootNames.add(name);
      } else {
        List<String> valueNames =
            new ArrayList<>(
                root.listReferences(
                        entry -> {
                          if (!root.isFormat1()) {
                            usedGenerations.recordEntry(entry);
                            catalogRepair.recordEntry(root.id(), entry);
                            shardRepair.recordEntry(root.id(), entry);
                          }
                        })
                    .keySet());
        valueNames.removeAll(Set.copyOf(structureNames));
        var _ = Parallel.mapAll(valueNames, CONCURRENCY, this::markIfLost);
      }
    } catch (BackupException e) {
      handleFailure(name, e);
    }
  }

  /** Stores what a commit log has of the root, so that no server meets its lost entries. */
  private StoredRoot confirmWithoutLog(String name) {
    // A stale version references objects that were rightly deleted.
    ByteString body = store.confirmObject(name, RootCodec.EMPTY_ROOT);
    StoredRoot checkpoint =
        StoredRoot.decodeRoot(
            BackupPart.Root.newBuilder().setName(name).setBody(body).build(), store);
    if (!checkpoint.version().hasLogPosition()) {
      return checkpoint;
    }
    RootVersion version =
        StoredLog.replayLog(
            store, checkpoint.id(), checkpoint.version(), _ -> truncatedRootNames.add(name));
    if (store.tryReplaceObject(name, body, RootCodec.encodeRoot(version.toBuilder()))) {
      return new StoredRoot(checkpoint.id(), version, store);
    }
    bucket.checkClosed();
    return confirmWithoutLog(name);
  }

  private boolean markIfLost(String name) {
    try {
      Found found = store.findObject(name);
      return Envelope.PLACEHOLDER.equals(
          found != null ? found.body() : store.createObject(name, Envelope.PLACEHOLDER));
    } catch (BackupException e) {
      handleFailure(name, e);
      return false;
    }
  }

  /** Servers report damaged and unreadable objects themselves, so neither prevents a recovery. */
  private void handleFailure(String name, BackupException exception) {
    if (exception.isStoreFailure && skippedNames.size() < MAX_SKIPPED_OBJECT_COUNT) {
      skippedNames.add(name);
    } else if (!exception.isDamage()) {
      throw exception;
    }
  }
}
