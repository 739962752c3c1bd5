package dev.wayline.simulation;

import static dev.wayline.simulation.KnownIssue.expectFailure;
import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.ObjectSummary;
import dev.wayline.simulator.model.SimulatedStore;
import dev.wayline.simulator.model.WriteRule;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A server forwards a dequeue again after the owner's crash. */
final class OmittedDeliveryTest {
  private record Result(Response response, long unseenDeadCount) {}

  @Test
  void successfulDequeueUsesNoAttemptOfATaskThatItOmits() {
    assertThat(runDequeues())
        .noneMatch(
            result ->
                result.unseenDeadCount != 0
                    && result.response.getFailure().getCode() != FailureCode.OUTCOME_UNKNOWN);
  }

  @Test
  void unknownDequeueUsesNoAttempt() {
    List<Long> unseenCounts = runDequeues().stream().map(Result::unseenDeadCount).toList();

    expectFailure(() -> assertThat(unseenCounts).containsOnly(0L));
  }

  /** The servers cannot tell a reply that the client has ignored from one that was lost. */
  @Test
  void dequeueWhoseReplyIsLostUsesNoAttempt() {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
    script.configureQueue(QueueSettings.newBuilder().setMaxAttempts(1));
    script.enqueueMessage("");

    script.startUnrecorded(
        Request.newBuilder().setDequeue(newDequeue(QUEUE).setVisibilityMs(1_000)), _ -> {});
    script.scheduler.runForMillis(30_000);

    long deadCount = script.getStatistics().getDeadCount();
    expectFailure(() -> assertThat(deadCount).isZero());
  }

  /** So a refund after the first crash would exceed {@code max_attempts} after the second. */
  @Test
  void crashesBeforeAndAfterTheReplyLeaveTheSameBucket() {
    ScriptedCluster unsent = crashAfterClaim(/* sendsReply= */ false);
    ScriptedCluster sent = crashAfterClaim(/* sendsReply= */ true);

    assertThat(readObjects(unsent)).isNotEmpty().isEqualTo(readObjects(sent));
    sent.cluster.startAllServers();
    sent.scheduler.runForMillis(30_000);
    assertThat(sent.dequeueMessages(newDequeue(QUEUE))).isEmpty();
  }

  private static ScriptedCluster crashAfterClaim(boolean sendsReply) {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS, 1, _ -> {});
    script.configureQueue(QueueSettings.newBuilder().setMaxAttempts(1));
    script.enqueueMessage("");
    script.scheduler.runForMillis(1_000);
    WriteRule heldClaim = WriteRule.of(WriteRule.Action.HOLD_REPLY, "/queue/");
    script.cluster.getStore().addWriteRule(heldClaim);
    List<Response> responses = new ArrayList<>();
    script.startUnrecorded(
        Request.newBuilder().setDequeue(newDequeue(QUEUE).setVisibilityMs(5_000)), responses::add);
    script.measureMillisUntil(() -> script.cluster.getStore().getInterceptedCount(heldClaim) > 0);
    script.cluster.setStoreRequestFilter((_, request) -> !request.isWrite());
    script.scheduler.runForMillis(200);
    if (sendsReply) {
      script.cluster.getStore().removeWriteRule(heldClaim);
      script.measureMillisUntil(() -> !responses.isEmpty());
      assertThat(responses.getFirst().getDequeue().getMessagesCount()).isEqualTo(1);
    } else {
      assertThat(responses).isEmpty();
    }
    script.cluster.killAllServers();
    script.cluster.setStoreRequestFilter((_, _) -> true);
    return script;
  }

  private static Map<String, ByteString> readObjects(ScriptedCluster script) {
    SimulatedStore store = script.cluster.getStore();
    return Maps.toMap(
        Lists.transform(store.listObjects(""), ObjectSummary::name),
        name -> ByteString.copyFrom(store.readObject(name)));
  }

  private static List<Result> runDequeues() {
    // Whether a task's lease ends before the second forward depends on the time of the crash.
    // It also depends on the phase of the heartbeats, because an unanswered one delays expiries.
    return Stream.of(200, 300, 400, 500, 600, 800)
        .flatMap(
            delayMillis ->
                Stream.of(0, 50, 100, 150).map(phaseMillis -> runDequeue(delayMillis, phaseMillis)))
        .toList();
  }

  /** Pauses the owner while the store applies its claim, and kills it {@code delayMillis} later. */
  private static Result runDequeue(int delayMillis, int phaseMillis) {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
    script.clients.flagAllFirstAttempts();
    script.configureQueue(QueueSettings.newBuilder().setMaxAttempts(1));
    List<ServerProcess> writers = new ArrayList<>();
    script.cluster.setStoreRequestFilter(
        (writer, request) -> {
          if (request.isWrite() && request.names().getFirst().contains("/queue/")) {
            writers.add(writer);
          }
          return true;
        });
    script.enqueueMessages(List.of("", "a", "b", "c", "d", "e"));
    script.scheduler.runForMillis(1_000L + phaseMillis);
    ServerProcess owner = writers.getLast();
    List<ServerProcess> otherServers = new ArrayList<>(script.cluster.getProcesses());
    otherServers.remove(owner);
    script.cluster.restrictClientsTo(otherServers.getFirst().getAddress());
    // The second forward must outlast the grace period that follows the loss of the owner.
    AtomicBoolean isPartitionBlocked = new AtomicBoolean();
    AtomicBoolean hasKeyWrite = new AtomicBoolean();
    script.cluster.setStoreRequestFilter(
        (writer, request) -> {
          String name = request.isWrite() ? request.names().getFirst() : "";
          if (name.contains("/key/")) {
            hasKeyWrite.set(true);
          } else if (name.contains("/queue/")
              && writer.equals(owner)
              && hasKeyWrite.getAndSet(false)) {
            owner.pauseForMillis(10_000);
            script.scheduler.scheduleMillis(delayMillis, owner::kill);
            isPartitionBlocked.set(true);
            script.scheduler.scheduleMillis(
                delayMillis + 4_000, () -> isPartitionBlocked.set(false));
            return true;
          }
          return !(isPartitionBlocked.get()
              && request.names().stream().anyMatch(read -> read.contains("/queue/")));
        });
    var dequeue = newDequeue(QUEUE).setMaxMessages(6).setVisibilityMs(100);

    Response response = script.clients.createCall(dequeue).withRetries(false).awaitResponse();

    script.scheduler.runForMillis(30_000);
    assertThat(owner.isAlive()).isFalse();
    return new Result(
        response, script.getStatistics().getDeadCount() - response.getDequeue().getMessagesCount());
  }
}
