package dev.wayline.bench.load;

import static dev.wayline.bench.group.RunClock.MICROS_PER_SECOND;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.Request;
import dev.wayline.bench.measure.Measurements;
import dev.wayline.bench.measure.TaskEvent;
import dev.wayline.bench.measure.TaskEventExchange;
import dev.wayline.bench.workload.ArrivalSchedule;
import dev.wayline.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;

/**
 * The calls that are made on schedule, whatever the cluster's speed. Every generator draws the same
 * sequence from the seed and makes its share, so the load is the same for any number of them.
 */
final class OpenLoop {
  private final Generator generator;
  private final Workload workload;
  private final Measurements measurements;
  private final IntFunction<Session> sessions;
  private final AtomicLong openCallCount = new AtomicLong();
  private final TaskEventExchange events;

  /** Confined to the task producer's thread. */
  private final List<Arrival> unsentTasks = new ArrayList<>();

  /** {@code seed} determines everything else about the arrival. */
  private record Arrival(long scheduledMicros, int keyIndex, long seed, Session session) {}

  /** No function blocks. {@code finish} runs after the last arrival. */
  private record Source(
      ToIntFunction<RandomGenerator> drawKey, Consumer<Arrival> start, Runnable finish) {}

  OpenLoop(
      Generator generator,
      Workload workload,
      Measurements measurements,
      TaskEventExchange events,
      IntFunction<Session> sessions) {
    this.generator = generator;
    this.workload = workload;
    this.measurements = measurements;
    this.sessions = sessions;
    this.events = events;
  }

  /** Returns threads that end when the schedule has ended and all its calls have returned. */
  List<Thread> startSchedules(SplittableRandom random) {
    ToIntFunction<RandomGenerator> drawOldKey = generator.keyDistribution::drawIndex;
    return List.of(
        startSchedule(
            "task-producer",
            workload.rate(),
            random.split(),
            new Source(this::drawTaskKey, this::addTask, this::enqueueTasks)),
        startSchedule(
            "message-producer",
            createConstantRate(workload.queues().enqueuesPerSecond()),
            random.split(),
            new Source(drawOldKey, this::enqueueMessage, () -> {})),
        startSchedule(
            "state-reader",
            createConstantRate(workload.stateReadsPerSecond()),
            random.split(),
            new Source(drawOldKey, this::readState, () -> {})));
  }

  private static List<Workload.RateStep> createConstantRate(double perSecond) {
    return List.of(new Workload.RateStep(0, perSecond));
  }

  private Thread startSchedule(
      String name, List<Workload.RateStep> rate, RandomGenerator random, Source source) {
    var schedule = new ArrivalSchedule(rate, workload.warmupSeconds(), workload.durationSeconds());
    return generator.supervisor.startPlatformThread(
        name, () -> runSchedule(schedule, random, source));
  }

  private void runSchedule(ArrivalSchedule schedule, RandomGenerator random, Source source) {
    long originMicros =
        measurements.getWindow().getStartMicros() - workload.warmupSeconds() * MICROS_PER_SECOND;
    for (long index = 0; ; index++) {
      double seconds = schedule.computeArrivalSeconds(index);
      if (Double.isInfinite(seconds)) {
        break;
      }
      Arrival arrival =
          new Arrival(
              originMicros + (long) (seconds * MICROS_PER_SECOND),
              source.drawKey.applyAsInt(random),
              random.nextLong(),
              sessions.apply(random.nextInt()));
      if (!generator.group.ownsIndex(arrival.keyIndex)) {
        continue;
      }
      // Rounded up, so that one wake-up starts a millisecond's arrivals.
      generator.clock.sleepUntil(Math.ceilDiv(arrival.scheduledMicros, 1000) * 1000);

      measurements.recordScheduleLag(arrival.scheduledMicros, generator.clock.getMicros());
      source.start.accept(arrival);
    }
    source.finish.run();
    while (openCallCount.get() > 0) {
      generator.clock.sleepMillis(10);
    }
  }

  private int drawTaskKey(RandomGenerator random) {
    return random.nextDouble() < workload.keys().newFraction()
        ? generator.keyCount.getAndIncrement()
        : generator.keyDistribution.drawIndex(random);
  }

  private void addTask(Arrival arrival) {
    unsentTasks.add(arrival);
    if (unsentTasks.size() == generator.enqueueBatchSize) {
      enqueueTasks();
    }
  }

  /** Sends the unsent tasks in one call, which is scheduled with the last of them. */
  private void enqueueTasks() {
    if (unsentTasks.isEmpty()) {
      return;
    }
    List<Arrival> tasks = List.copyOf(unsentTasks);
    unsentTasks.clear();
    Arrival last = tasks.getLast();
    RandomGenerator random = new SplittableRandom(last.seed);
    List<Topology.QueueSpec> queues = generator.topology.taskQueues();
    var enqueue =
        EnqueueRequest.newBuilder().setQueue(queues.get(random.nextInt(queues.size())).name());
    long sentMicros = generator.clock.getMicros();
    for (Arrival task : tasks) {
      var header =
          new Payloads.Header(
              Payloads.deriveTaskId(task.seed), last.scheduledMicros, task.keyIndex);
      enqueue.addMessages(
          NewMessage.newBuilder()
              .setBody(
                  generator.payloads.createMessage(
                      header, workload.queues().messageBytes().drawValue(random)))
              .setKey(
                  generator.api == Api.TASKS
                      ? generator.topology.formatJobKey(task.keyIndex)
                      : ""));
      events.addEvent(
          task.keyIndex, new TaskEvent.EnqueueSent(sentMicros, header.id(), last.scheduledMicros));
    }
    openCallCount.incrementAndGet();
    last.session.startCall(
        Request.newBuilder().setEnqueue(enqueue).build(),
        reply -> {
          long nowMicros = generator.clock.getMicros();
          for (Arrival task : tasks) {
            events.addEvent(
                task.keyIndex,
                new TaskEvent.EnqueueAnswered(
                    nowMicros, Payloads.deriveTaskId(task.seed), reply.response().hasEnqueue()));
          }
          openCallCount.decrementAndGet();
        });
  }

  private void enqueueMessage(Arrival arrival) {
    openCallCount.incrementAndGet();
    RandomGenerator random = new SplittableRandom(arrival.seed);
    ByteString body = generator.createMessage(arrival.scheduledMicros, random);
    arrival.session.startCall(
        Requests.createEnqueue(generator.drawFollowUpQueue(random), List.of(body)),
        _ -> openCallCount.decrementAndGet());
  }

  /** Draws another key, so that generators also read what the others write. */
  private void readState(Arrival arrival) {
    int keyIndex = generator.keyDistribution.drawIndex(new SplittableRandom(arrival.seed));
    openCallCount.incrementAndGet();
    generator.supervisor.startVirtualThread(
        () -> {
          arrival.session.readState(generator.topology.formatJobKey(keyIndex));
          openCallCount.decrementAndGet();
        });
  }
}
