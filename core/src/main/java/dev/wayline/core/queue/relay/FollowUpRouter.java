package dev.wayline.core.queue.relay;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.proto.FollowUps;
import dev.wayline.core.proto.NewBatch;
import dev.wayline.core.proto.NewBatches;
import dev.wayline.core.proto.RootRef;
import dev.wayline.core.queue.scaling.SizingRules;
import dev.wayline.core.queue.storage.EnqueuedBatches;
import dev.wayline.core.runtime.RootView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Selects the partitions of follow-ups: for tasks, by key if they are many or that finds the key's
 * shard; otherwise this root if possible. The catalog's all go to partition 0.
 */
final class FollowUpRouter {
  /** A source keeps one destination for this long, so that its relays are few and large. */
  private static final long ROTATION_MILLIS = 1000;

  private final RootView root;

  private final QueueDirectory directory;

  /** Receives a serialized {@link NewBatches} for one partition. */
  interface Sink {
    void acceptBatches(
        QueueRoutes routes, int partitionIndex, ByteString batches, int messageCount);
  }

  FollowUpRouter(RootView root, QueueDirectory directory) {
    this.root = root;

    this.directory = directory;
  }

  void routeBatch(FollowUps.Batch batch, Sink sink) {
    QueueRoutes routes = getRoutes(batch);
    // A schedule's tasks must arrive in order, and cached routes may not show an `ordered_by_key`.
    if (root.getId().kind() == RootRef.Kind.CATALOG) {
      sink.acceptBatches(routes, 0, batch.getBatches(), batch.getMessageCount());
      return;
    }
    int count = routes.entry().getPartitionCount();
    boolean isShard = root.getId().kind() == RootRef.Kind.SHARD;
    int localIndex = isShard ? routes.getIndexIn(root.getId()) : count;
    // Shards are too few for a hash to spread them evenly.
    long position = isShard ? localIndex : root.getId().getStableHash();
    int index =
        localIndex < count
            ? localIndex
            : Math.floorMod(position + root.getClockMillis() / ROTATION_MILLIS, count);
    List<NewBatch> batches =
        routes.isInEveryShard()
                || (count > 1
                    && batch.getMessageCount() >= SizingRules.getLargeBatchCount(root.getLimits()))
            ? Envelope.parseVerified(batch.getBatches(), NewBatches.parser()).getBatchesList()
            : List.of();
    if (!Iterables.any(batches, NewBatch::getHasTasks)) {
      sink.acceptBatches(routes, index, batch.getBatches(), batch.getMessageCount());
      return;
    }
    Map<Integer, List<NewMessage>> messagesByIndex = new TreeMap<>();
    for (NewMessage message : EnqueuedBatches.decodeMessages(batches)) {
      messagesByIndex
          .computeIfAbsent(
              PartitionLocality.selectIndex(root.getTopology(), routes, index, message.getKey()),
              _ -> new ArrayList<>())
          .add(message);
    }
    messagesByIndex.forEach(
        (target, messages) ->
            sink.acceptBatches(
                routes, target, EnqueuedBatches.serializeMessages(messages), messages.size()));
  }

  private QueueRoutes getRoutes(FollowUps.Batch batch) {
    QueueRoutes routes = directory.getRoutes(batch.getQueue());
    if (routes.entry().getVersion() > 0) {
      return routes;
    }
    return routes.withEntry(
        routes.entry().toBuilder()
            // Release 0.5.0 could store 0: see QueueRoutes.
            .setPartitionCount(Math.max(1, batch.getPartitionCount()))
            .setRootPartitionCount(
                batch.hasRootPartitionCount()
                    ? batch.getRootPartitionCount()
                    : batch.getPartitionCount())
            .build());
  }
}
