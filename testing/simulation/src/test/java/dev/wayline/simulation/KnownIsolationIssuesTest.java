package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.node.WaylineNode;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.LocalState;
import dev.wayline.core.port.Node;
import dev.wayline.core.port.NodeConfig;
import dev.wayline.core.port.PeerTransport;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Open bugs in which a server that has lost some of its links keeps serving. */
final class KnownIsolationIssuesTest {
  private static final int KEY_COUNT = 120;
  private static final int READ_LAG_MILLIS = 40_000;

  private String isolatedAddress = "";

  /** Peers whose ports look closed count as crashed, so a lost CAS on the list excludes nobody. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void minorityStopsServingWhileReadsLag(boolean refusesConnections) {
    ScriptedCluster script =
        new ScriptedCluster(
            Layout.OBJECTS,
            cluster ->
                cluster.setNodeFactory(
                    (config, resources) -> createNode(config, resources, refusesConnections)));
    Cluster cluster = script.cluster;
    cluster.getStore().setFaults(RollbackRun.HEALTHY);
    script.scheduler.runForMillis(READ_LAG_MILLIS);
    cluster.getStore().setFaults(RollbackRun.HEALTHY.withFixedReadLag(READ_LAG_MILLIS));
    script.scheduler.runForMillis(2_000);
    List<ServerProcess> processes = cluster.getProcesses();

    isolatedAddress = processes.getLast().getAddress();
    script.scheduler.runForMillis(10_000);

    assertThat(processes.subList(0, 2)).allMatch(process -> process.getNode().isReady());
    KnownIssue.expectFailureIf(
        refusesConnections, () -> assertThat(processes.getLast().getNode().isReady()).isFalse());
  }

  /** The first endpoint's successes hide the second one's silence. The control loses both. */
  @ParameterizedTest
  @CsvSource({"OBJECTS, false", "OBJECTS, true", "PACKED, false", "PACKED, true"})
  void peersTakeOverFromAServerThatLosesTheSecondEndpoint(
      Layout layout, boolean keepsFirstEndpoint) {
    ScriptedCluster script =
        new ScriptedCluster(layout, cluster -> cluster.setStoreEndpointCount(2));
    List<ServerProcess> processes = script.cluster.getProcesses();
    script.cluster.restrictClientsTo(processes.getLast().getAddress());

    script.cluster.setStoreRequestFilter(
        (caller, request) ->
            !caller.equals(processes.getFirst())
                || (keepsFirstEndpoint
                    && request.names().stream()
                        .allMatch(name -> ObjectNames.getEndpointIndex(name.charAt(0), 2) == 0)));
    // These calls show the fault to the server.
    countAcquiredKeys(script, "early");
    long acquiredCount = countAcquiredKeys(script, "late");

    assertThat(acquiredCount).isPositive();
    KnownIssue.expectFailureIf(
        keepsFirstEndpoint, () -> assertThat(acquiredCount).isEqualTo(KEY_COUNT));
  }

  private static long countAcquiredKeys(ScriptedCluster script, String prefix) {
    List<Response> responses = new ArrayList<>();
    for (int index = 0; index < KEY_COUNT; index++) {
      var acquire = AcquireRequest.newBuilder().setKey(prefix + index);
      script.startUnrecorded(Request.newBuilder().setAcquire(acquire), responses::add);
    }
    script.scheduler.runForMillis(30_000);
    return responses.stream().filter(Response::hasAcquire).count();
  }

  /** Its calls to and from {@link #isolatedAddress} are refused at once, or else never answered. */
  private WaylineNode createNode(
      NodeConfig config, List<Node.LoopResources> resources, boolean refusesConnections) {
    List<Node.LoopResources> filtered = new ArrayList<>();
    for (Node.LoopResources original : resources) {
      PeerTransport transport =
          (address, request, callback) -> {
            if (address.equals(isolatedAddress) == config.address().equals(isolatedAddress)) {
              return original.peers().call(address, request, callback);
            }
            return refusesConnections
                ? original.loop().schedule(1, () -> callback.onConnectionFailure(false))
                : Cancellable.NONE;
          };
      filtered.add(new Node.LoopResources(original.loop(), original.store(), transport));
    }
    return new WaylineNode(config, filtered, FeatureLevel.LATEST, LocalState.NONE);
  }
}
