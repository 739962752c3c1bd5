package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.Layout;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A server of 0.4.0 that has missed the activation of level 4 sees that level only in a root. */
final class UnsupportedRootLevelTest {
  private static final String KEY = "key";
  private static final int PAUSE_MILLIS = 240_000;
  private static final List<String> LEVEL_OBJECTS =
      List.of(ObjectNames.MEMBERS, ObjectNames.FORMAT);

  @ParameterizedTest
  @EnumSource(Layout.class)
  void oldServerDoesNotServeARootOfAHigherLevel(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout, Cluster::useRelease04);
    Cluster cluster = script.cluster;
    ServerProcess oldProcess = cluster.getProcesses().getFirst();
    String oldAddress = oldProcess.getAddress();
    List<String> addresses = cluster.getScenario().getAddresses();
    script.acquireKeys(List.of(KEY));

    oldProcess.pauseForMillis(PAUSE_MILLIS);
    cluster.setStoreRequestFilter(
        (caller, request) ->
            !caller.equals(oldProcess) || Collections.disjoint(request.names(), LEVEL_OBJECTS));
    for (String address : addresses.subList(1, addresses.size())) {
      cluster.getNetwork().blockLink(new Network.Link(oldAddress, address), 2 * PAUSE_MILLIS);
      cluster.getNetwork().blockLink(new Network.Link(address, oldAddress), 2 * PAUSE_MILLIS);
      cluster.getProcess(address).kill();
      cluster.setMaxFeatureLevel(address, FeatureLevel.LATEST);
      cluster.startServer(address);
    }
    script.scheduler.runForMillis(PAUSE_MILLIS - 10_000);
    var renew = Request.newBuilder().setRenew(RenewRequest.newBuilder().setKey(KEY).setToken(1));
    cluster.restrictClientsTo(addresses.getLast());
    assertThat(script.sendUnrecorded(renew).hasRenew()).isTrue();
    script.scheduler.runForMillis(20_000);

    assertThat(oldProcess.isAlive()).as("old server runs before the renewal").isTrue();
    cluster.restrictClientsTo(oldAddress);
    // BucketInvariants also fails the test at any commit that lowers a root's level.
    assertThat(script.sendUnrecorded(renew).hasFailure()).as("old server fails").isTrue();
  }
}
