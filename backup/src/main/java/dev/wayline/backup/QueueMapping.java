package dev.wayline.backup;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.group.GroupIds;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.FollowUps;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.LimitUsage;
import dev.wayline.core.proto.PartitionRef;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.TaskId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Where each queue's partitions are in two layouts. A partition keeps its index, and so its message
 * IDs. One outside the queue's index limit has no messages, and is left behind.
 */
final class QueueMapping {
  private final Format sourceFormat;
  private final Format targetFormat;
  private final Map<Digest, Routes> routesByDigest = new HashMap<>();
  private final Map<Long, Routes> routesByHash = new HashMap<>();

  record Routes(QueueRoutes source, QueueRoutes target) {}

  QueueMapping(Format sourceFormat, Format targetFormat) {
    this.sourceFormat = sourceFormat;
    this.targetFormat = targetFormat;
  }

  /** Returns the target's catalog entry. Every call precedes those of the other methods. */
  QueueEntry addQueue(QueueEntry source) {
    // A shard holds at most one partition of a queue, so any excess become roots of their own.
    int shardCount = targetFormat.getShardCount();
    boolean fitsObjects =
        shardCount == 0 && source.getPartitionIndexLimit() <= Limits.MAX_PARTITION_COUNT;
    QueueEntry.Builder target =
        source.toBuilder()
            .setRootPartitionCount(
                fitsObjects ? 0 : Math.max(0, source.getPartitionIndexLimit() - shardCount));
    int maxCount = QueueRoutes.of(targetFormat, target.build()).getBaseCount();
    target
        .setPartitionCount(Math.min(maxCount, source.getPartitionCount()))
        .setInitialPartitionCount(Math.min(maxCount, source.getInitialPartitionCount()));
    Routes routes =
        new Routes(
            QueueRoutes.of(sourceFormat, source), QueueRoutes.of(targetFormat, target.build()));
    // The default routes are right for the others, such as any number of deleted queues.
    if (source.getPartitionIndexLimit() > 0 || source.getRootPartitionCount() > 0) {
      routesByDigest.put(routes.source.digest(), routes);
      routesByHash.put(routes.source.digest().high(), routes);
    }
    return routes.target.entry();
  }

  Routes getRoutes(Digest queue) {
    Routes routes = routesByDigest.get(queue);
    QueueEntry unused = QueueEntry.getDefaultInstance();
    return routes != null
        ? routes
        : new Routes(
            new QueueRoutes(sourceFormat, unused, queue),
            new QueueRoutes(targetFormat, unused, queue));
  }

  /**
   * Returns the new root of follow-ups in transit, which servers load without a client's call. That
   * is the root of the partition that counts them, or else a root of groups.
   *
   * @param sourceHash {@code Outgoing.source_queue}, which names a queue or a group
   */
  RootId convertOutbox(RootId root, long sourceHash) {
    Routes routes = routesByHash.get(sourceHash);
    int indexLimit = routes == null ? 0 : routes.target.entry().getPartitionIndexLimit();
    if (routes != null && indexLimit > 0) {
      int index = routes.source.getIndexIn(root);
      return routes.target.getRoot(index < indexLimit ? index : 0);
    }
    List<RootId> groupRoots = GroupIds.listGroupRoots(targetFormat);
    return groupRoots.get(Math.floorMod(sourceHash, groupRoots.size()));
  }

  /** Returns partition 0 in place of one that is left behind. */
  PartitionRef convertMember(PartitionRef member) {
    if (GroupIds.isGroup(member)) {
      return member;
    }
    QueueRoutes target = getRoutes(GroupIds.getDigest(member)).target;
    return target.getPartition(
        member.getIndex() < target.entry().getPartitionIndexLimit() ? member.getIndex() : 0);
  }

  /** A partition that is left behind has no delivery, and so needs no part of a limit. */
  Optional<LimitUsage> convertUsage(LimitUsage usage) {
    Routes routes = getRoutes(Digests.hashText(usage.getQueue()));
    int index = routes.source.getIndexIn(RootId.fromRef(usage.getRoot()));
    return index < routes.target.entry().getPartitionIndexLimit()
        ? Optional.of(usage.toBuilder().setRoot(routes.target.getRoot(index).toRef()).build())
        : Optional.empty();
  }

  /** Returns null if the task's partition is left behind, which implies that the task has ended. */
  @Nullable TaskId convertTask(TaskId task) {
    PartitionRef partition = task.getPartition();
    QueueRoutes target = getRoutes(new Digest(partition.getHigh(), partition.getLow())).target;
    return partition.getIndex() < target.entry().getPartitionIndexLimit()
        ? task.toBuilder().setPartition(target.getPartition(partition.getIndex())).build()
        : null;
  }

  /**
   * Replaces the routes in a task result's payload, which apply until the catalog has been read.
   */
  ByteString convertFollowUps(ByteString payload) {
    FollowUps.Builder followUps = Envelope.parseVerified(payload, FollowUps.parser()).toBuilder();
    for (FollowUps.Batch.Builder batch :
        Iterables.concat(
            followUps.getBatchesBuilderList(),
            followUps.getFailureBatchesBuilderList(),
            followUps.getCancelBatchesBuilderList())) {
      QueueEntry queue = getRoutes(Digests.hashText(batch.getQueue())).target.entry();
      batch.setPartitionCount(1).setRootPartitionCount(queue.getRootPartitionCount());
    }
    return followUps.build().toByteString();
  }
}
