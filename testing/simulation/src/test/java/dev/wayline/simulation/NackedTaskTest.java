package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.RedriveQueueRequest;
import dev.wayline.api.v1.ReleaseRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A task's nack commits on its key, from where its result has to reach the partition. */
final class NackedTaskTest {
  @ParameterizedTest
  @EnumSource
  void purgeRemovesATaskWhoseKeyHasNotHandedItsNackOver(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    script.cluster.getNetwork().setResultTransferDelayMillis(2_000);

    // Only a key on another server than the partition's has a delayed result transfer.
    for (int index = 0; index < 6; index++) {
      script.enqueueMessage("key" + index);
      Delivery task = script.dequeueMessages(newDequeue(QUEUE)).getFirst();
      script.createNack(task, 0).awaitSuccess();
      Response purge =
          script.clients.createCall(PurgeQueueRequest.newBuilder().setQueue(QUEUE)).awaitSuccess();

      assertThat(purge.getPurgeQueue().getMessageCount()).isEqualTo(1);
    }
    assertThat(script.dequeueMessages(newDequeue(QUEUE))).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void purgeRemovesATaskWhoseLeaseWasEndedByItsToken(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    script.cluster.getNetwork().setResultTransferDelayMillis(2_000);

    for (int index = 0; index < 24; index++) {
      script.enqueueMessage("key" + index);
      Delivery task = script.dequeueMessages(newDequeue(QUEUE)).getFirst();
      Request.Builder request =
          listReleaseRequests(task.getKey(), task.getToken()).get(index / 2 % 2);
      if (index % 2 == 0) {
        // The awaited attempt is then a replay.
        script.startUnrecorded(request, _ -> {});
        script.scheduler.runForMillis(500);
      }
      assertThat(script.sendUnrecorded(request).hasFailure()).isFalse();
      Response purge =
          script.clients.createCall(PurgeQueueRequest.newBuilder().setQueue(QUEUE)).awaitSuccess();

      assertThat(purge.getPurgeQueue().getMessageCount()).as("after %s", request).isOne();
    }
  }

  private static List<Request.Builder> listReleaseRequests(String key, long token) {
    var release = ReleaseRequest.newBuilder().setKey(key).setToken(token).setRequestId(key);
    var put = PutStateRequest.newBuilder().setKey(key).setToken(token).setRequestId(key);
    return List.of(
        Request.newBuilder().setRelease(release),
        Request.newBuilder().setPutState(put.setSequence(1).setRelease(true)));
  }

  @ParameterizedTest
  @EnumSource
  void redriveFindsATaskWhoseLastAttemptWasJustNacked(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    script.configureQueue(QueueSettings.newBuilder().setMaxAttempts(1));
    script.cluster.getNetwork().setResultTransferDelayMillis(2_000);

    for (int index = 0; index < 6; index++) {
      script.enqueueMessage("key" + index);
      script.createNack(script.dequeueMessages(newDequeue(QUEUE)).getFirst(), 0).awaitSuccess();
      Response redrive =
          script
              .clients
              .createCall(RedriveQueueRequest.newBuilder().setQueue(QUEUE))
              .awaitSuccess();

      assertThat(redrive.getRedriveQueue().getMessageCount()).isOne();
      script.createAck(QUEUE, script.dequeueMessages(newDequeue(QUEUE))).awaitSuccess();
    }
  }
}
