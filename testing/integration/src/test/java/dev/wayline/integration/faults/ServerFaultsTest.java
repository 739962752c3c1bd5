package dev.wayline.integration.faults;

import static dev.wayline.integration.support.Requests.LONG_TTL_MILLIS;
import static dev.wayline.integration.support.Requests.createAcquire;
import static dev.wayline.integration.support.Requests.createEnqueue;
import static dev.wayline.integration.support.Requests.createGetState;
import static dev.wayline.integration.support.Requests.createRelease;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.Request;
import dev.wayline.cluster.ExceptionSite;
import dev.wayline.cluster.ProcessUsage;
import dev.wayline.core.port.Layout;
import dev.wayline.integration.support.Waits;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that each of the local cluster's server faults takes effect, and that cycles go on. */
class ServerFaultsTest extends ClusterFixture {
  private static final int KEY_COUNT = 10;

  @ParameterizedTest
  @EnumSource
  void isolatedServerRefusesWhileTheOthersTakeOver(Layout layout) {
    startCluster(createOptions(layout));
    runCycles(client, 1);

    cluster.isolateServer(0);

    client.selectServer(1).waitForOwningServers(2);
    runCycles(client.selectServer(1), 2);
    Waits.runConcurrently(
        KEY_COUNT,
        index -> {
          Request read = createGetState("key-" + index).toBuilder().setTimeoutMs(1000).build();
          assertThat(client.selectServer(0).sendAttempt(read).getFailure().getCode())
              .isEqualTo(FailureCode.UNAVAILABLE);
        });
    cluster.reconnectServer(0);
    client.selectServer(1).waitForOwningServers(SERVER_COUNT);
    runCycles(client.selectServer(0), 3);
  }

  @Test
  void splitServerRefusesWhileTheMajorityServes() {
    startCluster(createOptions(Layout.PACKED));
    runCycles(client, 1);

    cluster.splitServer(0);

    client.selectServer(1).waitForOwningServers(2);
    Waits.waitUntil("the split server is not ready", () -> !cluster.isServerReady(0));
    assertThat(client.selectServer(0).sendAttempt(createGetState("key-0")).getFailure().getCode())
        .isEqualTo(FailureCode.UNAVAILABLE);
    runCycles(client.selectServer(1), 2);
    cluster.rejoinServer(0);
    client.selectServer(1).waitForOwningServers(SERVER_COUNT);
    runCycles(client.selectServer(0), 3);
  }

  @ParameterizedTest
  @EnumSource
  void pausedServerDoesNotAnswerFromItsOldCache(Layout layout) {
    startCluster(createOptions(layout));
    runCycles(client, 1);

    cluster.pauseServer(0);

    client.selectServer(1).waitForOwningServers(2);
    runCycles(client.selectServer(1), 2);
    cluster.resumeServer(0);
    runCycles(client.selectServer(0), 3);
  }

  @ParameterizedTest
  @EnumSource
  void cyclesContinueAfterAJoinAndARollingRestart(Layout layout) {
    startCluster(createOptions(layout));
    runCycles(client, 1);
    ProcessUsage usageBefore = cluster.getServerUsage(0);

    cluster.addServer();
    cluster.runRollingRestart();

    client.waitForOwningServers(SERVER_COUNT + 1);
    runCycles(client, 2);
    assertThat(cluster.getServerUsage(0).pid()).isNotEqualTo(usageBefore.pid());
    assertThat(cluster.getServerUsage(0).cpuTime()).isGreaterThan(usageBefore.cpuTime());
  }

  @ParameterizedTest
  @EnumSource
  void serverExitsAfterAnUncaughtException(ExceptionSite site) {
    startCluster(createOptions(Layout.PACKED).setServerCount(2));
    runCycles(client, 1);

    cluster.injectException(0, site);

    Waits.waitUntil("the server has exited", () -> !cluster.isServerRunning(0));
    runCycles(client.selectServer(1), 2);
  }

  @Test
  void clockJumpEndsNoLeaseAndADelayOnlyAfterAllServersHaveStopped() {
    startCluster(createOptions(Layout.OBJECTS).setServerCount(1));
    long token = client.acquireToken("key");
    client.runRequest(createEnqueue("queue", NewMessage.newBuilder().setDelayMs(LONG_TTL_MILLIS)));

    Duration offset = Duration.ofMillis(2L * LONG_TTL_MILLIS);
    cluster.setClockOffset(0, offset);
    assertThat(client.drainQueue("queue")).isEmpty();
    // A jump that the server has saved before its stop does not count as downtime.
    cluster.restartWithClockOffset(offset.multipliedBy(2));

    client.receiveMessage("queue", LONG_TTL_MILLIS);
    client.assertRefused(createAcquire("key"), FailureCode.LEASE_HELD);
    client.runRequest(createRelease("key", token));
  }

  private static void runCycles(TestClient client, int number) {
    for (int index = 0; index < KEY_COUNT; index++) {
      JobCycle.runCycle(client, "key-" + index, number, 200);
    }
  }
}
