package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.core.port.Layout;
import org.junit.jupiter.api.Test;

final class QueueSettingsTest {
  @Test
  void orderAndLimitStayUntilTheyAreDisabled() {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
    script.configureQueue(QueueSettings.newBuilder().setOrderedByKey(true).setMaxInFlight(2));
    QueueSettings.Builder expected =
        QueueSettings.newBuilder().setPartitions(4).setOrderedByKey(true).setMaxInFlight(2);
    var configure =
        ConfigureQueueRequest.newBuilder()
            .setQueue(ScriptedCluster.QUEUE)
            .setSettings(QueueSettings.newBuilder().setPartitions(4));

    assertThat(
            script.clients.createCall(configure).awaitSuccess().getConfigureQueue().getSettings())
        .isEqualTo(expected.build());
    assertThat(script.getStatistics().getSettings()).isEqualTo(expected.build());
    assertThat(script.getStatistics().getPartitionCount()).isEqualTo(1);

    script.configureQueue(QueueSettings.newBuilder().setOrderedByKey(false));
    assertThat(script.getStatistics().getSettings())
        .isEqualTo(expected.clearOrderedByKey().build());
    script.configureQueue(QueueSettings.newBuilder().setMaxInFlight(0));
    assertThat(script.getStatistics().getSettings()).isEqualTo(expected.clearMaxInFlight().build());
  }

  @Test
  void retryReturnsTheFirstSettingsAfterAnotherChange() {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
    QueueSettings settings = QueueSettings.newBuilder().setPartitions(2).setMaxAttempts(3).build();
    ClientCall call =
        script.clients.createCall(
            ConfigureQueueRequest.newBuilder()
                .setQueue(ScriptedCluster.QUEUE)
                .setSettings(settings));
    assertThat(call.awaitSuccess().getConfigureQueue().getSettings()).isEqualTo(settings);

    script.configureQueue(
        QueueSettings.newBuilder().setPartitions(1).setOrderedByKey(true).setMaxInFlight(2));

    assertThat(call.awaitSuccess().getConfigureQueue().getSettings()).isEqualTo(settings);
  }
}
