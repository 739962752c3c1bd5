package dev.wayline.core.objectstore;

import com.google.common.collect.Lists;
import dev.wayline.core.objectstore.Counters.Counter;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.port.ObjectStore.Deleted;
import dev.wayline.core.proto.Blob;
import java.util.ArrayList;
import java.util.List;

/**
 * Deletes objects that can never be referenced again, in bulk. Its delays only spare slow readers a
 * retry. What it fails to delete is found later as an orphan.
 */
public final class Deleter {
  private static final long BATCH_MILLIS = 2000;
  private static final long BLOB_GRACE_MILLIS = 30_000;
  private static final int MAX_ATTEMPT_COUNT = 5;

  private final Loop loop;
  private final StoreClient store;
  private List<String> batch = new ArrayList<>();

  Deleter(Loop loop, StoreClient store) {
    this.loop = loop;
    this.store = store;
  }

  public void deleteObject(String name) {
    if (batch.isEmpty()) {
      loop.schedule(BATCH_MILLIS, this::closeBatch);
    }
    batch.add(name);
  }

  public void deleteBlob(RootId root, String key, Blob blob) {
    loop.schedule(
        BLOB_GRACE_MILLIS,
        () -> {
          for (int index = 0; index < blob.getChunkCrc32CCount(); index++) {
            deleteObject(ObjectNames.getChunkName(root, key, blob, index));
          }
        });
  }

  private void closeBatch() {
    List<List<String>> pages = Lists.partition(batch, ObjectStore.MAX_DELETE_COUNT);
    batch = new ArrayList<>();
    loop.schedule(BATCH_MILLIS, () -> pages.forEach(this::deletePage));
  }

  private void deletePage(List<String> names) {
    store.deleteObjects(
        names,
        (result, request) -> {
          if (result instanceof Deleted) {
            store.counters.addToCounter(Counter.DELETED_OBJECTS, names.size());
          }
          return result instanceof Deleted || request.getResultCount() >= MAX_ATTEMPT_COUNT;
        });
  }
}
