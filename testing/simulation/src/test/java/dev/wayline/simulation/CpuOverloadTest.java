package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.core.expiry.ExpiryRule;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Holders renew at a third of their TTL while producers saturate three slow servers for 20 s. */
final class CpuOverloadTest {
  private static final String MODEL_ARGUMENTS =
      "--layout packed --cores 1 --shards 12 --slowdown 400";
  private static final String DEAD_KEY = "dead";
  private static final int HOLDER_COUNT = 20;
  private static final int TTL_MILLIS = 5_000;

  /** Only some seeds fenced a holder. {@code -D wayline.overloadSeeds=100} runs more. */
  private static final int SEED_COUNT = Integer.getInteger("wayline.overloadSeeds", 20);

  /** The commits of an expiry, and the reads that observe it, wait in the same loops. */
  private static final long MAX_EXPIRY_DELAY_MILLIS = ExpiryRule.MAX_INPUT_DELAY_MILLIS + 30_000;

  static IntStream listSeeds() {
    return IntStream.rangeClosed(1, SEED_COUNT);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void holdersKeepTheirLeasesWithFewProducers(int seed) {
    Trial trial = new Trial(seed);

    assertThat(trial.runLoad(/* producerCount= */ 3)).isEmpty();
    assertThat(trial.expiryDelayMillis).isBetween(0L, 5_000L);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void holdersKeepTheirLeasesUnderOverload(int seed) {
    Trial trial = new Trial(seed);

    assertThat(trial.runLoad(/* producerCount= */ 1_000)).isEmpty();
    assertThat(trial.expiryDelayMillis).isBetween(0L, MAX_EXPIRY_DELAY_MILLIS);
  }

  private static final class Trial {
    private final ModelClient client;
    private final Set<String> renewedKeys = new HashSet<>();
    private final Set<String> fencedKeys = new HashSet<>();
    private boolean isLoadRunning = true;

    /** From a dead holder's deadline until a read that finds its key free is sent. */
    private long expiryDelayMillis = Long.MAX_VALUE;

    Trial(int seed) {
      ModelOptions options = ModelOptions.parseArguments(MODEL_ARGUMENTS.split(" "));
      client = new ModelClient(JobCycleModel.createSimulation(options, new RandomSource(seed)));
    }

    Set<String> runLoad(int producerCount) {
      client.scheduler.runForMillis(15_000);
      for (int index = 0; index < HOLDER_COUNT; index++) {
        holdLease(client.openConnection(), "lease" + index);
      }
      abandonLease(client.openConnection(), /* ttlMillis= */ 20_000);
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

    private void abandonLease(ModelClient holder, int ttlMillis) {
      long deadlineMillis = client.scheduler.getMillis() + ttlMillis;
      var acquire = AcquireRequest.newBuilder().setKey(DEAD_KEY).setTtlMs(ttlMillis);
      holder.sendCall(
          _ -> Request.newBuilder().setAcquire(acquire.setRequestId(DEAD_KEY)),
          _ -> client.scheduler.scheduleMillis(ttlMillis, () -> pollLease(deadlineMillis)));
    }

    private void pollLease(long deadlineMillis) {
      long delayMillis = client.scheduler.getMillis() - deadlineMillis;
      client.sendAttempt(
          Request.newBuilder().setGetLease(GetLeaseRequest.newBuilder().setKey(DEAD_KEY)).build(),
          response -> {
            if (response.hasGetLease() && !response.getGetLease().getHeld()) {
              expiryDelayMillis = Math.min(expiryDelayMillis, delayMillis);
            }
          });
      if (expiryDelayMillis == Long.MAX_VALUE) {
        client.scheduler.scheduleMillis(1_000, () -> pollLease(deadlineMillis));
      }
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
