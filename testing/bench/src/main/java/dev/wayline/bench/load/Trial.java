package dev.wayline.bench.load;

import static dev.wayline.bench.group.RunClock.MICROS_PER_SECOND;

import dev.wayline.api.v1.Delivery;
import dev.wayline.bench.group.Supervisor;
import dev.wayline.bench.measure.Measurements;
import dev.wayline.bench.measure.TaskEventExchange;
import dev.wayline.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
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
    private final List<Thread> threads = new ArrayList<>();

    void startClient(Consumer<Session> client) {
      Session session = sessions.apply(clientCount++);
      threads.add(generator.supervisor.startVirtualThread(() -> client.accept(session)));
    }

    void stopClients() {
      stop.raiseSignal();
      Supervisor.joinThreads(threads);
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

  /** Returns when the queues of all generators are drained, or have stopped shrinking. */
  public void runTrial(int rampSeconds) {
    Thread exchanger = generator.supervisor.startPlatformThread("task-ledger", events::runRounds);
    ClientGroup consumers = startConsumers();
    ClientGroup workers = startWorkers();
    ClientGroup contenders = startContenders();
    List<Thread> schedules =
        new OpenLoop(generator, workload, rampSeconds, measurements, events, sessions)
            .startSchedules(new SplittableRandom(workload.seed()));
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
    Supervisor.joinThreads(List.of(exchanger));
  }

  private void recordCrash(JobAttempt attempt) {
    long leaseMicros =
        1000L * Math.max(workload.queues().visibilityMillis(), workload.job().leaseTtlMillis());
    long nowMicros = generator.clock.getMicros();
    if (nowMicros >= getReleaseMicros()) {
      attempt.releaseLeases();
    } else if (nowMicros + leaseMicros > getReleaseMicros()) {
      crashedAttempts.add(attempt);
    }
  }

  /** Their leases would expire on an idle cluster, which measures nothing and lengthens the run. */
  private void releaseCrashedAttempts() {
    if (!crashedAttempts.isEmpty()) {
      generator.clock.sleepUntil(getReleaseMicros());
      List<JobAttempt> attempts = List.copyOf(crashedAttempts);
      generator.supervisor.runInParallel(
          attempts.size(), RELEASE_CONCURRENCY, index -> attempts.get(index).releaseLeases());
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
          session ->
              runWorker(
                  session, queues.get(index % queues.size()), index / queues.size(), workers.stop));
    }
    return workers;
  }

  private void runWorker(Session session, Topology.QueueSpec queue, int index, StopSignal stop) {
    QueueReader reader =
        new QueueReader(
            generator, session, queue, index, generator.taskBatchSize, /* isWorker= */ true, stop);
    var worker =
        new JobAttempt.Worker(
            generator, measurements, events, session, reader, coldStartMicros, this::recordCrash);
    long idleSinceMicros = generator.clock.getMicros();
    while (reader.isOpen()) {
      QueueReader.Batch batch = reader.receiveMessages(Requests.LONG_POLL_MILLIS);
      if (!batch.messages().isEmpty()) {
        // A call that ends one task and delivers the next counts toward the waits of both.
        runAttempts(worker, batch, Math.min(idleSinceMicros, batch.startMicros()));
        idleSinceMicros = generator.clock.getMicros();
      }
    }
  }

  private void runAttempts(
      JobAttempt.Worker worker, QueueReader.Batch batch, long idleSinceMicros) {
    IntConsumer runAttempt =
        index -> {
          Delivery task = batch.messages().get(index);
          JobAttempt attempt =
              generator.api == Api.TASKS
                  ? new TasksAttempt(worker, task)
                  : new StepsAttempt(worker, task);
          attempt.runAttempt(batch.reply(), idleSinceMicros);
        };
    int taskCount = batch.messages().size();
    if (taskCount == 1) {
      runAttempt.accept(0);
    } else {
      generator.supervisor.runInParallel(taskCount, taskCount, runAttempt);
    }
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
              session ->
                  new QueueConsumer(generator, measurements, session, coldStartMicros)
                      .consumeQueue(queue, readerIndex, consumers.stop));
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
              session -> {
                generator.clock.sleepUntil(startMicros);
                key.runContender(session, settings);
              });
        }
      }
    }
    return contenders;
  }
}
