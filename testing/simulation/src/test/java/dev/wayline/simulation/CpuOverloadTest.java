package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Request;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Holders renew at a third of their TTL while producers saturate three slow servers for 20 s. */
final class CpuOverloadTest {
  private static final String MODEL_ARGUMENTS =
      "--layout packed --cores 1 --shards 12 --slowdown 400";
  private static final int HOLDER_COUNT = 20;
  private static final int TTL_MILLIS = 5_000;

  /** Only some seeds fence a holder, and any change of the core can alter which. */
  private static final int MAX_SEED_COUNT = 20;

  @Test
  void holdersKeepTheirLeasesWithFewProducers() {
    assertThat(findFencedKeys(/* seedCount= */ 2, /* producerCount= */ 3)).isEmpty();
  }

  @Test
  void holdersKeepTheirLeasesUnderOverload() {
    Set<String> fencedKeys = findFencedKeys(MAX_SEED_COUNT, /* producerCount= */ 1_000);

    KnownIssue.expectFailure(() -> assertThat(fencedKeys).isEmpty());
  }

  /** Returns the fenced keys of the first seed that has any. */
  private static Set<String> findFencedKeys(int seedCount, int producerCount) {
    Set<String> fencedKeys = Set.of();
    for (int seed = 1; seed <= seedCount && fencedKeys.isEmpty(); seed++) {
      fencedKeys = new Trial(seed).runLoad(producerCount);
    }
    return fencedKeys;
  }

  private static final class Trial {
    private final ModelClient client;
    private final Set<String> renewedKeys = new HashSet<>();
    private final Set<String> fencedKeys = new HashSet<>();
    private boolean isLoadRunning = true;

    Trial(int seed) {
      ModelOptions options = ModelOptions.parseArguments(MODEL_ARGUMENTS.split(" "));
      client = new ModelClient(JobCycleModel.createSimulation(options, new RandomSource(seed)));
    }

    Set<String> runLoad(int producerCount) {
      client.scheduler.runForMillis(15_000);
      for (int index = 0; index < HOLDER_COUNT; index++) {
        holdLease(client.openConnection(), "lease" + index);
      }
      client.scheduler.runForMillis(10_000);
      assertThat(renewedKeys).as("renewed before the load").hasSize(HOLDER_COUNT);
      assertThat(fencedKeys).as("fenced before the load").isEmpty();

      for (int index = 0; index < producerCount; index++) {
        ModelProducer producer = new ModelProducer(client.openConnection(), "q" + index % 10);
        client.scheduler.scheduleMillis(
            client.random.nextInt(5_000), () -> repeatEnqueue(producer));
      }
      client.scheduler.runForMillis(20_000);
      isLoadRunning = false;
      // Open enqueues are retried until they succeed, so the overload outlasts the last new one.
      client.scheduler.runForMillis(130_000);
      return fencedKeys;
    }

    private void holdLease(ModelClient holder, String key) {
      var acquire = AcquireRequest.newBuilder().setKey(key).setTtlMs(TTL_MILLIS).setRequestId(key);
      holder.sendCall(
          _ -> Request.newBuilder().setAcquire(acquire),
          response -> repeatRenewal(holder, key, response.getAcquire().getToken()));
    }

    /** Sends each renewal on time, whether or not the previous one has been answered. */
    private void repeatRenewal(ModelClient holder, String key, long token) {
      var renew = RenewRequest.newBuilder().setKey(key).setToken(token);
      holder.sendAttempt(
          Request.newBuilder().setRenew(renew).build(),
          response -> {
            if (response.hasRenew()) {
              renewedKeys.add(key);
            } else if (response.getFailure().getCode() == FailureCode.FENCED) {
              fencedKeys.add(key);
            }
          });
      client.scheduler.scheduleMillis(TTL_MILLIS / 3, () -> repeatRenewal(holder, key, token));
    }

    private void repeatEnqueue(ModelProducer producer) {
      if (isLoadRunning) {
        NewMessage message = NewMessage.newBuilder().setBody(client.createBody()).build();
        producer.enqueueMessages(List.of(message), () -> repeatEnqueue(producer));
      }
    }
  }
}
