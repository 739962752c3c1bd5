package dev.wayline.simulation;

import static dev.wayline.simulation.LimitedQueues.newConcurrency;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.node.WaylineNode;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.Node.LoopResources;
import dev.wayline.core.port.PeerTransport;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.LimitUsage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A catalog of 0.5.0 stores a report's unknown fields, and then cannot load that row. */
final class LimitUpgradeTest {
  private static final int QUEUE_COUNT = 12;

  private final List<LimitUsage> forwardedReports = new ArrayList<>();

  @ParameterizedTest
  @EnumSource(Layout.class)
  void reportsHaveNoNewFieldBelowFeatureLevel5(Layout layout) {
    ScriptedCluster script =
        new ScriptedCluster(
            layout,
            cluster -> {
              cluster.useRelease05();
              cluster.setNodeFactory(
                  (config, resources) ->
                      new WaylineNode(
                          config, resources.stream().map(this::addReportRecorder).toList()));
            });
    LimitedQueues queues = new LimitedQueues(script.simulation);
    queues.putLimit(newConcurrency("slots", 100));
    for (int index = 0; index < QUEUE_COUNT; index++) {
      String queue = "queue" + index;
      queues.fillQueue(queue, 1, 1, "slots");
      queues.startWorkers(queue, 1, 1, () -> 120_000);
      script.measureMillisUntil(() -> queues.countMessages(queue) == 1);
      queues.configureQueue(queue, 1);
    }

    script.scheduler.runForMillis(5_000);

    assertThat(forwardedReports)
        .anyMatch(report -> report.getInFlightCount() == 1 && report.getQuotasCount() == 0)
        .allMatch(report -> report.getEarlierInFlightCount() == 0);
  }

  private LoopResources addReportRecorder(LoopResources resources) {
    PeerTransport transport =
        (address, request, callback) -> {
          Command command = request.getForward().getCommand();
          if (command.hasReportLimitUsage()) {
            forwardedReports.add(command.getReportLimitUsage());
          }
          return resources.peers().call(address, request, callback);
        };
    return new LoopResources(resources.loop(), resources.store(), transport);
  }
}
