package dev.wayline.core.queue.relay;

import com.google.common.collect.Iterables;
import dev.wayline.api.Limits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.LongPredicate;

/**
 * The committed outgoing rows for one destination, and when to send which. It performs no effect.
 * At most one relay is open, and each starts with the oldest row, as {@link RelayRules} requires.
 */
final class RelayQueue {
  static final int MAX_RELAY_BYTES = 4 << 20;

  /** The destination may write an object for each message, and accepts all or none of them. */
  static final int MAX_RELAY_MESSAGE_COUNT = Limits.MAX_BATCH_COUNT;

  /** The usual time between two relays of follow-ups, which lets a busy source combine them. */
  static final long INTERVAL_MILLIS = 300;

  private final Queue<PendingRow> rows = new ArrayDeque<>();
  private int sentCount;
  private long nextRelayMillis;

  /** Consumers may be waiting for a move, and it is a batch already, so it has no interval. */
  record PendingRow(long number, int byteCount, int messageCount, boolean isMove) {}

  /** What the {@link Outbox} does next. */
  sealed interface Effect {}

  /** Relay these rows until the destination confirms them, and then call {@link #confirmRelay}. */
  record Send(List<Long> numbers) implements Effect {}

  /** Poll again after the delay, or when a row is added. */
  record Pause(long delayMillis) implements Effect {}

  /** A relay is open. */
  record AwaitReply() implements Effect {}

  /** Nothing remains, so this queue can be dropped. */
  record Finish() implements Effect {}

  /**
   * Returns an interval that ends at a multiple of {@link #INTERVAL_MILLIS} on {@code
   * phaseMillis}'s clock. Sources that share that clock relay together, so their destination writes
   * one item.
   */
  static long computeAlignedIntervalMillis(long phaseMillis) {
    long halfMillis = INTERVAL_MILLIS / 2;
    return INTERVAL_MILLIS + halfMillis - Math.floorMod(phaseMillis + halfMillis, INTERVAL_MILLIS);
  }

  /** Returns whether a row or a relay of this size takes nothing more. */
  static boolean isFull(int byteCount, int messageCount) {
    return byteCount >= MAX_RELAY_BYTES || messageCount >= MAX_RELAY_MESSAGE_COUNT;
  }

  void addRow(PendingRow row) {
    rows.add(row);
  }

  boolean hasRow(LongPredicate matchesNumber) {
    return Iterables.any(rows, row -> matchesNumber.test(row.number));
  }

  /** {@code intervalMillis} is the least time from a relay that starts now to the next one. */
  Effect pollEffect(long nowMillis, long intervalMillis) {
    if (sentCount > 0) {
      return new AwaitReply();
    }
    if (nowMillis < nextRelayMillis && !Iterables.any(rows, PendingRow::isMove)) {
      return new Pause(nextRelayMillis - nowMillis);
    }

    List<Long> numbers = new ArrayList<>();
    int byteCount = 0;
    int messageCount = 0;
    for (PendingRow row : rows) {
      if (isFull(byteCount, messageCount)) {
        break;
      }
      numbers.add(row.number);
      byteCount += row.byteCount;
      messageCount += row.messageCount;
    }
    sentCount = numbers.size();
    nextRelayMillis = sentCount < rows.size() ? nowMillis : nowMillis + intervalMillis;
    return numbers.isEmpty() ? new Finish() : new Send(numbers);
  }

  /** Drops the rows of the open relay. */
  void confirmRelay() {
    for (; sentCount > 0; sentCount--) {
      rows.remove();
    }
  }
}
