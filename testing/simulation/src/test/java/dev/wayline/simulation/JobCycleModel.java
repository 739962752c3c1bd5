package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.GetClusterStatusRequest;
import dev.wayline.api.v1.GetQueueRequest;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.ServerStatus;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.port.NodeConfig;
import dev.wayline.simulation.ModelConsumer.Job;
import dev.wayline.simulator.model.Faults;
import dev.wayline.simulator.model.Profile;
import dev.wayline.simulator.model.TagKind;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The peak workload's job cycle on the virtual clock, with the real core on its default limits and
 * a {@link CpuModel}. It shows what the protocols and the distribution of work over loops cause,
 * but not compilation or garbage collection.
 */
public final class JobCycleModel {
  static final String TASK_QUEUE = "tasks";

  private static final String PARENT_QUEUE = "parents";
  private static final int PARENT_WORKER_COUNT = 32;
  private static final int FOLLOW_UP_QUEUE_COUNT = 40;
  private static final int INITIAL_ENQUEUE_CONCURRENCY = 8;
  private static final int FIRST_PAUSE_MILLIS = 8000;
  private static final ByteString ZEROS = ByteString.copyFrom(new byte[20_000]);

  final Simulation simulation;
  private final ModelOptions options;
  private final RandomSource random;
  private final ModelClient client;
  private final ModelProducer producer;
  private final List<PacedProducer> pacedProducers;
  private final double[] queueWeights =
      IntStream.rangeClosed(1, FOLLOW_UP_QUEUE_COUNT).mapToDouble(rank -> 1.0 / rank).toArray();
  private final double totalWeight = Arrays.stream(queueWeights).sum();
  private int openEnqueueCount;

  /** Starts the servers and the load. */
  JobCycleModel(ModelOptions options) {
    this.options = options;
    random = new RandomSource(options.seed);
    simulation = createSimulation(options, random);
    client = new ModelClient(simulation);
    producer = new ModelProducer(client, TASK_QUEUE);
    pacedProducers =
        Stream.generate(() -> new PacedProducer(client, TASK_QUEUE, options.minWindowSize))
            .limit(options.producerCount)
            .toList();
    client.scheduler.runForMillis(15_000);
    simulation.cluster.getStore().setFaults(Faults.TYPICAL.withHistory(5000));
    options.pipeline.prepareQueue(simulation.clients, TASK_QUEUE);
    if (options.initialTaskCount > 0) {
      storeInitialTasks();
    }
    startConsumers(TASK_QUEUE, options.workersPerCycle * options.cyclesPerSecond, 1, this::drawJob);
    double consumerCount = options.consumersPerCycle * options.cyclesPerSecond;
    for (int queue = 0; queue < FOLLOW_UP_QUEUE_COUNT; queue++) {
      startConsumers(
          "queue" + queue, consumerCount * queueWeights[queue] / totalWeight, 10, this::drawJob);
    }
    if (options.isFanOut) {
      startConsumers(PARENT_QUEUE, PARENT_WORKER_COUNT, 1, this::drawFanOutJob);
    }
    if (options.rateFactor > 0) {
      client.scheduler.scheduleMillis(1000, this::enqueueBatch);
    }
    if (options.pauseIntervalMillis > 0) {
      client.scheduler.scheduleMillis(FIRST_PAUSE_MILLIS, () -> pauseServers(0));
    }
    if (options.lostServerCount > 0) {
      client.scheduler.scheduleMillis(
          1000L * options.lossSecond,
          () ->
              simulation.cluster.getProcesses().stream()
                  .limit(options.lostServerCount)
                  .forEach(client::destroyServer));
      client.scheduler.scheduleMillis(
          1000L * options.returnSecond, simulation.cluster::startAllServers);
    }
    if (options.doublingSecond > 0) {
      client.scheduler.scheduleMillis(
          1000L * options.doublingSecond,
          () -> simulation.cluster.requestShardCount(2 * options.shardCount));
    }
    if (options.slowdownSecond > 0) {
      client.scheduler.scheduleMillis(
          1000L * options.slowdownSecond,
          () ->
              requireNonNull(client.scheduler.getCpuModel())
                  .slowDownServer("s0:1", options.firstServerSlowdown));
    }
  }

