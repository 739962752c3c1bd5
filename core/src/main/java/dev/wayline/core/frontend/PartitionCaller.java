package dev.wayline.core.frontend;

import dev.wayline.api.Failures;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.OwnerHint;
import dev.wayline.api.v1.Response;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.cluster.placement.Owner;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.ShardMap;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.PartitionRef;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.RootRef;
import dev.wayline.core.proto.ShardCounts;
import dev.wayline.core.queue.relay.PartitionLocality;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Sends a request's commands to partitions, and follows their redirects. */
final class PartitionCaller {
  // Each step of a request needs its own record, also when several steps meet in one root.
  private static final long SHARD_SALT = 1L << 62;
  private static final long NEXT_SALT = 1L << 61;

  /**
   * One in this many idle consumers goes to a partition of the server that it has called. More
   * would drain the partitions of a server without clients faster than the coordinator refills
   * them.
   */
  private static final int MIGRATION_DIVISOR = 4;

  /**
   * Scans visit every reserved shard for good. A cluster gives each loop at most 5 by itself, so
   * this admits the numbers from before a restore unless the cluster is now much smaller.
   */
  private static final int MAX_RESERVED_SHARDS_PER_LOOP = 8;

  private final QueueDirectory directory;

  /** Receives the reply of the partition that has not redirected a command. */
  interface Callback {
    void onReply(QueueRoutes queue, int partitionIndex, Reply reply);
  }

  PartitionCaller(QueueDirectory directory) {
    this.directory = directory;
  }

  /** Finds or creates the queue {@code name}. A failure ends {@code clientRequest}. */
  void openQueue(ClientRequest clientRequest, String name, Consumer<QueueRoutes> onOpen) {
    directory.openQueue(
        name, clientRequest::getRemainingMillis, onOpen, clientRequest::sendFailure);
  }

  /**
   * Reads the present entry of the queue {@code name}, without creating it. Its version and index
   * limit are 0 if it never existed. A failure ends {@code clientRequest}.
   */
  static void findQueue(
      ClientRequest clientRequest,
      QueueDirectory directory,
      String name,
      Consumer<QueueRoutes> onFound) {
    // Without a request key, the catalog records nothing.
    Command.Builder lookup =
        QueueDirectory.newCommand(name)
            .setRecordIndexLimit(Command.Empty.getDefaultInstance())
            .setTimeoutMs(clientRequest.getRemainingMillis());
    clientRequest
        .getSender()
        .sendCommand(
            RootId.CATALOG,
            lookup,
            reply -> {
              if (reply.hasFailure() && reply.getFailure().getCode() != FailureCode.NOT_FOUND) {
                clientRequest.sendFailure(reply.getFailure());
              } else {
                reply.getQueuesList().forEach(directory::updateQueue);
                onFound.accept(directory.getRoutes(name));
              }
            });
  }

