package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.DeleteQueueRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.NextMessages;
import dev.wayline.api.v1.PauseQueueRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.ResumeQueueRequest;
import dev.wayline.core.port.Layout;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** A paused queue delivers nothing, whatever restarts. */
@ParameterizedClass
@EnumSource(Layout.class)
final class QueuePauseTest {
  private static final String GROUP = "night";

  private final ScriptedCluster script;
  private final GroupScript groups;

  QueuePauseTest(Layout layout) {
    script = new ScriptedCluster(layout);
    groups = new GroupScript(script);
    groups.sendCall(groups.newGroup(GROUP));
  }

  @Test
  void pausedQueueWithholdsOldAndNewMessagesInEveryPartition() {
    script.configureQueue(QueueSettings.newBuilder().setPartitions(4));
    script.enqueueMessages(List.of("", "a", "b"));
    assertThat(pauseQueue().getPauseQueue().getPauseReason()).isEqualTo("INC-42");
    List<ByteString> bodies = script.startConsumer();
    for (int index = 0; index < 8; index++) {
      script.enqueueMessage("key" + index);
    }

    groups.restartServers();
    script.configureQueue(QueueSettings.newBuilder().setPartitions(8).setMaxAttempts(3));
    script.scheduler.runForMillis(30_000);

    assertThat(bodies).isEmpty();
    assertThat(script.getStatistics())
        .returns("INC-42", GetQueueResponse::getPauseReason)
        .returns(11L, GetQueueResponse::getReadyCount);
    assertThat(
            groups.sendCall(newDequeue(QUEUE).setWaitMs(0)).getDequeue().getHasWithheldMessages())
        .isTrue();
    assertThat(resumeQueue().getResumeQueue().hasPauseReason()).isFalse();
    assertThat(script.measureMillisUntil(() -> bodies.size() == 11)).isLessThan(10_000);
  }

  @Test
  void runningTaskCompletesWithoutANextOne() {
    script.enqueueMessages(List.of("a", "b"));
    Delivery task = groups.dequeueTask();
    pauseQueue();

    var complete =
        CompleteRequest.newBuilder()
            .setQueue(QUEUE)
            .setReceipt(task.getReceipt())
            .setNext(NextMessages.getDefaultInstance());
    Response response =
        script.clients.createCall(complete).withDeliveries(List.of(task)).awaitSuccess();

    assertThat(response.getComplete().getNext().getMessagesList()).isEmpty();
  }

  @Test
  void pauseOfALimitedQueueWithSeveralPartitionsAnswersDequeuesAndKeepsTheLimit() {
    script.configureQueue(QueueSettings.newBuilder().setPartitions(4));
    for (int index = 0; index < 12; index++) {
      script.enqueueMessage("");
    }
    script.configureQueue(QueueSettings.newBuilder().setMaxInFlight(1));
    pauseQueue();

    assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(0))).isEmpty();
    resumeQueue();
    assertThat(script.dequeueMessages(newDequeue(QUEUE).setMaxMessages(10))).hasSize(1);
  }

  @Test
  void pauseSurvivesARestoreInTheOtherLayout() {
    script.enqueueMessage("a");
    pauseQueue();

    groups.convertLayout();

    assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(2_000))).isEmpty();
    resumeQueue();
    assertThat(script.dequeueMessages(newDequeue(QUEUE))).hasSize(1);
  }

  @Test
  void repeatOfAPauseDoesNotUndoALaterResume() {
    script.enqueueMessage("");
    var pause = Request.newBuilder().setPauseQueue(newPause().setRequestId("once"));
    Response first = script.sendUnrecorded(pause);
    resumeQueue();

    assertThat(script.sendUnrecorded(pause)).isEqualTo(first);
    assertThat(script.dequeueMessages(newDequeue(QUEUE))).hasSize(1);
  }

  @Test
  void pauseNeedsAReasonAndAQueueAndEndsWithTheQueue() {
    assertThat(findFailure(newPause()).getCode()).isEqualTo(FailureCode.NOT_FOUND);
    script.enqueueMessage("");
    assertThat(findFailure(newPause().clearReason()).getMessage()).contains("reason is empty");
    assertThat(findFailure(newPause().setReason("x".repeat(257))).getCode())
        .isEqualTo(FailureCode.TOO_LARGE);
    pauseQueue();

    groups.sendCall(DeleteQueueRequest.newBuilder().setQueue(QUEUE));

    assertThat(findFailure(newPause()).getCode()).isEqualTo(FailureCode.NOT_FOUND);
    script.enqueueMessage("");
    assertThat(script.dequeueMessages(newDequeue(QUEUE))).hasSize(1);
  }

  private Failure findFailure(PauseQueueRequest.Builder pause) {
    return script.sendUnrecorded(Request.newBuilder().setPauseQueue(pause)).getFailure();
  }

  private Response pauseQueue() {
    return groups.sendCall(newPause());
  }

  private Response resumeQueue() {
    return groups.sendCall(ResumeQueueRequest.newBuilder().setQueue(QUEUE));
  }

  private static PauseQueueRequest.Builder newPause() {
    return PauseQueueRequest.newBuilder().setQueue(QUEUE).setReason("INC-42");
  }
}
