package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.QueueSettingsUpdate;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.UpdateQueueSettingsRequest;
import dev.wayline.core.port.Layout;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

final class QueueSettingsTest {
  @Test
  void orderAndLimitStayUntilTheyAreDisabled() {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
    script.configureQueue(QueueSettings.newBuilder().setOrderedByKey(true).setMaxInFlight(2));
    QueueSettings.Builder expected =
        QueueSettings.newBuilder().setPartitions(4).setOrderedByKey(true).setMaxInFlight(2);
    var configure =
        ConfigureQueueRequest.newBuilder()
            .setQueue(QUEUE)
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

  @ParameterizedTest
  @EnumSource
  void updateChangesOnlyItsSettingsAndARepeatGetsItsFirstResult(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    var expected =
        QueueSettings.newBuilder().setPartitions(2).setMaxMessagesPerItem(7).setMaxInFlight(4);
    script.configureQueue(expected.clone().setMaxAttempts(3));
    Request.Builder update =
        createUpdate("first", QueueSettingsUpdate.newBuilder().setMaxAttempts(0));
    Response first = script.sendUnrecorded(update);
    assertThat(first.getUpdateQueueSettings().getSettings()).isEqualTo(expected.build());

    script.sendUnrecorded(
        createUpdate(
            "second", QueueSettingsUpdate.newBuilder().setMaxAttempts(9).setPartitions(3)));

    assertThat(script.sendUnrecorded(update)).isEqualTo(first);
    assertThat(script.getStatistics().getSettings())
        .isEqualTo(expected.setMaxAttempts(9).setPartitions(3).build());
  }

  @Test
  void updateRefusesZeroPartitionsAndWaitsForFeatureLevel4() {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS, Cluster::useRelease04);
    assertThat(List.of(0, 1))
        .map(count -> createUpdate("", QueueSettingsUpdate.newBuilder().setPartitions(count)))
        .map(update -> script.sendUnrecorded(update).getFailure().getCode())
        .containsExactly(FailureCode.INVALID_ARGUMENT, FailureCode.UNAVAILABLE);
  }

  @ParameterizedTest
  @CsvSource({
    "OBJECTS, ready",
    "PACKED, ready",
    "OBJECTS, delayed",
    "PACKED, in_flight",
    "OBJECTS, dead"
  })
  void orderIsRefusedUntilTheQueueIsEmpty(Layout layout, String state) {
    ScriptedCluster script = new ScriptedCluster(layout);
    QueueSettings.Builder settings = QueueSettings.newBuilder().setPartitions(4).setMaxAttempts(1);
    script.configureQueue(settings);
    var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE).setPartition(3);
    enqueue.addMessages(
        script.createMessage("").toBuilder().setDelayMs(state.equals("delayed") ? 600_000 : 0));
    script.clients.createCall(enqueue).awaitSuccess();
    if (state.equals("in_flight")) {
      script.dequeueMessages(newDequeue(QUEUE));
    } else if (state.equals("dead")) {
      script.createNack(script.dequeueMessages(newDequeue(QUEUE)).getFirst(), 0).awaitSuccess();
    }
    Request.Builder configure = Request.newBuilder();
    configure.getConfigureQueueBuilder().setQueue(QUEUE).getSettingsBuilder().setOrderedByKey(true);

    for (Request.Builder request : List.of(configure, createOrderUpdate("refused"))) {
      assertThat(script.sendUnrecorded(request).getFailure().getMessage())
          .contains("ordered_by_key", "has messages");
    }
    assertThat(script.getStatistics().getSettings()).isEqualTo(settings.build());

    script.clients.createCall(PurgeQueueRequest.newBuilder().setQueue(QUEUE)).awaitSuccess();
    assertThat(script.sendUnrecorded(createOrderUpdate("refused")).getFailure().getCode())
        .isEqualTo(FailureCode.INVALID_ARGUMENT);
    assertThat(script.sendUnrecorded(createOrderUpdate("new")).hasFailure()).isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void messagesRefuseNeitherAnOrderThatIsOnNorARetry(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    Response first = script.sendUnrecorded(createOrderUpdate("first"));
    script.enqueueMessage("key");
    assertThat(script.sendUnrecorded(createOrderUpdate("second"))).isEqualTo(first);

    script.configureQueue(QueueSettings.newBuilder().setOrderedByKey(false));

    assertThat(script.sendUnrecorded(createOrderUpdate("first"))).isEqualTo(first);
    assertThat(first.getUpdateQueueSettings().getSettings().getOrderedByKey()).isTrue();
    assertThat(script.getStatistics().getSettings().getOrderedByKey()).isFalse();
  }

  private static Request.Builder createOrderUpdate(String requestId) {
    return createUpdate(requestId, QueueSettingsUpdate.newBuilder().setOrderedByKey(true));
  }

  private static Request.Builder createUpdate(
      String requestId, QueueSettingsUpdate.Builder settings) {
    return Request.newBuilder()
        .setUpdateQueueSettings(
            UpdateQueueSettingsRequest.newBuilder()
                .setQueue(QUEUE)
                .setSettings(settings)
                .setRequestId(requestId));
  }

  @Test
  void retryReturnsTheFirstSettingsAfterAnotherChange() {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
    QueueSettings settings = QueueSettings.newBuilder().setPartitions(2).setMaxAttempts(3).build();
    ClientCall call =
        script.clients.createCall(
            ConfigureQueueRequest.newBuilder().setQueue(QUEUE).setSettings(settings));
    assertThat(call.awaitSuccess().getConfigureQueue().getSettings()).isEqualTo(settings);

    script.configureQueue(
        QueueSettings.newBuilder().setPartitions(1).setOrderedByKey(true).setMaxInFlight(2));

    assertThat(call.awaitSuccess().getConfigureQueue().getSettings()).isEqualTo(settings);
  }
}
