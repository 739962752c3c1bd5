package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.Delivery;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** A dequeue without a wait follows the release of a key for which a task waits. */
@ParameterizedClass
@EnumSource(Layout.class)
final class DequeueAfterReleaseTest {
  private static final int LINK_PAUSE_MILLIS = 400;

  /** Only a pause of the link from the key's owner to the partition's delays the notification. */
  private static final int KEYS_PER_LINK = 16;

  private final ScriptedCluster script;

  DequeueAfterReleaseTest(Layout layout) {
    script = new ScriptedCluster(layout);
  }

  @Test
  void findsTheTaskOnceTheLinkHasResumed() {
    assertThat(countDeliveriesOnEachLink(2 * LINK_PAUSE_MILLIS)).containsOnly(1);
  }

  @Test
  void findsTheTaskOrReportsItAsWithheld() {
    assertThat(countDeliveriesOnEachLink(0)).containsOnly(1);
  }

  private List<Integer> countDeliveriesOnEachLink(int dequeueDelayMillis) {
    List<Integer> deliveryCounts = new ArrayList<>();
    List<String> addresses = script.cluster.getScenario().getAddresses();
    for (String source : addresses) {
      for (String destination : addresses) {
        for (int index = 0; index < KEYS_PER_LINK && !source.equals(destination); index++) {
          Network.Link link = new Network.Link(source, destination);
          String key = "key" + deliveryCounts.size();
          deliveryCounts.add(countDeliveries(key, link, dequeueDelayMillis));
        }
      }
    }
    return deliveryCounts;
  }

  private int countDeliveries(String key, Network.Link pausedLink, int dequeueDelayMillis) {
    script.acquireKeys(List.of(key));
    script.enqueueMessage(key);
    assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(1_000))).isEmpty();
    script.cluster.getNetwork().pauseLink(pausedLink, LINK_PAUSE_MILLIS);
    script.cluster.restrictClientsTo(pausedLink.source());
    script.createRelease(key, 1).awaitSuccess();
    script.cluster.restrictClientsTo(pausedLink.destination());
    script.scheduler.runForMillis(dequeueDelayMillis);

    List<Delivery> deliveries =
        dequeueDelayMillis == 0
            ? script.dequeueReadyOrWithheld()
            : script.dequeueMessages(newDequeue(QUEUE).setWaitMs(0));

    script
        .createAck(
            QUEUE, deliveries.isEmpty() ? script.dequeueMessages(newDequeue(QUEUE)) : deliveries)
        .awaitSuccess();
    script.scheduler.runForMillis(2_000);
    return deliveries.size();
  }
}
