package dev.wayline.core.queue.relay;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/**
 * The parts of one {@link Outbox} that hold moved messages, and those who wait for their arrival.
 */
final class PendingMoves {
  private final Map<Long, QueueMoves> movesByQueue = new HashMap<>();
  private long byteCount;

  private record Waiter(long lastNumber, BooleanSupplier isLive, Runnable action) {}

  private static final class QueueMoves {
    final NavigableSet<Long> numbers = new TreeSet<>();
    final Queue<Waiter> waiters = new ArrayDeque<>();
    long messageCount;
  }

  long getByteCount() {
    return byteCount;
  }

  long countMessages(long queue) {
    QueueMoves moves = movesByQueue.get(queue);
    return moves == null ? 0 : moves.messageCount;
  }

  void addPart(OutgoingPart part) {
    QueueMoves moves =
        movesByQueue.computeIfAbsent(part.header.getSourceQueue(), _ -> new QueueMoves());
    moves.numbers.add(part.number);
    moves.messageCount += part.header.getMessageCount();
    byteCount += part.byteCount;
  }

  /** Returns the actions that waited for no later part than this one. */
  List<Runnable> removePart(OutgoingPart part) {
    long queue = part.header.getSourceQueue();
    QueueMoves moves = requireNonNull(movesByQueue.get(queue));
    moves.numbers.remove(part.number);
    moves.messageCount -= part.header.getMessageCount();
    byteCount -= part.byteCount;
    if (moves.numbers.isEmpty()) {
      movesByQueue.remove(queue);
    }

    moves.waiters.removeIf(waiter -> !waiter.isLive.getAsBoolean());
    List<Runnable> actions = new ArrayList<>(0);
    while (!moves.waiters.isEmpty()
        && moves.numbers.floor(moves.waiters.element().lastNumber) == null) {
      actions.add(moves.waiters.remove().action);
    }
    return actions;
  }

  /** Returns false if the queue has no part to wait for. A waiter that is not live is dropped. */
  boolean tryAddWaiter(long queue, BooleanSupplier isLive, Runnable action) {
    QueueMoves moves = movesByQueue.get(queue);
    if (moves != null) {
      moves.waiters.removeIf(waiter -> !waiter.isLive.getAsBoolean());
      moves.waiters.add(new Waiter(moves.numbers.last(), isLive, action));
    }
    return moves != null;
  }
}
