package dev.wayline.integration.scenarios;

import static dev.wayline.integration.support.Requests.createAcquire;
import static dev.wayline.integration.support.Requests.createPutState;
import static dev.wayline.integration.support.Requests.createRelease;
import static dev.wayline.integration.support.Requests.createRenew;
import static dev.wayline.integration.support.Waits.waitUntil;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetLeaseResponse;
import dev.wayline.api.v1.Response;
import dev.wayline.client.Attempt;
import dev.wayline.client.AttemptObserver;
import dev.wayline.client.ClientOptions;
import dev.wayline.client.Lease;
import dev.wayline.client.Outcome;
import dev.wayline.client.Reply;
import dev.wayline.client.WaylineClient;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.WriteRule;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Lease failures that other coordination systems have had. A, B and C are clients. */
@Execution(ExecutionMode.CONCURRENT)
final class LeaseScenariosTest {
  @AutoClose private static final SharedClusters SHARED = new SharedClusters();

  @ForEachLayout
  void grantAfterLongWaitIsUsable(Layout layout) throws Exception {
    try (Scenario scenario = SHARED.startScenario(layout)) {
      String key = "long-wait";
      long tokenA = scenario.acquireToken(0, key, 120_000);
      Future<Reply> waiterB = startWaiter(scenario, key);
      Thread.sleep(10_000);

      scenario.applyRequest(0, createRelease(key, tokenA));
      Reply grantB = waiterB.get();
      long grantNanos = System.nanoTime();
      scenario.applyRequest(1, createPutState(key, grantB.response().getAcquire().getToken(), "B"));
      NANOSECONDS.sleep(grantNanos + SECONDS.toNanos(1) - System.nanoTime());

      scenario.assertRefused(0, createAcquire(key, 3_000, 0), FailureCode.LEASE_HELD);
      assertThat(getValidUntilNanos(grantB)).isGreaterThan(grantNanos + SECONDS.toNanos(1));
    }
  }

  @ForEachLayout
  void grantWhoseStoreReplyIsDelayedDoesNotOverlapNextHolder(Layout layout) throws Exception {
    try (Scenario scenario = Scenario.start(layout, 2)) {
      long tokenA = scenario.acquireToken(0, "key", 120_000);
      Future<Reply> waiterB = startWaiter(scenario, "key");
      Thread.sleep(10_000);
      WriteRule rule = WriteRule.of(WriteRule.Action.HOLD_REPLY, Scenario.COMMIT_PATTERN);
      scenario.store.addWriteRule(rule);

      Future<Response> releaseA =
          scenario.startThread(() -> scenario.applyRequest(0, createRelease("key", tokenA)));
      scenario.waitUntilIntercepted(rule);
      Thread.sleep(1_000);
      Future<Long> grantNanosC = scenario.startThread(() -> scenario.pollUntilGranted(0, "key"));
      Thread.sleep(4_000);
      scenario.store.removeWriteRule(rule);

      releaseA.get();
      assertThat(waiterB.get().response().getAcquire().getToken()).isGreaterThan(tokenA);
      assertThat(getValidUntilNanos(waiterB.get())).isLessThan(grantNanosC.get());
    }
  }

  @ForEachLayout
  void pausedHolderCannotAffectNextHolder(Layout layout) throws Exception {
    try (Scenario scenario = SHARED.startScenario(layout)) {
      String key = "paused-holder";
      long tokenA = scenario.acquireToken(0, key, 5_000);
      long tokenB = scenario.acquireToken(1, key, 600_000);
      scenario.applyRequest(1, createPutState(key, tokenB, "B"));
      Thread.sleep(30_000);
      GetLeaseResponse before = scenario.getClient(2).getLease(key).getOrThrow();

      scenario.assertRefused(0, createPutState(key, tokenA, "A"), FailureCode.FENCED);
      scenario.assertRefused(1, createRenew(key, tokenA), FailureCode.FENCED);
      scenario.assertRefused(2, createRelease(key, tokenA), FailureCode.FENCED);

      scenario.assertRefused(0, createAcquire(key, 5_000, 0), FailureCode.LEASE_HELD);
      GetLeaseResponse after = scenario.getClient(2).getLease(key).getOrThrow();
      assertThat(after.getToken()).isEqualTo(tokenB);
      assertThat(after.getRemainingMs()).isBetween(500_000, before.getRemainingMs());
      assertThat(scenario.getClient(0).getState(key).getOrThrow().getData().toStringUtf8())
          .isEqualTo("B");
    }
  }

