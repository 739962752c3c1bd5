package dev.wayline.simulation;

import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.google.common.math.Quantiles;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.wayline.api.RequestIds;
import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.GetClusterStatusRequest;
import dev.wayline.api.v1.NextMessages;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.ServerStatus;
import dev.wayline.core.port.CoreLimits;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.NodeConfig;
import dev.wayline.simulator.model.Faults;
import dev.wayline.simulator.model.Profile;
import dev.wayline.simulator.model.TagKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The peak workload's job cycle on the virtual clock, with the real core on its default limits. CPU
 * time is free here, so it shows the latency and the counts that the protocols alone cause.
 */
public final class JobCycleModel {
  static final String TASK_QUEUE = "tasks";

  private static final int FOLLOW_UP_QUEUE_COUNT = 40;
  private static final ByteString ZEROS = ByteString.copyFrom(new byte[20_000]);

  private final Simulation simulation;
  private final VirtualScheduler scheduler;
  private final RandomSource random = new RandomSource(1);
  private final double[] queueWeights =
      IntStream.rangeClosed(1, FOLLOW_UP_QUEUE_COUNT).mapToDouble(rank -> 1.0 / rank).toArray();
  private final double totalWeight = Arrays.stream(queueWeights).sum();
  private final Multiset<String> callCounts = TreeMultiset.create();
  private final List<Long> cycleLatencies = new ArrayList<>();
  private final List<Long> deliveryDelays = new ArrayList<>();
  private final int keyCount;
  private final int cyclesPerSecond;
  private int partitionCount = 1;

  /** Starts the servers and the load. The peak has 3.75 workers for each cycle a second. */
  JobCycleModel(
      Layout layout, int serverCount, int shardCount, int cyclesPerSecond, double workersPerCycle) {
    Scenario scenario =
        new Scenario(
            layout,
            serverCount,
            shardCount,
            Profile.S3_STANDARD,
            TagKind.MD5,
            true,
            true,
            1L << 30,
            600_000,
            NodeConfig.DEFAULT_ROOT_FLUSH_BYTES,
            NodeConfig.DEFAULT_CHUNK_BYTES,
            CoreLimits.forHeap(5L << 30));
    simulation = new Simulation(random, scenario, null);
    simulation.cluster.getBucket().disableChecks();
    scheduler = simulation.scheduler;
    scheduler.removeCpuLimits();
    scheduler.runForMillis(15_000);
    simulation.cluster.getStore().setFaults(Faults.TYPICAL.withHistory(5000));
    this.cyclesPerSecond = cyclesPerSecond;
    keyCount = 250 * cyclesPerSecond;
    for (int worker = 0; worker < workersPerCycle * cyclesPerSecond; worker++) {
      new ConsumerLoop(TASK_QUEUE, 1).dequeueMessages();
    }
    for (int queue = 0; queue < FOLLOW_UP_QUEUE_COUNT; queue++) {
      for (int consumer = 0;
          consumer <= 0.1875 * cyclesPerSecond * queueWeights[queue] / totalWeight;
          consumer++) {
        new ConsumerLoop("queue" + queue, 10).dequeueMessages();
      }
    }
    scheduler.scheduleMillis(1000, this::enqueueTask);
  }

  /**
   * Arguments: layout, servers, shards, cycles a second, workers for each of those, and seconds.
   */
  public static void main(String[] arguments) {
    JobCycleModel model =
        new JobCycleModel(
            Layout.valueOf(arguments[0].toUpperCase(Locale.ROOT)),
            Integer.parseInt(arguments[1]),
            Integer.parseInt(arguments[2]),
            Integer.parseInt(arguments[3]),
            Double.parseDouble(arguments[4]));
    for (int second = 0; second < Integer.parseInt(arguments[5]); second += 10) {
      System.out.println(Maps.transformValues(model.measureFigures(10), "%.4g"::formatted));
    }
  }

  /** Runs for a time, and returns its latencies in milliseconds and its counts for each cycle. */
  Map<String, Double> measureFigures(int seconds) {
    Multiset<String> before = readServerCounters();
    callCounts.clear();
    cycleLatencies.clear();
    deliveryDelays.clear();
    long writtenBytes = -simulation.cluster.getStore().getCounters().writtenBytes();
    scheduler.runForMillis(1000L * seconds);
    writtenBytes += simulation.cluster.getStore().getCounters().writtenBytes();
    Multiset<String> after = readServerCounters();

    double cycleCount = Math.max(1, cycleLatencies.size());
    Map<String, Double> figures = new LinkedHashMap<>();
    figures.put("cycles_per_second", cycleCount / seconds);
    figures.put("partitions", (double) partitionCount);
    figures.put("cycle_p50", computePercentile(cycleLatencies, 50));
    figures.put("cycle_p99", computePercentile(cycleLatencies, 99));
    figures.put("delivery_p99", computePercentile(deliveryDelays, 99));
    callCounts.forEachEntry((name, count) -> figures.put(name, count / cycleCount));
    after.forEachEntry(
        (name, count) -> figures.put(name, (count - before.count(name)) / cycleCount));
    figures.put("written_kb", writtenBytes / cycleCount / 1000);
    figures.put(
        "usd_per_million", 5 * figures.get("store_writes") + 0.4 * figures.get("store_reads"));
    return figures;
  }

  private Multiset<String> readServerCounters() {
    Multiset<String> totals = TreeMultiset.create();
    for (ServerStatus server :
        simulation
            .clients
            .createCall(GetClusterStatusRequest.newBuilder())
            .awaitSuccess()
            .getGetClusterStatus()
            .getServersList()) {
      for (String name :
          List.of(
              "commands",
              "forwards",
              "commits",
              "flushes",
              "merges",
              "evacuations",
              "store_reads",
              "store_writes",
              "cas_conflicts")) {
        totals.add(name, (int) server.getCountersOrThrow(name));
      }
    }
    return totals;
  }

