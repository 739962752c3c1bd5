package dev.wayline.bench.load;

import static dev.wayline.bench.group.RunClock.MICROS_PER_SECOND;

import dev.wayline.bench.group.Supervisor;
import dev.wayline.bench.measure.Measurements;
import dev.wayline.bench.measure.TaskEventExchange;
import dev.wayline.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** This generator's share of one warm-up, measured window and drain. */
public final class Trial {
  /** Hot-lease contenders start over this time, which gives them a known order. */
  private static final int MAX_CONTENDER_RAMP_SECONDS = 10;

  /** How long after the window the accelerated attempts have usually ended. */
  private static final long RELEASE_DELAY_MICROS = 3 * MICROS_PER_SECOND;

  private static final int RELEASE_CONCURRENCY = 1024;

  private final Generator generator;
  private final Workload workload;
  private final Measurements measurements;
  private final long coldStartMicros;
  private final IntFunction<Session> sessions;
  private final TaskEventExchange events;
  private final Queue<JobAttempt> crashedAttempts = new ConcurrentLinkedQueue<>();
  private int clientCount;

  /** Logical clients that stop together. */
  private final class ClientGroup {
    final StopSignal stop = new StopSignal();
    private final List<CompletableFuture<Boolean>> ends = new ArrayList<>();

    /** {@code client} starts on its event loop, and must run its second argument when it ends. */
    void startClient(BiConsumer<Session, Runnable> client) {
      Session session = sessions.apply(clientCount++);
      CompletableFuture<Boolean> end = new CompletableFuture<>();
      ends.add(end);
      session.execute(() -> client.accept(session, () -> end.complete(true)));
    }

    void stopClients() {
      stop.raiseSignal();
      ends.forEach(CompletableFuture::join);
    }
  }

  /** {@code workload} may differ from the generator's in its rates, workers and consumers. */
  public Trial(
      Generator generator,
      Workload workload,
      ConnectionPool connections,
      Measurements measurements,
      long coldStartMicros) {
    this.generator = generator;
    this.workload = workload;
    this.measurements = measurements;
    this.coldStartMicros = coldStartMicros;
    sessions = connections.createSessions(measurements);
    events =
        new TaskEventExchange(generator.group, generator.clock, generator.ledger, measurements);
  }

  /**
   * Returns when the queues of all generators are drained, or have stopped shrinking.
   *
   * @param shapeRate turns each of the workload's rates into the one to offer
   * @param beforeEnd runs during the load, and may shorten the window
   */
  public void runTrial(
      int rampSeconds, UnaryOperator<List<Workload.RateStep>> shapeRate, Runnable beforeEnd) {
    Thread monitor = new DelayMonitor(generator, measurements).startMonitoring();
    Thread exchanger = generator.supervisor.startPlatformThread("task-ledger", events::runRounds);
    ClientGroup consumers = startConsumers();
    ClientGroup workers = startWorkers();
    ClientGroup contenders = startContenders();
    List<Thread> schedules =
        new OpenLoop(generator, workload, rampSeconds, measurements, events, sessions)
            .startSchedules(new SplittableRandom(workload.seed()), shapeRate);
    beforeEnd.run();
    generator.clock.sleepUntil(measurements.getWindow().getEndMicros());
    contenders.stopClients();
    Supervisor.joinThreads(schedules);
    releaseCrashedAttempts();
    generator.group.awaitBarrier();

    if (generator.fanIn != null) {
      generator.fanIn.closeGroup();
    }
    // The audit reports a queue that is left with messages.
    QueueDrain drain = new QueueDrain(generator, sessions);
    drain.awaitDrain(generator.topology.taskQueues(), 0);
    generator.group.awaitBarrier();
    workers.stopClients();
    events.finishRounds();
    generator.group.awaitBarrier();
    drain.awaitDrain(generator.topology.followUpQueues(), 0);
    generator.group.awaitBarrier();
    consumers.stopClients();
    Supervisor.joinThreads(List.of(exchanger, monitor));
  }

  private void recordCrash(JobAttempt attempt, Runnable onEnd) {
    long leaseMicros =
        1000L * Math.max(workload.queues().visibilityMillis(), workload.job().leaseTtlMillis());
    long nowMicros = generator.clock.getMicros();
    if (nowMicros >= getReleaseMicros()) {
      attempt.releaseLeases(onEnd);
      return;
    }
    if (nowMicros + leaseMicros > getReleaseMicros()) {
      crashedAttempts.add(attempt);
    }
    onEnd.run();
  }

