package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.port.Node;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The servers' weights under the job cycle, in the model of CPU time. */
final class WeightModelTest {
  private static final String FIRST_ADDRESS = "s0:1";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "packed --slowdown 5 --rate 1200",
        "objects --slowdown 3 --rate 1000 --partition-work 600"
      })
  void onlyTheSlowerMachineLosesWeightAndItSettles(String arguments) {
    JobCycleModel model = startModel("--servers 4 --first-server-slowdown 2 --layout " + arguments);
    List<Integer> firstWeights = new ArrayList<>();
    for (int second = 0; second < 30; second += 2) {
      model.measureFigures(2);
      List<Integer> weights = model.listWeights();
      assertThat(weights.subList(1, 4)).containsOnly(8);
      firstWeights.add(weights.getFirst());
    }

    assertThat(firstWeights.getLast()).isBetween(2, 6);
    assertThat(firstWeights).isSortedAccordingTo(Comparator.reverseOrder());
    assertThat(model.measureFigures(4).get("wait_p99")).isLessThan(700);
  }

  @Test
  void generalOverloadChangesNoWeight() {
    JobCycleModel model =
        startModel("--servers 3 --rate 100 --slowdown 30 --rate-factor 2 --layout packed");
    for (int second = 0; second < 40; second += 2) {
      model.measureFigures(2);
      assertThat(model.listWeights()).containsExactly(8, 8, 8);
    }

    assertThat(model.measureFigures(5).get("busiest_loop")).isGreaterThan(0.99);
  }

  @Test
  void serversThatPauseInTurnKeepTheirRoots() {
    JobCycleModel model =
        startModel("--servers 4 --rate 100 --layout packed --pause-interval 3000");
    model.measureFigures(40);
    long conflictCount = model.simulation.cluster.sumCounter(Counter.CAS_CONFLICTS);

    for (int interval = 0; interval < 8; interval++) {
      assertThat(model.measureFigures(2).get("lost_leases")).isZero();
      assertThat(model.listWeights()).containsOnly(8);
    }

    assertThat(model.simulation.cluster.sumCounter(Counter.CAS_CONFLICTS)).isEqualTo(conflictCount);
  }

  @Test
  void serverThatRestartsInABusyClusterIsReadyOnlyAtItsFullWeight() {
    JobCycleModel model = startModel("--servers 3 --rate 400 --layout packed");
    model.measureFigures(5);
    model.simulation.cluster.getProcess(FIRST_ADDRESS).kill();
    model.simulation.cluster.startServer(FIRST_ADDRESS);
    Node node = model.simulation.cluster.getProcess(FIRST_ADDRESS).getNode();

    assertThat(model.simulation.scheduler.runUntil(node::isReady, 20_000)).isTrue();

    assertThat(model.listWeights()).containsExactly(8, 8, 8);
  }

  private static JobCycleModel startModel(String arguments) {
    return new JobCycleModel(
        ModelOptions.parseArguments(("--cores 1 --shards 32 " + arguments).split(" ")));
  }
}
