package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.GetRoutingTableRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.NodeConfig;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestReporter;

/** A default bucket of 0.4.0 follows its cluster from 3 servers of 4 cores to 24, and back. */
final class ClusterResizingTest {
  private static final int ADDED_SERVER_COUNT = 21;
  private static final int LEASE_TTL_MILLIS = 15_000;
  private static final int RENEWAL_INTERVAL_MILLIS = 5_000;
  private static final int MAX_DELAY_MILLIS = 3_000;

  private final ScriptedCluster script =
      new ScriptedCluster(
          Simulations.createSimulation(
              new VirtualScheduler(new RandomSource(1), null, new CpuModel(4, 1)),
              Layout.PACKED,
              3,
              NodeConfig.DEFAULT_SHARD_COUNT,
              cluster -> {
                cluster.useRelease04();
                cluster.useShardCountRule();
              }));

  private final Map<ByteString, Long> sendMillisByTask = new HashMap<>();
  private long maxTaskMillis;
  private long maxRenewalMillis;
  private boolean isEnqueueing = true;

  @Test
  void shardCountFollowsWithoutAnOutageOrALostLease(TestReporter reporter) {
    script.cluster.getBucket().disableChecks();
    startLoad();
    script.cluster.useLatestRelease();
    for (ServerProcess server : script.cluster.getProcesses()) {
      stopServer(server);
      script.measureMillisUntil(() -> !server.isAlive());
      script.cluster.startAllServers();
      script.scheduler.runForMillis(5_000);
    }

    changeAddedServers(index -> script.cluster.startServer(getAddedAddress(index)));
    awaitShardCount(256, 64 + 128);
    changeAddedServers(index -> stopServer(script.cluster.getProcess(getAddedAddress(index))));
    awaitShardCount(64, 2 * (64 + 128));

    isEnqueueing = false;
    script.measureMillisUntil(sendMillisByTask::isEmpty);
    reporter.publishEntry(
        Map.of("max_task_ms", "" + maxTaskMillis, "max_renewal_ms", "" + maxRenewalMillis));
    assertThat(maxTaskMillis).isLessThan(MAX_DELAY_MILLIS);
    assertThat(maxRenewalMillis).isLessThan(MAX_DELAY_MILLIS);
    script.clients.checkHistory();
  }

  private void startLoad() {
    for (int index = 0; index < 200; index++) {
      String key = "held" + index;
      script
          .clients
          .createCall(AcquireRequest.newBuilder().setKey(key).setTtlMs(LEASE_TTL_MILLIS))
          .start(grant -> scheduleRenewal(key, grant.getAcquire().getToken()));
      script.scheduler.runForMillis(RENEWAL_INTERVAL_MILLIS / 200);
    }
    for (int index = 0; index < 30; index++) {
      script.startConsumer(newDequeue(QUEUE).setVisibilityMs(LEASE_TTL_MILLIS), this::ackTask);
    }
    enqueueTasks();
  }

  private void scheduleRenewal(String key, long token) {
    long sendMillis = script.scheduler.getMillis() + RENEWAL_INTERVAL_MILLIS;
    script.scheduler.scheduleMillis(
        RENEWAL_INTERVAL_MILLIS,
        () ->
            script
                .clients
                .createCall(RenewRequest.newBuilder().setKey(key).setToken(token))
                .start(
                    response -> {
                      assertThat(response.hasRenew()).as("%s", response).isTrue();
                      maxRenewalMillis =
                          Math.max(maxRenewalMillis, script.scheduler.getMillis() - sendMillis);
                      scheduleRenewal(key, token);
                    }));
  }

  private void enqueueTasks() {
    if (isEnqueueing) {
      NewMessage task = script.createMessage("task" + script.scheduler.getMillis() / 50 % 1_000);
      sendMillisByTask.put(task.getBody(), script.scheduler.getMillis());
      script.createEnqueue(QUEUE, List.of(task)).start(_ -> {});
      script.scheduler.scheduleMillis(50, this::enqueueTasks);
    }
  }

  private ClientCall ackTask(List<Delivery> tasks) {
    Long sendMillis = sendMillisByTask.remove(tasks.getFirst().getBody());
    assertThat(sendMillis).as("the send time of a task that is delivered once").isNotNull();
    maxTaskMillis = Math.max(maxTaskMillis, script.scheduler.getMillis() - sendMillis);
    return script.createAck(QUEUE, tasks);
  }

  private void changeAddedServers(IntConsumer changeServer) {
    IntStream.range(0, ADDED_SERVER_COUNT)
        .forEach(
            index -> {
              changeServer.accept(index);
              script.scheduler.runForMillis(1_000);
            });
  }

  /** The slots precede a doubling and follow a halving, so this also waits for the moves. */
  private void awaitShardCount(int expectedCount, int totalMoveCount) {
    // Each sample may come from another server, which learns of the count a moment later.
    int slotCount = countSlots();
    for (int second = 0; second < 400 && slotCount != expectedCount; second++) {
      script.scheduler.runForMillis(1_000);
      slotCount = countSlots();
    }
    assertThat(slotCount).isEqualTo(expectedCount);
    script.measureMillisUntil(
        () -> script.cluster.sumCounter(Counter.STARTED_KEY_MOVES) >= totalMoveCount);
    script.scheduler.runForMillis(10_000);
    assertThat(countSlots()).isEqualTo(expectedCount);
  }

  private int countSlots() {
    return script
        .sendUnrecorded(
            Request.newBuilder().setGetRoutingTable(GetRoutingTableRequest.getDefaultInstance()))
        .getGetRoutingTable()
        .getSlotOwnersCount();
  }

  private static void stopServer(ServerProcess server) {
    server.getNode().leaveCluster(server::kill);
  }

  private static String getAddedAddress(int index) {
    return "added" + index + ":1";
  }
}
