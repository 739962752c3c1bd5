package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.simulation.OutageRun.Outage;
import dev.wayline.simulator.model.Profile;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A live holder gets time to renew after faults that its key's owner barely notices. */
final class GraceAfterFaultTest {
  private static final String KEY = "key";
  private static final FailureCode NO_FAILURE = FailureCode.FAILURE_CODE_UNSPECIFIED;

  /** Each server owns some of these. */
  private static final List<String> RELAYED_KEYS =
      IntStream.range(0, 12).mapToObj(index -> KEY + index).toList();

  private final ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
  private final String rootName =
      ObjectNames.getRootName(RootId.forKey(script.cluster.getFormat(), KEY));
  private ServerProcess owner = script.cluster.drawProcess();
  private boolean areRootWritesLost;

  GraceAfterFaultTest() {
    script.cluster.setStoreRequestFilter(
        (caller, request) -> {
          if (!request.isWrite() || !request.names().contains(rootName)) {
            return true;
          }
          owner = caller;
          return !areRootWritesLost;
        });
  }

  @Test
  void holderCanRenewAfterAnOutageInWhichTheNewOwnerSentNoWrite() {
    assertThat(renewAfterOutageOfUnloadedKey(Outage.STORE)).isEqualTo(NO_FAILURE);
  }

  /** An idle cluster writes only the clocks object. */
  @Test
  void holderCanRenewAfterAnOutageOfWritesInWhichTheNewOwnerSentNone() {
    assertThat(renewAfterOutageOfUnloadedKey(Outage.STORE_WRITES)).isEqualTo(NO_FAILURE);
  }

  /** The outage outlasts the interval between two writes of the clocks object. */
  @ParameterizedTest
  @ValueSource(ints = {0, 200, 400, 600, 800, 1_000})
  void holderCanRenewAfterAnOutageOfWritesInEachPhase(int phaseMillis) {
    acquireKey(30_000 + phaseMillis);
    owner.kill();
    script.scheduler.runForMillis(29_500 + phaseMillis);

    new OutageRun(script.simulation).injectOutage(Outage.STORE_WRITES, 1_400);
    script.scheduler.runForMillis(1_000);

    assertThat(renewLease()).isEqualTo(NO_FAILURE);
  }

  private FailureCode renewAfterOutageOfUnloadedKey(Outage outage) {
    acquireKey(30_000);
    owner.kill();
    script.scheduler.runForMillis(29_500);

    new OutageRun(script.simulation).injectOutage(outage, 1_400);
    script.scheduler.runForMillis(1_000);

    return renewLease();
  }

  @Test
  void holderHasThreeSecondsAfterAnOutageThatLosesTheNewOwnersFirstWrite() {
    acquireKey(1_500);
    areRootWritesLost = true;
    owner.kill();
    script.scheduler.runForMillis(2_300);
    createLeaseRead().start(_ -> {});
    script.scheduler.runForMillis(200);

    areRootWritesLost = false;
    script.scheduler.runForMillis(2_800);

    assertThat(renewLease()).isEqualTo(NO_FAILURE);
  }

  @Test
  void renewalThatIsLostBetweenServersKeepsTheLease() {
    verifyRenewalsOverBlockedLink(500);
  }

  /** The deadline passes before a periodic heartbeat can show the fault. */
  @Test
  void renewalThatIsLostJustBeforeTheDeadlineKeepsTheLease() {
    verifyRenewalsOverBlockedLink(650);
  }

  /** The link is blocked in each phase of the heartbeats. */
  private static void verifyRenewalsOverBlockedLink(int delayMillis) {
    for (int phaseMillis = 0; phaseMillis < 400; phaseMillis += 10) {
      assertThat(new GraceAfterFaultTest().renewOverBlockedLink(phaseMillis, delayMillis))
          .as("phase %d ms", phaseMillis)
          .isEqualTo(NO_FAILURE);
    }
  }

