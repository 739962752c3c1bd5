package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.Format;
import dev.wayline.simulator.model.StoreRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another user of the bucket exceeds the write limit of one of the sixteen prefixes. */
final class ThrottledPrefixTest {
  private static final int ACQUISITION_COUNT = 5000;

  private final ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);

  /** Prefix 0 also has the rollback marker objects. */
  @ParameterizedTest
  @ValueSource(strings = {"0/", "7/"})
  void keysOfOtherPrefixesKeepTheirLatency(String prefix) {
    assertThat(measureTailMillis(prefix, 0)).isLessThan(400);
  }

  @Test
  void throttledReadsOfTheRollbackMarkersStopNoOtherPrefix() {
    double tailMillis = measureTailMillis("0/", 60);
    KnownIssue.expectFailure(() -> assertThat(tailMillis).isLessThan(400));
  }

  private double measureTailMillis(String prefix, int foreignReadCount) {
    script.cluster.getBucket().disableChecks();
    var foreignWrite = new StoreRequest.Delete(Collections.nCopies(40, prefix + "foreign"));
    List<Long> latencies = new ArrayList<>();
    int expectedCount = 0;
    for (int index = 0; index < ACQUISITION_COUNT; index++) {
      script.cluster.getStore().submitRequest("foreign", foreignWrite, script.scheduler, _ -> {});
      for (int count = 0; count < foreignReadCount; count++) {
        var foreignRead = new StoreRequest.Get(prefix + "foreign", null);
        script.cluster.getStore().submitRequest("foreign", foreignRead, script.scheduler, _ -> {});
      }
      String key = "key" + index;
      boolean isMeasured =
          !ObjectNames.getRootName(RootId.forKey(Format.getDefaultInstance(), key))
              .startsWith(prefix);
      expectedCount += isMeasured ? 1 : 0;
      long startMillis = script.scheduler.getMillis();
      script
          .clients
          .createCall(AcquireRequest.newBuilder().setKey(key))
          .start(
              response -> {
                if (isMeasured && response.hasAcquire()) {
                  latencies.add(script.scheduler.getMillis() - startMillis);
                }
              });
      script.scheduler.runForMillis(2);
    }
    script.measureMillisUntil(script.clients::isIdle);

    assertThat(latencies).hasSize(expectedCount);
    return Quantiles.percentiles().index(99).compute(latencies);
  }
}
