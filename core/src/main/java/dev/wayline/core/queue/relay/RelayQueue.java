package dev.wayline.core.queue.relay;

import dev.wayline.api.Limits;
import dev.wayline.core.objectstore.RootId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The committed parts for one destination. Each relay starts with the oldest part, as {@link
 * RelayRules} requires. So a second open relay repeats the parts of the first.
 */
final class RelayQueue {
  static final int MAX_RELAY_BYTES = 4 << 20;

  /** The destination may write an object for each message, and accepts all or none of them. */
  static final int MAX_RELAY_MESSAGE_COUNT = Limits.MAX_BATCH_COUNT;

  /** Limits the bytes that two open relays send twice. */
  private static final int MAX_OVERLAP_BYTES = 256 << 10;

  final Destination destination;
  boolean isAwaitingTurn;

  /** The last attempt has found a damaged part, which keeps the later ones waiting too. */
  boolean isBlockedByDamage;

  private final Queue<OutgoingPart> parts = new ArrayDeque<>(4);
  private int openRelayCount;
  private boolean isUrgent;

  record Destination(RootId root, long channel) {
    // See OpenPart.Address.
    @Override
    public int hashCode() {
      return root.hashCode() + (int) channel;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Destination destination
          && root.equals(destination.root)
          && channel == destination.channel;
    }
  }

  RelayQueue(Destination destination) {
    this.destination = destination;
  }

  /** Returns whether a part or a relay of this size takes nothing more. */
  static boolean isFull(int byteCount, int messageCount) {
    return byteCount >= MAX_RELAY_BYTES || messageCount >= MAX_RELAY_MESSAGE_COUNT;
  }

  void addPart(OutgoingPart part) {
    parts.add(part);
    isUrgent |= part.header.getIsMove();
  }

  /** Returns whether it has neither a part nor an open relay. */
  boolean isEmpty() {
    return parts.isEmpty() && openRelayCount == 0;
  }

  /** Returns whether there are parts, and no open relay. */
  boolean isReady() {
    return openRelayCount == 0 && !parts.isEmpty();
  }

  /** Returns whether a few moves wait behind an open relay of moves, which takes 1.5 writes. */
  boolean canOverlap() {
    if (openRelayCount != 1 || !isUrgent) {
      return false;
    }
    int byteCount = 0;
    for (OutgoingPart part : parts) {
      byteCount += part.byteCount;
      if (!part.header.getIsMove() || byteCount > MAX_OVERLAP_BYTES) {
        return false;
      }
    }
    return !parts.isEmpty();
  }

  /**
   * Returns whether the next relay needs no turn: the last one was full, or there is a move, which
   * is a batch already and which consumers may be waiting for.
   */
  boolean isUrgent() {
    return isUrgent;
  }

  boolean hasPart(Predicate<OutgoingPart> isMatch) {
    return parts.stream().anyMatch(isMatch);
  }

  /** Returns the parts to relay until the destination confirms them. There must be a part. */
  List<OutgoingPart> startRelay() {
    List<OutgoingPart> sentParts = new ArrayList<>();
    int byteCount = 0;
    int messageCount = 0;
    for (OutgoingPart part : parts) {
      if (isFull(byteCount, messageCount)) {
        break;
      }
      sentParts.add(part);
      byteCount += part.byteCount;
      messageCount += part.header.getMessageCount();
    }
    openRelayCount++;
    isUrgent = sentParts.size() < parts.size();
    return sentParts;
  }

  boolean isConfirmed(OutgoingPart part) {
    return parts.isEmpty() || part.number < parts.element().number;
  }

  /** Ends an open relay, and drops those of its parts that the other has not confirmed. */
  void confirmRelay(List<OutgoingPart> sentParts, Consumer<OutgoingPart> onConfirmed) {
    for (OutgoingPart part : sentParts) {
      if (!isConfirmed(part)) {
        onConfirmed.accept(parts.remove());
      }
    }
    openRelayCount--;
  }
}
