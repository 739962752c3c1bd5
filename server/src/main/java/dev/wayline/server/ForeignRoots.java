package dev.wayline.server;

import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.ShardMap;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.ListedObject;
import dev.wayline.core.port.ObjectStore.Page;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.transport.FutureStore;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds roots that a new format would hide, in a bucket that has lost its own. */
final class ForeignRoots {
  /** Servers soon write every shard, but a lost endpoint takes some with it. */
  private static final int MAX_READ_COUNT = 64;

  private ForeignRoots() {}

  /**
   * Describes a root that the layout could hide. A failed listing counts as empty, because a store
   * need not support listings.
   *
   * @param shardCount the count that the operator has stated, or 0
   */
  static Optional<String> findRoot(FutureStore store, boolean isPacked, int shardCount) {
    if (store.get(ObjectNames.FORMAT, null).join() instanceof Found) {
      return Optional.empty();
    }
    // A higher count would move most keys to shards that do not exist.
    for (int index = 0; index < Math.clamp(shardCount, 1, MAX_READ_COUNT); index++) {
      String name = ObjectNames.getRootName(RootId.forShard(index));
      int storedCount = readShardCount(store, name);
      if (storedCount > 0) {
        return storedCount == shardCount
            // The bucket may have grown from that count.
            ? findListedRoot(store, isPacked, ShardMap.MAX_SHARD_COUNT)
            : Optional.of("%s, one of %d shards".formatted(name, storedCount));
      }
    }
    return findListedRoot(store, isPacked, shardCount);
  }

  /** Returns 0 for a root that is missing, damaged, or from before feature level 4. */
  private static int readShardCount(FutureStore store, String name) {
    try {
      return store.get(name, null).join() instanceof Found found
          ? Envelope.decodeObject(found.body(), Envelope.Kind.ROOT, RootVersion.parser())
              .getShardCount()
          : 0;
    } catch (CorruptObjectException e) {
      return 0;
    }
  }

  private static Optional<String> findListedRoot(
      FutureStore store, boolean isPacked, int shardCount) {
    var listings =
        IntStream.range(0, ObjectNames.PREFIX_COUNT)
            .mapToObj(Integer::toHexString)
            .flatMap(prefix -> Stream.of(prefix + "/shard/", prefix + "/key/", prefix + "/queue/"))
            .map(prefix -> store.list(prefix, null))
            .toList();
    return listings.stream()
        .flatMap(
            listing ->
                listing.join() instanceof Page page ? page.objects().stream() : Stream.empty())
        .map(ListedObject::name)
        .filter(name -> isForeign(name, isPacked, shardCount))
        .findFirst();
  }

  private static boolean isForeign(String name, boolean isPacked, int shardCount) {
    RootId root = ObjectNames.parseRootName(name);
    if (root == null) {
      return false;
    }
    return switch (root.kind()) {
      case SHARD -> root.index() >= shardCount;
      case KEY -> isPacked;
      // A packed bucket keeps its partitions from format 1, so a stated count accepts them.
      default -> isPacked && shardCount == 0;
    };
  }
}
