package dev.wayline.bench.load;

import static dev.wayline.bench.group.RunClock.MICROS_PER_SECOND;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.State;
import dev.wayline.bench.measure.Counter;
import dev.wayline.bench.measure.Measurements;
import dev.wayline.bench.measure.TaskEvent;
import dev.wayline.bench.measure.TaskEventExchange;
import dev.wayline.bench.workload.Workload;
import dev.wayline.client.Call;
import dev.wayline.client.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/**
 * One worker's attempt at one job cycle: its steps, its deliberate crash or pause, and its wait.
 * Confined to the session's event loop.
 */
abstract class JobAttempt {
  /** After this time past the window, work and pauses are accelerated to shorten the drain. */
  private static final long ACCELERATION_DELAY_MICROS = 2 * MICROS_PER_SECOND;

  private static final int ACCELERATION_FACTOR = 30;

  final Generator generator;
  final Worker worker;
  final Session session;
  final Delivery task;
  final long taskId;
  final long attemptId;
  final String key;
  final RandomGenerator random;

  /** Each must lead to one call of {@link #endStep}. */
  final List<Runnable> steps = new ArrayList<>();

  long token;

  private final Measurements measurements;
  private final Workload.Job job;
  private final int keyIndex;
  private final boolean isInitialTask;
  private final List<Renewer> renewers = new ArrayList<>(2);
  private Runnable onEnd = () -> {};
  private int stepIndex;
  private int disruptedIndex = -1;
  private boolean crashes;
  private long callMicros;
  private long sleptMicros;
  private long writeSequence;
  private long keyHeldUntilMicros;
  private boolean isDisrupted;
  private boolean isAccelerated;
  private boolean hasLostLease;

  /** What all attempts of one logical worker share. */
  record Worker(
      Generator generator,
      Measurements measurements,
      TaskEventExchange events,
      Session session,
      QueueReader reader,
      long coldStartMicros,
      BiConsumer<JobAttempt, Runnable> crashListener) {}

  JobAttempt(Worker worker, Delivery task) {
    this.worker = worker;
    this.task = task;
    generator = worker.generator;
    session = worker.session;
    measurements = worker.measurements;
    job = generator.workload.job();
    Payloads.Header header = Payloads.parseHeader(task.getBody());
    taskId = header.id();
    attemptId = generator.payloads.createId();
    keyIndex = header.keyIndex();
    isInitialTask = header.scheduledMicros() == Payloads.UNSCHEDULED;
    key = generator.topology.formatJobKey(keyIndex);
    random = new SplittableRandom(taskId + task.getAttempt());
  }

  /** Starts renewing the task's delivery lease, and adds the steps that follow the dequeue. */
  abstract void planSteps(Reply dequeueReply);

  /** Runs the attempt of a worker that has been dequeuing since {@code idleSinceMicros}. */
  final void runAttempt(Reply dequeueReply, long idleSinceMicros, Runnable onEnd) {
    this.onEnd = onEnd;
    long startMicros = generator.clock.getMicros();
    addEvent(
        new TaskEvent.Delivered(
            startMicros, attemptId, taskId, keyIndex, !task.getKey().isEmpty(), idleSinceMicros));
    measurements.addCount(Counter.ATTEMPTS_STARTED, 1);
    if (isInitialTask && task.getAttempt() == 1) {
      measurements.recordBacklogDelivery(startMicros - worker.coldStartMicros);
    }
    planSteps(dequeueReply);
    if (startMicros < measurements.getWindow().getEndMicros()) {
      planDisruption();
    }
    startStep();
  }

  private void planDisruption() {
    double draw = random.nextDouble();
    crashes = draw < job.crashFraction();
    if (draw < job.crashFraction() + job.pauseFraction()) {
      // A pause tests an old token, so it follows the step that acquires one.
      disruptedIndex = random.nextInt(!crashes && token == 0 ? 1 : 0, steps.size());
    }
  }

  private void startStep() {
    if (stepIndex != disruptedIndex) {
      runStep();
      return;
    }
    isDisrupted = true;
    renewers.forEach(Renewer::stopRenewing);
    if (crashes) {
      worker.crashListener.accept(this, () -> endAttempt(/* isFinished= */ false));
    } else {
      sleepMicros(job.pauseMillis() * 1000L, this::runStep);
    }
  }

