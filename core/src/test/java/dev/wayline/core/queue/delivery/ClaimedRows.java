package dev.wayline.core.queue.delivery;

import dev.wayline.core.proto.Entry;

/** Creates rows in flight, without a partition. */
public final class ClaimedRows {
  private ClaimedRows() {}

  public static Entry claimEntry(Entry message, long token, long deadlineMillis) {
    return claimRow(message, token, deadlineMillis).encodeEntry();
  }

  static DeliveryRow claimRow(Entry message, long token, long deadlineMillis) {
    DeliveryRow row = new DeliveryRow(message, DeliveryState.SENT);
    row.startAttempt(token, 0, deadlineMillis);
    row.isChanged = true;
    return row;
  }
}
