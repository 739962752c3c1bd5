package dev.wayline.core.gc;

import dev.wayline.core.async.Pipeline;
import dev.wayline.core.cluster.placement.Owner;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.ObjectNames.DataName;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.ObjectStore.ListedObject;
import dev.wayline.core.port.ObjectStore.Page;
import dev.wayline.core.proto.Command;
import dev.wayline.core.routing.Router;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
  private final Router router;
  private final long intervalMillis;

  public Sweeper(Storage storage, Router router) {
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
            () ->
                Pipeline.runSteps(
                    prefixIndexes,
                    1,
                    (index, onDone) -> sweepPage(index, null, onDone),
                    this::scheduleSweep));
  }

  private void sweepPage(int prefixIndex, @Nullable String pageToken, Runnable onDone) {
    Owner owner = router.getView().placement().findOwner(prefixIndex);
    if (owner == null || !owner.address().equals(storage.config().address())) {
      onDone.run();
      return;
    }
    storage
        .store()
        .listObjects(
            ObjectNames.getDataPrefix(prefixIndex),
            pageToken,
            (result, request) -> {
              if (result instanceof Page page) {
                Runnable next =
                    page.nextPageToken() == null
                        ? onDone
                        : () -> sweepPage(prefixIndex, page.nextPageToken(), onDone);
                Pipeline.runSteps(
                    groupByRoot(page).entrySet(), CONCURRENCY, this::collectOrphans, next);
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

  private Map<RootId, Command.Collect.Builder> groupByRoot(Page page) {
    Map<RootId, Command.Collect.Builder> candidates = new LinkedHashMap<>();
    for (ListedObject object : page.objects()) {
      DataName name = ObjectNames.parseDataName(object.name());
      // Skipping new objects only spares their writers from staging them again.
      boolean isNew =
          Math.abs(storage.loop().getWallMillis() - object.modifiedWallMillis()) < intervalMillis;
      if (name != null && !isNew) {
        candidates
            .computeIfAbsent(name.root(), _ -> Command.Collect.newBuilder())
            .addNames(object.name());
      }
    }
    return candidates;
  }
}
