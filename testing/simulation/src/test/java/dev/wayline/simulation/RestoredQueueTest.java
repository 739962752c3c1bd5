package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static dev.wayline.simulation.UnrecordedCalls.sendUnrecorded;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.NackRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.ReceiptResult;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.port.Layout;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RestoredQueueTest {
  @Test
  void receiptFromTheRestoreOfAnotherBackupIsFenced() {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
    script.enqueueMessage("");
    StoppedBucket first = StoppedBucket.stopServers(script);
    StoppedBucket second = StoppedBucket.stopServers(script);
    second.wallTime = first.wallTime.plusSeconds(60);

    Delivery earlier = dequeueAfterRestore(script, first);
    Delivery later = dequeueAfterRestore(script, second);

    assertThat(nackDelivery(script, earlier).getError().getCode()).isEqualTo(FailureCode.FENCED);
    assertThat(nackDelivery(script, later).getOk()).isTrue();
  }

  @Test
  void conversionReleasesTheKeyLocksOfAQueueWhoseOrderOnlyTheCatalogHadDisabled() {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS, Cluster::useRelease03);
    script.configureQueue(QueueSettings.newBuilder().setOrderedByKey(true).setMaxAttempts(1));
    script.enqueueMessages(List.of("key", "key"));
    nackDelivery(script, dequeueMessages(script).getFirst());
    assertThat(dequeueMessages(script)).isEmpty();
    script.cluster.setStoreRequestFilter((_, request) -> !request.toString().contains("/queue/"));
    var configure = ConfigureQueueRequest.newBuilder().setQueue(QUEUE);
    configure.getSettingsBuilder().setMaxAttempts(1);
    assertThat(sendUnrecorded(script, configure).hasFailure()).isTrue();
    // Only this release serves a bucket that it has restored.
    script
        .cluster
        .getProcesses()
        .forEach(
            process ->
                script.cluster.setMaxFeatureLevel(process.getAddress(), FeatureLevel.LATEST));
    StoppedBucket stopped = StoppedBucket.stopServers(script);
    script.cluster.setStoreRequestFilter((_, _) -> true);

    stopped.backUp();
    stopped.startServers(script, stopped.restore(4));

    assertThat(dequeueMessages(script)).hasSize(1);
  }

  private static Delivery dequeueAfterRestore(ScriptedCluster script, StoppedBucket stopped) {
    StoppedBucket.stopServers(script);
    stopped.backUp();
    stopped.startServers(script, stopped.restore(0));
    return dequeueMessages(script).getFirst();
  }

  private static List<Delivery> dequeueMessages(ScriptedCluster script) {
    return sendUnrecorded(script, newDequeue(QUEUE).setWaitMs(2_000))
        .getDequeue()
        .getMessagesList();
  }

  private static ReceiptResult nackDelivery(ScriptedCluster script, Delivery delivery) {
    var nack = NackRequest.newBuilder().setQueue(QUEUE).addReceipts(delivery.getReceipt());
    return sendUnrecorded(script, nack).getNack().getResults(0);
  }
}
