package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The same burst of enqueues meets a slow server with and without a preceding outage. */
final class BacklogAfterOutageTest {
  private static final String MODEL_ARGUMENTS =
      "--layout packed --servers 1 --cores 1 --shards 4 --slowdown 20";

  private final Simulation simulation =
      JobCycleModel.createSimulation(
          ModelOptions.parseArguments(MODEL_ARGUMENTS.split(" ")), new RandomSource(1));
  private final ModelClient client = new ModelClient(simulation);
  private final List<Response> responses = new ArrayList<>();

  @BeforeEach
  void startCluster() {
    client.scheduler.runForMillis(20_000);
  }

  @Test
  void burstSlowsItsProducers() {
    sendBurst();

    assertThat(responses).anyMatch(response -> response.getEnqueue().getIsCongested());
    assertThat(findMaxRetryDelayMillis()).isGreaterThan(2_000);
  }

  @Test
  void producersReturnSoonAfterATotalCrash() {
    simulation.cluster.killAllServers();
    simulation.cluster.getScenario().getAddresses().forEach(simulation.cluster::startServer);
    client.scheduler.runForMillis(3_000);

    verifyRelaxedBurst();
  }

  @Test
  void producersReturnSoonAfterAStoreOutage() {
    simulation.cluster.setStoreRequestFilter((_, _) -> false);
    client.scheduler.runForMillis(10_000);
    simulation.cluster.setStoreRequestFilter((_, _) -> true);
    client.scheduler.runForMillis(3_000);

    verifyRelaxedBurst();
  }

  private void verifyRelaxedBurst() {
    sendBurst();

    assertThat(responses).anyMatch(Response::hasEnqueue);
    assertThat(responses).noneMatch(response -> response.getEnqueue().getIsCongested());
    assertThat(findMaxRetryDelayMillis()).isEqualTo(500);
  }

  private void sendBurst() {
    for (int index = 0; index < 6_000; index++) {
      client.scheduler.scheduleMillis(index / 2, this::sendEnqueue);
    }
    client.scheduler.runForMillis(20_000);
  }

  private void sendEnqueue() {
    var enqueue =
        EnqueueRequest.newBuilder()
            .setQueue("queue")
            .setRequestId(client.generateId())
            .addMessages(NewMessage.newBuilder().setBody(client.createBody()));
    client.sendAttempt(Request.newBuilder().setEnqueue(enqueue).build(), responses::add);
  }

  private int findMaxRetryDelayMillis() {
    return responses.stream()
        .mapToInt(response -> response.getFailure().getRetryAfterMs())
        .max()
        .orElseThrow();
  }
}
