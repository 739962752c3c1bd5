package dev.wayline.core.queue.relay;

import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.proto.Outgoing;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The batches for one partition that have no number yet, so that more can join them. */
final class OpenPart {
  final Address address;

  /** Each is a serialized {@code NewBatches}. */
  final List<ByteString> batches = new ArrayList<>(2);

  int byteCount;
  int messageCount;

  /** The fields are as in {@link Outgoing}. */
  record Address(
      long sourceQueue,
      String queue,
      int partition,
      boolean isInShard,
      int shardTier,
      long channel,
      boolean isMove) {
    // The generated methods are method handle chains, which the server's inlining limits leave
    // slow.
    @Override
    public int hashCode() {
      return queue.hashCode() + 31 * partition + (int) sourceQueue;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Address address
          && sourceQueue == address.sourceQueue
          && queue.equals(address.queue)
          && partition == address.partition
          && isInShard == address.isInShard
          && shardTier == address.shardTier
          && channel == address.channel
          && isMove == address.isMove;
    }
  }

  OpenPart(Address address) {
    this.address = address;
  }

  void addBatches(ByteString addedBatches, int addedMessageCount) {
    batches.add(addedBatches);
    byteCount += addedBatches.size();
    messageCount += addedMessageCount;
  }

  Outgoing buildHeader() {
    return Outgoing.newBuilder()
        .setQueue(address.queue)
        .setPartition(address.partition)
        .setInShard(address.isInShard)
        .setShardTier(address.shardTier)
        .setChannel(address.channel)
        .setSourceQueue(address.sourceQueue)
        .setIsMove(address.isMove)
        .setMessageCount(messageCount)
        .setLength(byteCount)
        .setCrc32C(Digests.computeCrc32c(batches.toArray(ByteString[]::new)))
        .build();
  }
}
