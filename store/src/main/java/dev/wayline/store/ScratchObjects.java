package dev.wayline.store;

import com.google.common.collect.Iterables;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.port.ObjectStore.DeleteResult;
import dev.wayline.core.port.ObjectStore.Deleted;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.ListedObject;
import dev.wayline.core.port.ObjectStore.Page;
import dev.wayline.transport.FutureStore;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Names and deletes the temporary objects of a probe or a measurement. Thread-safe. */
final class ScratchObjects {
  private static final Duration MIN_ORPHAN_AGE = ProbeTrial.MAX_DURATION.multipliedBy(6);
  private static final int MAX_DELETE_ATTEMPT_COUNT = 20;
  private static final Duration DELETE_RETRY_DELAY = Duration.ofMillis(100);

  private final FutureStore store;
  private final Set<String> names = ConcurrentHashMap.newKeySet();
  private final Set<String> prefixes = ConcurrentHashMap.newKeySet();

  ScratchObjects(FutureStore store) {
    this.store = store;
  }

  static String getPrefix(int shardIndex) {
    return Character.forDigit(shardIndex % 16, 16) + "/probe/";
  }

  /** Returns the shard at {@code index} in a cycle over the shards of one endpoint. */
  int selectShard(int endpointIndex, int index) {
    int[] shardIndexes =
        IntStream.range(0, ObjectNames.PREFIX_COUNT)
            .filter(
                shardIndex ->
                    ObjectNames.getEndpointIndex(
                            getPrefix(shardIndex).charAt(0), store.getEndpointCount())
                        == endpointIndex)
            .toArray();
    return shardIndexes[index % shardIndexes.length];
  }

  String createName(int shardIndex) {
    String prefix = getPrefix(shardIndex);
    String name = prefix + UUID.randomUUID();
    prefixes.add(prefix);
    names.add(name);
    return name;
  }

  /**
   * Adds what killed probes and late writes have left. Age is relative to the newest listed object,
   * because this process's wall clock may be wrong.
   */
  void addOrphans() {
    for (var listing : prefixes.stream().map(prefix -> store.list(prefix, null)).toList()) {
      if (listing.join() instanceof Page(List<ListedObject> objects, _)) {
        long newestMillis =
            objects.stream().mapToLong(ListedObject::modifiedWallMillis).max().orElse(0);
        for (ListedObject object : objects) {
          if (newestMillis - object.modifiedWallMillis() > MIN_ORPHAN_AGE.toMillis()
              && prefixes.stream().anyMatch(object.name()::startsWith)) {
            names.add(object.name());
          }
        }
      }
    }
  }

  DeleteResult deleteObjects() throws InterruptedException {
    return deleteObjects(MAX_DELETE_ATTEMPT_COUNT);
  }

  DeleteResult deleteObjects(int maxAttemptCount) throws InterruptedException {
    for (List<String> batch : Iterables.partition(names, ObjectStore.MAX_DELETE_COUNT)) {
      for (int attempt = 1; store.delete(batch).join() instanceof Failed failed; attempt++) {
        if (attempt == maxAttemptCount) {
          return failed;
        }
        Thread.sleep(DELETE_RETRY_DELAY);
      }
    }
    return new Deleted();
  }
}
