package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.ReleaseRequest;
import dev.wayline.api.v1.Response;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A lost heartbeat makes one server replace the other, whose own view does not change. */
final class TakeoverTest {
  private static final String KEY = "key";

  private final Simulation simulation = Simulations.createSimulation(2);
  private final VirtualScheduler scheduler = simulation.scheduler;
  private final Clients clients = simulation.clients;

  @Test
  void waiterLearnsOfReleaseThatTheOtherServerCommitted() {
    List<String> addresses = simulation.cluster.getScenario().getAddresses();
    Network.Link link = new Network.Link(addresses.get(0), addresses.get(1));
    scheduler.runForMillis(10_000);
    clients.createCall(AcquireRequest.newBuilder().setKey(KEY)).awaitSuccess();

    // Which heartbeat is lost, and which server receives each call, differ between the rounds.
    for (int token = 1; token <= 100; token++) {
      List<Response> responses = new ArrayList<>();
      createWait().start(responses::add);
      scheduler.runForMillis(3_000 + token);
      simulation.cluster.getNetwork().blockLink(link, 100);
      scheduler.runForMillis(1_500);
      clients.createCall(ReleaseRequest.newBuilder().setKey(KEY).setToken(token)).awaitSuccess();
      scheduler.runForMillis(5_000);

      assertThat(responses)
          .extracting(response -> response.getAcquire().getToken())
          .containsExactly(token + 1L);
    }
    clients.checkFinalHistory();
  }

  private ClientCall createWait() {
    return clients.createCall(AcquireRequest.newBuilder().setKey(KEY).setWaitMs(20_000));
  }
}
