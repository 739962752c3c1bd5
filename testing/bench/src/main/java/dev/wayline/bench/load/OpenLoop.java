package dev.wayline.bench.load;

import static dev.wayline.bench.group.RunClock.MICROS_PER_SECOND;

import com.google.protobuf.ByteString;
import dev.wayline.bench.measure.Measurements;
import dev.wayline.bench.workload.ArrivalSchedule;
import dev.wayline.bench.workload.Workload;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntFunction;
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
  private final List<Topology.QueueSpec> taskQueues;

  /** {@code seed} determines everything else about the arrival. */
  private record Arrival(long scheduledMicros, int keyIndex, long seed, Session session) {}

  OpenLoop(
      Generator generator,
      Workload workload,
      Measurements measurements,
      IntFunction<Session> sessions) {
    this.generator = generator;
    this.workload = workload;
    this.measurements = measurements;
    this.sessions = sessions;
    taskQueues = generator.selectOwned(generator.topology.taskQueues());
  }

  /** Returns threads that end when the schedule has ended and all its calls have returned. */
  List<Thread> startSchedules(SplittableRandom random) {
    return List.of(
        startSchedule("task-producer", workload.rate(), random.split(), this::enqueueTask),
        startSchedule(
            "message-producer",
            createConstantRate(workload.queues().enqueuesPerSecond()),
            random.split(),
            this::enqueueMessage),
        startSchedule(
            "state-reader",
            createConstantRate(workload.stateReadsPerSecond()),
            random.split(),
            this::readState));
  }

  private static List<Workload.RateStep> createConstantRate(double perSecond) {
    return List.of(new Workload.RateStep(0, perSecond));
  }

  private Thread startSchedule(
      String name, List<Workload.RateStep> rate, RandomGenerator random, Consumer<Arrival> action) {
    var schedule = new ArrivalSchedule(rate, workload.warmupSeconds(), workload.durationSeconds());
    return generator.supervisor.startPlatformThread(
        name, () -> runSchedule(schedule, random, action));
  }

  /** {@code action} must not block, and must decrement {@link #openCallCount} when it ends. */
  private void runSchedule(
      ArrivalSchedule schedule, RandomGenerator random, Consumer<Arrival> action) {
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
              generator.keyDistribution.drawIndex(random),
              random.nextLong(),
              sessions.apply(random.nextInt()));
      if (!generator.group.ownsIndex(arrival.keyIndex)) {
        continue;
      }
      // Rounded up, so that one wake-up starts a millisecond's arrivals.
      generator.clock.sleepUntil(Math.ceilDiv(arrival.scheduledMicros, 1000) * 1000);
      openCallCount.incrementAndGet();
      measurements.recordScheduleLag(arrival.scheduledMicros, generator.clock.getMicros());
      action.accept(arrival);
    }
    while (openCallCount.get() > 0) {
      generator.clock.sleepMillis(10);
    }
  }

  private void enqueueTask(Arrival arrival) {
    RandomGenerator random = new SplittableRandom(arrival.seed);
    long id = generator.payloads.createId();
    ByteString body =
        generator.payloads.createMessage(
            new Payloads.Header(id, arrival.scheduledMicros, arrival.keyIndex),
            workload.queues().messageBytes().drawValue(random));
    String queue = taskQueues.get(random.nextInt(taskQueues.size())).name();
    String key =
        generator.api == Api.TASKS ? generator.topology.formatJobKey(arrival.keyIndex) : "";
    TaskTable.Entry entry =
        generator.tasks.addTask(id, random.nextLong(), generator.clock.getMicros());
    arrival.session.startCall(
        Requests.createEnqueue(queue, key, List.of(body)),
        List.of(),
        reply -> {
          if (reply.response().hasEnqueue()) {
            entry.recordEnqueueAcknowledged(generator.clock.getMicros());
          }
          openCallCount.decrementAndGet();
        });
  }

  private void enqueueMessage(Arrival arrival) {
    RandomGenerator random = new SplittableRandom(arrival.seed);
    ByteString body = generator.createMessage(arrival.scheduledMicros, random);
    arrival.session.startCall(
        Requests.createEnqueue(generator.drawFollowUpQueue(random), "", List.of(body)),
        List.of(),
        _ -> openCallCount.decrementAndGet());
  }

  /** Draws another key, so that generators also read what the others write. */
  private void readState(Arrival arrival) {
    int keyIndex = generator.keyDistribution.drawIndex(new SplittableRandom(arrival.seed));
    generator.supervisor.startVirtualThread(
        () -> {
          arrival.session.readState(generator.topology.formatJobKey(keyIndex));
          openCallCount.decrementAndGet();
        });
  }
}
