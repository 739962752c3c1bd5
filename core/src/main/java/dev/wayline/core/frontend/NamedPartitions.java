package dev.wayline.core.frontend;

import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.IntConsumer;

/**
 * Maps a request's {@code partition} to an index. Format 1 took it modulo the queue's count, which
 * could not change. A retry of a request from before that upgrade must go there, where its record
 * is.
 */
final class NamedPartitions {
  private static final int MAX_CACHED_COUNT = 20_000;

  /** Roots without records of format 1. No root ever gains one. */
  private final SequencedSet<RootId> upgradedRoots = new LinkedHashSet<>();

  /** Reports the index of the request's first partition, or fails {@code attempt}. */
  void resolveIndex(Attempt attempt, QueueRoutes queue, int partition, IntConsumer onIndex) {
    int index = queue.selectIndex(queue.getMaxCount(), partition, "");
    int format1Index = queue.selectIndex(queue.entry().getInitialPartitionCount(), partition, "");
    if (!attempt.hasChosenId()
        || format1Index == index
        || queue.isInShard(format1Index)
        || upgradedRoots.contains(queue.getRoot(format1Index))) {
      onIndex.accept(index);
      return;
    }

    PartitionCaller.sendCommand(
        attempt,
        queue,
        queue.getPartition(format1Index),
        Command.newBuilder()
            .setUpdateQueue(Command.Empty.getDefaultInstance())
            .setFindV1Record(true),
        attempt.onSuccess(
            reply -> {
              if (!reply.getHasAnyV1Record()) {
                upgradedRoots.add(queue.getRoot(format1Index));
              }
              if (upgradedRoots.size() > MAX_CACHED_COUNT) {
                upgradedRoots.removeFirst();
              }
              onIndex.accept(reply.getHasV1Record() ? format1Index : index);
            }));
  }
}
