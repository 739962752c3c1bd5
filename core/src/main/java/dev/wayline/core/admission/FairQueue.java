package dev.wayline.core.admission;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Function;

/**
 * Deficit round robin over flows that are each first in, first out. A flow that needs less than an
 * equal share waits for one turn of each other flow, however long those are.
 */
final class FairQueue<T> {
  private static final int TURN_COST = 32;

  private final Function<T, AdmissionClass> getAdmissionClass;

  /** In the order of their turns. None is empty. */
  private final SequencedMap<Object, Flow<T>> flows = new LinkedHashMap<>();

  private int elementCount;

  private static final class Flow<T> {
    final SequencedSet<T> elements = new LinkedHashSet<>();
    int remainingCost = TURN_COST;
  }

  FairQueue(Function<T, AdmissionClass> getAdmissionClass) {
    this.getAdmissionClass = getAdmissionClass;
  }

  int getElementCount() {
    return elementCount;
  }

  boolean isEmpty() {
    return elementCount == 0;
  }

  void addLast(T element) {
    getFlow(getAdmissionClass.apply(element)).elements.add(element);
    elementCount++;
  }

  /** The queue must not be empty. */
  T removeNext() {
    Map.Entry<Object, Flow<T>> first = requireNonNull(flows.firstEntry());
    while (first.getValue().remainingCost <= 0) {
      first.getValue().remainingCost += TURN_COST;
      flows.putLast(first.getKey(), first.getValue());
      first = requireNonNull(flows.firstEntry());
    }
    T element = first.getValue().elements.getFirst();
    first.getValue().remainingCost -= getAdmissionClass.apply(element).cost();
    removeElement(element);
    return element;
  }

  /** Reverts the {@link #removeNext} that returned {@code element}. */
  void restoreNext(T element) {
    AdmissionClass admissionClass = getAdmissionClass.apply(element);
    Flow<T> flow = getFlow(admissionClass);
    flow.elements.addFirst(element);
    flow.remainingCost = Math.min(TURN_COST, flow.remainingCost + admissionClass.cost());
    flows.putFirst(admissionClass.flow(), flow);
    elementCount++;
  }

  /** Does nothing if {@code element} is not queued. */
  void removeElement(T element) {
    Object flowKey = getAdmissionClass.apply(element).flow();
    Flow<T> flow = flows.get(flowKey);
    if (flow != null && flow.elements.remove(element)) {
      elementCount--;
      if (flow.elements.isEmpty()) {
        flows.remove(flowKey);
      }
    }
  }

  private Flow<T> getFlow(AdmissionClass admissionClass) {
    return flows.computeIfAbsent(admissionClass.flow(), _ -> new Flow<>());
  }
}
