package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static dev.wayline.simulation.UnrecordedCalls.sendUnrecorded;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.GetClusterStatusRequest;
import dev.wayline.api.v1.PauseQueueRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Request;
import dev.wayline.core.port.Layout;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Brings simulated servers into a state, and prints the bytes that they count and those that their
 * end frees. It needs a JVM of its own, whose explicit collections are complete.
 */
final class HeapProbe {
  private static final int KEY_COUNT = 4000;
  private static final int TASK_COUNT = 1500;
  private static final int WORKER_COUNT = 10;

  /** Outlasts every timer of a server, each of which retains it. */
  private static final long TIMER_DRAIN_MILLIS = 48 * 3_600_000L;

  private final ScriptedCluster script;
  private boolean areWorkersRunning = true;

  enum State {
    BLOCKED_KEYS,
    BLOCKED_KEYS_AFTER_TAKEOVERS,
    PAUSE,
    FULL_LIMIT
  }

  private HeapProbe(Layout layout) {
    script = new ScriptedCluster(layout);
    script.cluster.getBucket().disableChecks();
  }

  /** Takes the names of a {@link State} and a layout. */
  public static void main(String[] arguments) {
    HeapProbe probe = new HeapProbe(Layout.valueOf(arguments[1]));
    probe.enterState(State.valueOf(arguments[0]));
    long countedBytes = probe.sumCountedBytes();
    long usedBytes = measureHeapBytes();
    probe.replaceServers();
    try {
      System.out.println(countedBytes + " " + (usedBytes - measureHeapBytes()));
    } finally {
      Reference.reachabilityFence(probe);
    }
  }

  private void enterState(State state) {
    switch (state) {
      case BLOCKED_KEYS -> blockKeys();
      case BLOCKED_KEYS_AFTER_TAKEOVERS -> {
        blockKeys();
        for (ServerProcess server : script.cluster.getProcesses()) {
          server.pauseForMillis(5000);
          script.scheduler.runForMillis(3000);
          script.getStatistics();
          script.scheduler.runForMillis(4000);
          script.getStatistics();
        }
      }
      case PAUSE -> {
        script.configureQueue(QueueSettings.newBuilder());
        var pause = PauseQueueRequest.newBuilder().setQueue(QUEUE).setReason("maintenance");
        assertThat(sendUnrecorded(script, pause).hasPauseQueue()).isTrue();
        enqueueForWaitingWorkers();
      }
      case FULL_LIMIT -> {
        LimitedQueues queues = new LimitedQueues(script.simulation);
        queues.putLimit(LimitedQueues.newConcurrency("limit", 1));
        assertThat(queues.configureQueue(QUEUE, 1, "limit").hasFailure()).isFalse();
        enqueueForWaitingWorkers();
      }
    }
  }

  private void blockKeys() {
    // This setting keeps the queue in one partition.
    script.configureQueue(QueueSettings.newBuilder().setMaxInFlight(1000));
    List<String> keys = IntStream.range(0, KEY_COUNT).mapToObj(index -> "key" + index).toList();
    script.acquireKeys(keys);
    Lists.partition(keys, 1000).forEach(script::enqueueMessages);
    assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(5000))).isEmpty();
    assertThat(script.getStatistics().getBlockedCount()).isEqualTo(KEY_COUNT);
  }

  private void enqueueForWaitingWorkers() {
    IntStream.range(0, WORKER_COUNT).forEach(_ -> pollQueue());
    script.scheduler.runForMillis(2000);
    for (int index = 0; index < TASK_COUNT; index++) {
      var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE);
      enqueue
          .addMessagesBuilder()
          .setKey("key" + index)
          .setBody(script.clients.createPayload(4000));
      assertThat(sendUnrecorded(script, enqueue).hasEnqueue()).isTrue();
    }
    // The simulation keeps each request until its deadline.
    script.scheduler.runForMillis(100_000);
  }

  private void pollQueue() {
    if (areWorkersRunning) {
      script.startUnrecorded(Request.newBuilder().setDequeue(newDequeue(QUEUE)), _ -> pollQueue());
    }
  }

  private long sumCountedBytes() {
    return sendUnrecorded(script, GetClusterStatusRequest.newBuilder())
        .getGetClusterStatus()
        .getServersList()
        .stream()
        .flatMap(server -> server.getMemoryBytesMap().values().stream())
        .mapToLong(Long::longValue)
        .sum();
  }

  /** The store and the history stay, and the new servers have loaded nothing. */
  private void replaceServers() {
    areWorkersRunning = false;
    script.cluster.killAllServers();
    script.scheduler.runForMillis(TIMER_DRAIN_MILLIS);
    script.cluster.startAllServers();
  }

  private static long measureHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
