package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.WriteRule;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway repeats a partition's writes, so its owner loads again what it has written itself. */
@ParameterizedClass
@EnumSource(Layout.class)
final class RepeatedClaimWriteTest {
  private static final Pattern PARTITION_ROOTS = Pattern.compile("/(queue|shard)/");

  private final ScriptedCluster script;

  RepeatedClaimWriteTest(Layout layout) {
    script = new ScriptedCluster(layout, 1, _ -> {});
    script.configureQueue(QueueSettings.newBuilder().setMaxAttempts(1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "key"})
  void deliveryThatNoReplyContainedUsesNoAttempt(String key) {
    List<FailureCode> codes = new ArrayList<>();
    for (int repeatCount : List.of(1, 2, 3, 10)) {
      script.enqueueMessage(key);
      script.scheduler.runForMillis(5_000);
      long conflictCount = script.cluster.sumCounter(Counter.CAS_CONFLICTS);
      repeatWrites(repeatCount);
      long readEndMillis = script.scheduler.getMillis() + 2_500;
      script.cluster.setStoreRequestFilter(
          (_, request) ->
              request.isWrite()
                  || script.scheduler.getMillis() >= readEndMillis
                  || request.names().stream().noneMatch(PARTITION_ROOTS.asPredicate()));

      Response response =
          script.sendUnrecorded(
              Request.newBuilder().setDequeue(newDequeue(QUEUE).setVisibilityMs(1_000)));
      script.scheduler.runForMillis(30_000);

      assertThat(script.cluster.sumCounter(Counter.CAS_CONFLICTS)).isGreaterThan(conflictCount);
      codes.add(response.getFailure().getCode());
      long receivedCount = codes.stream().filter(code -> code.getNumber() == 0).count();
      assertThat(script.getStatistics().getDeadCount()).isEqualTo(receivedCount);
    }
    // In `packed`, a task's lease outlasts these faults, so its reply is always sent.
    if (key.isEmpty() || script.cluster.getFormat().getShardCount() == 0) {
      assertThat(codes).contains(FailureCode.OUTCOME_UNKNOWN);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "key"})
  void deliveryThatWasSentUsesItsAttempt(String key) {
    script.enqueueMessage(key);
    assertThat(script.dequeueMessages(newDequeue(QUEUE).setVisibilityMs(5_000))).hasSize(1);
    repeatWrites(3);

    script.enqueueMessage("");
    script.scheduler.runForMillis(30_000);

    assertThat(script.cluster.sumCounter(Counter.CAS_CONFLICTS)).isPositive();
    assertThat(script.getStatistics().getDeadCount()).isEqualTo(1);
  }

  private void repeatWrites(int count) {
    script
        .cluster
        .getStore()
        .addWriteRule(
            WriteRule.of(WriteRule.Action.REPEAT_REQUEST, PARTITION_ROOTS.pattern())
                .withMaxCount(count));
  }
}
