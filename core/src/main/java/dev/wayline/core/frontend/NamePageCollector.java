package dev.wayline.core.frontend;

import dev.wayline.api.v1.Failure;
import dev.wayline.core.async.Join;
import dev.wayline.core.index.NameRows;
import dev.wayline.core.objectstore.KeyRanges;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.ShardMap;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.KeyRange;
import dev.wayline.core.proto.NamePage;
import dev.wayline.core.proto.Reply;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Gets a page of names for each key's root. Keys can move meanwhile, so it asks further shards
 * until the ranges in their replies cover all keys.
 */
final class NamePageCollector {
  private final ClientRequest clientRequest;
  private final ShardMap shardMap;
  private final int baseCount;
  private final Command.Builder command;
  private final Consumer<List<NamePage>> onPages;
  private final Consumer<Failure> onFailure;
  private final List<NamePage> pages = new ArrayList<>();
  private final List<KeyRange> ranges = new ArrayList<>();

  private NamePageCollector(
      ClientRequest clientRequest,
      Command.Builder command,
      Consumer<List<NamePage>> onPages,
      Consumer<Failure> onFailure) {
    this.clientRequest = clientRequest;
    this.shardMap = clientRequest.getSender().getShardMap();
    this.baseCount = shardMap.getFormat().getShardCount();
    this.command = command;
    this.onPages = onPages;
    this.onFailure = onFailure;
  }

  static void collectPages(
      ClientRequest clientRequest,
      Command.Builder command,
      Consumer<List<NamePage>> onPages,
      Consumer<Failure> onFailure) {
    var collector = new NamePageCollector(clientRequest, command, onPages, onFailure);
    collector.queryRoots(
        collector.baseCount == 0
            ? NameRows.listRoots(collector.shardMap.getFormat())
            : collector.listMissingShards());
  }

  private void queryRoots(List<RootId> roots) {
    if (roots.isEmpty()) {
      onPages.accept(pages);
      return;
    }
    Join.<RootId, Reply>runAll(
        roots,
        (root, onReply, onRootFailure) ->
            clientRequest.sendCommand(
                root,
                command,
                reply -> {
                  if (reply.hasFailure()) {
                    onRootFailure.accept(reply.getFailure());
                  } else {
                    addReply(root, reply);
                    onReply.accept(reply);
                  }
                }),
        _ -> queryRoots(baseCount == 0 ? List.of() : listMissingShards()),
        onFailure);
  }

  private void addReply(RootId root, Reply reply) {
    KeyRange range =
        reply.hasKeyRange() ? reply.getKeyRange() : KeyRanges.createRange(root.index(), baseCount);
    if (baseCount > 0) {
      shardMap.recordRange(range);
    }
    if (baseCount == 0 || !ranges.contains(range)) {
      ranges.add(range);
      pages.add(reply.getNamePage());
    }
  }

  private List<RootId> listMissingShards() {
    int modulus =
        ranges.stream().mapToInt(KeyRange::getModulus).reduce(shardMap.getModulus(), Math::max);
    BitSet covered = new BitSet(modulus);
    for (KeyRange range : ranges) {
      for (int hash = range.getShardIndex();
          range.getModulus() > 0 && hash < modulus;
          hash += range.getModulus()) {
        covered.set(hash);
      }
    }
    return IntStream.range(0, modulus)
        .filter(hash -> !covered.get(hash))
        .mapToObj(shardMap::findShard)
        .distinct()
        .toList();
  }
}
