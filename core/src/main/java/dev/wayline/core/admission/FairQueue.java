package dev.wayline.core.admission;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.ToIntFunction;

/**
 * Deficit round robin over flows that are each first in, first out. A longer flow has a longer
 * turn: with equal turns, many idle consumers' polls would starve the one queue that carries the
 * load. A short flow still waits for only one bounded turn of each other flow.
 */
final class FairQueue<T> {
  private static final int MIN_TURN_COST = 32;
  private static final int MAX_TURN_COST = 2048;

  private final ToIntFunction<T> getCost;
  private final SequencedMap<Object, Flow<T>> flows = new LinkedHashMap<>();

  private int elementCount;

  private static final class Flow<T> {
    final Queue<T> elements = new ArrayDeque<>();
    int remainingCost = MIN_TURN_COST;
  }

  FairQueue(ToIntFunction<T> getCost) {
    this.getCost = getCost;
  }

  static int getTurnCost(int elementCount) {
    return Math.clamp(elementCount / 2, MIN_TURN_COST, MAX_TURN_COST);
  }

  int getElementCount() {
    return elementCount;
  }

  boolean isEmpty() {
    return flows.isEmpty();
  }

  void addElement(Object flowKey, T element) {
    flows.computeIfAbsent(flowKey, _ -> new Flow<>()).elements.add(element);
    elementCount++;
  }

  /** The queue must not be empty. */
  T removeNext() {
    Map.Entry<Object, Flow<T>> first = requireNonNull(flows.firstEntry());
    while (first.getValue().remainingCost <= 0) {
      first.getValue().remainingCost += getTurnCost(first.getValue().elements.size());
      flows.putLast(first.getKey(), first.getValue());
      first = requireNonNull(flows.firstEntry());
    }
    Flow<T> flow = first.getValue();
    T element = flow.elements.remove();
    elementCount--;
    flow.remainingCost -= getCost.applyAsInt(element);
    if (flow.elements.isEmpty()) {
      flows.remove(first.getKey());
    }
    return element;
  }
}
