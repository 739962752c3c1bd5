package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.AcquireResponse;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import java.util.List;
import java.util.function.BiPredicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A server whose clock for a root lags replays a grant, and so reports a later end of the lease.
 * The granting server then reloads the root, and must not keep its own earlier expiry.
 */
final class ReplayedValidityTest {
  private static final String KEY = "key";
  private static final int TTL_MILLIS = 120_000;
  private static final int REPLAY_DELAY_MILLIS = 60_000;

  @ParameterizedTest
  @EnumSource(Layout.class)
  void keyIsNotGrantedWithinTheValidityThatALaggingServerReported(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    List<String> addresses = script.cluster.getScenario().getAddresses();
    String grantingAddress = addresses.getFirst();
    String laggingAddress = addresses.getLast();
    restartWithoutClockReadings(script, grantingAddress, laggingAddress);
    var acquire = AcquireRequest.newBuilder().setKey(KEY).setTtlMs(TTL_MILLIS);
    var request = Request.newBuilder().setAcquire(acquire.clone().setRequestId("replayed"));

    script.cluster.restrictClientsTo(grantingAddress);
    long grantMillis = script.scheduler.getMillis();
    assertThat(script.sendUnrecorded(request).getAcquire().getToken()).isEqualTo(1);
    // The periodic scan of the key's shard would store the granting server's clock.
    String rootName = ObjectNames.getRootName(RootId.forKey(script.cluster.getFormat(), KEY));
    dropRequests(script, laggingAddress, (_, name) -> name.equals(rootName));
    script.scheduler.runForMillis(REPLAY_DELAY_MILLIS);
    // The others' retries of that scan must not overtake the replay.
    dropRequests(
        script,
        laggingAddress,
        (writer, name) -> name.equals(rootName) && !writer.equals(laggingAddress));

    script.cluster.restrictClientsTo(laggingAddress);
    long replayMillis = script.scheduler.getMillis();
    AcquireResponse replayed = script.sendUnrecorded(request).getAcquire();
    dropRequests(script, laggingAddress, (_, _) -> false);
    long validUntilMillis =
        replayMillis + (long) (replayed.getValidForMs() * (1 - Limits.CLOCK_DRIFT_MARGIN));
    assertThat(replayed.getToken()).isEqualTo(1);
    assertThat(validUntilMillis)
        .as("end of the replayed validity, which shows that the clock lags")
        .isGreaterThan(grantMillis + TTL_MILLIS + REPLAY_DELAY_MILLIS / 2);

    // The CAS of this read fails, so the granting server reloads the root.
    script.cluster.restrictClientsTo(grantingAddress);
    script.sendUnrecorded(
        Request.newBuilder().setGetLease(GetLeaseRequest.newBuilder().setKey(KEY)));
    var waitingAcquire = Request.newBuilder().setAcquire(acquire.setWaitMs(20_000));
    while (script.sendUnrecorded(waitingAcquire).getAcquire().getToken() != 2) {
      assertThat(script.scheduler.getMillis())
          .as("time without a second grant")
          .isLessThan(validUntilMillis + 60_000);
    }

    assertThat(script.scheduler.getMillis())
        .as("time of the second grant")
        .isGreaterThanOrEqualTo(validUntilMillis);
  }

  /**
   * Partitions the servers. The lagging one gets no reading of the new granting process's clock.
   */
  private static void restartWithoutClockReadings(
      ScriptedCluster script, String grantingAddress, String laggingAddress) {
    script.cluster.setEverySideServing(true);
    script.cluster.blockPeerLinks(600_000);
    dropRequests(script, laggingAddress, (_, _) -> false);
    script.cluster.getProcess(grantingAddress).kill();
    script.cluster.startServer(grantingAddress);
    script.scheduler.runForMillis(30_000);
  }

  /** Drops the lagging server's reads of clock readings, and the selected writes of any server. */
  private static void dropRequests(
      ScriptedCluster script, String laggingAddress, BiPredicate<String, String> isWriteDropped) {
    script.cluster.setStoreRequestFilter(
        (caller, request) ->
            request.isWrite()
                ? request.names().stream()
                    .noneMatch(name -> isWriteDropped.test(caller.getAddress(), name))
                : !caller.getAddress().equals(laggingAddress)
                    || request.names().stream().noneMatch(ReplayedValidityTest::hasClockReading));
  }

  private static boolean hasClockReading(String objectName) {
    return objectName.equals(ObjectNames.CLOCKS) || objectName.startsWith("processes/");
  }
}
