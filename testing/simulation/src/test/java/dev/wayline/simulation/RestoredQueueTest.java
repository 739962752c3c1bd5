package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static dev.wayline.simulation.UnrecordedCalls.sendUnrecorded;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.NackRequest;
import dev.wayline.api.v1.ReceiptResult;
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
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
    script.cluster.killAllServers();
    StoppedBucket stopped = new OldBucket("disabled-order", Layout.OBJECTS);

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
