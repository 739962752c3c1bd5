package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.Profile;
import org.junit.jupiter.api.Test;

final class StoreAdmissionTest {
  @Test
  void burstAboveTheStoresRateLimitWaitsAndIsNotRefused() {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
    script.cluster.getBucket().disableChecks();
    script.cluster.getStore().setProfile(Profile.S3_NEW_BUCKET);

    for (int index = 0; index < 14_000; index++) {
      script.clients.createCall(AcquireRequest.newBuilder().setKey("key" + index)).start(_ -> {});
      script.scheduler.runForMillis(index % 7 == 0 ? 1 : 0);
    }
    script.measureMillisUntil(script.clients::isIdle);

    assertThat(script.listFailures()).isEmpty();
    assertThat(script.cluster.sumCounter(Counter.ADMISSION_DELAYED_CALLS)).isGreaterThan(1000);
  }
}
