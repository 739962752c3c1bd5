package dev.wayline.core.gc;

import dev.wayline.core.async.Pipeline;
import dev.wayline.core.cluster.placement.Owner;
import dev.wayline.core.commitlog.ServerLogs;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.ObjectNames.DataName;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.ObjectStore.ListedObject;
import dev.wayline.core.port.ObjectStore.Page;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.RootRef;
import dev.wayline.core.routing.Router;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lists immutable objects, and asks their roots to collect the orphans among them. It is the only
 * user of listings, and a wrong listing only delays it.
 */
public final class Sweeper {
  private static final int CONCURRENCY = 16;
  private static final int MAX_LIST_ATTEMPT_COUNT = 3;

  private final Storage storage;
  private final ServerLogs logs;
  private final Router router;
  private final int shardCount;
  private final long intervalMillis;

  public Sweeper(Storage storage, ServerLogs logs, Format format, Router router) {
    this.logs = logs;
    this.shardCount = format.getShardCount();
    this.storage = storage;
    this.router = router;
    this.intervalMillis = storage.config().cleanupIntervalMillis();
  }

  public void scheduleSweep() {
    List<Integer> prefixIndexes = IntStream.range(0, ObjectNames.PREFIX_COUNT).boxed().toList();
    storage
        .loop()
        .schedule(
            intervalMillis,
            () -> Pipeline.runSteps(prefixIndexes, 1, this::sweepPrefix, this::scheduleSweep));
  }

  private void sweepPrefix(int prefixIndex, Runnable onDone) {
    Owner owner = router.getView().placement().findOwner(prefixIndex);
    boolean isOwner = owner != null && owner.address().equals(storage.config().address());
    // Only a log's writer may delete its fences, so every server lists its own logs.
    String logPrefix =
        isOwner
            ? ObjectNames.getLogPrefix(prefixIndex)
            : ObjectNames.getLogPrefix(prefixIndex, logs.getFirstId());
    Runnable sweepLogs =
        shardCount > 0 && (isOwner || logs.hasOpenedLog())
            ? () -> sweepPage(logPrefix, null, this::collectEntries, onDone)
            : onDone;
    if (isOwner) {
      sweepPage(ObjectNames.getDataPrefix(prefixIndex), null, this::collectData, sweepLogs);
    } else {
      sweepLogs.run();
    }
  }

  private void collectEntries(List<ListedObject> objects, Runnable onDone) {
    new LogCollector(storage, logs, router).collectEntries(objects, onDone);
  }

  private void collectData(List<ListedObject> objects, Runnable onDone) {
    Pipeline.runSteps(groupByRoot(objects).entrySet(), CONCURRENCY, this::collectOrphans, onDone);
  }

  private void sweepPage(
      String prefix,
      @Nullable String pageToken,
      BiConsumer<List<ListedObject>, Runnable> collector,
      Runnable onDone) {
    storage
        .store()
        .listObjects(
            prefix,
            pageToken,
            (result, request) -> {
              if (result instanceof Page page) {
                Runnable next =
                    page.nextPageToken() == null
                        ? onDone
                        : () -> sweepPage(prefix, page.nextPageToken(), collector, onDone);
                collector.accept(page.objects().stream().filter(this::isOld).toList(), next);
              } else if (request.getResultCount() < MAX_LIST_ATTEMPT_COUNT) {
                return false;
              } else {
                onDone.run();
              }
              return true;
            });
  }

  private void collectOrphans(
      Map.Entry<RootId, Command.Collect.Builder> candidates, Runnable onDone) {
    router.sendCommand(
        candidates.getKey(),
        Command.newBuilder().setCollect(candidates.getValue()),
        _ -> onDone.run());
  }

  /** Skipping new objects only spares their writers from staging them again. */
  private boolean isOld(ListedObject object) {
    return Math.abs(storage.loop().getWallMillis() - object.modifiedWallMillis()) >= intervalMillis;
  }

  private Map<RootId, Command.Collect.Builder> groupByRoot(List<ListedObject> objects) {
    Map<RootId, Command.Collect.Builder> candidates = new LinkedHashMap<>();
    for (ListedObject object : objects) {
      DataName name = ObjectNames.parseDataName(object.name());
      if (name != null) {
        Digest key = name.key();
        RootId root =
            key != null && name.root().kind() == RootRef.Kind.SHARD && shardCount > 0
                ? router.getShardMap().findKeyRoot(key)
                : name.root();
        candidates.computeIfAbsent(root, _ -> Command.Collect.newBuilder()).addNames(object.name());
      }
    }
    return candidates;
  }
}
