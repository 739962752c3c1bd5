package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetClusterStatusRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.ServerStatus;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A status has every queue's counts, so concurrent calls must not each build their own. */
final class StatusFloodTest {
  private static final int CALL_COUNT = 2_000;

  private final ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);

  @Test
  void localCallsShareTheirSnapshots() {
    List<Response> responses = sendConcurrentCalls(true);

    assertThat(responses).noneMatch(Response::hasFailure);
    Set<ServerStatus> snapshots = Sets.newIdentityHashSet();
    for (Response response : responses) {
      snapshots.add(response.getGetClusterStatus().getServers(0));
    }
    assertThat(snapshots).hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void excessCallsThatQueryPeersAreRefused() {
    List<Response> responses = sendConcurrentCalls(false);

    assertThat(responses.stream().filter(Response::hasGetClusterStatus)).hasSizeBetween(1, 100);
    assertThat(responses.stream().filter(Response::hasFailure))
        .allMatch(response -> response.getFailure().getCode() == FailureCode.OVERLOADED);
    assertThat(sendConcurrentCalls(false)).anyMatch(Response::hasGetClusterStatus);
  }

  private List<Response> sendConcurrentCalls(boolean isLocalOnly) {
    Request request =
        Request.newBuilder()
            .setGetClusterStatus(GetClusterStatusRequest.newBuilder().setLocalOnly(isLocalOnly))
            .build();
    ServerProcess server = script.cluster.getProcesses().getFirst();
    List<Response> responses = new ArrayList<>();
    server
        .getLoops()
        .getFirst()
        .execute(
            () -> {
              for (int index = 0; index < CALL_COUNT; index++) {
                server.getNode().getService(0).call(request, responses::add);
              }
            });
    script.measureMillisUntil(() -> responses.size() == CALL_COUNT);
    return responses;
  }
}
