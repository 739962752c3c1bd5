package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.core.port.Service;
import org.junit.jupiter.api.Test;

/** Waiters that have given up do not count toward the limit of waiters. */
final class DepartedWaitersTest {
  private static final int WAITERS_PER_STEP = 2_000;

  @Test
  void hotKeyAdmitsMoreSuccessiveWaitersThanTheLimit() {
    Simulation simulation = Simulations.createSimulation(1);
    simulation.scheduler.runForMillis(10_000);
    var acquire = AcquireRequest.newBuilder().setKey("hot").setTtlMs(600_000);
    simulation.clients.createCall(acquire).awaitSuccess();
    VirtualLoop loop = simulation.cluster.drawProcess().drawLoop();
    Service service = loop.getProcess().getNode().getService(loop.getIndex());
    Multiset<FailureCode> codes = HashMultiset.create();

    int waiterCount = Limits.MAX_WAITER_COUNT + WAITERS_PER_STEP;
    for (int index = 1; index <= waiterCount; index++) {
      acquire.setWaitMs(300).setWaiterId("waiter" + index);
      Request request = Request.newBuilder().setAcquire(acquire).build();
      loop.execute(
          () -> service.call(request, response -> codes.add(response.getFailure().getCode())));
      if (index % WAITERS_PER_STEP == 0) {
        simulation.scheduler.runForMillis(500);
      }
    }

    simulation.scheduler.runForMillis(5_000);
    assertThat(codes.count(FailureCode.LEASE_HELD)).as("%s", codes).isEqualTo(waiterCount);
  }
}
