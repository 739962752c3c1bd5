package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.ReleaseRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.simulator.model.Profile;
import dev.wayline.simulator.model.SimulatedStore;
import dev.wayline.simulator.model.StoreCounters;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The order and the cost of a contended lease's grants. */
final class HotLeaseTest {
  private static final String KEY = "hot";
  private static final int SHORT_WAIT_MILLIS = 1_000;
  private static final int LONG_WAIT_MILLIS = 20_000;
  private static final int RESERVATION_MILLIS = 250;

  private final Simulation simulation = Simulations.createSimulation(1);
  private final VirtualScheduler scheduler = simulation.scheduler;
  private final Clients clients = simulation.clients;

  /** In order of arrival. */
  private final Map<String, Response> responsesByWaiterId = new LinkedHashMap<>();

  private long firstToken;

  @BeforeEach
  void acquireFirstLease() {
    scheduler.runForMillis(10_000);
    startAcquire("holder", 0);
    firstToken = awaitGrant("holder");
  }

  @AfterEach
  void checkHistory() {
    assertThat(scheduler.runUntil(clients::isIdle, 2 * LONG_WAIT_MILLIS)).isTrue();
    clients.checkFinalHistory();
  }

  @Test
  void waiterBetweenTwoCallsIsNotOvertaken() {
    releaseBetweenFirstWaitersCalls();
    startAcquire("poller", 0);
    startAcquire("short", 10);
    scheduler.runForMillis(150);
    assertThat(responsesByWaiterId).isEmpty();
    startAcquire("first", SHORT_WAIT_MILLIS);

    assertThat(awaitGrant("first")).isEqualTo(firstToken + 1);
    awaitRefusal("poller");
    awaitRefusal("short");
    createRelease(firstToken + 1).awaitSuccess();
    assertThat(awaitGrant("second")).isEqualTo(firstToken + 2);
  }

  @Test
  void unusedReservationExpiresAndTheNextWaiterKeepsItsTurn() {
    startAcquire("first", SHORT_WAIT_MILLIS);
    awaitRefusal("first");
    createRelease(firstToken).awaitSuccess();

    long startMillis = scheduler.getMillis();
    startAcquire("poller", 0);
    assertThat(awaitGrant("poller")).isEqualTo(firstToken + 1);
    assertThat(scheduler.getMillis() - startMillis).isLessThan(500);

    simulation.cluster.getStore().setProfile(Profile.S3_EXPRESS);
    startAcquire("second", SHORT_WAIT_MILLIS);
    scheduler.runForMillis(100);
    startAcquire("third", LONG_WAIT_MILLIS);
    awaitRefusal("second");

    createRelease(firstToken + 1).start(_ -> {});
    scheduler.runForMillis(150);
    startMillis = scheduler.getMillis();
    startAcquire("second", SHORT_WAIT_MILLIS);
    assertThat(awaitGrant("second")).isEqualTo(firstToken + 2);
    assertThat(scheduler.getMillis() - startMillis).isLessThan(100);

    startMillis = scheduler.getMillis();
    createRelease(firstToken + 2).start(_ -> {});
    assertThat(awaitGrant("third")).isEqualTo(firstToken + 3);
    assertThat(scheduler.getMillis() - startMillis).isLessThan(100);
  }

  @Test
  void secondUnusedReservationDelaysTheNextWaiterByOneTimeout() {
    startAcquire("first", SHORT_WAIT_MILLIS);
    awaitRefusal("first");
    createRelease(firstToken).awaitSuccess();
    startAcquire("poller", 0);
    assertThat(awaitGrant("poller")).isEqualTo(firstToken + 1);
    simulation.cluster.getStore().setProfile(Profile.S3_EXPRESS);
    startAcquire("second", SHORT_WAIT_MILLIS);
    scheduler.runForMillis(100);
    startAcquire("third", LONG_WAIT_MILLIS);
    awaitRefusal("second");

    long startMillis = scheduler.getMillis();
    createRelease(firstToken + 1).start(_ -> {});

    assertThat(awaitGrant("third")).isEqualTo(firstToken + 2);
    assertThat(scheduler.getMillis() - startMillis).isLessThan(RESERVATION_MILLIS + 100);
  }

  @Test
  void grantPrecedesThePollersRefusalsOfItsCommit() {
    startAcquire("first", LONG_WAIT_MILLIS);
    scheduler.runForMillis(500);
    // The polls and the release arrive during this call's write, and so share the next one.
    clients.createCall(GetLeaseRequest.newBuilder().setKey(KEY)).start(_ -> {});
    scheduler.runForMillis(5);
    for (int index = 0; index < 50; index++) {
      startAcquire("poller" + index, 0);
    }
    scheduler.runForMillis(5);
    createRelease(firstToken).start(_ -> {});
    scheduler.runForMillis(1_000);

    assertThat(responsesByWaiterId.keySet()).hasSize(51).startsWith("first");
  }

