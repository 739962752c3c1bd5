package dev.wayline.server;

import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.ListedObject;
import dev.wayline.core.port.ObjectStore.Page;
import dev.wayline.core.proto.RootRef;
import dev.wayline.store.FutureStore;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds roots that a new format would hide, in a bucket that has lost its own. */
final class ForeignRoots {
  private ForeignRoots() {}

  /**
   * Returns the name of a shard at or above {@code shardCount}, or of a key's or partition's own
   * root if {@code isPacked}. A failed listing counts as empty, because a store need not support
   * listings.
   */
  static Optional<String> findRoot(FutureStore store, boolean isPacked, int shardCount) {
    if (store.get(ObjectNames.FORMAT, null).join() instanceof Found) {
      return Optional.empty();
    }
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
    return root != null
        && (root.kind() == RootRef.Kind.SHARD ? root.index() >= shardCount : isPacked);
  }
}