  /**
   * Runs {@code onReserved} once {@link #isUsable} is true for {@code partitionCount}, or the count
   * is known to be made up. A request from before a restore can name shards beyond the bucket's
   * index limit. It must start there nevertheless, because its retry would, once a doubling has
   * raised that limit. A request that needs too many shards for the cluster ends without effect.
   */
  static void reserveShards(
      ClientRequest clientRequest, QueueRoutes queue, int partitionCount, Runnable onReserved) {
    ShardCounts counts = clientRequest.getSender().getShardMap().getCounts();
    int indexLimit = counts.getIndexLimit();
    while (queue.isPacked() && queue.getMaxCount(indexLimit) < partitionCount) {
      indexLimit *= 2;
    }
    if (indexLimit == counts.getIndexLimit()) {
      onReserved.run();
      return;
    }
    if (queue.format().getGeneration() == 0) {
      // Without a restore or a recovery, no valid number exceeds the catalog's present limit.
      confirmShardCounts(clientRequest, onReserved);
      return;
    }
    if (indexLimit > MAX_RESERVED_SHARDS_PER_LOOP * clientRequest.getSender().getLoopCount()) {
      // The limit never falls, so no earlier attempt was applied beyond the present one.
      confirmShardCounts(
          clientRequest,
          () -> {
            if (isUsable(clientRequest, queue, partitionCount)) {
              onReserved.run();
            } else {
              sendValidNumber(clientRequest, queue);
            }
          });
      return;
    }
    if (!clientRequest.getStorage().featureLevel().isActive(FeatureLevel.RELEASE_0_5)) {
      String message =
          "The partition or partition_count names a shard beyond the bucket's first shard count, which needs feature level 4; upgrade every server, and retry";
      clientRequest.sendFailure(Failures.create(FailureCode.UNAVAILABLE, message));
      return;
    }
    // If these counts are outdated, the catalog ignores them, and its reply has the present ones.
    Command.Builder update =
        Command.newBuilder()
            .setUpdateShardCounts(
                counts.toBuilder().setVersion(counts.getVersion() + 1).setIndexLimit(indexLimit))
            .setTimeoutMs(clientRequest.getRemainingMillis());
    clientRequest
        .getSender()
        .sendCommand(
            RootId.CATALOG,
            update,
            clientRequest.onSuccess(
                _ -> reserveShards(clientRequest, queue, partitionCount, onReserved)));
  }

  private static void confirmShardCounts(ClientRequest clientRequest, Runnable onConfirmed) {
    clientRequest
        .getSender()
        .sendCommand(
            RootId.CATALOG,
            ShardMap.createQuery().setTimeoutMs(clientRequest.getRemainingMillis()),
            clientRequest.onSuccess(_ -> onConfirmed.run()));
  }

  /** Ends a request with the partition or the count that its client should use from now on. */
  private static void sendValidNumber(ClientRequest clientRequest, QueueRoutes queue) {
    if (clientRequest.isDequeue()) {
      clientRequest.sendResponse(
          Response.newBuilder()
              .setDequeue(DequeueResponse.newBuilder().setHintPartition(queue.toPublicNumber(0))));
      return;
    }
    String message =
        "The partition or partition_count needs more shards than this cluster can use; add servers and retry, or send a new request with this failure's partition_count";
    clientRequest.sendFailure(
        Failures.create(FailureCode.OVERLOADED, message).toBuilder()
            .setPartitionCount(queue.getPublicCount())
            .build());
  }

  /** Returns whether the roots of the first {@code partitionCount} partitions may be used. */
  static boolean isUsable(ClientRequest clientRequest, QueueRoutes queue, int partitionCount) {
    int indexLimit = clientRequest.getSender().getShardMap().getCounts().getIndexLimit();
    return partitionCount <= queue.getMaxCount(indexLimit);
  }

  /** Sends a command to one partition. */
  static void sendCommand(
      ClientRequest clientRequest,
      QueueRoutes queue,
      PartitionRef partition,
      Command.Builder command,
      Consumer<Reply> onReply) {
    sendStep(clientRequest, queue, partition, command, 0, onReply);
  }

  void followRedirects(
      ClientRequest clientRequest,
      QueueRoutes queue,
      int index,
      Command.Builder command,
      Callback callback) {
    followRedirects(clientRequest, queue, index, command, 0, callback);
  }

  private void followRedirects(
      ClientRequest clientRequest,
      QueueRoutes queue,
      int index,
      Command.Builder command,
      int redirectCount,
      Callback callback) {
    sendStep(
        clientRequest,
        queue,
        queue.getPartition(index),
        command,
        redirectCount,
        reply -> {
          QueueRoutes newest =
              reply.getQueuesCount() == 0 ? queue : directory.updateQueue(reply.getQueues(0));
          Outcome outcome = reply.getOutcome();
          if (outcome.hasRedirectPartition()
              && (command.hasEnqueue() || command.getDequeue().getFollowsRedirects())) {
            followRedirects(
                clientRequest,
                newest,
                outcome.getRedirectPartition(),
                command,
                redirectCount + 1,
                callback);
          } else {
            callback.onReply(newest, index, reply);
          }
        });
  }

