package dev.wayline.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.bench.RateSearch.Kind;
import dev.wayline.bench.RateSearch.Step;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RateSearchTest {
  @ParameterizedTest
  @ValueSource(doubles = {0.1, 0.99, 1, 1.57, 3.7})
  void endsJustBelowTheCapacity(double capacity) {
    assertThat(runSearch((step, _) -> step.factor() <= capacity))
        .isBetween(capacity / RateSearch.RESOLUTION, capacity);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void recoversFromOneFailureFarBelowTheCapacity(int failedIndex) {
    assertThat(runSearch((step, index) -> index != failedIndex && step.factor() <= 3))
        .isBetween(3 / RateSearch.RESOLUTION, 3.0);
  }

  @Test
  void recoversFromOneFailureAtTheExpectedFactor() {
    assertThat(runSearch(new RateSearch(2), (step, index) -> index != 1 && step.factor() <= 3))
        .isBetween(3 / RateSearch.RESOLUTION, 3.0);
  }

  @Test
  void lowersARateThatOnlyProbesSustain() {
    assertThat(runSearch((step, _) -> step.factor() <= (step.kind() == Kind.FULL ? 2.5 : 3)))
        .isBetween(2.2, 2.5);
  }

  @Test
  void endsWhenEveryTrialFails() {
    assertThat(runSearch((_, _) -> false)).isLessThan(0.02);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.2, 1, 2.9, 3.1, 50})
  void findsTheCapacityFromAnyExpectedFactor(double expectedFactor) {
    assertThat(runSearch(new RateSearch(expectedFactor), (step, _) -> step.factor() <= 3))
        .isBetween(3 / RateSearch.RESOLUTION, 3.0);
  }

  private static double runSearch(BiPredicate<Step, Integer> passes) {
    return runSearch(new RateSearch(0), passes);
  }

  /** Returns the factor of the last step, which must be a full trial. */
  private static double runSearch(RateSearch search, BiPredicate<Step, Integer> passes) {
    Step step = search.getFirstStep();
    for (int index = 0; index < 30; index++) {
      Step next = search.chooseNextStep(step, passes.test(step, index));
      if (next == null) {
        assertThat(step.kind()).isEqualTo(Kind.FULL);
        return step.factor();
      }
      step = next;
    }
    throw new AssertionError("The search has not ended after 30 steps");
  }
}
