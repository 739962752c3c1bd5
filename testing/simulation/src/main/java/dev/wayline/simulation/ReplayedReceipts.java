package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;

import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.Response;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Verifies that all attempts of one request return the same receipt for a delivery. */
final class ReplayedReceipts {
  private final Map<DeliveryId, String> receipts = new HashMap<>();

  private record DeliveryId(String messageId, int attempt) {}

  void verifyResponse(Response response) {
    for (Delivery delivery : listDeliveries(response)) {
      DeliveryId id = new DeliveryId(delivery.getMessageId(), delivery.getAttempt());
      String expected = receipts.computeIfAbsent(id, _ -> delivery.getReceipt());
      verify(
          delivery.getReceipt().equals(expected),
          "A replay changed the receipt of %s from %s to %s",
          id,
          expected,
          delivery.getReceipt());
    }
  }

  private static List<Delivery> listDeliveries(Response response) {
    return switch (response.getResultCase()) {
      case DEQUEUE -> response.getDequeue().getMessagesList();
      case ACK -> response.getAck().getNext().getMessagesList();
      case COMPLETE -> response.getComplete().getNext().getMessagesList();
      default -> List.of();
    };
  }
}
