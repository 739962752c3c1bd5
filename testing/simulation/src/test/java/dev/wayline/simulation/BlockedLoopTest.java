package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.expiry.ExpiryRule;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One server's data loops are blocked, while its control loop sends punctual heartbeats. */
@ParameterizedClass
@EnumSource(Layout.class)
final class BlockedLoopTest {
  private static final int TTL_MILLIS = 2_000;

  /** Each server owns some of these. */
  private static final List<String> KEYS =
      IntStream.range(0, 12).mapToObj(index -> "key" + index).toList();

  private final ScriptedCluster script;
  private final List<String> addresses;

  BlockedLoopTest(Layout layout) {
    script = new ScriptedCluster(layout);
    addresses = script.cluster.getScenario().getAddresses();
  }

  @ParameterizedTest
  @ValueSource(ints = {900, 4_000, 9_000})
  void renewalThatWaitsInABlockedLoopKeepsItsLease(int blockedMillis) {
    verifyRenewals(blockedMillis);
  }

  @ParameterizedTest
  @ValueSource(ints = {900, 4_000})
  void renewalThatWaitsBehindARelayKeepsItsLease(int blockedMillis) {
    Network network = script.cluster.getNetwork();
    network.blockLink(new Network.Link(addresses.get(0), addresses.get(1)), 60_000);
    network.blockLink(new Network.Link(addresses.get(1), addresses.get(0)), 60_000);
    script.scheduler.runForMillis(10_000);

    verifyRenewals(blockedMillis);
  }

  /** The server closes its connections when it resumes, and the holders back off. */
  @Test
  void holderCanRenewAfterItsRenewalTimedOutInABlockedLoop() {
    script.cluster.restrictClientsTo(addresses.getFirst());
    acquireKeys();
    script.scheduler.runForMillis(TTL_MILLIS - 100);

    blockLoops(12_000);
    script.scheduler.runForMillis(12_000 + 2_500);

    verifyRenewalsEndWithin(3_000);
  }

  /** The loop runs its tasks at once, while the holders' new connections wait for their turn. */
  @Test
  void holderCanRenewAfterABacklogOfHandshakes() {
    script.cluster.restrictClientsTo(addresses.getFirst());
    acquireKeys();
    VirtualLoop loop = script.cluster.getProcess(addresses.getFirst()).getLoops().getFirst();

    loop.setInputDelayMillis(1_500);
    script.scheduler.runForMillis(15_000);
    loop.setInputDelayMillis(0);

    verifyRenewalsEndWithin(3_000);
  }

  /** The wait for the loops' input ends after 30 s, and renewals have no precedence in it. */
  @ParameterizedTest
  @ValueSource(ints = {20_000, 40_000})
  void holderCanRenewAfterALongLag(int lagMillis) {
    script.cluster.restrictClientsTo(addresses.getFirst());
    acquireKeys();
    script.scheduler.runForMillis(TTL_MILLIS - 100);

    blockLoops(lagMillis);
    script.scheduler.runForMillis(lagMillis + 500L);

    KnownIssue.expectFailureIf(
        lagMillis > ExpiryRule.MAX_INPUT_DELAY_MILLIS, () -> verifyRenewalsEndWithin(3_000));
  }

  /** The blocked server's own keys are late by more than the other servers' keys. */
  @ParameterizedTest
  @ValueSource(ints = {20_000, 60_000})
  void deadHoldersKeyIsFreeSoonAfterTheMaximumInputDelay(int lagMillis) {
    acquireKeys();
    script.scheduler.runForMillis(TTL_MILLIS - 100);
    blockLoops(lagMillis);

    // A read counts from when it was sent, so its own wait adds nothing.
    script.cluster.restrictClientsTo(addresses.get(1));
    Map<String, Integer> delaysByKey = new HashMap<>();
    for (int elapsedMillis = 0; elapsedMillis < 70_000; elapsedMillis += 1_000) {
      int delayMillis = elapsedMillis;
      for (String key : KEYS) {
        script.startUnrecorded(
            Request.newBuilder().setGetLease(GetLeaseRequest.newBuilder().setKey(key)),
            response -> {
              if (response.hasGetLease() && !response.getGetLease().getHeld()) {
                delaysByKey.merge(key, delayMillis, Math::min);
              }
            });
      }
      script.scheduler.runForMillis(1_000);
    }

    assertThat(delaysByKey).hasSize(KEYS.size());
    KnownIssue.expectFailureIf(
        lagMillis > ExpiryRule.MAX_INPUT_DELAY_MILLIS,
        () ->
            assertThat(delaysByKey.values())
                .allMatch(millis -> millis <= ExpiryRule.MAX_INPUT_DELAY_MILLIS + 5_000));
  }

  /** The second delay lets the other servers see that the loops will not resume. */
  @ParameterizedTest
  @ValueSource(ints = {10_000, 70_000})
  void deadHoldersLeaseExpiresWhileLoopsStayBlocked(int delayMillis) {
    blockLoops(300_000);
    script.scheduler.runForMillis(delayMillis);
    script.cluster.restrictClientsTo(addresses.get(1));
    acquireKeys();

    long maxDelayMillis = delayMillis == 10_000 ? ExpiryRule.MAX_INPUT_DELAY_MILLIS : 0;
    script.scheduler.runForMillis(TTL_MILLIS + maxDelayMillis + 1_000);

    for (String key : KEYS) {
      ClientCall read = script.clients.createCall(GetLeaseRequest.newBuilder().setKey(key));
      assertThat(read.awaitSuccess().getGetLease().getHeld()).as(key).isFalse();
    }
  }

  private void verifyRenewals(int blockedMillis) {
    script.cluster.restrictClientsTo(addresses.getFirst());
    acquireKeys();
    script.scheduler.runForMillis(TTL_MILLIS - 100);

    blockLoops(blockedMillis);

    verifyRenewalsEndWithin(blockedMillis + 3_000);
  }

  private void verifyRenewalsEndWithin(int timeoutMillis) {
    List<Response> responses = new ArrayList<>();
    for (String key : KEYS) {
      script.startUnrecorded(
          Request.newBuilder().setRenew(RenewRequest.newBuilder().setKey(key).setToken(1)),
          responses::add);
    }
    script.scheduler.runForMillis(timeoutMillis);

    assertThat(responses).hasSize(KEYS.size()).allMatch(Response::hasRenew);
  }

  private void acquireKeys() {
    for (String key : KEYS) {
      script
          .clients
          .createCall(AcquireRequest.newBuilder().setKey(key).setTtlMs(TTL_MILLIS))
          .start(response -> assertThat(response.hasAcquire()).isTrue());
    }
  }

  private void blockLoops(long durationMillis) {
    ServerProcess server = script.cluster.getProcess(addresses.getFirst());
    List<VirtualLoop> loops = server.getLoops();
    server.pauseLoops(loops.subList(0, loops.size() - 1), durationMillis);
  }
}