  private void runStep() {
    awaitLeases(_ -> steps.get(stepIndex).run());
  }

  /** The attempt is finished if its last step, which acknowledges the task, has succeeded. */
  final void endStep(boolean hasSucceeded) {
    if (++stepIndex < steps.size() && (hasSucceeded || isDisrupted)) {
      startStep();
    } else {
      endAttempt(hasSucceeded);
    }
  }

  private void endAttempt(boolean isFinished) {
    recordResult(isFinished);
    renewers.forEach(Renewer::stopRenewing);
    awaitRenewers(0);
  }

  private void awaitRenewers(int fromIndex) {
    if (fromIndex == renewers.size()) {
      onEnd.run();
    } else {
      renewers.get(fromIndex).awaitTermination(() -> awaitRenewers(fromIndex + 1));
    }
  }

  /**
   * Waits while a lease is suspended, which is part of the wait. Then {@code onValid} gets the
   * microseconds for which the worker may act; if a lease is lost, the step fails instead. A paused
   * worker ignores its leases.
   */
  private void awaitLeases(LongConsumer onValid) {
    long validNanos = Long.MAX_VALUE;
    for (Renewer renewer : renewers) {
      validNanos = Math.min(validNanos, renewer.getValidNanos());
      if (renewer.hasLapsed()) {
        recordLostLease();
      }
      if (validNanos == 0) {
        endStep(/* hasSucceeded= */ false);
        return;
      } else if (validNanos == Renewer.SUSPENDED) {
        renewer.awaitResumption(timeCall(_ -> awaitLeases(onValid)));
        return;
      }
    }
    onValid.accept(Math.ceilDiv(validNanos, 1000));
  }

  /** Works only while the leases are valid. */
  private void runWork(long remainingMicros) {
    if (remainingMicros == 0) {
      endStep(/* hasSucceeded= */ true);
      return;
    }
    awaitLeases(
        validMicros -> {
          long sliceMicros = Math.min(remainingMicros, validMicros);
          sleepMicros(sliceMicros, () -> runWork(remainingMicros - sliceMicros));
        });
  }

  private void recordResult(boolean isFinished) {
    measurements.addCount(Counter.ATTEMPTS_ENDED, 1);
    if (isFinished) {
      measurements.addCount(Counter.CYCLES, 1);
    } else if (!isDisrupted) {
      measurements.addCount(Counter.MISSED_ATTEMPTS, 1);
    }
    addEvent(
        new TaskEvent.AttemptEnded(
            generator.clock.getMicros(),
            attemptId,
            callMicros,
            sleptMicros,
            isFinished,
            isDisrupted,
            isAccelerated));
  }

  final void addEvent(TaskEvent event) {
    worker.events.addEvent(keyIndex, event);
  }

  final Renewer addRenewer(
      int periodMillis, Function<Consumer<Reply>, Call> renewal, LongConsumer expiryListener) {
    renewers.add(new Renewer(generator, session, periodMillis, renewal, expiryListener));
    return renewers.getLast();
  }

  @CanIgnoreReturnValue
  final Renewer startExtending(Reply dequeueReply, LongConsumer expiryListener) {
    int visibilityMillis = generator.workload.queues().visibilityMillis();
    Renewer renewer =
        addRenewer(
            visibilityMillis,
            callback ->
                session.startCall(
                    Requests.createExtend(worker.reader.getQueue(), task, visibilityMillis),
                    List.of(task),
                    callback),
            expiryListener);
    renewer.startRenewing(dequeueReply, task.getValidForMs());
    return renewer;
  }

  /** Ends the leases of a crashed attempt, instead of waiting for their expiry. */
  final void releaseLeases(Runnable onReleased) {
    Runnable nack =
        () ->
            session.startCall(
                Requests.createNack(worker.reader.getQueue(), task),
                List.of(task),
                _ -> onReleased.run());
    long nowMicros = generator.clock.getMicros();
    if (nowMicros < keyHeldUntilMicros) {
      setKeyHeldUntil(nowMicros);
      if (task.getKey().isEmpty()) {
        session.startCall(Requests.createRelease(key, token), _ -> nack.run());
        return;
      }
    }
    nack.run();
  }

