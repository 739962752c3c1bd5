package dev.wayline.core.queue.delivery;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.wayline.core.proto.MessagePriority;
import dev.wayline.core.queue.storage.PriorityRules;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A first-in, first-out queue for each priority. The links are in the elements. */
final class PriorityQueues<N extends PriorityQueues.Node<N>> {
  /** By the priority's number. Each queue is a ring, so the last element precedes the first. */
  private final List<@Nullable N> firstNodes =
      new ArrayList<>(Collections.<@Nullable N>nCopies(PriorityRules.HIGHEST_FIRST.size(), null));

  private final int[] counts = new int[firstNodes.size()];
  private final Set<MessagePriority> priorities = EnumSet.noneOf(MessagePriority.class);
  private int size;

  /** An element, which is in at most one queue of one instance. */
  abstract static class Node<N> {
    @Nullable N previous;
    @Nullable N next;

    /** Null outside a queue. */
    @Nullable MessagePriority queuedPriority;
  }

  /** Keeps the position of a {@code node} that is already in the queue of {@code priority}. */
  void put(MessagePriority priority, N node) {
    if (node.queuedPriority == priority) {
      return;
    }
    remove(node);
    N first = peekFirst(priority);
    if (first == null) {
      first = node;
      firstNodes.set(priority.getNumber(), node);
      priorities.add(priority);
    }
    N last = requireNonNullElse(first.previous, node);
    node.previous = last;
    node.next = first;
    last.next = node;
    first.previous = node;
    node.queuedPriority = priority;
    counts[priority.getNumber()]++;
    size++;
  }

  void remove(N node) {
    MessagePriority priority = node.queuedPriority;
    if (priority == null) {
      return;
    }
    requireNonNull(node.previous).next = node.next;
    requireNonNull(node.next).previous = node.previous;
    if (--counts[priority.getNumber()] == 0) {
      firstNodes.set(priority.getNumber(), null);
      priorities.remove(priority);
    } else if (node.equals(peekFirst(priority))) {
      firstNodes.set(priority.getNumber(), node.next);
    }
    node.previous = null;
    node.next = null;
    node.queuedPriority = null;
    size--;
  }

  @Nullable N peekFirst(MessagePriority priority) {
    return firstNodes.get(priority.getNumber());
  }

  /** Returns a view of the priorities that have any element. */
  Set<MessagePriority> getPriorities() {
    return priorities;
  }

  List<N> listNodes() {
    List<N> nodes = new ArrayList<>(size);
    for (MessagePriority priority : priorities) {
      N node = peekFirst(priority);
      for (int count = countNodes(priority); count > 0; count--) {
        nodes.add(requireNonNull(node));
        node = node.next;
      }
    }
    return nodes;
  }

  int countNodes(MessagePriority priority) {
    return counts[priority.getNumber()];
  }

  int size() {
    return size;
  }
}