  private void enqueueTask() {

    scheduler.schedule(
        (long) (1e6 * random.nextExponential() / cyclesPerSecond + 0.5), this::enqueueTask);
    EnqueueRequest.Builder enqueue =
        EnqueueRequest.newBuilder()
            .setQueue(TASK_QUEUE)
            .setPartitionCount(partitionCount)
            .setRequestId(generateId());
    enqueue.addMessagesBuilder().setKey("job/" + random.nextInt(keyCount)).setBody(createBody());
    sendCall(
        isFirst -> Request.newBuilder().setEnqueue(enqueue.setFirstAttempt(isFirst)),
        true,
        response -> partitionCount = response.getEnqueue().getPartitionCount());
  }

  private void sendCall(
      Function<Boolean, Request.Builder> createAttempt,
      boolean isFirstAttempt,
      Consumer<Response> callback) {
    Request request = createAttempt.apply(isFirstAttempt).build();
    callCounts.add(isFirstAttempt ? request.getOperationCase().name() : "RETRY");
    ServerProcess process = simulation.cluster.drawProcess();
    VirtualLoop loop = process.drawLoop();
    Consumer<Response> onResponse =
        response ->
            scheduler.schedule(
                500,
                response.hasFailure()
                    ? () ->
                        scheduler.scheduleMillis(
                            100, () -> sendCall(createAttempt, false, callback))
                    : () -> callback.accept(response));
    loop.execute(
        () ->
            process
                .getNode()
                .getService(loop.getIndex())
                .call(request, loop.getMonotonicMillis(), onResponse));
  }

  private String generateId() {
    return RequestIds.generateId(Cluster.WALL_ORIGIN_MILLIS + scheduler.getMillis(), random);
  }

  /** A body starts with the time of its creation. */
  private ByteString createBody() {
    int size = random.drawBoolean(0.9) ? random.nextInt(100, 600) : random.nextInt(600, 4000);
    return UnsafeByteOperations.unsafeWrap(
        Arrays.copyOf(Longs.toByteArray(scheduler.getMillis()), size));
  }

  private long getAgeMillis(Delivery delivery) {
    return scheduler.getMillis() - delivery.getBody().asReadOnlyByteBuffer().getLong();
  }

  private String drawQueue() {
    int queue = 0;
    for (double weight = random.nextDouble(totalWeight); weight > queueWeights[queue]; ) {
      weight -= queueWeights[queue++];
    }
    return "queue" + queue;
  }

  private static double computePercentile(List<Long> values, int percent) {
    return values.isEmpty() ? 0 : Quantiles.percentiles().index(percent).compute(values);
  }

  /** A worker of the task queue, or a consumer of follow-ups, as the client libraries run it. */
  private final class ConsumerLoop {
    private final String queue;
    private final NextMessages next;
    private int partition;

    ConsumerLoop(String queue, int maxMessages) {
      this.queue = queue;
      next = NextMessages.newBuilder().setMaxMessages(maxMessages).setVisibilityMs(60_000).build();
    }

    void dequeueMessages() {
      DequeueRequest.Builder dequeue =
          DequeueRequest.newBuilder()
              .setQueue(queue)
              .setPartition(partition)
              .setMaxMessages(next.getMaxMessages())
              .setVisibilityMs(next.getVisibilityMs())
              .setWaitMs(20_000)
              .setRequestId(generateId());
      sendCall(
          isFirst -> Request.newBuilder().setDequeue(dequeue.setFirstAttempt(isFirst)),
          true,
          response -> handleMessages(response.getDequeue()));
    }

    private void handleMessages(DequeueResponse response) {
      if (response.getMessagesCount() == 0) {
        partition = response.hasHintPartition() ? response.getHintPartition() : partition;
        dequeueMessages();
      } else if (queue.equals(TASK_QUEUE)) {
        double draw = random.nextDouble();
        int workMillis =
            draw < 0.85
                ? random.nextInt(200, 2500)
                : draw < 0.98 ? random.nextInt(2500, 8000) : random.nextInt(8000, 30_000);
        scheduler.scheduleMillis(
            workMillis, () -> completeTask(response.getMessages(0), workMillis));
      } else {
        AckRequest.Builder ack =
            AckRequest.newBuilder().setQueue(queue).setNext(next).setRequestId(generateId());
        for (Delivery delivery : response.getMessagesList()) {
          deliveryDelays.add(getAgeMillis(delivery));
          ack.addReceipts(delivery.getReceipt());
        }
        sendCall(
            isFirst -> Request.newBuilder().setAck(ack.setFirstAttempt(isFirst)),
            true,
            result -> handleMessages(result.getAck().getNext()));
      }
    }

    private void completeTask(Delivery task, int workMillis) {
      int stateBytes =
          random.drawBoolean(0.8) ? random.nextInt(200, 2000) : random.nextInt(2000, 20_000);
      CompleteRequest.Builder complete =
          CompleteRequest.newBuilder()
              .setQueue(queue)
              .setReceipt(task.getReceipt())
              .setState(ZEROS.substring(0, stateBytes))
              .setNext(next)
              .setRequestId(generateId());
      for (int count = random.nextInt(9); count > 0; count--) {
        complete.addFollowUpsBuilder().setQueue(drawQueue()).setBody(createBody());
      }
      sendCall(
          isFirst -> Request.newBuilder().setComplete(complete.setFirstAttempt(isFirst)),
          true,
          response -> {
            cycleLatencies.add(getAgeMillis(task) - workMillis);
            handleMessages(response.getComplete().getNext());
          });
    }
  }
}
