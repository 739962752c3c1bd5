package dev.wayline.simulation;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.simulation.ClientCall.IdKind;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One run's keys, queues and clients. Few keys and queues make every operation contend. */
final class Workload {
  /** Receives follow-ups. Only the audit consumes it, and nothing purges it. */
  static final String SINK_QUEUE = "sink";

  static final int MAX_PARTITION_COUNT = 3;

  private static final List<IdKind> ID_KINDS =
      List.of(IdKind.GENERATED, IdKind.GENERATED, IdKind.CHOSEN, IdKind.NONE);

  private final VirtualScheduler scheduler;
  private final RandomSource random;
  private final Clients clients;
  private final List<String> keys;
  private final List<String> allKeys;
  private final List<String> queues;
  private final int maxIdleMillis;
  private final int maxTtlMillis;
  private final double taskFraction;
  private final double delayFraction;
  private final double priorityFraction;
  private final double attributeFraction;
  private final double largePayloadFraction;
  private final double stallFraction;
  private final double singleAttemptFraction;
  private final Set<ByteString> confirmedSinkBodies = new LinkedHashSet<>();
  private final Set<String> longLeaseKeys = new LinkedHashSet<>();
  private final Set<String> taskKeys = new LinkedHashSet<>();
  private final List<IdKind> idKinds;
  private final PipelineWorkload pipelines;
  private long idleStartMillis;
  private long idleEndMillis;
  private boolean isStopped;
  private int ownerCount;
  private double newKeyFraction;

  Workload(VirtualScheduler scheduler, Clients clients) {
    this.scheduler = scheduler;
    this.random = scheduler.getRandom();
    this.clients = clients;
    this.keys = createNames("k", random.drawLogUniform(1, 12));
    this.allKeys = new ArrayList<>(keys);
    this.queues = createNames("q", random.drawLogUniform(1, 3));
    this.maxIdleMillis = random.drawLogUniform(100, 3_000);
    this.maxTtlMillis = random.drawLogUniform(1_000, 15_000);
    this.taskFraction = random.drawElement(List.of(0.0, 0.3, 0.7, 1.0, 1.0));
    this.delayFraction = random.drawOptionalFraction(0.5);
    this.priorityFraction = random.drawOptionalFraction(1);
    this.attributeFraction = random.drawOptionalFraction(1);
    this.largePayloadFraction = random.drawOptionalFraction(1);
    this.stallFraction = random.drawOptionalFraction(0.2);
    this.singleAttemptFraction = random.drawOptionalFraction(1);
    this.idKinds = Stream.generate(() -> random.drawElement(ID_KINDS)).limit(3).toList();
    this.pipelines = new PipelineWorkload(this, clients);
  }

  void start() {
    clients.setFaults(
        random.drawOptionalFraction(0.3),
        random.drawOptionalFraction(0.3),
        random.drawOptionalFraction(0.1));
    Administrator administrator = new Administrator(this);
    queues.stream().filter(_ -> random.drawBoolean(0.7)).forEach(administrator::configureQueue);
    startClients(random.nextInt(3), administrator::sendNextCall);
    startClients(random.nextInt(6), () -> new LeaseHolder(this).acquireKey());
    if (random.drawBoolean(0.85)) {
      startClients(random.nextInt(1, 3), () -> new QueueProducer(this).enqueueMessages());
      startClients(random.nextInt(1, 7), () -> new QueueConsumer(this).dequeueMessages());
      startClients(random.drawBoolean(0.4) ? 1 : 0, () -> new BacklogWorker(this).enqueueTasks());
      startClients(random.drawBoolean(0.4) ? 2 : 0, pipelines::sendNextCall);
      startClients(random.drawBoolean(0.4) ? 1 : 0, () -> new MessageOperator(this).startListing());
      startClients(random.drawBoolean(0.3) ? 1 : 0, () -> new RunOperator(this).sendNextCall());
    }
  }

  /** Clients stop wherever they are, and release nothing. */
  void stop() {
    isStopped = true;
    clients.setFaults(0, 0, 0);
  }

  /** Clients take no step in this period. Until then, they take some leases that outlast it. */
  void setIdlePeriod(long startMillis, long endMillis) {
    idleStartMillis = startMillis;
    idleEndMillis = endMillis;
  }

  private void startClients(int count, Runnable client) {
    for (int index = 0; index < count; index++) {
      scheduler.scheduleMillis(random.nextInt(3_000), client);
    }
  }

  /** Runs a client's next step after some work, or after a stall that outlasts its lease. */
  void scheduleStep(Runnable step) {
    scheduleStep(0, step);
  }