  @ForEachLayout
  void wallClockSkewDoesNotShortenLease(Layout layout) throws Exception {
    try (Scenario scenario = Scenario.start(layout, 2)) {
      checkSkewedTakeover(scenario, "ahead", Duration.ofSeconds(8), Duration.ofSeconds(8));
      checkSkewedTakeover(scenario, "behind", Duration.ofSeconds(-8), Duration.ofSeconds(-8));
      checkSkewedTakeover(scenario, "jump", Duration.ZERO, Duration.ofSeconds(60));
      checkSkewedTakeover(scenario, "extreme", Duration.ofDays(3_650), Duration.ofDays(3_650));
    }
  }

  @ForEachLayout
  void abandonedLeaseExpiresForNonWaitingCallersDuringRestarts(Layout layout) throws Exception {
    try (Scenario scenario = Scenario.start(layout, 3)) {
      Reply grantA = scenario.sendRequest(0, createAcquire("key", 5_000, 0));
      long tokenA = grantA.toOutcome().getOrThrow().getAcquire().getToken();
      CompletableFuture<Reply> grantB = new CompletableFuture<>();
      Future<?> restarts =
          scenario.startThread(
              () -> {
                for (int count = 0; !grantB.isDone(); count++) {
                  scenario.cluster.restartServer(count % 3);
                }
                return null;
              });

      // A failover can restart the remaining time, so the bound is several lease periods.
      for (int second = 0; second < 30 && !grantB.isDone(); second++) {
        ClientOptions.Builder options =
            ClientOptions.newBuilder(scenario.cluster.getEndpoint(second % 3));
        scenario
            .createClient(options)
            .getExchangeClient()
            .send(
                createAcquire("key", 5_000, 0),
                reply -> {
                  if (reply.response().hasAcquire()) {
                    grantB.complete(reply);
                  }
                });
        Thread.sleep(1_000);
      }

      boolean wasGranted = !grantB.cancel(false);
      restarts.get();
      assertThat(wasGranted).as("a grant within 30 s").isTrue();
      assertThat(grantB.get().response().getAcquire().getToken()).isGreaterThan(tokenA);
    }
  }

  @ForEachLayout
  void interruptedAcquisitionsAndClosedHandlesAreNotRenewed(Layout layout) throws Exception {
    try (Scenario scenario = SHARED.startScenario(layout)) {
      AtomicInteger renewalCount = new AtomicInteger();
      AttemptObserver observer =
          new AttemptObserver() {
            @Override
            public void onSent(Attempt attempt) {
              renewalCount.addAndGet(attempt.request().hasRenew() ? 1 : 0);
            }
          };
      WaylineClient client =
          scenario.createClient(
              ClientOptions.newBuilder(scenario.cluster.getEndpoints())
                  .setAttemptObserver(observer));
      AtomicInteger handleCount = new AtomicInteger();

      scenario
          .startThreads(
              40,
              thread -> {
                Random random = new Random(thread);
                int maxDelayMillis = 200;
                for (int index = thread; index < 1_000; index += 40) {
                  Optional<Lease> lease =
                      interruptAcquisition(
                          client, "interrupted/" + index, random.nextInt(maxDelayMillis));
                  // Follows the latency, so that interrupts fall on both sides of the reply.
                  maxDelayMillis +=
                      lease.isPresent() ? -maxDelayMillis / 3 : 1 + maxDelayMillis / 5;
                  if (lease.isPresent()) {
                    handleCount.incrementAndGet();
                    // The first renewal is sent when 2 s remain.
                    MILLISECONDS.sleep(
                        lease.get().getRemainingTime().toMillis() - 2_000 + random.nextInt(50));
                    lease.get().close();
                  }
                }
              })
          .get();
      Thread.sleep(5_000);
      int finalRenewalCount = renewalCount.get();
      AtomicInteger grantCount = new AtomicInteger();

      scenario
          .startThreads(
              40,
              thread -> {
                for (int index = thread; index < 1_000; index += 40) {
                  GetLeaseResponse lease = client.getLease("interrupted/" + index).getOrThrow();
                  assertThat(lease.getHeld()).as("key %d is held", index).isFalse();
                  grantCount.addAndGet(lease.getToken() > 0 ? 1 : 0);
                }
              })
          .get();
      assertThat(renewalCount).hasPositiveValue().hasValue(finalRenewalCount);
      assertThat(handleCount).hasValueGreaterThanOrEqualTo(40);
      assertThat(grantCount.get() - handleCount.get())
          .as("grants whose caller was interrupted")
          .isGreaterThanOrEqualTo(250);
    }
  }

