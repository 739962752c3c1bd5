package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.ShardState.Phase;
import dev.wayline.simulator.model.StoreRequest;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Open bugs in which a fault of the store takes a lease from a live holder. */
final class KnownLeaseIssuesTest {
  private static final String KEY = "key";
  private static final int COMMIT_INTERVAL_MILLIS = 8_000;

  /** A replay extends nothing, and the commit that it waits for does not delay the expiry. */
  @ParameterizedTest
  @CsvSource({"OBJECTS, false", "OBJECTS, true", "PACKED, false", "PACKED, true"})
  void holderThatRetriesItsRenewalKeepsItsLeaseWhileCommitsAreSlow(
      Layout layout, boolean repeatsRequestId) {
    ScriptedCluster script = new ScriptedCluster(layout);
    Holder holder = new Holder(script, KEY, 15_000, repeatsRequestId);
    String rootName = ObjectNames.getRootName(RootId.forKey(script.cluster.getFormat(), KEY));
    AtomicLong nextCommitMillis =
        new AtomicLong(script.scheduler.getMillis() + COMMIT_INTERVAL_MILLIS);
    script.cluster.setStoreRequestFilter(
        (_, request) -> {
          if (!isWriteOf(request, rootName)) {
            return true;
          }
          if (script.scheduler.getMillis() < nextCommitMillis.get()) {
            return false;
          }
          nextCommitMillis.set(script.scheduler.getMillis() + COMMIT_INTERVAL_MILLIS);
          return true;
        });

    holder.sendRenewal();
    script.scheduler.runForMillis(60_000);
    script.cluster.setStoreRequestFilter((_, _) -> true);
    script.scheduler.runForMillis(20_000);

    KnownIssue.expectFailureIf(repeatsRequestId, () -> assertThat(holder.isFenced).isFalse());
  }

  /** The destination starts the deadline, while other servers still send renewals to the source. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holderKeepsItsLeaseWhenTheShardThatItsKeyLeavesCannotCommit(boolean doesKeyMove) {
    ScriptedCluster script =
        new ScriptedCluster(Simulations.createSimulation(Layout.PACKED, 3, 2, _ -> {}));
    Cluster cluster = script.cluster;
    OwnerTracker owners = new OwnerTracker(cluster);
    cluster.setStoreRequestFilter(owners::recordRequest);
    // With 4 shards, the key moves from shard 1 to shard 3.
    RootId source = RootId.forShard(1);
    String key =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> KEY + index)
            .filter(name -> Math.floorMod(Digests.hashText(name).high(), 4) == 3)
            .findFirst()
            .orElseThrow();
    Holder holder = new Holder(script, key, 9_000, /* repeatsRequestId= */ false);
    holder.sendRenewal();
    if (doesKeyMove) {
      cluster.requestShardCount(4);
      script.measureMillisUntil(() -> cluster.getBucket().getShards().getPhase(1) == Phase.FROZEN);
      cluster.restrictClientsTo(owners.findServerWithout(source, RootId.forShard(3)));
    } else {
      cluster.restrictClientsTo(owners.findServerWithout(source));
    }

    String sourceName = ObjectNames.getRootName(source);
    cluster.setStoreRequestFilter((_, request) -> !isWriteOf(request, sourceName));
    script.scheduler.runForMillis(30_000);
    cluster.setStoreRequestFilter((_, _) -> true);
    script.scheduler.runForMillis(20_000);

    KnownIssue.expectFailureIf(doesKeyMove, () -> assertThat(holder.isFenced).isFalse());
  }

  /** A full store still answers 412 to a false condition, which counts as a successful write. */
  @ParameterizedTest
  @CsvSource({"OBJECTS, false", "OBJECTS, true", "PACKED, false", "PACKED, true"})
  void fullStoreFailsReadinessAndStopsTheLeaseClock(Layout layout, boolean checksConditions) {
    ScriptedCluster script = new ScriptedCluster(layout, 1, _ -> {});
    Cluster cluster = script.cluster;
    // The first outage creates the object that later ones probe.
    new OutageRun(script.simulation).injectOutage(OutageRun.Outage.STORE, 3_000);
    script.scheduler.runForMillis(10_000);
    assertThat(cluster.getStore().readObject(ObjectNames.getPingName(0))).isNotNull();
    Holder holder = new Holder(script, KEY, 30_000, /* repeatsRequestId= */ false);

    cluster.setStoreRequestFilter(
        (_, request) ->
            !(request instanceof StoreRequest.Put put)
                || (checksConditions
                    && put.condition() instanceof StoreRequest.IfAbsent
                    && cluster.getStore().readObject(put.name()) != null));
    script.scheduler.runForMillis(40_000);
    boolean wasReady = cluster.getProcesses().getFirst().getNode().isReady();
    cluster.setStoreRequestFilter((_, _) -> true);
    script.scheduler.runForMillis(12_000);
    holder.sendRenewal();
    script.scheduler.runForMillis(5_000);

    KnownIssue.expectFailureIf(
        checksConditions,
        () ->
            assertThat(Map.of("wasReady", wasReady, "isFenced", holder.isFenced))
                .doesNotContainValue(true));
  }

  private static boolean isWriteOf(StoreRequest request, String name) {
    return request.isWrite() && request.names().contains(name);
  }

  /** Acquires a key. From its first renewal on, it renews at a third of the TTL, and retries. */
  private static final class Holder {
    private final ScriptedCluster script;
    private final RenewRequest.Builder renew;
    private final int ttlMillis;
    private final boolean repeatsRequestId;
    private int requestNumber;
    boolean isFenced;

    Holder(ScriptedCluster script, String key, int ttlMillis, boolean repeatsRequestId) {
      this.script = script;
      this.ttlMillis = ttlMillis;
      this.repeatsRequestId = repeatsRequestId;
      var acquire = AcquireRequest.newBuilder().setKey(key).setTtlMs(ttlMillis);
      long token = new OperatorScript(script).sendCall(acquire).getAcquire().getToken();
      renew = RenewRequest.newBuilder().setKey(key).setToken(token);
    }

    void sendRenewal() {
      long sendMillis = script.scheduler.getMillis();
      renew.setRequestId("renewal" + requestNumber);
      script.startUnrecorded(
          Request.newBuilder().setRenew(renew).setTimeoutMs(2_000),
          response -> handleResponse(response, sendMillis));
    }

    private void handleResponse(Response response, long sendMillis) {
      if (response.getFailure().getCode() == FailureCode.FENCED) {
        isFenced = true;
        return;
      }
      if (response.hasRenew() || !repeatsRequestId) {
        requestNumber++;
      }
      long dueMillis = sendMillis + response.getRenew().getValidForMs() - 2L * ttlMillis / 3;
      script.scheduler.scheduleMillis(
          Math.max(100, dueMillis - script.scheduler.getMillis()), this::sendRenewal);
    }
  }
}