  private FailureCode renewOverBlockedLink(int phaseMillis, int delayMillis) {
    script.scheduler.runForMillis(phaseMillis);
    // The grace period after one slow write could otherwise outlast the blocked link.
    script.cluster.getStore().setProfile(Profile.S3_EXPRESS);
    long deadlineMillis = script.scheduler.getMillis() + 700;
    acquireKey(700);
    String entryAddress =
        script.cluster.getProcesses().stream()
            .filter(process -> !process.equals(owner))
            .findFirst()
            .orElseThrow()
            .getAddress();
    script.cluster.restrictClientsTo(entryAddress);
    // After a slow grant, the full delay would make the holder late by its own fault.
    script.scheduler.runForMillis(
        Math.min(delayMillis, deadlineMillis - script.scheduler.getMillis()));

    script.cluster.getNetwork().blockLink(new Network.Link(entryAddress, owner.getAddress()), 370);

    return renewLease();
  }

  /** An owner hears the relay on time, and has no connection to the server with the renewal. */
  @Test
  void relayedRenewalThatIsLostJustBeforeTheDeadlineKeepsTheLease() {
    for (int phaseMillis = 0; phaseMillis < 400; phaseMillis += 20) {
      assertThat(new GraceAfterFaultTest().renewOverPausedRelay(phaseMillis))
          .as("phase %d ms", phaseMillis)
          .hasSize(RELAYED_KEYS.size())
          .containsOnly(NO_FAILURE);
    }
  }

  private List<FailureCode> renewOverPausedRelay(int phaseMillis) {
    Network.Link linkToRelay = acquireKeysThroughRelay(phaseMillis);
    script.scheduler.runForMillis(650);

    script.cluster.getNetwork().pauseLink(linkToRelay, 600);

    List<FailureCode> codes = new ArrayList<>();
    for (String key : RELAYED_KEYS) {
      script
          .clients
          .createCall(RenewRequest.newBuilder().setKey(key).setToken(1))
          .start(response -> codes.add(response.getFailure().getCode()));
    }
    script.scheduler.runForMillis(2_000);
    return codes;
  }

  @Test
  void deadHoldersLeasesExpireWhileCallsAreRelayed() {
    acquireKeysThroughRelay(0);

    script.scheduler.runForMillis(700 + 1_000);

    for (String key : RELAYED_KEYS) {
      ClientCall read = script.clients.createCall(GetLeaseRequest.newBuilder().setKey(key));
      assertThat(read.awaitSuccess().getGetLease().getHeld()).as(key).isFalse();
    }
  }

  /**
   * Starts acquisitions with a TTL of 700 ms, and returns the link from their server to a relay.
   */
  private Network.Link acquireKeysThroughRelay(int phaseMillis) {
    script.cluster.getStore().setProfile(Profile.S3_EXPRESS);
    List<String> addresses = script.cluster.getScenario().getAddresses();
    Network network = script.cluster.getNetwork();
    network.blockLink(new Network.Link(addresses.get(0), addresses.get(1)), 60_000);
    network.blockLink(new Network.Link(addresses.get(1), addresses.get(0)), 60_000);
    script.cluster.restrictClientsTo(addresses.get(0));
    script.scheduler.runForMillis(10_000 + phaseMillis);
    for (String key : RELAYED_KEYS) {
      script
          .clients
          .createCall(AcquireRequest.newBuilder().setKey(key).setTtlMs(700))
          .start(_ -> {});
    }
    return new Network.Link(addresses.get(0), addresses.get(2));
  }

  @Test
  void holderCanRenewIfItsRootMovesJustAfterALongStall() {
    acquireKey(2_000);
    areRootWritesLost = true;
    script.scheduler.runForMillis(15_000);
    areRootWritesLost = false;
    assertThat(createLeaseRead().awaitSuccess().getGetLease().getHeld()).isTrue();

    owner.kill();

    assertThat(renewLease()).isEqualTo(NO_FAILURE);
  }

  private void acquireKey(int ttlMillis) {
    script
        .clients
        .createCall(AcquireRequest.newBuilder().setKey(KEY).setTtlMs(ttlMillis))
        .awaitSuccess();
  }

  private ClientCall createLeaseRead() {
    return script.clients.createCall(GetLeaseRequest.newBuilder().setKey(KEY));
  }

  private FailureCode renewLease() {
    return script
        .clients
        .createCall(RenewRequest.newBuilder().setKey(KEY).setToken(1))
        .awaitResponse()
        .getFailure()
        .getCode();
  }
}
