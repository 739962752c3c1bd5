package dev.wayline.core.admission;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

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

  static final class Flow<T> {
    /** The cost of the elements that were not added, since the flow was last empty. */
    long refusedCost;

    /** The number of those elements. */
    long refusedCount;

    private final SequencedSet<T> elements = new LinkedHashSet<>();
    private int remainingCost = TURN_COST;
    private long totalCost;
    private long addedCost;

    T getFirst() {
      return elements.getFirst();
    }

    long getAddedCost() {
      return addedCost;
    }

    long getTotalCost() {
      return totalCost;
    }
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

  @Nullable Flow<T> findFlow(Object flowKey) {
    return flows.get(flowKey);
  }

  void addLast(T element) {
    Flow<T> flow = countElement(element);
    flow.elements.add(element);
    flow.addedCost += getAdmissionClass.apply(element).cost();
  }

  /**
   * The queue must not be empty. An element saves up its cost before it leaves, because a flow that
   * is then empty would never repay it.
   */
  T removeNext() {
    while (true) {
      Map.Entry<Object, Flow<T>> first = requireNonNull(flows.firstEntry());
      Flow<T> flow = first.getValue();
      T element = flow.elements.getFirst();
      int cost = getAdmissionClass.apply(element).cost();
      if (cost <= flow.remainingCost) {
        flow.remainingCost -= cost;
        removeElement(element);
        return element;
      }
      flow.remainingCost += TURN_COST;
      flows.putLast(first.getKey(), flow);
    }
  }

  /** Reverts the {@link #removeNext} that returned {@code element}. */
  void restoreNext(T element) {
    AdmissionClass admissionClass = getAdmissionClass.apply(element);
    Flow<T> flow = countElement(element);
    flow.remainingCost = admissionClass.cost() + (flow.elements.isEmpty() ? 0 : flow.remainingCost);
    flow.elements.addFirst(element);
    flows.putFirst(admissionClass.flow(), flow);
  }

  /** Does nothing if {@code element} is not queued. */
  void removeElement(T element) {
    Object flowKey = getAdmissionClass.apply(element).flow();
    Flow<T> flow = flows.get(flowKey);
    if (flow != null && flow.elements.remove(element)) {
      elementCount--;
      flow.totalCost -= getAdmissionClass.apply(element).cost();
      if (flow.elements.isEmpty()) {
        flows.remove(flowKey);
      }
    }
  }

  /** Returns the flow to which the caller must add {@code element}. */
  private Flow<T> countElement(T element) {
    AdmissionClass admissionClass = getAdmissionClass.apply(element);
    Flow<T> flow = flows.computeIfAbsent(admissionClass.flow(), _ -> new Flow<>());
    flow.totalCost += admissionClass.cost();
    elementCount++;
    return flow;
  }
}
