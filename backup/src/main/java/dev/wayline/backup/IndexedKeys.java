package dev.wayline.backup;

import com.google.protobuf.ByteString;
import dev.wayline.core.index.NameRows;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.RootRef;
import dev.wayline.core.proto.StoredLayer;
import dev.wayline.core.table.RowKind;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * The keys that the index roots and the partitions' name logs of an {@code objects} bucket have.
 * Unlike a listing, they include every key that was acknowledged since feature level 2.
 * Thread-safe.
 */
final class IndexedKeys {
  /** The roots' IDs of one scan take about 100 bytes each. */
  private static final int MAX_SCAN_KEY_COUNT = 3_000_000;

  private final Queue<StoredRoot> indexRoots = new ConcurrentLinkedQueue<>();
  private final Queue<ByteString> loggedNames = new ConcurrentLinkedQueue<>();

  /** Must receive every shared root before any other method runs. */
  void addRoot(StoredRoot root) {
    if (root.id().kind() == RootRef.Kind.INDEX) {
      indexRoots.add(root);
    } else if (root.id().kind() == RootRef.Kind.QUEUE) {
      root.scanRows(root.version().getResident())
          .forEachRemaining(
              row -> loggedNames.addAll(row.getEntry().getLoggedNames().getNamesList()));
    }
  }

  /** Returns whether the servers have ended their scan for the keys that the index lacked. */
  boolean isScanComplete() {
    return !indexRoots.isEmpty()
        && indexRoots.stream()
            .map(root -> root.findResident(RowKind.KEY_SCAN.toKey()))
            .allMatch(scan -> scan != null && scan.getKeyScan().getIsComplete());
  }

  /** Returns how many prefixes one call of {@link #scanRoots} may have. */
  int computeMaxPrefixCount() {
    long rowCount =
        indexRoots.stream()
            .flatMap(root -> root.version().getPaged().getLayersList().stream())
            .mapToLong(StoredLayer::getRowCount)
            .sum();
    return Math.clamp(
        (long) MAX_SCAN_KEY_COUNT * ObjectNames.PREFIX_COUNT / (rowCount + 1),
        1,
        ObjectNames.PREFIX_COUNT);
  }

  /** Returns a mutable set of the keys' roots for each of {@code prefixes}. */
  Map<String, Set<RootId>> scanRoots(Format format, List<String> prefixes) {
    Map<String, Set<RootId>> rootsByPrefix =
        prefixes.stream()
            .collect(Collectors.toMap(prefix -> prefix, _ -> ConcurrentHashMap.newKeySet()));
    Consumer<ByteString> addKey =
        name -> {
          RootId id = RootId.forKey(format, name.toStringUtf8());
          String rootName = ObjectNames.getRootName(id);
          Set<RootId> roots =
              rootsByPrefix.get(rootName.substring(0, rootName.lastIndexOf('/') + 1));
          if (roots != null) {
            roots.add(id);
          }
        };
    loggedNames.forEach(addKey);
    Parallel.runAll(
        indexRoots,
        NameRows.INDEX_ROOT_COUNT,
        root ->
            root.scanRows(root.version().getPaged())
                .forEachRemaining(
                    row -> {
                      if (RowKind.fromKey(row.getKey()) == RowKind.KEY_NAME) {
                        addKey.accept(NameRows.getName(row.getKey()));
                      }
                    }));
    return rootsByPrefix;
  }
}
