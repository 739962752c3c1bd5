package dev.wayline.core.objectstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.wayline.core.async.Priority;
import dev.wayline.core.metrics.Counters;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Unconditional;
import dev.wayline.core.port.ObjectStore.Written;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Twelve loops share a store with a token bucket, in virtual time. */
final class CongestionControlTest {
  private final ScriptedStore store = new ScriptedStore();
  private final List<StoreClient> clients =
      Stream.generate(() -> store.createClient(new Counters())).limit(12).toList();
  private final SplittableRandom prefixRandom = new SplittableRandom(2);
  private double storeRate = 1e6;
  private double burstSeconds = 1;
  private double refillMillis;
  private double failedFraction;
  private Failed.Cause failureCause = Failed.Cause.THROTTLED;
  private int acceptedCount;

  private record Rates(double sent, double accepted) {}

  @BeforeEach
  void limitStore() {
    store.onPut =
        request -> {
          if (store.getRandom().nextDouble() < failedFraction
              || refillMillis - request.sentMillis() >= 1000 * burstSeconds) {
            return new Failed(true, "refused", failureCause);
          }
          refillMillis = Math.max(refillMillis, (double) request.sentMillis()) + 1000 / storeRate;
          acceptedCount++;
          return new Written("tag");
        };
  }

  @ParameterizedTest
  @CsvSource({"3500, 1", "3500, 0.05", "500, 1"})
  void staysJustBelowTheRateThatTheStoreAccepts(int rate, double burst) {
    storeRate = rate;
    burstSeconds = burst;
    offerWrites(rate / 2, 5);

    Rates rates = offerWrites(6 * rate, 60);

    assertThat(rates.accepted).isGreaterThan(0.9 * rate).isGreaterThan(0.9 * rates.sent);
  }

  @Test
  void followsAStoreThatScalesUp() {
    storeRate = 3500;
    offerWrites(20_000, 10);
    storeRate = 14_000;
    offerWrites(20_000, 7);

    assertThat(offerWrites(20_000, 10).accepted).isGreaterThan(0.8 * storeRate);
  }

  @ParameterizedTest
  @EnumSource(names = {"THROTTLED", "TRANSIENT"})
  void outageCausesNoRetryStormAndEndsPromptly(Failed.Cause cause) {
    failureCause = cause;
    offerWrites(5000, 10);
    for (int second = 0; second < 12; second++) {
      failedFraction = second < 10 ? 1 : 0;
      assertThat(offerWrites(5000, 1).sent).isLessThan(1.5 * 5000);
    }

    assertThat(offerWrites(5000, 1).accepted).isBetween(0.95 * 5000, 1.5 * 5000);
    assertThat(clients).noneMatch(StoreClient::isPacingWrites);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.02, 0.05, 0.1, 0.5})
  void throttlingThatIgnoresTheRateDoesNotCollapseIt(double fraction) {
    offerWrites(10_000, 10);
    failedFraction = fraction;

    assertThat(offerWrites(10_000, 20).sent).isBetween(0.5 * 10_000, 1.5 * 10_000);
  }

  @Test
  void outageAtTheStartLeavesNoLowLimit() {
    failedFraction = 1;
    offerWrites(3000, 3);
    failedFraction = 0;
    offerWrites(3000, 2);

    assertThat(offerWrites(3000, 1).accepted).isGreaterThan(0.9 * 3000);
  }

  @ParameterizedTest
  @EnumSource(names = {"URGENT", "NORMAL"})
  void startedWorkOvertakesNewWorkEvenIfItInheritsItsPriority(Priority initialPriority) {
    storeRate = 3500;
    offerWrites(20_000, 5);
    var latencies = new LongSummaryStatistics();
    for (StoreClient client : clients) {
      long startMillis = store.getMonotonicMillis();
      startWrite(
              client,
              drawName(),
              initialPriority,
              () -> latencies.accept(store.getMonotonicMillis() - startMillis))
          .raisePriority(Priority.URGENT);
    }

    offerWrites(20_000, 2);

    assertThat(latencies.getCount()).isEqualTo(clients.size());
    assertThat(latencies.getAverage()).isLessThan(2.0 * ScriptedStore.LATENCY_MILLIS);
  }

  /** Like a server, it refuses new work while the client is congested. */
  private Rates offerWrites(int rate, int seconds) {
    store.requests.clear();
    acceptedCount = 0;
    for (int tick = 0; tick < 200 * seconds; tick++) {
      for (int index = 0; index < rate / 200; index++) {
        StoreClient client = clients.get(store.getRandom().nextInt(clients.size()));
        String name = drawName();
        if (!client.isCongested(name)) {
          startWrite(client, name, Priority.NORMAL, () -> {});
        }
      }
      store.runForMillis(5);
    }
    return new Rates(store.requests.size() / (double) seconds, acceptedCount / (double) seconds);
  }

  /** Spreads the writes over all prefixes, which share the store's limit. */
  private String drawName() {
    return ObjectNames.getDataPrefix(prefixRandom.nextLong());
  }

  @CanIgnoreReturnValue
  private static StoreRequest<?> startWrite(
      StoreClient client, String name, Priority priority, Runnable onWritten) {
    return client.putObject(
        name,
        ByteString.EMPTY,
        new Unconditional(),
        priority,
        (result, _) -> {
          if (result instanceof Written) {
            onWritten.run();
          }
          return result instanceof Written;
        });
  }
}
