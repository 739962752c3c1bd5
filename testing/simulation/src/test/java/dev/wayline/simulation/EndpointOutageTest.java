package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One of two store endpoints stops answering idle servers. */
final class EndpointOutageTest {
  private static final int KEY_COUNT = 40;

  private final ScriptedCluster script =
      new ScriptedCluster(Layout.OBJECTS, cluster -> cluster.setStoreEndpointCount(2));
  private final List<ServerProcess> processes = script.cluster.getProcesses();

  @Test
  void outageOfTheSecondEndpointLeavesOtherKeysAvailable() {
    disconnectEndpoint(1, processes);

    assertThat(countSuccessfulAcquisitions()).isPositive();
  }

  @Test
  void outageOfTheFirstEndpointLeavesOtherKeysAvailable() {
    disconnectEndpoint(0, processes);

    assertThat(processes).allMatch(process -> process.getNode().isReady());
    assertThat(countSuccessfulAcquisitions()).isPositive();
  }

  @Test
  void outageOfBothEndpointsFailsReadiness() {
    disconnectEndpoint(0, processes);
    script.cluster.setStoreRequestFilter((_, request) -> !request.isWrite());
    script.scheduler.runForMillis(5_000);

    assertThat(processes).noneMatch(process -> process.getNode().isReady());
  }

  @Test
  void peersTakeOverFromAServerThatLosesTheFirstEndpoint() {
    // The crash makes the other servers write their process objects, which are on that endpoint.
    processes.get(1).kill();
    disconnectEndpoint(0, List.of(processes.getFirst()));

    assertThat(countSuccessfulAcquisitions()).isEqualTo(KEY_COUNT);
  }

  private void disconnectEndpoint(int endpointIndex, List<ServerProcess> callers) {
    script.cluster.setStoreRequestFilter(
        (caller, request) ->
            !callers.contains(caller)
                || request.names().stream()
                    .noneMatch(
                        name -> ObjectNames.getEndpointIndex(name.charAt(0), 2) == endpointIndex));
    script.scheduler.runForMillis(15_000);
  }

  private long countSuccessfulAcquisitions() {
    script.cluster.restrictClientsTo(processes.getLast().getAddress());
    List<Response> responses = new ArrayList<>();
    for (int index = 0; index < KEY_COUNT; index++) {
      var acquire = AcquireRequest.newBuilder().setKey("key" + index);
      script.startUnrecorded(Request.newBuilder().setAcquire(acquire), responses::add);
    }
    script.scheduler.runForMillis(20_000);
    return responses.stream().filter(Response::hasAcquire).count();
  }
}