  /** Their leases would expire on an idle cluster, which measures nothing and lengthens the run. */
  private void releaseCrashedAttempts() {
    if (!crashedAttempts.isEmpty()) {
      generator.clock.sleepUntil(getReleaseMicros());
      List<JobAttempt> attempts = List.copyOf(crashedAttempts);
      generator.supervisor.runInParallel(
          attempts.size(),
          RELEASE_CONCURRENCY,
          index -> attempts.get(index).session.awaitEnd(attempts.get(index)::releaseLeases));
    }
  }

  private long getReleaseMicros() {
    return measurements.getWindow().getEndMicros() + RELEASE_DELAY_MICROS;
  }

  private ClientGroup startWorkers() {
    ClientGroup workers = new ClientGroup();
    List<Topology.QueueSpec> queues = generator.topology.taskQueues();
    int workerCount =
        Math.max(
            queues.size(),
            generator.group.countOwned(Math.ceilDiv(workload.workers(), generator.taskBatchSize)));
    // Shuffled, or a worker's partition would determine the server that it connects to.
    List<Integer> indexes = new ArrayList<>(IntStream.range(0, workerCount).boxed().toList());
    Collections.shuffle(indexes, new SplittableRandom(workload.seed()));
    for (int index : indexes) {
      workers.startClient(
          (session, onEnd) ->
              runWorker(
                  session,
                  queues.get(index % queues.size()),
                  index / queues.size(),
                  workers.stop,
                  onEnd));
    }
    return workers;
  }

  private void runWorker(
      Session session, Topology.QueueSpec queue, int index, StopSignal stop, Runnable onEnd) {
    QueueReader reader =
        new QueueReader(
            generator, session, queue, index, generator.taskBatchSize, /* isWorker= */ true, stop);
    var worker =
        new JobAttempt.Worker(
            generator, measurements, events, session, reader, coldStartMicros, this::recordCrash);
    reader.consumeBatches(new WorkerLoop(worker)::runAttempts, onEnd);
  }

  private ClientGroup startConsumers() {
    ClientGroup consumers = new ClientGroup();
    List<Topology.QueueSpec> queues = generator.topology.followUpQueues();
    long[] extraCounts =
        generator.queueDistribution.splitTotal(
            Math.max(0, workload.queues().consumers() - queues.size()));
    int consumerCount = 0;
    for (int queueIndex = 0; queueIndex < queues.size(); queueIndex++) {
      Topology.QueueSpec queue = queues.get(queueIndex);
      for (int index = 0; index <= extraCounts[queueIndex]; index++) {
        int readerIndex = index;
        if (generator.group.ownsIndex(consumerCount++)) {
          consumers.startClient(
              (session, onEnd) ->
                  new QueueConsumer(generator, measurements, session, coldStartMicros)
                      .consumeQueue(queue, readerIndex, consumers.stop, onEnd));
        }
      }
    }
    return consumers;
  }

  /** All contenders for one key run in one generator, which can then check their order. */
  private ClientGroup startContenders() {
    ClientGroup contenders = new ClientGroup();
    long originMicros =
        measurements.getWindow().getStartMicros() - workload.warmupSeconds() * MICROS_PER_SECOND;
    long rampMicros =
        Math.min(workload.warmupSeconds(), MAX_CONTENDER_RAMP_SECONDS) * MICROS_PER_SECOND;
    int keyCount = 0;
    for (var entry : workload.groupHotLeasesByKey().entrySet()) {
      if (!generator.group.ownsIndex(keyCount++)) {
        continue;
      }
      HotKey key = new HotKey(generator, measurements, entry.getKey(), contenders.stop);
      for (Workload.HotLease settings : entry.getValue()) {
        for (int index = 0; index < settings.contenders(); index++) {
          long startMicros = originMicros + rampMicros * index / settings.contenders();
          contenders.startClient(
              (session, onEnd) ->
                  session.scheduleAt(
                      startMicros, () -> key.runContender(session, settings, onEnd)));
        }
      }
    }
    return contenders;
  }
}
