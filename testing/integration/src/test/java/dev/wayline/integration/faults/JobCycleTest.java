package dev.wayline.integration.faults;

import static dev.wayline.integration.support.Requests.LONG_TTL_MILLIS;
import static dev.wayline.integration.support.Requests.createAck;
import static dev.wayline.integration.support.Requests.createAcquire;
import static dev.wayline.integration.support.Requests.createEnqueue;
import static dev.wayline.integration.support.Requests.createGetQueue;
import static dev.wayline.integration.support.Requests.createRelease;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.port.Layout;
import dev.wayline.integration.support.Waits;
import dev.wayline.simulator.model.Profile;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class JobCycleTest extends ClusterFixture {
  private static final int SMALL_BYTES = 200;
  private static final int LARGE_BYTES = 50_000_000;

  @ParameterizedTest
  @EnumSource
  void cycleWorksWithEachStepOnADifferentServer(Layout layout) {
    startCluster(
        createOptions(layout)
            .setStoreCount(2)
            .setProfile(Profile.S3_STANDARD)
            .setSeedsEnabled(false));
    client.waitForOwningServers(SERVER_COUNT);

    for (int number = 1; number <= 2; number++) {
      JobCycle.runCycle(client, "small", number, SMALL_BYTES);
      JobCycle.runCycle(client, "large", number, LARGE_BYTES);
    }

    assertThat(client.drainQueue(JobCycle.FOLLOW_UPS))
        .containsExactlyInAnyOrder("small-1", "large-1", "small-2", "large-2");
  }

  @ParameterizedTest
  @EnumSource
  void nothingAcknowledgedIsMissingAfterEveryProcessIsKilled(
      Layout layout, @TempDir Path directory) {
    startCluster(createOptions(layout).setDataDirectory(directory));
    JobCycle.runCycle(client, "small", 1, SMALL_BYTES);
    JobCycle.runCycle(client, "large", 1, LARGE_BYTES);
    long heldToken = client.acquireToken("held");
    client.runRequest(createEnqueue("in-flight", "message"));
    Delivery inFlight = client.receiveMessage("in-flight", LONG_TTL_MILLIS);
    EnqueueLedger ledger = new EnqueueLedger("stream");
    AtomicBoolean isKilled = new AtomicBoolean();

    Waits.runConcurrently(
        8,
        index -> {
          while (!isKilled.get()) {
            ledger.sendEnqueue(client::sendAttempt);
            if (index == 0 && ledger.getAcknowledgedCount() >= 200) {
              cluster.killStore();
              cluster.killServers();
              isKilled.set(true);
            }
          }
        });
    cluster.startStore();
    cluster.startServers();

    ledger.assertDeliveries(client);
    client.assertRefused(createAcquire("held"), FailureCode.LEASE_HELD);
    client.runRequest(createRelease("held", heldToken));
    assertThat(client.drainQueue("in-flight")).isEmpty();
    client.runRequest(createAck("in-flight", inFlight));
    assertThat(client.drainQueue(JobCycle.FOLLOW_UPS))
        .containsExactlyInAnyOrder("small-1", "large-1");
    assertThat(client.runRequest(createGetQueue(JobCycle.JOBS)).getGetQueue().getInFlightCount())
        .isZero();
    JobCycle.runCycle(client, "small", 2, SMALL_BYTES);
    JobCycle.runCycle(client, "large", 2, LARGE_BYTES);
  }
}