  void scheduleStep(long extraDelayMillis, Runnable step) {
    int delayMillis =
        random.drawBoolean(stallFraction)
            ? random.nextInt(2 * maxTtlMillis)
            : random.drawLogUniform(1, maxIdleMillis);
    scheduler.scheduleMillis(
        delayMillis + extraDelayMillis,
        () -> {
          long nowMillis = scheduler.getMillis();
          if (nowMillis >= idleStartMillis && nowMillis < idleEndMillis) {
            scheduleStep(idleEndMillis - nowMillis, step);
          } else if (!isStopped) {
            step.run();
          }
        });
  }

  ClientCall createCall(Message.Builder operation) {
    return clients
        .createCall(operation)
        .withIdKind(random.drawElement(idKinds))
        .withoutWaitForUpgrade()
        .withRetries(!random.drawBoolean(singleAttemptFraction));
  }

  /** Returns a unique owner, by which the checker recognizes an acquisition in a lease read. */
  String createOwner() {
    return "o" + ++ownerCount;
  }

  String drawKey() {
    if (newKeyFraction > 0 && random.drawBoolean(newKeyFraction)) {
      allKeys.add("k" + allKeys.size());
      return allKeys.getLast();
    }
    return random.drawElement(keys);
  }

  /** Sets how often {@link #drawKey} returns a key that it has never returned before. */
  void setNewKeyFraction(double fraction) {
    newKeyFraction = fraction;
  }

  /** Returns a live view of the contended keys and the new ones. */
  List<String> getAllKeys() {
    return allKeys;
  }

  String drawQueue() {
    return random.drawElement(queues);
  }

  int drawPartition() {
    return random.nextInt(MAX_PARTITION_COUNT + 1);
  }

  /** Returns the empty key for a plain message. */
  String drawMessageKey() {
    return random.drawBoolean(taskFraction) ? drawTaskKey() : "";
  }

  String drawTaskKey() {
    String key = drawKey();
    taskKeys.add(key);
    return key;
  }

  /** Returns every key that a task may have had. */
  Set<String> getTaskKeys() {
    return taskKeys;
  }

  int drawKeyTtlMillis(String key) {
    if (scheduler.getMillis() < idleStartMillis && random.nextBoolean()) {
      longLeaseKeys.add(key);
      return Math.toIntExact(idleEndMillis - scheduler.getMillis()) + random.nextInt(20_000);
    }
    return drawTtlMillis();
  }

  int drawTtlMillis() {
    return random.nextInt(Limits.MIN_TTL_MILLIS, random.nextBoolean() ? 1_000 : maxTtlMillis);
  }

  int drawWaitMillis() {
    return random.drawBoolean(0.3) ? 0 : random.drawLogUniform(50, 15_000);
  }

  int drawDelayMillis() {
    return random.drawBoolean(delayFraction) ? random.drawLogUniform(10, 20_000) : 0;
  }

  String drawPriority() {
    return random.drawBoolean(priorityFraction)
        ? random.drawElement(List.of("low", "normal", "high"))
        : "";
  }

  Map<String, String> drawAttributes() {
    return random.drawBoolean(attributeFraction)
        ? ImmutableMap.of("trace", "é".repeat(random.nextInt(100)), "tenant", drawKey())
        : ImmutableMap.of();
  }

  ByteString drawMessageBody() {
    boolean isLarge = random.drawBoolean(largePayloadFraction / 4);
    return clients.createPayload(random.drawLogUniform(8, isLarge ? 40_000 : 200));
  }

  ByteString drawStateValue() {
    if (random.drawBoolean(0.02)) {
      return ByteString.EMPTY;
    }
    return clients.createPayload(
        random.drawBoolean(largePayloadFraction)
            ? random.drawLogUniform(1_000, 2 * Limits.MAX_INLINE_STATE_BYTES)
            : random.drawLogUniform(8, 1_000));
  }

  void addConfirmedFollowUp(FollowUp followUp) {
    if (followUp.getQueue().equals(SINK_QUEUE)) {
      confirmedSinkBodies.add(followUp.getBody());
    }
  }

  Set<ByteString> getConfirmedSinkBodies() {
    return confirmedSinkBodies;
  }

  Set<String> getLongLeaseKeys() {
    return longLeaseKeys;
  }

  List<String> getKeys() {
    return keys;
  }

  List<String> getQueues() {
    return queues;
  }

  PipelineWorkload getPipelines() {
    return pipelines;
  }

  RandomSource getRandom() {
    return random;
  }

  private static List<String> createNames(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
  }
}
