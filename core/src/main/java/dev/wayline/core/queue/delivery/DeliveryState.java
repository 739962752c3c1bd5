package dev.wayline.core.queue.delivery;

/** The states of a {@link DeliveryRow}. docs/task-protocol.md draws the transitions. */
enum DeliveryState {
  /** A dequeue or the prefetch has taken it, and no request to its key is open. */
  SELECTED,
  /** Its key has been asked for a lease. */
  ACQUIRING,
  /** It leads its priority, and waits for a dequeue. */
  READY,
  /** As {@link #READY}, with a lease, which it gives up after a short time. */
  PREFETCHED,
  /** Its key gave no usable answer. It uses no quota until it is ready again. */
  BACKING_OFF,
  /** It is in flight, but no reply has contained it, so its end uses no attempt. */
  UNSENT,
  /** It is in flight, and a consumer may have it. */
  SENT,
  /** It has left the table for its key's subqueue. */
  BLOCKED,
  /** It has left the table while it was unsent, so no reply may contain it. */
  WITHDRAWN,
  /** It has left the table in any other way. */
  ENDED;

  boolean mayPrecede(DeliveryState next) {
    return switch (this) {
      case SELECTED -> next != SELECTED && next != SENT && next != WITHDRAWN;
      case ACQUIRING -> next == SELECTED || next == ENDED;
      case READY -> next == SELECTED || next == BLOCKED || next == ENDED;
      case PREFETCHED -> next == SELECTED || next == READY || next == BLOCKED || next == ENDED;
      case BACKING_OFF -> next == READY || next == BLOCKED || next == ENDED;
      case UNSENT -> next == SENT || next == WITHDRAWN;
      case SENT -> next == ENDED;
      case BLOCKED, WITHDRAWN, ENDED -> false;
    };
  }

  boolean isReady() {
    return this == READY || this == PREFETCHED;
  }

  boolean isInFlight() {
    return this == UNSENT || this == SENT;
  }

  boolean isFinal() {
    return this == BLOCKED || this == WITHDRAWN || this == ENDED;
  }
}
