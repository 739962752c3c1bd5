package dev.wayline.core.frontend;

import com.google.common.collect.Iterables;
import dev.wayline.core.async.Join;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Reply;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Leads the retry of a request that release 0.1.0 has applied to its records. A queue of that
 * release had only its initial partitions, each in a root of its own.
 */
final class Format1RecordSearch {
  private static final int MAX_CACHED_COUNT = 20_000;

  /** Roots without records of format 1. No root ever gains one. */
  private final SequencedSet<RootId> upgradedRoots = new LinkedHashSet<>();

  /**
   * Reports the index of the partition that a request names, once its root may be used. Release
   * 0.1.0 took {@code number} modulo the queue's count, and its request IDs had no time.
   */
  void findNamedIndex(
      ClientRequest clientRequest, QueueRoutes queue, int number, IntConsumer onIndex) {
    int index = queue.fromPublicNumber(number);
    int format1Index = queue.selectInitialPartition(number);
    boolean mayHaveRecord =
        format1Index != index
            && !queue.isInShard(format1Index)
            && clientRequest.createRecordKey(0).getTimeMs() == 0;
    findRecord(
        clientRequest,
        queue,
        mayHaveRecord ? IntStream.of(format1Index) : IntStream.empty(),
        hasRecord -> {
          int first = hasRecord ? format1Index : index;
          PartitionCaller.reserveShards(
              clientRequest,
              queue,
              first + 1,
              () ->
                  onIndex.accept(
                      PartitionCaller.isUsable(clientRequest, queue, first + 1)
                          ? first
                          : first % queue.getBaseCount()));
        });
  }

  /**
   * Reports how many of {@code indexLimit} partitions a purge or redrive covers. Release 0.1.0
   * recorded these only in the partitions, so the catalog takes a retry for a new request.
   */
  void findIndexLimit(
      ClientRequest clientRequest, QueueRoutes queue, int indexLimit, IntConsumer onLimit) {
    int initialCount = queue.entry().getInitialPartitionCount();
    findRecord(
        clientRequest,
        queue,
        IntStream.range(0, indexLimit > initialCount ? initialCount : 0),
        hasRecord -> onLimit.accept(hasRecord ? initialCount : indexLimit));
  }

  private void findRecord(
      ClientRequest clientRequest, QueueRoutes queue, IntStream indexes, Consumer<Boolean> onDone) {
    List<Integer> candidates =
        indexes.filter(index -> !upgradedRoots.contains(queue.getRoot(index))).boxed().toList();
    // A complete key index shows a bucket from 0.3.0 or later, or a conversion without records.
    if (candidates.isEmpty() || queue.format().getHasCompleteKeyIndex()) {
      onDone.accept(false);
      return;
    }
    Join.<Integer, Reply>runAll(
        candidates,
        (index, onReply, _) -> queryPartition(clientRequest, queue, index, onReply),
        replies -> {
          Reply failed = Iterables.find(replies, Reply::hasFailure, null);
          if (failed == null) {
            onDone.accept(Iterables.any(replies, Reply::getHasFormat1Record));
          } else {
            clientRequest.sendFailure(failed.getFailure());
          }
        },
        clientRequest::sendFailure);
  }

  private void queryPartition(
      ClientRequest clientRequest, QueueRoutes queue, int index, Consumer<Reply> onReply) {
    PartitionCaller.sendCommand(
        clientRequest,
        queue,
        queue.getPartition(index),
        Command.newBuilder()
            .setUpdateQueue(Command.Empty.getDefaultInstance())
            .setFindsFormat1Record(true),
        reply -> {
          if (!reply.hasFailure() && !reply.getHasAnyFormat1Record()) {
            upgradedRoots.add(queue.getRoot(index));
            if (upgradedRoots.size() > MAX_CACHED_COUNT) {
              upgradedRoots.removeFirst();
            }
          }
          onReply.accept(reply);
        });
  }
}