  @ForEachLayout
  void disconnectedHolderReportsLossBeforeNextGrant(Layout layout) throws Exception {
    try (Scenario scenario = SHARED.startScenario(layout);
        DroppingProxy proxy = new DroppingProxy(scenario.cluster.getEndpoint(0))) {
      String key = "disconnected-holder";
      WaylineClient clientA = scenario.createClient(ClientOptions.newBuilder(proxy.getEndpoint()));
      Lease leaseA = clientA.tryAcquireLease(key, Duration.ofSeconds(10)).getOrThrow();
      CompletableFuture<Long> lossNanosA = new CompletableFuture<>();
      leaseA.addLossListener(() -> lossNanosA.complete(System.nanoTime()));
      Future<Long> grantNanosB = scenario.startThread(() -> scenario.pollUntilGranted(1, key));
      Thread.sleep(5_000);
      assertThat(leaseA.isValid()).isTrue();

      proxy.startDropping();

      assertThat(grantNanosB.get()).isGreaterThan(lossNanosA.get());
      assertThat(leaseA.isValid()).isFalse();
    }
  }

  private static Future<Reply> startWaiter(Scenario scenario, String key) throws Exception {
    // Opens the connections first: a slow transmission would count against the waiter's validity.
    assertThat(scenario.getClient(1).getLease(key).getOrThrow().getHeld()).isTrue();
    Future<Reply> waiter =
        scenario.getClient(1).getExchangeClient().send(createAcquire(key, 3_000, 60_000));
    waitUntil(
        "a waiter", () -> scenario.getClient(1).getLease(key).getOrThrow().getWaiterCount() == 1);
    return waiter;
  }

  /**
   * Kills server 0 during the leases, so that skewed server 1 judges deadlines it did not write.
   */
  private static void checkSkewedTakeover(
      Scenario scenario, String prefix, Duration offset, Duration laterOffset) throws Exception {
    scenario.cluster.setClockOffset(1, offset);
    List<Reply> grantsA =
        IntStream.range(0, 8)
            .mapToObj(index -> scenario.sendRequest(0, createAcquire(prefix + index, 10_000, 0)))
            .toList();
    scenario.cluster.killServer(0);
    Future<?> pollersB =
        scenario.startThreads(
            grantsA.size(),
            index ->
                assertThat(scenario.pollUntilGranted(1, prefix + index))
                    .isGreaterThan(getValidUntilNanos(grantsA.get(index))));
    Thread.sleep(4_000);
    scenario.cluster.setClockOffset(1, laterOffset);
    scenario.cluster.startServer(0);
    pollersB.get();

    for (int index = 0; index < grantsA.size(); index++) {
      long tokenA = grantsA.get(index).toOutcome().getOrThrow().getAcquire().getToken();
      scenario.assertRefused(
          index, createPutState(prefix + index, tokenA, "A"), FailureCode.FENCED);
    }
  }

  private static Optional<Lease> interruptAcquisition(
      WaylineClient client, String key, int delayMillis) throws Exception {
    FutureTask<Optional<Lease>> acquisition =
        new FutureTask<>(
            () -> {
              try {
                Outcome<Lease> outcome = client.tryAcquireLease(key, Duration.ofSeconds(3));
                return Optional.of(outcome.getOrThrow());
              } catch (InterruptedException e) {
                return Optional.empty();
              }
            });
    Thread caller = Thread.startVirtualThread(acquisition);
    Thread.sleep(delayMillis);
    caller.interrupt();
    return acquisition.get();
  }

  private static long getValidUntilNanos(Reply grant) {
    return grant.getValidUntilNanos(grant.toOutcome().getOrThrow().getAcquire().getValidForMs());
  }
}
