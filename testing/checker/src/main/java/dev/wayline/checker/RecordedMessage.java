package dev.wayline.checker;

import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.NewMessage;
import java.util.ArrayList;
import java.util.List;

/** One message of an enqueue, of a completion or of a group's follow-ups, and its deliveries. */
final class RecordedMessage {
  final RecordedRequest origin;
  final int index;
  final String queue;
  final NewMessage fields;
  final List<Receipt> receipts = new ArrayList<>();

  /** When the first acknowledgement that may have been applied was sent. */
  long firstAckMicros = RecordedRequest.NEVER;

  /** A delivery that {@code request} returned, and the time in which it was certainly valid. */
  record Receipt(
      RecordedRequest request, Delivery delivery, long receiveMicros, long validUntilMicros) {}

  RecordedMessage(RecordedRequest origin, int index, String queue, NewMessage fields) {
    this.origin = origin;
    this.index = index;
    this.queue = queue;
    this.fields = fields;
  }

  /** Returns whether the message was certainly added. */
  boolean isAdded() {
    return !receipts.isEmpty()
        || (origin.isConfirmed()
            && fields.getUniqueId().isEmpty()
            && !origin.request.hasCreateGroup());
  }

  @Override
  public String toString() {
    return "message %016x of queue %s".formatted(CallEvents.getBodyId(fields.getBody()), queue);
  }
}
