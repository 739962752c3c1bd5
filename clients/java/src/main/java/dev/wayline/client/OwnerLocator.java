package dev.wayline.client;

import dev.wayline.api.GrownCounts;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.RoutingTable;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Predicts which server owns a request's root. A wrong answer costs a forward. Confined to the
 * event loop.
 *
 * <p>A root's <i>position</i> is a key's hash, or for a partition any hash that has the same slot.
 */
final class OwnerLocator {
  private static final int MAX_RECEIPT_COUNT = 16_384;

  /** With fewer partitions for each server, their loads would differ too much. */
  private static final int MIN_PARTITIONS_PER_SERVER = 2;

  /** Receipts are opaque, so each one's position is recorded at its delivery. Oldest first. */
  private final Map<String, Long> receiptPositions = new LinkedHashMap<>();

  private RoutingTable table = RoutingTable.getDefaultInstance();

  void setTable(RoutingTable table) {
    this.table = table;
  }

  /** Returns the owner's {@code server_id}, or 0 if it is unknown. */
  long findOwner(Request request) {
    Long position =
        table.getSlotOwnersCount() == 0 || isForFirstPartition(request)
            ? null
            : findPosition(request);
    return position == null ? 0 : getOwnerId(position);
  }

  /**
   * Returns a {@code partition_count} that puts a single task into a partition on its key's server,
   * which saves the task's every forward. A server takes the key's hash modulo the stated count, so
   * some higher count usually selects such a partition among the queue's {@code partitionCount}.
   * Unlike a {@code partition}, the count is pinned by the request ID in every library.
   */
  int localizeCount(EnqueueRequest request, int partitionCount) {
    String key = findSingleKey(request);
    if (key.isEmpty()
        || table.getPacked()
        || table.getSlotOwnersCount() == 0
        || partitionCount < MIN_PARTITIONS_PER_SERVER * table.getOwnerIdsCount()) {
      return partitionCount;
    }
    ByteBuffer keyDigest = digestName(key);
    long keyOwnerId = getOwnerId(keyDigest.getLong(0));
    long firstPosition = hashName(request.getQueue());
    for (int count = partitionCount; count <= Limits.MAX_PARTITION_COUNT; count++) {
      long index = selectPartition(keyDigest, count);
      if (index < partitionCount
          && getOwnerId(firstPosition + (index << getHashShift())) == keyOwnerId) {
        return count;
      }
    }
    return partitionCount;
  }

  /** Every client of a new queue starts there, and one server cannot take all their calls. */
  private static boolean isForFirstPartition(Request request) {
    return request.hasDequeue()
        ? request.getDequeue().getPartition() == 0
        : request.getEnqueue().getPartitionCount() == 1 && !request.getEnqueue().hasPartition();
  }

  void recordReceipts(Request request, Response response) {
    for (Delivery delivery : Responses.getDequeued(response).getMessagesList()) {
      Long position =
          delivery.getKey().isEmpty()
              ? findPosition(request)
              : Long.valueOf(hashName(delivery.getKey()));
      if (position != null) {
        receiptPositions.put(delivery.getReceipt(), position);
      }
      if (receiptPositions.size() > MAX_RECEIPT_COUNT) {
        receiptPositions.remove(receiptPositions.keySet().iterator().next());
      }
    }
    if (!request.hasExtend()) {
      getReceipts(request).forEach(receiptPositions::remove);
    }
  }

  private @Nullable Long findPosition(Request request) {
    return switch (request.getOperationCase()) {
      case ACQUIRE -> hashName(request.getAcquire().getKey());
      case RENEW -> hashName(request.getRenew().getKey());
      case RELEASE -> hashName(request.getRelease().getKey());
      case GET_LEASE -> hashName(request.getGetLease().getKey());
      case PUT_STATE -> hashName(request.getPutState().getKey());
      case GET_STATE -> hashName(request.getGetState().getKey());
      case DELETE_STATE -> hashName(request.getDeleteState().getKey());
      case ENQUEUE -> findEnqueuePosition(request.getEnqueue());
      case DEQUEUE -> {
        DequeueRequest dequeue = request.getDequeue();
        yield dequeue.hasPartition()
            ? findPartitionPosition(dequeue.getQueue(), dequeue.getPartition())
            : null;
      }
      default -> {
        List<String> receipts = getReceipts(request);
        yield receipts.isEmpty() ? null : receiptPositions.get(receipts.get(0));
      }
    };
  }

  private @Nullable Long findEnqueuePosition(EnqueueRequest request) {
    if (request.hasPartition()) {
      return findPartitionPosition(request.getQueue(), request.getPartition());
    }
    String key = findSingleKey(request);
    if (key.isEmpty() || request.getPartitionCount() <= 0) {
      return null;
    }
    if (table.getPacked()) {
      int slotCount = table.getSlotOwnersCount();
      return request.getPartitionCount() == slotCount
              || GrownCounts.decodeCount(request.getPartitionCount()) == slotCount
          ? hashName(key)
          : null;
    }
    return findPartitionPosition(
        request.getQueue(), selectPartition(digestName(key), request.getPartitionCount()));
  }

  /** Returns the key of a request with one task whose partition that key decides, or "". */
  private static String findSingleKey(EnqueueRequest request) {
    return request.getMessagesCount() == 1
            && !request.hasPartition()
            && request.getMessages(0).getUniqueId().isEmpty()
        ? request.getMessages(0).getKey()
        : "";
  }

  /** The servers' function from a key to its first partition in {@code objects}. */
  private static int selectPartition(ByteBuffer keyDigest, int partitionCount) {
    return Math.floorMod(keyDigest.getInt(Long.BYTES), partitionCount);
  }

  private long getOwnerId(long position) {
    int slot = Math.floorMod(position >> getHashShift(), table.getSlotOwnersCount());
    return table.getOwnerIds(table.getSlotOwners(slot));
  }

  private long findPartitionPosition(String queue, int partition) {
    return hashName(queue) + ((long) partition << getHashShift());
  }

  private int getHashShift() {
    return table.getPacked() ? 0 : 1;
  }

  private static List<String> getReceipts(Request request) {
    return switch (request.getOperationCase()) {
      case ACK -> request.getAck().getReceiptsList();
      case NACK -> request.getNack().getReceiptsList();
      case EXTEND -> request.getExtend().getReceiptsList();
      case COMPLETE -> List.of(request.getComplete().getReceipt());
      default -> List.of();
    };
  }

  static long hashName(String name) {
    return digestName(name).getLong();
  }

  private static ByteBuffer digestName(String name) {
    byte[] digest = StateTransfers.createDigest().digest(name.getBytes(StandardCharsets.UTF_8));
    return ByteBuffer.wrap(digest);
  }
}