  final void setKeyHeldUntil(long micros) {
    keyHeldUntilMicros = micros;
    addEvent(new TaskEvent.KeyHeld(generator.clock.getMicros(), keyIndex, micros));
  }

  /** Call this before the request that releases the key is sent. */
  final void recordRelease(Renewer keyRenewer) {
    keyRenewer.beginEnding();
    if (!isDisrupted && !hasLostLease) {
      setKeyHeldUntil(generator.clock.getMicros());
    }
  }

  /** Adds the work and every checkpoint but the last, and returns whether there is a last one. */
  final boolean addWorkSteps() {
    int checkpointCount = job.checkpointsPerCycle().drawValue(random);
    long sliceMicros = job.workMillis().drawValue(random) * 1000L / Math.max(1, checkpointCount);
    Runnable work = () -> runWork(sliceMicros);
    steps.add(work);
    for (int count = 1; count < checkpointCount; count++) {
      steps.add(this::writeCheckpoint);
      steps.add(work);
    }
    return checkpointCount > 0;
  }

  final void readCheckpoint(State state) {
    if (Session.needsDownload(state)) {
      session.downloadState(key, /* isResumable= */ true, timeStep());
    } else {
      endStep(/* hasSucceeded= */ true);
    }
  }

  final void writeCheckpoint() {
    session.writeState(createPut().setSequence(++writeSequence), createCheckpoint(), timeStep());
  }

  final ByteString createCheckpoint() {
    return generator.payloads.createCheckpoint(job.checkpointBytes().drawValue(random));
  }

  final PutStateRequest.Builder createPut() {
    return PutStateRequest.newBuilder().setKey(key).setToken(token);
  }

  final List<FollowUp> createFollowUps() {
    long nowMicros = generator.clock.getMicros();
    List<FollowUp> followUps = new ArrayList<>();
    for (int count = job.messagesPerCycle().drawValue(random); count > 0; count--) {
      followUps.add(
          FollowUp.newBuilder()
              .setQueue(generator.drawFollowUpQueue(random))
              .setBody(generator.createMessage(nowMicros, random))
              .build());
    }
    return followUps;
  }

  /** Returns {@code callback}, preceded by adding the time from now to the wait. */
  final <T> Consumer<T> timeCall(Consumer<T> callback) {
    long startMicros = generator.clock.getMicros();
    return result -> {
      callMicros += generator.clock.getMicros() - startMicros;
      callback.accept(result);
    };
  }

  /** Returns the callback of a step that is one call, which starts now. */
  final Consumer<Reply> timeStep() {
    return timeCall(reply -> endStep(checkSuccess(reply)));
  }

  /** Returns whether the call succeeded, and counts it if it was fenced. */
  final boolean checkSuccess(Reply reply) {
    Response response = reply.response();
    Failure failure =
        response.getAck().getResultsCount() > 0
            ? response.getAck().getResults(0).getError()
            : response.getFailure();
    if (failure.getCode() == FailureCode.FENCED) {
      measurements.addCount(Counter.FENCED_PAUSED_CALLS, isDisrupted ? 1 : 0);
      recordLostLease();
    }
    return failure.getCode() == FailureCode.FAILURE_CODE_UNSPECIFIED;
  }

  private void sleepMicros(long durationMicros, Runnable onWake) {
    long nowMicros = generator.clock.getMicros();
    long wakeMicros = nowMicros + durationMicros;
    long accelerationMicros =
        Math.max(nowMicros, measurements.getWindow().getEndMicros() + ACCELERATION_DELAY_MICROS);
    if (wakeMicros > accelerationMicros) {
      isAccelerated = true;
      wakeMicros = accelerationMicros + (wakeMicros - accelerationMicros) / ACCELERATION_FACTOR;
    }
    sleptMicros += wakeMicros - nowMicros;
    session.scheduleAt(wakeMicros, onWake);
  }

  private void recordLostLease() {
    if (!isDisrupted && !hasLostLease) {
      hasLostLease = true;
      measurements.addCount(Counter.LOST_LEASES, 1);
    }
  }
}
