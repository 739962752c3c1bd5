package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Small attributes take 20 times their stored size in a reply. */
final class ReplyMemoryTest {
  private static final int MESSAGE_COUNT = 1400;
  private static final int REPLAY_COUNT = 40;

  private final ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);

  /** Each reply takes 7 MB, and a server has 128 MiB for replies. */
  @Test
  void attributesAreCountedBeforeTheyAreRead() {
    List<NewMessage> messages = Stream.generate(this::createMessage).limit(MESSAGE_COUNT).toList();
    script.createEnqueue(QUEUE, messages).awaitSuccess();
    var request = newDequeue(QUEUE).setMaxMessages(MESSAGE_COUNT).setVisibilityMs(600_000);
    ClientCall dequeue = script.clients.createCall(request);
    assertThat(dequeue.awaitSuccess().getDequeue().getMessagesCount()).isEqualTo(MESSAGE_COUNT);
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(20_000);
    // Other servers would first look up the queue, and send their replays after these have ended.
    script.cluster.restrictClientsTo("s0:1");
    assertThat(script.getStatistics().getInFlightCount()).isEqualTo(MESSAGE_COUNT);

    // No reply frees its memory before the last replay has arrived.
    script.cluster.setWriteDelayMillis(1000);
    List<FailureCode> codes = new ArrayList<>();
    for (int count = 0; count < REPLAY_COUNT; count++) {
      dequeue.withRetries(false).start(response -> codes.add(response.getFailure().getCode()));
    }
    script.measureMillisUntil(() -> codes.size() == REPLAY_COUNT);

    assertThat(codes).filteredOn(FailureCode.OVERLOADED::equals).hasSizeBetween(15, 30);
  }

  private NewMessage createMessage() {
    NewMessage.Builder message = script.createMessage("").toBuilder();
    for (int index = 0; index < Limits.MAX_ATTRIBUTE_COUNT; index++) {
      message.putAttributes(Integer.toString(index), "");
    }
    return message.build();
  }
}
