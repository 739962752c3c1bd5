package dev.wayline.bench.load;

import static dev.wayline.bench.group.RunClock.MICROS_PER_SECOND;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.bench.measure.Counter;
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
import java.util.function.UnaryOperator;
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
  private final int rampSeconds;

  /** {@code seed} determines everything else about the arrival. */
  private record Arrival(long scheduledMicros, int keyIndex, long seed, Session session) {}

  /** {@code start} makes one call for up to {@code batchSize} arrivals, and must not block. */
  private record Source(
      ToIntFunction<RandomGenerator> drawKey, int batchSize, Consumer<List<Arrival>> start) {}

  OpenLoop(
      Generator generator,
      Workload workload,
      int rampSeconds,
      Measurements measurements,
      TaskEventExchange events,
      IntFunction<Session> sessions) {
    this.generator = generator;
    this.workload = workload;
    this.measurements = measurements;
    this.sessions = sessions;
    this.events = events;
    this.rampSeconds = rampSeconds;
  }

  /** Returns threads that end when the schedule has ended and all its calls have returned. */
  List<Thread> startSchedules(
      SplittableRandom random, UnaryOperator<List<Workload.RateStep>> shapeRate) {
    ToIntFunction<RandomGenerator> drawOldKey = generator.keyDistribution::drawIndex;
    return List.of(
        startSchedule(
            "task-producer",
            shapeRate.apply(workload.rate()),
            random.split(),
            new Source(generator::drawTaskKey, generator.enqueueBatchSize, this::enqueueTasks)),
        startSchedule(
            "message-producer",
            shapeRate.apply(createConstantRate(workload.queues().enqueuesPerSecond())),
            random.split(),
            new Source(drawOldKey, 1, batch -> enqueueMessage(batch.getFirst()))),
        startSchedule(
            "state-reader",
            shapeRate.apply(createConstantRate(workload.stateReadsPerSecond())),
            random.split(),
            new Source(drawOldKey, 1, batch -> readState(batch.getFirst()))));
  }

  private static List<Workload.RateStep> createConstantRate(double perSecond) {
    return List.of(new Workload.RateStep(0, perSecond));
  }

  private Thread startSchedule(
      String name, List<Workload.RateStep> rate, RandomGenerator random, Source source) {
    var schedule =
        new ArrivalSchedule(
            rate, rampSeconds, workload.warmupSeconds(), workload.durationSeconds());
    return generator.supervisor.startPlatformThread(
        name, () -> runSchedule(schedule, random, source));
  }

  private void runSchedule(ArrivalSchedule schedule, RandomGenerator random, Source source) {
    long originMicros =
        measurements.getWindow().getStartMicros() - workload.warmupSeconds() * MICROS_PER_SECOND;
    List<Arrival> batch = new ArrayList<>();
    for (long index = 0; ; index++) {
      double seconds = schedule.computeArrivalSeconds(index);
      if (Double.isInfinite(seconds)) {
        break;
      }
      long scheduledMicros = originMicros + (long) (seconds * MICROS_PER_SECOND);
      // The window may be shortened, and every generator must draw the same arrivals.
      generator.clock.sleepUntil(scheduledMicros / MICROS_PER_SECOND * MICROS_PER_SECOND);
      if (scheduledMicros >= measurements.getWindow().getEndMicros()) {
        break;
      }
      batch.add(
          new Arrival(
              scheduledMicros,
              source.drawKey.applyAsInt(random),
              random.nextLong(),
              sessions.apply(random.nextInt())));
      if (batch.size() == source.batchSize) {
        startBatch(source, batch);
        batch.clear();
      }
    }
    if (!batch.isEmpty()) {
      startBatch(source, batch);
    }
    while (openCallCount.get() > 0) {
      generator.clock.sleepMillis(10);
    }
  }

  /** The last arrival of {@code batch} determines the call's generator, time and session. */
  private void startBatch(Source source, List<Arrival> batch) {
    Arrival last = batch.getLast();
    if (generator.group.ownsIndex(last.keyIndex)) {
      // Rounded up, so that one wake-up starts a millisecond's arrivals.
      generator.clock.sleepUntil(Math.ceilDiv(last.scheduledMicros, 1000) * 1000);
      measurements.recordScheduleLag(last.scheduledMicros, generator.clock.getMicros());
      source.start.accept(List.copyOf(batch));
    }
  }

  private void enqueueTasks(List<Arrival> tasks) {
    Arrival last = tasks.getLast();
    RandomGenerator random = new SplittableRandom(last.seed);
    var enqueue = EnqueueRequest.newBuilder().setQueue(generator.drawTaskQueue(random));
    long sentMicros = generator.clock.getMicros();
    for (Arrival task : tasks) {
      var header =
          new Payloads.Header(
              Payloads.deriveTaskId(task.seed), last.scheduledMicros, task.keyIndex);
      enqueue.addMessages(generator.createTask(header, random));
      events.addEvent(
          task.keyIndex, new TaskEvent.EnqueueSent(sentMicros, header.id(), last.scheduledMicros));
    }
    beginEnqueue(tasks.size());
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
          endEnqueue(tasks.size());
        });
  }

  private void beginEnqueue(int messageCount) {
    openCallCount.incrementAndGet();
    measurements.addCount(Counter.MESSAGES_OFFERED, messageCount);
  }

  private void endEnqueue(int messageCount) {
    measurements.addCount(Counter.MESSAGES_ANSWERED, messageCount);
    openCallCount.decrementAndGet();
  }

  private void enqueueMessage(Arrival arrival) {
    beginEnqueue(1);
    RandomGenerator random = new SplittableRandom(arrival.seed);
    ByteString body = generator.createMessage(arrival.scheduledMicros, random);
    arrival.session.startCall(
        Requests.createEnqueue(generator.drawFollowUpQueue(random), List.of(body)),
        _ -> endEnqueue(1));
  }

  /** Draws another key, so that generators also read what the others write. */
  private void readState(Arrival arrival) {
    int keyIndex = generator.keyDistribution.drawIndex(new SplittableRandom(arrival.seed));
    openCallCount.incrementAndGet();
    arrival.session.readState(
        generator.topology.formatJobKey(keyIndex), _ -> openCallCount.decrementAndGet());
  }
}
