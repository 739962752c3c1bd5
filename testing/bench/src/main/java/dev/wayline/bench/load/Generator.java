package dev.wayline.bench.load;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.bench.group.GeneratorGroup;
import dev.wayline.bench.group.RunClock;
import dev.wayline.bench.group.SharedHistory;
import dev.wayline.bench.group.Supervisor;
import dev.wayline.bench.measure.IntervalCounters;
import dev.wayline.bench.measure.KeyTable;
import dev.wayline.bench.measure.TaskLedger;
import dev.wayline.bench.target.Credentials;
import dev.wayline.bench.workload.Workload;
import dev.wayline.bench.workload.ZipfDistribution;
import dev.wayline.client.EventLoops;
import io.netty.channel.EventLoopGroup;
import io.netty.util.HashedWheelTimer;
import java.io.PrintWriter;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What all logical clients of one process share, from the preload to the audit. */
public final class Generator implements AutoCloseable {

  private static final int MAX_EVENT_LOOP_COUNT = 12;

  /** In a failover, two loops need seconds for the handshakes of their 2,000 clients. */
  private static final int MIN_EVENT_LOOP_COUNT = 4;

  final Workload workload;
  final Api api;
  final int enqueueBatchSize;
  final int taskBatchSize;
  final Topology topology;
  final GeneratorGroup group;
  final RunClock clock;
  final Supervisor supervisor;
  final SharedHistory history;
  final Payloads payloads;
  final KeyTable keys;
  final TaskLedger ledger;

  /** Includes the keys that {@code keys.new_fraction} has added. */
  final AtomicInteger keyCount;

  final ZipfDistribution keyDistribution;
  final ZipfDistribution queueDistribution;

  /** A renewal is scheduled for every lease and nearly always cancelled, which is O(1) here. */
  final HashedWheelTimer timer =
      new HashedWheelTimer(
          Thread.ofPlatform().daemon().name("renewal-timer").factory(), 10, TimeUnit.MILLISECONDS);

  final EventLoopGroup loopGroup;
  final EventLoops eventLoops;
  final Credentials credentials;
  final PrintWriter log;

  /** When the last successful completion was sent. */
  final LongAccumulator lastCompletionMicros = new LongAccumulator(Math::max, 0);

  @Nullable FanIn fanIn;
  private final Set<String> loggedFailures = ConcurrentHashMap.newKeySet();

  /** The services of the process that a generator runs in. */
  public record Environment(
      GeneratorGroup group,
      RunClock clock,
      Supervisor supervisor,
      SharedHistory history,
      IntervalCounters counters,
      Credentials credentials,
      PrintWriter log) {}

  /** How the clients make their calls. */
  public record CallSettings(Api api, int enqueueBatchSize, int taskBatchSize) {}

  public Generator(
      Workload workload, CallSettings calls, Topology topology, Environment environment) {
    this.workload = workload;
    api = calls.api;
    enqueueBatchSize = calls.enqueueBatchSize;
    taskBatchSize = calls.taskBatchSize;
    this.topology = topology;
    group = environment.group;
    loopGroup =
        new PollingLoopGroup(
            Math.max(MIN_EVENT_LOOP_COUNT, group.computeThreadCount(MAX_EVENT_LOOP_COUNT)));
    eventLoops = new EventLoops(loopGroup);
    clock = environment.clock;
    supervisor = environment.supervisor;
    history = environment.history;
    log = environment.log;
    credentials = environment.credentials;
    payloads = new Payloads(workload.seed(), group.getIndex());
    keys = new KeyTable(group.getSize());
    ledger = new TaskLedger(keys);
    keyCount = new AtomicInteger(workload.keys().count());
    keyDistribution = workload.keys().createDistribution();
    queueDistribution = workload.queues().createDistribution();
  }

  /** Makes all later tasks join one group. */
  public FanIn startFanIn(List<String> endpoints, IntervalCounters counters) {
    fanIn = new FanIn(this, endpoints, counters);
    return fanIn;
  }

  /** Returns this generator's share of {@code queues}. */
  List<Topology.QueueSpec> selectOwned(List<Topology.QueueSpec> queues) {
    return IntStream.range(0, queues.size())
        .filter(group::ownsIndex)
        .mapToObj(queues::get)
        .toList();
  }

  String drawFollowUpQueue(RandomGenerator random) {
    return topology.followUpQueues().get(queueDistribution.drawIndex(random)).name();
  }

  /** Every generator must draw the key of every task, so that all number the new keys alike. */
  int drawTaskKey(RandomGenerator random) {
    return random.nextDouble() < workload.keys().newFraction()
        ? keyCount.getAndIncrement()
        : keyDistribution.drawIndex(random);
  }

  String drawTaskQueue(RandomGenerator random) {
    return topology.taskQueues().get(random.nextInt(topology.taskQueues().size())).name();
  }

  NewMessage createTask(Payloads.Header header, RandomGenerator random) {
    return NewMessage.newBuilder()
        .setBody(payloads.createMessage(header, workload.queues().messageBytes().drawValue(random)))
        .setGroup(fanIn == null ? "" : fanIn.getName())
        .setKey(api == Api.TASKS ? topology.formatJobKey(header.keyIndex()) : "")
        .build();
  }

  /** Creates the body of a message that is not a task. */
  ByteString createMessage(long scheduledMicros, RandomGenerator random) {
    return payloads.createMessage(
        new Payloads.Header(payloads.createId(), scheduledMicros, 0),
        workload.queues().messageBytes().drawValue(random));
  }

  /** Prints the first failure of each operation with each code. */
  void logFailure(String operation, Failure failure) {
    if (loggedFailures.add(operation + failure.getCode())) {
      log.printf("First %s of %s: %s%n", failure.getCode(), operation, failure.getMessage());
    }
  }

  @Override
  public void close() {
    timer.stop();
    eventLoops.close();
  }
}
