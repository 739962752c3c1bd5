package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All clients of a new queue start at its first partition, which has one loop. */
final class SuddenLoadTest {
  private static final int CALL_COUNT = 30_000;

  private final List<Response> responses = new ArrayList<>();

  @ParameterizedTest
  @EnumSource(Layout.class)
  void pollsBeyondThePartitionsLimitWaitAndAreServed(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    for (int index = 0; index < CALL_COUNT; index++) {
      startCall(script.clients.createCall(ScriptedCluster.newDequeue(QUEUE)));
    }
    script.scheduler.runForMillis(3000);
    assertThat(script.cluster.sumCounter(Counter.COMMANDS)).isLessThan(20_000);
    assertThat(responses).isEmpty();

    for (int index = 0; index < 25; index++) {
      script.enqueueMessages(Collections.nCopies(1000, ""));
    }
    script.measureMillisUntil(() -> responses.size() == CALL_COUNT);

    assertThat(script.listFailures()).isEmpty();
    assertThat(
            responses.stream().mapToInt(response -> response.getDequeue().getMessagesCount()).sum())
        .isEqualTo(25_000);
  }

  @ParameterizedTest
  @EnumSource(Layout.class)
  void retryOfAPollThatAFullPartitionHasRedirectedTakesNoMessage(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    script.configureQueue(QueueSettings.newBuilder().setPartitions(2));
    List<DequeueRequest.Builder> redirectedPolls = new ArrayList<>();
    for (int index = 0; index < CALL_COUNT; index++) {
      var poll = ScriptedCluster.newDequeue(QUEUE).setPartition(0).setRequestId("poll" + index);
      script.startUnrecorded(
          Request.newBuilder().setDequeue(poll.clone().setFirstAttempt(true)),
          response -> {
            if (response.getDequeue().hasHintPartition()) {
              redirectedPolls.add(poll);
            }
          });
    }
    script.scheduler.runForMillis(3000);
    // The number of slots depends on the drawn loop counts. A hint must take no command of its own.
    assertThat(redirectedPolls).isNotEmpty();
    assertThat(script.cluster.sumCounter(Counter.COMMANDS)).isLessThan(redirectedPolls.size());
    script.scheduler.runForMillis(30_000);
    var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE).setPartition(0);
    script.clients.createCall(enqueue.addMessages(script.createMessage(""))).awaitSuccess();

    Response retry =
        script.sendUnrecorded(Request.newBuilder().setDequeue(redirectedPolls.getFirst()));

    assertThat(retry.getDequeue().getMessagesList()).isEmpty();
    assertThat(retry.getDequeue().getHintPartition()).isEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource(Layout.class)
  void refusedProducersLearnThePartitionCount(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    script.configureQueue(QueueSettings.newBuilder().setPartitions(2));
    runEnqueuesOfNewProducers(script);

    List<Response> refusals = responses.stream().filter(Response::hasFailure).toList();
    assertThat(refusals)
        .hasSizeGreaterThan(CALL_COUNT / 3)
        .extracting(Response::getFailure)
        .allMatch(
            failure ->
                failure.getCode() == FailureCode.OVERLOADED && failure.getPartitionCount() == 2);
    assertThat(script.getStatistics().getReadyCount()).isEqualTo(CALL_COUNT - refusals.size());
  }

  @ParameterizedTest
  @EnumSource(Layout.class)
  void producersAreRefusedOnlyOnceTheQueueHasGrown(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    runEnqueuesOfNewProducers(script);

    assertThat(responses)
        .filteredOn(Response::hasFailure)
        .isNotEmpty()
        .allMatch(response -> response.getFailure().getPartitionCount() > 1);
  }

  /** Plain HTTP clients send no {@code partition_count}. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void enqueuesWithoutAPartitionCountWaitForASlot(boolean hasRequestId) {
    ScriptedCluster script = new ScriptedCluster(Layout.PACKED);
    script.enqueueMessage("");
    script.scheduler.runForMillis(3000);
    for (int index = 0; index < CALL_COUNT; index++) {
      var enqueue =
          EnqueueRequest.newBuilder().setQueue(QUEUE).addMessages(script.createMessage(""));
      enqueue.setRequestId(hasRequestId ? "enqueue" + index : "");
      script.startUnrecorded(Request.newBuilder().setEnqueue(enqueue), responses::add);
    }
    script.measureMillisUntil(() -> !responses.isEmpty());
    assertThat(script.cluster.sumCounter(Counter.COMMANDS)).isLessThan(20_000);

    script.measureMillisUntil(() -> responses.size() == CALL_COUNT);
    long acceptedCount = responses.stream().filter(Response::hasEnqueue).count();
    assertThat(acceptedCount).isGreaterThan(CALL_COUNT / 2);
    assertThat(responses)
        .filteredOn(Response::hasFailure)
        .allMatch(response -> response.getFailure().getCode() == FailureCode.OVERLOADED);
    assertThat(script.getStatistics().getReadyCount()).isEqualTo(1 + acceptedCount);
  }

  private void runEnqueuesOfNewProducers(ScriptedCluster script) {
    for (int index = 0; index < CALL_COUNT; index++) {
      var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE).setPartitionCount(1);
      startCall(script.clients.createCall(enqueue.addMessages(script.createMessage(""))));
    }
    script.measureMillisUntil(() -> responses.size() == CALL_COUNT);
  }

  private void startCall(ClientCall call) {
    call.withIdKind(ClientCall.IdKind.NONE).start(responses::add);
  }
}