  @Test
  void callWithoutWaitUsesItsOwnReservation() {
    releaseBetweenFirstWaitersCalls();
    startAcquire("first", 0);

    assertThat(awaitGrant("first")).isEqualTo(firstToken + 1);
  }

  @Test
  void handOffCostsOneSmallWrite() {
    SimulatedStore store = simulation.cluster.getStore();
    store.setProfile(Profile.INSTANT);
    StoreCounters before = store.getCounters();
    long startMillis = scheduler.getMillis();
    long startRollbackMarkerWriteCount = simulation.cluster.getRollbackMarkerWriteCount();
    int handOffCount = 2_000;
    for (long token = firstToken; token < firstToken + handOffCount; ) {
      startAcquire("next", LONG_WAIT_MILLIS);
      scheduler.runForMillis(100);
      createRelease(token).start(_ -> {});
      token = awaitGrant("next");
    }

    StoreCounters after = store.getCounters();
    long rollbackMarkerWriteCount =
        simulation.cluster.getRollbackMarkerWriteCount() - startRollbackMarkerWriteCount;
    // A fifth of the simulated calls omit first_attempt, and then need a write before they wait.
    assertThat(after.writes() - before.writes() - rollbackMarkerWriteCount)
        .isLessThan(handOffCount * 13 / 10);
    assertThat(rollbackMarkerWriteCount).isLessThan((scheduler.getMillis() - startMillis) / 900);
    assertThat((after.writtenBytes() - before.writtenBytes()) / handOffCount).isLessThan(8 << 10);
  }

  @Test
  void openCallsKeepTheirOrderWhenTheOwnerChanges() {
    int waiterCount = 20;
    for (int index = 0; index < waiterCount; index++) {
      startAcquire("waiter" + index, 2 * LONG_WAIT_MILLIS);
      scheduler.runForMillis(50);
    }
    for (int index = 0; index < 8; index++) {
      simulation.cluster.startServer("added" + index + ":7400");
    }
    scheduler.runForMillis(LONG_WAIT_MILLIS);

    for (int index = 0; index < waiterCount; index++) {
      createRelease(firstToken + index).awaitSuccess();
      assertThat(awaitGrant("waiter" + index)).isEqualTo(firstToken + index + 1);
    }
  }

  @Test
  void refusalsAreRateLimitedWhileTheKeyHasWaiters() {
    startAcquire("first", LONG_WAIT_MILLIS);
    scheduler.runForMillis(500);
    for (int index = 0; index < 1_500; index++) {
      startAcquire("poller" + index, 0);
    }

    scheduler.runForMillis(1_000);
    assertThat(responsesByWaiterId.size()).isBetween(500, 1_000);
    scheduler.runForMillis(1_000);
    assertThat(responsesByWaiterId).hasSize(1_500);
  }

  private void releaseBetweenFirstWaitersCalls() {
    startAcquire("first", SHORT_WAIT_MILLIS);
    scheduler.runForMillis(100);
    startAcquire("second", LONG_WAIT_MILLIS);
    awaitRefusal("first");

    createRelease(firstToken).start(_ -> {});
    scheduler.runForMillis(20);
  }

  private void startAcquire(String waiterId, int waitMillis) {
    clients
        .createCall(
            AcquireRequest.newBuilder().setKey(KEY).setWaiterId(waiterId).setWaitMs(waitMillis))
        .start(response -> responsesByWaiterId.put(waiterId, response));
  }

  private ClientCall createRelease(long token) {
    return clients.createCall(ReleaseRequest.newBuilder().setKey(KEY).setToken(token));
  }

  private long awaitGrant(String waiterId) {
    Response response = awaitResponse(waiterId);
    assertThat(response.hasAcquire()).as("%s got %s", waiterId, response).isTrue();
    return response.getAcquire().getToken();
  }

  private void awaitRefusal(String waiterId) {
    assertThat(awaitResponse(waiterId).getFailure().getCode()).isEqualTo(FailureCode.LEASE_HELD);
  }

  private Response awaitResponse(String waiterId) {
    scheduler.runUntil(() -> responsesByWaiterId.containsKey(waiterId), 2 * SHORT_WAIT_MILLIS);
    return Objects.requireNonNull(
        responsesByWaiterId.remove(waiterId), waiterId + " has no response");
  }
}
