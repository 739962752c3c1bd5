package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.simulator.model.Faults;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What rollback detection costs a server that is idle between its calls, in virtual time. */
final class RollbackMarkerCostTest {
  private static final int CALL_COUNT = 50;
  private static final int SLOW_MILLIS = 2_000;

  private final Simulation simulation = Simulations.createSimulation(1);
  private final Cluster cluster = simulation.cluster;

  @BeforeEach
  void startServer() {
    simulation.scheduler.runForMillis(10_000);
  }

  @Test
  void renewalAfterASilenceTakesOneWriteLatencyAndOneExtraWrite() {
    simulation.clients.createCall(createAcquire(0)).awaitSuccess();
    long earlierWriteCount = cluster.getRollbackMarkerWriteCount();

    long meanMillis = measureMeanMillis(_ -> RenewRequest.newBuilder().setKey("k0").setToken(1));

    assertThat(meanMillis).isLessThan(110);
    assertThat(cluster.getRollbackMarkerWriteCount() - earlierWriteCount)
        .isLessThan(CALL_COUNT * 5 / 4);
  }

  @Test
  void staleReadsOfTheMarkerCauseFewWrites() {
    cluster.getStore().setFaults(Faults.NONE.withStaleReads(0.2, 5_000));
    long earlierWriteCount = cluster.getRollbackMarkerWriteCount();

    for (int index = 0; index < 1000; index++) {
      simulation.clients.createCall(createAcquire(index)).start(_ -> {});
      simulation.scheduler.runForMillis(10);
    }

    // Five are periodic.
    assertThat(cluster.getRollbackMarkerWriteCount() - earlierWriteCount).isLessThan(20);
  }

  @Test
  void outageQueuesFewReadsOfTheMarkers() {
    for (int index = 0; index < 100; index++) {
      simulation.clients.createCall(createAcquire(index)).awaitSuccess();
    }
    cluster.getStore().setFaults(Faults.NONE.withOutage(true));
    simulation.scheduler.runForMillis(2_000);
    for (int index = 0; index < 100; index++) {
      var renew = RenewRequest.newBuilder().setKey("k" + index).setToken(1);
      simulation.clients.createCall(renew).start(_ -> {});
      simulation.scheduler.runForMillis(50);
    }
    cluster.getStore().setFaults(Faults.NONE);
    long earlierReadCount = cluster.getStore().getCounters().reads();

    simulation.scheduler.runForMillis(3_000);

    assertThat(cluster.getStore().getCounters().reads() - earlierReadCount).isLessThan(80);
  }

  @Test
  void slowWritesAreWaitedForOnce() {
    cluster.setWriteDelayMillis(SLOW_MILLIS);
    assertThat(measureMeanMillis(RollbackMarkerCostTest::createAcquire))
        .isLessThan(SLOW_MILLIS * 5 / 4);
  }

  /** A read, the commit, and a check that follows the commit's answer. */
  @Test
  void slowStoreIsWaitedForThreeTimes() {
    cluster.getStore().setFaults(Faults.NONE.withSlowRequests(1, SLOW_MILLIS));
    assertThat(measureMeanMillis(RollbackMarkerCostTest::createAcquire))
        .isLessThan(SLOW_MILLIS * 7 / 2);
  }

  private static AcquireRequest.Builder createAcquire(int index) {
    return AcquireRequest.newBuilder().setKey("k" + index).setTtlMs(Limits.MAX_TTL_MILLIS);
  }

  private long measureMeanMillis(IntFunction<Message.Builder> createRequest) {
    long totalMillis = 0;
    for (int index = 0; index < CALL_COUNT; index++) {
      simulation.scheduler.runForMillis(1_000);
      long startMillis = simulation.scheduler.getMillis();
      simulation.clients.createCall(createRequest.apply(index)).withRetries(false).awaitSuccess();
      totalMillis += simulation.scheduler.getMillis() - startMillis;
    }
    return totalMillis / CALL_COUNT;
  }
}
