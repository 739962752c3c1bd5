package dev.wayline.integration;

import static dev.wayline.integration.support.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.client.WaylineClient;
import dev.wayline.client.WorkQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The behaviour that the workers of all clients share. */
@Execution(ExecutionMode.CONCURRENT)
class WorkerConformanceTest extends CliFixture {
  private static final Duration VISIBILITY = Duration.ofSeconds(6);
  private static final Duration HOUR = Duration.ofHours(1);
  private static final AtomicInteger QUEUE_COUNT = new AtomicInteger();

  @AutoClose private final WaylineClient client = new WaylineClient(cluster.getEndpoint(0));
  private JobQueue queue;

  @BeforeEach
  void createQueue() throws InterruptedException {
    queue = new JobQueue(client, "queue" + QUEUE_COUNT.incrementAndGet(), directory);
    queue.setMaxAttempts(2);
  }

  @ParameterizedTest
  @EnumSource
  void failingAndHungTasksUseTheirAttemptsAndAreLoggedWhileOthersComplete(WorkerProgram program)
      throws Exception {
    queue.enqueueJob("failing");
    queue.enqueueJob("hung");
    Shell.Script worker = program.startWorker(shell, queue.name(), HOUR, 1, Duration.ofSeconds(3));

    waitUntil("two dead letters", () -> queue.getStatus().getDeadCount() == 2);
    queue.enqueueJob("short");
    waitUntil("three steps", () -> queue.readStartedSteps("short").size() >= 3);

    assertThat(queue.finishJobs()).isEqualTo(2);
    assertThat(queue.readStartedSteps("failing")).containsExactly(0, 0);
    assertThat(queue.readStartedSteps("hung")).containsExactly(0, 0);
    assertThat(queue.readStartedSteps("short"))
        .isEqualTo(IntStream.rangeClosed(0, queue.readLastCompletedStep("short")).boxed().toList());
    assertThat(worker.readErrors()).contains(queue.getKey("failing"), queue.getKey("hung"));
    // The worker's poll must end before the redrive, or it would take a message.
    worker.process().destroyForcibly().waitFor();
    waitUntil("the end of the poll", () -> queue.getStatus().getConsumerCount() == 0);
    assertThat(readErrorsOfDeadLetters(2))
        .anyMatch(error -> error.matches("(?s).*task.timeout.*"))
        .anyMatch(error -> error.matches("(?s)(exit status 1|SystemExit: 1|.*the job fails).*"));
  }

  @ParameterizedTest
  @EnumSource
  void revokedJobIsEndedAndRunsAgain(WorkerProgram program) throws Exception {
    startLongJob(program);
    String key = queue.getKey("long");

    client.revokeLease(key, client.getLease(key).getOrThrow().getToken()).getOrThrow();

    assertSecondAttemptCompletes();
  }

  @ParameterizedTest
  @EnumSource
  void jobOfAFrozenWorkerDoesNotResumeAfterAnotherHolder(WorkerProgram program) throws Exception {
    Shell.Script worker = startLongJob(program);

    shell.sendSignal(worker, "STOP");
    client.acquireLease(queue.getKey("long"), HOUR, Duration.ofMinutes(2)).getOrThrow().close();
    shell.sendSignal(worker, "CONT");

    assertSecondAttemptCompletes();
  }

  @ParameterizedTest
  @EnumSource
  void gracefulRestartsDuringAHealthyTaskUseNoAttempt(WorkerProgram program) throws Exception {
    shell.setVariable("GRACE_SECONDS", 1);
    Shell.Script worker = startLongJob(program);

    for (int startCount : List.of(2, 3)) {
      shell.sendSignal(worker, "TERM");
      worker.awaitResult();
      worker = program.startWorker(shell, queue.name(), VISIBILITY, 1, HOUR);
      waitUntil("start " + startCount, () -> queue.readStartedSteps("long").size() == startCount);
    }

    assertThat(queue.finishJobs()).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void taskThatEndsInTheGracePeriodIsCommitted(WorkerProgram program) throws Exception {
    shell.setVariable("GRACE_SECONDS", HOUR.toSeconds());
    Shell.Script worker = startLongJob(program);

    shell.sendSignal(worker, "TERM");
    assertThat(worker.process().waitFor(Duration.ofSeconds(1)))
        .as("the worker has exited")
        .isFalse();

    assertThat(queue.finishJobs()).isZero();
    worker.awaitResult();
    assertThat(queue.readStartedSteps("long")).containsExactly(0);
    assertThat(queue.readLastCompletedStep("long")).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void interruptionUsesNoAttempt(WorkerProgram program) throws Exception {
    shell.setVariable("GRACE_SECONDS", 1);
    queue.setMaxAttempts(1);
    Shell.Script worker = startLongJob(program);

    shell.sendSignal(worker, "INT");
    worker.awaitResult();
    program.startWorker(shell, queue.name(), VISIBILITY, 1, HOUR);

    assertSecondAttemptCompletes();
  }

  private List<String> readErrorsOfDeadLetters(int count) throws InterruptedException {
    WorkQueue source = client.getQueue(queue.name());
    source.redrive().getOrThrow();
    List<String> errors = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      errors.add(
          source
              .dequeue(1, HOUR, Duration.ofMinutes(2))
              .getOrThrow()
              .getFirst()
              .getDelivery()
              .getLastError());
    }
    return errors;
  }

  private Shell.Script startLongJob(WorkerProgram program) throws Exception {
    queue.enqueueJob("long");
    Shell.Script worker = program.startWorker(shell, queue.name(), VISIBILITY, 1, HOUR);
    waitUntil("the first attempt", () -> !queue.readStartedSteps("long").isEmpty());
    return worker;
  }

  /** The worker has one slot, so the second attempt proves that the first has ended. */
  private void assertSecondAttemptCompletes() throws Exception {
    waitUntil("the second attempt", () -> queue.readStartedSteps("long").size() == 2);
    assertThat(queue.finishJobs()).isZero();
    assertThat(queue.readStartedSteps("long")).containsExactly(0, 0);
    assertThat(queue.readLastCompletedStep("long")).isZero();
  }
}
