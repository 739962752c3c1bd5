package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.CoreLimits;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.Service;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Long polls that are cancelled before their command is sent to a partition. */
final class CancelledPollTest {
  private final ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
  private final VirtualLoop loop = script.cluster.drawProcess().drawLoop();
  private final Service service = loop.getProcess().getNode().getService(loop.getIndex());
  private final List<Response> responses = new ArrayList<>();

  @Test
  void pollThatIsCancelledInAFullWindowTakesNoMessage() {
    // More than the window of one loop, which has 2/9 of this limit with three servers.
    int pollCount = CoreLimits.forHeap(1 << 30).partitionWorkPerSecond() / 4;
    script.configureQueue(QueueSettings.newBuilder().setPartitions(1));
    script.enqueueMessages(Collections.nCopies(pollCount + 2, ""));
    Request poll = Request.newBuilder().setDequeue(newDequeue(QUEUE)).build();
    // The first poll loads the queue's routes into the loop's cache.
    loop.execute(() -> service.call(poll, _ -> {}));
    script.scheduler.runForMillis(1_000);

    loop.execute(
        () -> {
          for (int count = 0; count < pollCount; count++) {
            service.call(poll, _ -> {});
          }
          service.call(poll, responses::add).cancel();
        });

    expectNoDelivery();
  }

  @Test
  void pollThatIsCancelledDuringARedirectTakesNoMessage() {
    script.configureQueue(QueueSettings.newBuilder().setPartitions(4));
    var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE).setPartition(3);
    script.clients.createCall(enqueue.addMessages(script.createMessage(""))).awaitSuccess();
    script.scheduler.runForMillis(5_000);
    Request poll =
        Request.newBuilder()
            .setDequeue(newDequeue(QUEUE).setRequestId("poll").setFirstAttempt(true))
            .build();
    // The cancel arrives while the home partition commits the redirect.
    script.cluster.setWriteDelayMillis(1_000);

    loop.execute(
        () -> {
          Cancellable call = service.call(poll, responses::add);
          loop.schedule(500, call::cancel);
        });
    script.scheduler.runForMillis(900);

    assertThat(responses).isEmpty();
    expectNoDelivery();
  }

  private void expectNoDelivery() {
    script.measureMillisUntil(() -> !responses.isEmpty());
    KnownIssue.expectFailure(
        () -> assertThat(responses.getFirst().getDequeue().getMessagesList()).isEmpty());
  }
}
