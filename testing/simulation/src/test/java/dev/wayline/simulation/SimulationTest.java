package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.wayline.api.v1.Request;
import dev.wayline.core.metrics.Counters.Counter;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class SimulationTest {
  private static final int SEED_COUNT = 400;
  private static final List<Counter> MECHANISM_COUNTERS =
      List.of(
          Counter.SEGMENT_READS,
          Counter.MERGES,
          Counter.LOG_ENTRIES,
          Counter.LOG_FENCES,
          Counter.EVACUATIONS,
          Counter.MEMORY_REFUSALS,
          Counter.QUEUE_GROWTHS,
          Counter.QUEUE_SHRINKS,
          Counter.PARTITION_CLOSES,
          Counter.PARTITION_REOPENS,
          Counter.ENQUEUE_REDIRECTS,
          Counter.DEQUEUE_REDIRECTS,
          Counter.MOVED_MESSAGES,
          Counter.SPREAD_RUNS,
          Counter.FINISHED_KEY_MOVES,
          Counter.SAME_ROOT_TASKS);

  @Test
  void acceptsRollbackMarkOnMissingRoot() {
    assertThat(Simulation.runSeed(905_950, null).failure()).isNull();
  }

  @Test
  void keepsEveryPromiseUnderRandomFaults() {
    List<Simulation.Result> results =
        LongStream.rangeClosed(1, SEED_COUNT)
            .parallel()
            .mapToObj(seed -> Simulation.runSeed(seed, null))
            .toList();

    assertThat(results)
        .filteredOn(result -> result.failure() != null)
        .map(Simulation.Result::describeFailure)
        .isEmpty();
    Multiset<String> counters = HashMultiset.create();
    results.forEach(result -> counters.addAll(result.counters()));
    for (var operation :
        EnumSet.complementOf(EnumSet.of(Request.OperationCase.OPERATION_NOT_SET))) {
      assertThat(counters.count(operation + " OK")).as(operation.name()).isGreaterThan(50);
    }
    assertThat(counters.elementSet())
        .contains(
            "PUT_STATE FENCED",
            "PUT_STATE SUPERSEDED",
            "PUT_STATE VERSION_MISMATCH",
            "COMPLETE FENCED",
            "COMPLETE OUTCOME_UNKNOWN",
            "PUT_STATE INVALID_ARGUMENT",
            "request time OUTCOME_UNKNOWN",
            "request time UNAVAILABLE",
            "object deleted");
    for (FaultInjector.Fault fault : FaultInjector.Fault.values()) {
      assertThat(results)
          .as("the servers' counters under %s", fault)
          .filteredOn(result -> result.counters().contains("fault " + fault))
          .flatMap(result -> result.counters().elementSet())
          .containsAll(Lists.transform(MECHANISM_COUNTERS, counter -> "server " + counter));
    }
  }
}
