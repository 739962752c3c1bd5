package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.core.port.Layout;
import org.junit.jupiter.api.Test;

final class QueueSettingsTest {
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

    script.configureQueue(QueueSettings.newBuilder().setPartitions(1));

    assertThat(call.awaitSuccess().getConfigureQueue().getSettings()).isEqualTo(settings);
  }
}
