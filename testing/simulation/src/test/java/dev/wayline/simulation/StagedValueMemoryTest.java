package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.ReleaseRequest;
import dev.wayline.api.v1.Response;
import org.junit.jupiter.api.Test;

/** The values that are staged inside their keys' rows take only a small part of the memory. */
final class StagedValueMemoryTest {
  private static final int BUDGET_BYTES = 16 << 20;
  private static final int VALUE_BYTES = Limits.MAX_INLINE_STATE_BYTES;

  private final Simulation simulation = Simulations.createSimulation(1);
  private final Clients clients = simulation.clients;

  @Test
  void oneOwnerGetsTwoThirdsOfAnEighthOfTheBudget() {
    Cluster cluster = simulation.cluster;
    cluster.setScenario(cluster.getScenario().withStateBytes(BUDGET_BYTES));
    cluster.killAllServers();
    cluster.startAllServers();
    simulation.scheduler.runForMillis(10_000);

    int keyCount = 0;
    Response response;
    do {
      response = acquireAndStage("key" + keyCount++, "first");
    } while (response.hasPutState() && keyCount < 100);

    assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.OVERLOADED);
    assertThat(keyCount - 1).isEqualTo(Math.ceilDiv(BUDGET_BYTES / 12, VALUE_BYTES));
    assertThat(acquireAndStage("other", "second").hasPutState()).isTrue();
    for (int index = 0; index < 3; index++) {
      clients
          .createCall(ReleaseRequest.newBuilder().setKey("key" + index).setToken(1))
          .awaitSuccess();
    }
    assertThat(acquireAndStage("later", "first").hasPutState()).isTrue();
  }

  private Response acquireAndStage(String key, String owner) {
    var acquire = AcquireRequest.newBuilder().setKey(key).setOwner(owner).setTtlMs(600_000);
    long token = clients.createCall(acquire).awaitSuccess().getAcquire().getToken();
    var put = PutStateRequest.newBuilder().setKey(key).setToken(token).setStage(true);
    return clients
        .createCall(put.setData(clients.createPayload(VALUE_BYTES)))
        .withRetries(false)
        .awaitResponse();
  }
}
