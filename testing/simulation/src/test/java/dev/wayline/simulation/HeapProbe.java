package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static dev.wayline.simulation.UnrecordedCalls.sendUnrecorded;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.GetClusterStatusRequest;
import dev.wayline.api.v1.GetQueueRequest;
import dev.wayline.api.v1.PauseQueueRequest;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Request;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.queue.storage.KeySubqueues;
import dev.wayline.core.table.ResidentRow;
import dev.wayline.simulator.model.Body;
import dev.wayline.simulator.model.ObjectSummary;
import dev.wayline.simulator.model.StoreRequest;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * Brings simulated servers into a state, and prints the bytes that they count, those that their end
 * frees, and the number of keys with open subqueues in the heap. It needs a JVM of its own, whose
 * explicit collections are complete.
 */
final class HeapProbe {
  static final int KEY_COUNT = 4000;

  private static final int DELIVERY_COUNT = 20_000;
  private static final int TASK_COUNT = 1500;
  private static final int WORKER_COUNT = 10;

  /** The simulation keeps each request until its deadline. */
  private static final long SETTLE_MILLIS = 100_000;

  /** Outlasts every timer of a server, each of which retains it. */
  private static final long TIMER_DRAIN_MILLIS = 48 * 3_600_000L;

  private final ScriptedCluster script;
  private boolean areWorkersRunning = true;

  enum State {
    BLOCKED_KEYS,
    BLOCKED_KEYS_AFTER_TAKEOVERS,
    DELIVERIES_DURING_RELOAD,
    PAUSE,
    FULL_LIMIT
  }

  private HeapProbe(Layout layout) {
    script = new ScriptedCluster(layout);
    script.cluster.getBucket().disableChecks();
  }

  /** Takes the names of a {@link State} and a layout. */
  public static void main(String[] arguments) throws JMException {
    HeapProbe probe = new HeapProbe(Layout.valueOf(arguments[1]));
    probe.enterState(State.valueOf(arguments[0]));
    long countedBytes = probe.sumCountedBytes();
    long keyCount = countInstances(KeySubqueues.class);
    long usedBytes = measureHeapBytes();
    if (keyCount > 0) {
      // The simulation's record of an open watch retains its server.
      probe
          .script
          .clients
          .createCall(PurgeQueueRequest.newBuilder().setQueue(QUEUE))
          .awaitSuccess();
      probe.script.scheduler.runForMillis(1000);
    }
    probe.replaceServers();
    assertThat(countInstances(ResidentRow.class)).as("rows of the previous servers").isZero();
    try {
      System.out.println(countedBytes + " " + (usedBytes - measureHeapBytes()) + " " + keyCount);
    } finally {
      Reference.reachabilityFence(probe);
    }
  }

  private void enterState(State state) {
    switch (state) {
      case BLOCKED_KEYS -> {
        blockKeys();
        script.scheduler.runForMillis(SETTLE_MILLIS);
      }
      case BLOCKED_KEYS_AFTER_TAKEOVERS -> {
        blockKeys();
        for (ServerProcess server : script.cluster.getProcesses()) {
          server.pauseForMillis(5000);
          script.scheduler.runForMillis(3000);
          script.getStatistics();
          script.scheduler.runForMillis(4000);
          script.getStatistics();
        }
        script.scheduler.runForMillis(10_000);
      }
      case DELIVERIES_DURING_RELOAD -> stallReload();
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

  /** The partition loses a CAS, and cannot read its root again. */
  private void stallReload() {
    script.configureQueue(QueueSettings.newBuilder().setMaxInFlight(DELIVERY_COUNT));
    for (int count = 0; count < DELIVERY_COUNT; count += 1000) {
      script.enqueueMessages(Collections.nCopies(1000, ""));
      List<Delivery> batch = script.dequeueMessages(newDequeue(QUEUE).setMaxMessages(1000));
      // This gives each other message a row.
      script
          .createAck(QUEUE, Lists.transform(Lists.partition(batch, 50), List::getFirst))
          .awaitSuccess();
    }
    script.scheduler.runForMillis(SETTLE_MILLIS);
    QueueEntry queue = QueueEntry.newBuilder().setName(QUEUE).setPartitionCount(1).build();
    String name =
        ObjectNames.getRootName(QueueRoutes.of(script.cluster.getFormat(), queue).getRoot(0));
    byte[] body = script.cluster.getStore().readObject(name);
    script
        .cluster
        .getStore()
        .restoreObject(new ObjectSummary(name, body.length, "rewritten", 0), Body.of(body), 0);
    script.cluster.setStoreRequestFilter(
        (_, request) -> !(request instanceof StoreRequest.Get && request.names().contains(name)));
    long conflictCount = script.cluster.sumCounter(Counter.CAS_CONFLICTS);
    script.startUnrecorded(
        Request.newBuilder().setGetQueue(GetQueueRequest.newBuilder().setQueue(QUEUE)), _ -> {});
    script.measureMillisUntil(
        () -> script.cluster.sumCounter(Counter.CAS_CONFLICTS) > conflictCount);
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
    script.scheduler.runForMillis(SETTLE_MILLIS);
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

  private static long countInstances(Class<?> type) throws JMException {
    String histogram =
        (String)
            ManagementFactory.getPlatformMBeanServer()
                .invoke(
                    new ObjectName("com.sun.management:type=DiagnosticCommand"),
                    "gcClassHistogram",
                    new Object[] {new String[0]},
                    new String[] {String[].class.getName()});
    // The columns are the rank, the instance count, the byte count and the name.
    return histogram
        .lines()
        .map(Splitter.on(' ').omitEmptyStrings()::splitToList)
        .filter(columns -> columns.contains(type.getName()))
        .mapToLong(columns -> Long.parseLong(columns.get(1)))
        .sum();
  }

  private static long measureHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
