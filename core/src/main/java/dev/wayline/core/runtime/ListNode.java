package dev.wayline.core.runtime;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node of a circular list, which its value owns, so that a removal needs no lookup. */
final class ListNode<T> {
  /** Null in the head of a list. */
  private final @Nullable T value;

  private ListNode<T> previous = this;
  private ListNode<T> next = this;

  ListNode(@Nullable T value) {
    this.value = value;
  }

  /** Moves this node from any list to the end of the one that has {@code head}. */
  void appendTo(ListNode<T> head) {
    unlink();
    previous = head.previous;
    next = head;
    previous.next = this;
    head.previous = this;
  }

  void unlink() {
    previous.next = next;
    next.previous = previous;
    previous = this;
    next = this;
  }

  boolean isLinked() {
    return !next.equals(this);
  }

  /** Returns the values of the list of which this is the head. */
  List<T> copyValues() {
    List<T> values = new ArrayList<>();
    for (ListNode<T> node = next; node.value != null; node = node.next) {
      values.add(node.value);
    }
    return values;
  }
}
