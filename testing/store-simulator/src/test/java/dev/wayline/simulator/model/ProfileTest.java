package dev.wayline.simulator.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.wayline.simulator.model.StoreRequest.Get;
import dev.wayline.simulator.model.StoreRequest.Put;
import dev.wayline.simulator.model.StoreRequest.Unconditional;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProfileTest extends StoreFixture {
  @ParameterizedTest
  @CsvSource({
    "s3-standard, true, 60, 120",
    "s3-standard, false, 27, 115",
    "s3-express, true, 10, 35",
    "s3-express, false, 3, 10"
  })
  void latencyHasTheSpecifiedPercentiles(
      String profile, boolean isWrite, double median, double p99) {
    store.setProfile(Profile.parse(profile));
    StoreRequest request = isWrite ? createPut("a", "x") : new Get("a", null);

    double[] millis =
        DoubleStream.generate(() -> measureMillis(request)).limit(50_000).sorted().toArray();

    assertThat(millis[25_000]).isCloseTo(median, withinPercentage(2));
    assertThat(millis[49_500]).isCloseTo(p99, withinPercentage(4));
  }

  @Test
  void streamRateAppliesInBothDirections() {
    store.setProfile(Profile.S3_STANDARD);

    assertThat(measureMillis(new Put("a", new byte[45_000_000], new Unconditional())))
        .isBetween(500.0, 700.0);
    assertThat(measureMillis(new Get("a", null))).isBetween(500.0, 700.0);
  }

  @Test
  void eachPartitionAfterThePrefixHasItsOwnRateLimit() {
    store =
        new SimulatedStore(
            Profile.S3_STANDARD,
            TagKind.MD5,
            new SplittableRandom(1),
            "bucket/",
            1,
            Persistence.NONE);
    for (int millis = 0; millis < 10_000; millis++) {
      for (int i = 0; i < 10; i++) {
        submitRequest(CALLER, createPut("bucket/" + (i < 7 ? "a/" : "f/") + millis + "-" + i, ""));
      }
      scheduler.advanceMillis(1);
    }
    scheduler.runAllTasks();

    // Ten seconds at the limit, and the burst of one more.
    assertThat(store.listObjects("bucket/a/")).hasSizeBetween(38_400, 38_500);
    assertThat(store.listObjects("bucket/f/")).hasSize(30_000);
    StoreCounters counters = store.getCounters();
    assertThat(counters.throttledRequests()).isEqualTo(100_000 - counters.objectCount());
  }

  @ParameterizedTest
  @CsvSource({"1, 3500", "4, 875"})
  void newBucketHasOneRateLimitThatProcessesShare(int processCount, long expectedCount) {
    store =
        new SimulatedStore(
            Profile.S3_NEW_BUCKET,
            TagKind.MD5,
            new SplittableRandom(1),
            "",
            processCount,
            Persistence.NONE);
    for (int i = 0; i < 10_000; i++) {
      submitRequest(CALLER, createPut(Integer.toHexString(i % 16) + "/" + i, ""));
    }
    scheduler.runAllTasks();

    assertThat(store.getCounters().objectCount()).isCloseTo(expectedCount, withinPercentage(1));
  }

  private double measureMillis(StoreRequest request) {
    long startMicros = scheduler.getMicros();
    runRequest(request);
    return (scheduler.getMicros() - startMicros) / 1000.0;
  }
}