  /** Converts the reply of the partition in {@code root}. */
  static DequeueResponse toDequeueResponse(
      ClientRequest clientRequest, QueueRoutes queue, RootId root, Reply reply) {
    return addOwnerHint(clientRequest, queue, root, convertReply(clientRequest, queue, reply));
  }

  /** The consumer continues in {@code root}, unless {@code response} has a hint. */
  static DequeueResponse addOwnerHint(
      ClientRequest clientRequest, QueueRoutes queue, RootId root, DequeueResponse response) {
    String address = clientRequest.getStorage().config().address();
    String ownerAddress =
        clientRequest
            .getSender()
            .getOwnerAddress(
                response.hasHintPartition()
                    ? queue.getRoot(queue.fromPublicNumber(response.getHintPartition()))
                    : root);
    if (ownerAddress.isEmpty() || ownerAddress.equals(address)) {
      return response;
    }
    return response.toBuilder()
        .setOwnerHint(
            OwnerHint.newBuilder()
                .setServerId(Owner.computeId(address))
                .setOwnerId(Owner.computeId(ownerAddress)))
        .build();
  }

  private static DequeueResponse convertReply(
      ClientRequest clientRequest, QueueRoutes queue, Reply reply) {
    Outcome outcome = reply.getOutcome();
    if (outcome.hasRedirectPartition()) {
      return DequeueResponse.newBuilder()
          .setHintPartition(queue.toPublicNumber(outcome.getRedirectPartition()))
          .build();
    }
    if (outcome.getHasWithheldMessages()) {
      return DequeueResponse.newBuilder().setHasWithheldMessages(true).build();
    }
    DequeueResponse response = reply.getDeliveries();
    if (!response.hasIdlePartition()) {
      return response;
    }
    // The partition has named itself, since it does not know which server the client calls.
    int index = response.getIdlePartition();
    int selector = drawSelector(clientRequest, queue, queue.getRoot(index));
    int partitionCount = Math.max(queue.entry().getPartitionCount(), index + 1);
    return response.toBuilder()
        .setIdlePartition(queue.toPublicNumber(queue.selectIndex(partitionCount, selector, "")))
        .build();
  }

  /**
   * Chooses where a consumer of {@code partitionRoot} waits if that has no message. A random choice
   * spreads idle consumers without feedback, so it cannot oscillate.
   */
  static int drawSelector(ClientRequest clientRequest, QueueRoutes queue, RootId partitionRoot) {
    Storage storage = clientRequest.getStorage();
    RandomGenerator random = storage.loop().getRandom();
    String address =
        random.nextInt(MIGRATION_DIVISOR) == 0
            ? storage.config().address()
            : clientRequest.getSender().getOwnerAddress(partitionRoot);
    return PartitionLocality.computeSelector(
        clientRequest.getSender(), queue, address, random.nextLong());
  }

  /** As {@link #sendCommand}, with a record of its own for each {@code stepIndex}. */
  static void sendStep(
      ClientRequest clientRequest,
      QueueRoutes queue,
      PartitionRef partition,
      Command.Builder command,
      int stepIndex,
      Consumer<Reply> onReply) {
    clientRequest.sendPrepared(
        prepareStep(clientRequest, queue, partition, command, stepIndex).build(), onReply);
  }

  static Command.Builder prepareStep(
      ClientRequest clientRequest,
      QueueRoutes queue,
      PartitionRef partition,
      Command.Builder command,
      int stepIndex) {
    RootId root = RootId.forPartition(queue.format(), partition);
    long salt = getRootSalt(root) + (command.getDequeue().getIsNext() ? NEXT_SALT : 0) + stepIndex;
    return clientRequest.prepareCommand(root, command.setQueue(queue.entry()), salt);
  }

  static long getRootSalt(RootId root) {
    return root.kind() == RootRef.Kind.SHARD ? SHARD_SALT : 0;
  }
}
