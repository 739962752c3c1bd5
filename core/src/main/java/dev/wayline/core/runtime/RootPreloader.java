package dev.wayline.core.runtime;

import dev.wayline.core.async.Priority;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads a root that is about to move here, and discards it. Its owner still commits, so the version
 * is soon stale, but its immutable parts stay in this loop's caches. See journal/server-return.md.
 */
record RootPreloader(LoopContext context, MachineFactory machines) implements Root.Writer {
  private static final Logger logger = LoggerFactory.getLogger(RootPreloader.class);

  /** By then the root has moved, and its real load has started. */
  private static final long TIMEOUT_MILLIS = 2000;

  void preloadRoot(RootId id) {
    Storage storage = context.storage();
    RootStalls stalls = new RootStalls(storage.stalls(), storage.loop().getMonotonicMillis());
    RootLoader loader =
        new RootLoader(
            id,
            storage,
            machines,
            version -> new Root(id, context, this, stalls, version),
            (root, _) -> {
              root.getTable().prefetchIndexes();
              root.close();
            },
            _ -> {});
    loader.start(context.knownVersions().getSequence(id), 0, Priority.NORMAL);
    storage.loop().schedule(TIMEOUT_MILLIS, loader::cancel);
  }

  @Override
  public void requestCommit() {}

  @Override
  public void onCompacted() {}

  @Override
  public void awaitMemory(long neededBytes) {}

  @Override
  public void recoverFromException(RuntimeException exception) {
    logger.error("A root could not be preloaded", exception);
  }
}
