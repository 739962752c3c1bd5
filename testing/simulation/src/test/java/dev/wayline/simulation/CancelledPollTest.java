package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Cancellable.Reason;
import dev.wayline.core.port.CoreLimits;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.Service;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Long polls whose wait is ended by the client, a closed connection or a shutdown. */
final class CancelledPollTest {
  private static final int POLL_COUNT = 12;
  private static final int WAIT_MILLIS = 40_000;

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

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 150, 400})
  void retryAfterADisconnectionGetsAMessage(int delayMillis) {
    enqueueToLastPartition();
    for (int index = 0; index < POLL_COUNT; index++) {
      Request request = runCancelledPoll(index, delayMillis, Reason.DISCONNECTION);

      Response retry = script.sendUnrecorded(request.toBuilder());

      assertThat(retry.getDequeue().getMessagesList()).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 150, 400})
  void pollOnAStoppingServerGetsAMessage(int delayMillis) {
    enqueueToLastPartition();
    for (int index = 0; index < POLL_COUNT; index++) {
      runCancelledPoll(index, delayMillis, Reason.SHUTDOWN);

      assertThat(responses.getLast().getDequeue().getMessagesList()).hasSize(1);
    }
  }

  @Test
  void shutdownEndsAnIdlePollAsEmpty() {
    script.configureQueue(QueueSettings.newBuilder().setPartitions(4));
    for (int index = 0; index < POLL_COUNT; index++) {
      long startMillis = script.scheduler.getMillis();

      runCancelledPoll(index, WAIT_MILLIS - 10_000, Reason.SHUTDOWN);

      assertThat(responses.getLast().hasDequeue()).isTrue();
      assertThat(script.scheduler.getMillis() - startMillis).isLessThan(WAIT_MILLIS);
    }
  }

  private void enqueueToLastPartition() {
    script.configureQueue(QueueSettings.newBuilder().setPartitions(4));
    var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE).setPartition(3);
    for (int count = 0; count < POLL_COUNT; count++) {
      enqueue.addMessages(script.createMessage(""));
    }
    script.clients.createCall(enqueue).awaitSuccess();
    script.cluster.setWriteDelayMillis(100);
  }

  /** Runs the first attempt of a poll, and returns the request for its retry. */
  private Request runCancelledPoll(int index, int delayMillis, Reason reason) {
    var dequeue = newDequeue(QUEUE).setWaitMs(WAIT_MILLIS).setVisibilityMs(3_600_000);
    Request retry = Request.newBuilder().setDequeue(dequeue.setRequestId("poll" + index)).build();
    Request poll = Request.newBuilder().setDequeue(dequeue.setFirstAttempt(true)).build();
    loop.execute(
        () -> {
          Cancellable call = service.call(poll, responses::add);
          loop.schedule(delayMillis, () -> call.cancelWithReason(reason));
        });
    script.measureMillisUntil(() -> responses.size() > index);
    return retry;
  }

  private void expectNoDelivery() {
    script.measureMillisUntil(() -> !responses.isEmpty());
    assertThat(responses.getFirst().hasDequeue()).isTrue();
    assertThat(responses.getFirst().getDequeue().getMessagesList()).isEmpty();
  }
}
