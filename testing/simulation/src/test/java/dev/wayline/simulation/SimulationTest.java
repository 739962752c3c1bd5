package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.wayline.api.v1.Request;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class SimulationTest {
  private static final int SEED_COUNT = 400;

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
  }
}