  /** Starts servers with the limits of a real one. */
  static Simulation createSimulation(ModelOptions options, RandomSource random) {
    Scenario scenario =
        new Scenario(
            options.layout,
            options.serverCount,
            options.shardCount,
            Profile.parse(options.profile),
            TagKind.MD5,
            true,
            true,
            1L << 30,
            600_000,
            NodeConfig.DEFAULT_ROOT_FLUSH_BYTES,
            NodeConfig.DEFAULT_CHUNK_BYTES,
            options.getLimits());
    CpuModel cpuModel = new CpuModel(options.coreCount, options.slowdown);
    List<String> addresses = scenario.getAddresses();
    for (int index = 0; index < addresses.size(); index++) {
      cpuModel.slowDownServer(
          addresses.get(index), 1 + options.slowdownSpread * index / addresses.size());
    }
    if (options.slowdownSecond == 0) {
      cpuModel.slowDownServer(addresses.getFirst(), options.firstServerSlowdown);
    }
    Simulation simulation = new Simulation(new VirtualScheduler(random, null, cpuModel), scenario);
    simulation.cluster.getBucket().disableChecks();
    return simulation;
  }

  /** Prints the figures of each interval. {@link ModelOptions} has the arguments. */
  public static void main(String[] arguments) {
    ModelOptions options = ModelOptions.parseArguments(arguments);
    JobCycleModel model = new JobCycleModel(options);
    for (int second = 0; second < options.durationSeconds; second += options.intervalSeconds) {
      System.out.println(
          Maps.transformValues(model.measureFigures(options.intervalSeconds), "%.5g"::formatted)
              + " weights="
              + model.listWeights());
    }
    if (options.pipeline.usesGroup) {
      model.setRateFactor(0);
      // The last enqueues end meanwhile.
      model.client.scheduler.runForMillis(5_000);
      System.out.println(options.pipeline.finishGroup(model.simulation.clients, model.client));
    }
  }

  /** Runs for a time, and returns its figures and the task queue's size at its end. */
  Map<String, Double> measureFigures(int seconds) {
    Map<String, Double> figures = client.figures.measureInterval(seconds);
    GetQueueResponse queue =
        simulation
            .clients
            .createCall(GetQueueRequest.newBuilder().setQueue(TASK_QUEUE))
            .awaitSuccess()
            .getGetQueue();
    figures.put("partitions", (double) queue.getPartitionCount());
    figures.put("backlog", (double) queue.getReadyCount());
    for (Counter counter :
        List.of(Counter.STARTED_KEY_MOVES, Counter.FINISHED_KEY_MOVES, Counter.COPIED_KEY_ROWS)) {
      figures.put(
          ModelFigures.formatName(counter), (double) simulation.cluster.sumCounter(counter));
    }
    return figures;
  }

  /** Unlike {@link #measureFigures}, it sends no call, so it also ends in a collapsed cluster. */
  double measureCyclesPerSecond(int seconds) {
    return requireNonNull(client.figures.measureInterval(seconds).get("cycles_per_second"));
  }

  List<Integer> listWeights() {
    return simulation
        .clients
        .createCall(GetClusterStatusRequest.newBuilder())
        .awaitSuccess()
        .getGetClusterStatus()
        .getServersList()
        .stream()
        .filter(ServerStatus::getReachable)
        .map(ServerStatus::getShareEighths)
        .toList();
  }

  /** Changes a positive {@code --rate-factor} to another. */
  void setRateFactor(double rateFactor) {
    options.rateFactor = rateFactor;
  }

