package dev.wayline.client;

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
    if (position == null) {
      return 0;
    }
    int slot = Math.floorMod(position >> getHashShift(), table.getSlotOwnersCount());
    return table.getOwnerIds(table.getSlotOwners(slot));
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
    boolean isSingleTask =
        request.getMessagesCount() == 1 && !request.getMessages(0).getKey().isEmpty();
    return isSingleTask
            && table.getPacked()
            && request.getPartitionCount() == table.getSlotOwnersCount()
        ? hashName(request.getMessages(0).getKey())
        : null;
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

  private static long hashName(String name) {
    byte[] digest = StateTransfers.createDigest().digest(name.getBytes(StandardCharsets.UTF_8));
    return ByteBuffer.wrap(digest).getLong();
  }
}
