package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.Lists;
import dev.wayline.api.v1.AttemptRecord;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.ListedMessage;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.core.port.Layout;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a listing says about the running and the earlier attempts of a message. */
@ParameterizedClass
@EnumSource(Layout.class)
final class AttemptRecordTest {
  private static final String GROUP = "night";

  private final ScriptedCluster script;
  private final GroupScript groups;

  AttemptRecordTest(Layout layout) {
    script = new ScriptedCluster(layout);
    groups = new GroupScript(script);
    groups.sendCall(groups.newGroup(GROUP));
  }

  @Test
  void runningAttemptHasItsWorkerAndTimeAfterARestore() {
    script.enqueueMessages(List.of("", ""));
    script.dequeueMessages(newDequeue(QUEUE).setMaxMessages(2).setOwner("host-a:1"));
    script.enqueueMessage("key");
    script.dequeueMessages(newDequeue(QUEUE).setOwner("host-b:2"));
    script.scheduler.runForMillis(5_000);
    List<AttemptRecord> running =
        Lists.transform(listMessages("in_flight"), ListedMessage::getRunningAttempt);

    groups.convertLayout();

    assertThat(running)
        .extracting(AttemptRecord::getOwner)
        .containsExactly("host-a:1", "host-a:1", "host-b:2");
    assertThat(running)
        .allSatisfy(attempt -> assertThat(attempt.getDurationMs()).isBetween(5_000L, 7_000L));
    assertThat(listMessages("in_flight"))
        .extracting(message -> message.getRunningAttempt().getStartTimeMs())
        .isEqualTo(Lists.transform(running, AttemptRecord::getStartTimeMs));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "key"})
  void deadLetterHasItsLastFiveAttempts(String key) {
    script.configureQueue(QueueSettings.newBuilder().setMaxAttempts(7));
    script.enqueueMessage(key);
    for (int attempt = 1; attempt < 7; attempt++) {
      List<Delivery> deliveries = script.dequeueMessages(newDequeue(QUEUE).setOwner("w" + attempt));
      script.scheduler.runForMillis(2_000);
      groups.nackMessages(QUEUE, deliveries, attempt + "é".repeat(1_000));
    }
    script.dequeueMessages(newDequeue(QUEUE).setOwner("killed").setVisibilityMs(3_000));
    groups.restartServers();
    script.scheduler.runForMillis(30_000);

    ListedMessage dead = listMessages("dead").getFirst();

    assertThat(dead.hasRunningAttempt()).isFalse();
    assertThat(dead.getAttemptsList())
        .extracting(AttemptRecord::getAttempt, AttemptRecord::getOwner)
        .containsExactly(
            tuple(3, "w3"), tuple(4, "w4"), tuple(5, "w5"), tuple(6, "w6"), tuple(7, "killed"));
    assertThat(dead.getAttempts(0).getError()).isEqualTo("3" + "é".repeat(127));
    assertThat(dead.getAttempts(0).getDurationMs()).isBetween(2_000L, 3_000L);
    assertThat(dead.getAttempts(4).getError()).contains("expired");
  }

  @Test
  void queueReportsRepeatedFailuresForTenMinutes() {
    script.enqueueMessage("key");
    groups.nackMessages(QUEUE, List.of(groups.dequeueTask()), "first");
    assertThat(script.getStatistics().hasRecentFailedAttempts()).isFalse();
    groups.nackMessages(QUEUE, List.of(groups.dequeueTask()), "second");
    script.createNack(groups.dequeueTask(), 3_600_000).awaitSuccess();

    groups.restartServers();

    assertThat(script.getStatistics().getRecentFailedAttempts()).isEqualTo(3);
    script.scheduler.runForMillis(601_000);
    assertThat(script.getStatistics().hasRecentFailedAttempts()).isFalse();
  }

  private List<ListedMessage> listMessages(String state) {
    return MessageOperator.listAllMessages(script.clients, QUEUE, state, 100);
  }
}