  private void pauseServers(int index) {
    simulation
        .cluster
        .getProcesses()
        .get(index % options.serverCount)
        .pauseForMillis(random.nextInt(options.pauseMillis / 2, options.pauseMillis));
    client.scheduler.scheduleMillis(options.pauseIntervalMillis, () -> pauseServers(index + 1));
  }

  private void storeInitialTasks() {
    for (int count = 0; count < options.initialTaskCount; count += options.enqueueBatchSize) {
      openEnqueueCount++;
      producer.enqueueMessages(drawTasks(options.enqueueBatchSize), () -> openEnqueueCount--);
      awaitOpenEnqueues(INITIAL_ENQUEUE_CONCURRENCY - 1);
    }
    awaitOpenEnqueues(0);
    simulation.cluster.killAllServers();
    simulation.cluster.startAllServers();
    client.scheduler.runForMillis(15_000);
  }

  private void awaitOpenEnqueues(int maxCount) {
    verify(
        client.scheduler.runUntil(() -> openEnqueueCount <= maxCount, 60_000),
        "An enqueue of the initial tasks took over 60 s");
  }

  private void startConsumers(
      String queue, double consumerCount, int maxMessages, Supplier<Job> jobSource) {
    for (int index = 0; index < consumerCount; index++) {
      new ModelConsumer(client.openConnection(), queue, maxMessages, jobSource).dequeueMessages();
    }
  }

  private void enqueueBatch() {
    if (options.rateFactor == 0) {
      return;
    }
    int taskCount = options.enqueueBatchSize;
    double meanIntervalMicros = 1e6 * taskCount / (options.cyclesPerSecond * options.rateFactor);
    client.scheduler.schedule(
        Math.round(meanIntervalMicros * (taskCount == 1 ? random.nextExponential() : 1)),
        this::enqueueBatch);
    if (options.isFanOut) {
      new ModelProducer(client, PARENT_QUEUE).enqueueMessages(drawTasks(1), () -> {});
    } else if (!pacedProducers.isEmpty()) {
      random.drawElement(pacedProducers).enqueueMessages(drawTasks(taskCount));
    } else {
      ModelProducer sender = taskCount == 1 ? producer : new ModelProducer(client, TASK_QUEUE);
      sender.enqueueMessages(drawTasks(taskCount), () -> {});
    }
  }

  private List<NewMessage> drawTasks(int taskCount) {
    return Stream.generate(
            () -> options.pipeline.newTask().setKey(drawKey()).setBody(client.createBody()).build())
        .limit(taskCount)
        .toList();
  }

  private Job drawJob() {
    int stateBytes =
        options.hasSmallCheckpoints
            ? random.nextInt(200, 600)
            : random.drawBoolean(0.8) ? random.nextInt(200, 2000) : random.nextInt(2000, 20_000);
    var completion = CompleteRequest.newBuilder().setState(ZEROS.substring(0, stateBytes));
    for (int count = random.nextInt(9); count > 0; count--) {
      completion.addFollowUpsBuilder().setQueue(drawQueue());
    }
    double draw = random.nextDouble();
    return new Job(
        draw < 0.85
            ? random.nextInt(200, 2500)
            : draw < 0.98 ? random.nextInt(2500, 8000) : random.nextInt(8000, 30_000),
        completion);
  }

  private Job drawFanOutJob() {
    var completion = CompleteRequest.newBuilder();
    for (int index = 0; index < options.enqueueBatchSize; index++) {
      completion.addFollowUpsBuilder().setQueue(TASK_QUEUE).setKey(drawKey());
    }
    return new Job(0, completion);
  }

  private String drawKey() {
    return "job/" + random.nextInt(250 * options.cyclesPerSecond);
  }

  private String drawQueue() {
    int queue = 0;
    for (double weight = random.nextDouble(totalWeight); weight > queueWeights[queue]; ) {
      weight -= queueWeights[queue++];
    }
    return "queue" + queue;
  }
}
