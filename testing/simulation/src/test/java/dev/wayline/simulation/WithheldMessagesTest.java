package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.core.port.Layout;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** An empty dequeue says whether messages wait behind a key or a limit, in any partition. */
@ParameterizedClass
@CsvSource({"OBJECTS, 1", "OBJECTS, 4", "PACKED, 1", "PACKED, 4"})
final class WithheldMessagesTest {
  private static final DequeueResponse WITHHELD =
      DequeueResponse.newBuilder().setHasWithheldMessages(true).build();

  private final ScriptedCluster script;

  WithheldMessagesTest(Layout layout, int partitionCount) {
    script = new ScriptedCluster(layout);
    script.configureQueue(QueueSettings.newBuilder().setPartitions(partitionCount));
  }

  @Test
  void messagesInFlightAndDelayedOnesAreNotWithheld() {
    script.configureQueue(QueueSettings.newBuilder().setMaxInFlight(1));
    NewMessage delayed = script.createMessage("other").toBuilder().setDelayMs(600_000).build();
    script.createEnqueue(QUEUE, List.of(script.createMessage("key"), delayed)).awaitSuccess();
    assertThat(script.dequeueMessages(newDequeue(QUEUE))).hasSize(1);

    assertThat(awaitResult(createPoll())).isEqualTo(DequeueResponse.getDefaultInstance());
  }

  @Test
  void taskOfAHeldKeyIsWithheldAlsoInARetryAfterItsEnd() {
    script.acquireKeys(List.of("key"));
    script.enqueueMessage("key");
    ClientCall poll = createPoll().withIdKind(ClientCall.IdKind.CHOSEN);
    assertThat(awaitResult(poll)).isEqualTo(WITHHELD);

    script.createRelease("key", 1).awaitSuccess();
    script.createAck(QUEUE, script.dequeueMessages(newDequeue(QUEUE))).awaitSuccess();
    script.scheduler.runForMillis(1_000);

    assertThat(awaitResult(poll)).isEqualTo(WITHHELD);
    assertThat(createPoll().awaitSuccess().getDequeue().getHasWithheldMessages()).isFalse();
  }

  @Test
  void messageAboveTheLimitIsWithheld() {
    script.enqueueMessages(List.of("", ""));
    script.configureQueue(QueueSettings.newBuilder().setMaxInFlight(1));
    assertThat(script.dequeueMessages(newDequeue(QUEUE))).hasSize(1);

    assertThat(awaitResult(createPoll())).isEqualTo(WITHHELD);
  }

  @Test
  void successorOfADelayedTaskIsWithheld() {
    script.configureQueue(QueueSettings.newBuilder().setOrderedByKey(true));
    NewMessage delayed = script.createMessage("key").toBuilder().setDelayMs(600_000).build();
    script.createEnqueue(QUEUE, List.of(delayed, script.createMessage("key"))).awaitSuccess();

    assertThat(awaitResult(createPoll())).isEqualTo(WITHHELD);
  }

  @Test
  void taskWhoseKeyCannotBeCheckedIsWithheld() {
    assumeThat(script.cluster.getScenario().layout()).isEqualTo(Layout.OBJECTS);
    script.acquireKeys(List.of("key"));
    script.enqueueMessage("key");
    assertThat(awaitResult(createPoll())).isEqualTo(WITHHELD);
    script.cluster.setStoreRequestFilter(
        (_, request) -> request.names().stream().noneMatch(name -> name.contains("/key/")));
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(5_000);

    assertThat(awaitResult(createPoll().withRetries(false))).isEqualTo(WITHHELD);
  }

  /** The {@code owner_hint} depends on the server that answers. */
  private static DequeueResponse awaitResult(ClientCall poll) {
    return poll.awaitSuccess().getDequeue().toBuilder().clearOwnerHint().build();
  }

  private ClientCall createPoll() {
    return script.clients.createCall(newDequeue(QUEUE).setWaitMs(0));
  }
}
