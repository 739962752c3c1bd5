package dev.wayline.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.gson.JsonObject;
import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.client.Completion;
import dev.wayline.client.FailureBackoff;
import dev.wayline.client.ReceivedMessage;
import dev.wayline.client.WaylineException;
import dev.wayline.client.WorkQueue;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code wayline work} command. */
@Command(
    name = "work",
    showEndOfOptionsDelimiterInUsageHelp = true,
    description = {
      "Runs a command once for each message or task of a queue.",
      "The body is on standard input. A task also gives WAYLINE_KEY, WAYLINE_FENCING_TOKEN and"
          + " WAYLINE_STATE_FILE. Exit status 0 completes it, with WAYLINE_NEW_STATE_FILE and"
          + " WAYLINE_FOLLOW_UPS_FILE if the command wrote them. Any other status returns it to the"
          + " queue. The command is stopped while the lease is suspended, and killed if it is lost."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class WorkCommand extends ClientCommand implements Callable<Integer> {
  /** What a delivery's end says about its message and this worker. */
  private enum Ending {
    COMPLETED,
    /** The command was stopped because of its group, which is no failure of this worker. */
    CANCELLED,
    FAILED,
    /** The worker is at fault, so the attempt is refunded. */
    NOT_STARTED,
    /** The infrastructure or an operator ended the command, so the attempt is refunded. */
    INTERRUPTED
  }

  private record JobResult(Ending ending, int status, String error) {}

  private interface Poll {
    Optional<ReceivedMessage> receiveMessage() throws InterruptedException;
  }

  private static final int MAX_RETRY_DELAY_DOUBLINGS = 6;

  /** How long after its command this process may handle a signal that was sent to both. */
  private static final int MAX_SIGNAL_DELAY_MILLIS = 1_000;

  /** The same for a status that no signal explains. It is short, because every failure waits. */
  private static final int MAX_HANDLED_SIGNAL_DELAY_MILLIS = 100;

  @Mixin Job.Options options;

  @Option(
      names = "--concurrency",
      paramLabel = "N",
      description = "The number of commands that run at once. Default: 1.")
  int concurrency = 1;

  @Option(
      names = "--max-messages",
      paramLabel = "N",
      description = "Exit after this many deliveries. Default: no limit.")
  long maxMessages = Long.MAX_VALUE;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      description = "Exit when no command has run for this long. Default: no limit.")
  Duration wait = DurationConverter.UNLIMITED;

  @Option(
      names = "--retry-delay",
      paramLabel = "DURATION",
      description = "The delay after a first failure. It doubles up to 6 times. Default: 1s.")
  Duration retryDelay = Duration.ofSeconds(1);

  @Option(
      names = "--task-timeout",
      paramLabel = "DURATION",
      description =
          "Terminate a command that runs longer, and fail its attempt. Default: no limit.")
  Duration taskTimeout = DurationConverter.UNLIMITED;

  @Parameters(index = "0", paramLabel = "QUEUE")
  String queueName;

  @Parameters(index = "1..*", arity = "1..*", paramLabel = "COMMAND")
  List<String> command;

  private final AtomicLong dequeueCount = new AtomicLong();
  private final FailureBackoff failureBackoff = new FailureBackoff();
  private final Set<Thread> pollingThreads = new HashSet<>();
  private final CountDownLatch sigterm = new CountDownLatch(1);
  private volatile boolean isDraining;
  private volatile int lastFailureStatus;

  @Override
  public Integer call() throws Exception {
    checkArgument(concurrency > 0, "--concurrency is %s; it must be positive", concurrency);
    checkArgument(maxMessages > 0, "--max-messages is %s; it must be positive", maxMessages);
    checkArgument(taskTimeout.isPositive(), "--task-timeout is 0; it must be positive");
    GuardedCommand.prepareProcess();
    connection.resumeTimeout = options.resumeTimeout;
    Signals.delayTermination(
        options.gracePeriod,
        () -> {
          sigterm.countDown();
          startDrain();
        });
    return runInterruptibly(this::runConsumers);
  }

  private int runConsumers() throws Exception {
    IdleTimeout idleTimeout = new IdleTimeout(wait, concurrency);
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      CompletionService<Boolean> consumers = new ExecutorCompletionService<>(executor);
      try {
        for (int index = 0; index < concurrency; index++) {
          var _ =
              consumers.submit(
                  () -> {
                    new ConsumerLoop(getClient().getQueue(queueName), idleTimeout)
                        .consumeMessages();
                    return true;
                  });
        }
        for (int index = 0; index < concurrency; index++) {
          consumers.take().get();
        }
      } catch (ExecutionException e) {
        throw e.getCause() instanceof Exception cause ? cause : e;
      } finally {
        executor.shutdownNow();
      }
    }
    return sigterm.getCount() == 0 ? 0 : lastFailureStatus;
  }

  private synchronized void startDrain() {
    isDraining = true;
    pollingThreads.forEach(Thread::interrupt);
  }

  /** Returns empty after {@code --wait}. */
  private Optional<ReceivedMessage> pollMessage(WorkQueue queue, IdleTimeout idleTimeout)
      throws InterruptedException {
    while (true) {
      long startNanos = System.nanoTime();
      List<ReceivedMessage> messages = dequeueMessage(queue, idleTimeout);
      if (!messages.isEmpty() || !idleTimeout.shouldPollAgain(startNanos)) {
        return messages.stream().findFirst();
      }
    }
  }

  /** Returns empty as soon as the drain starts. */
  private Optional<ReceivedMessage> runUntilDrain(Poll poll) {
    synchronized (this) {
      pollingThreads.add(Thread.currentThread());
    }
    try {
      return isDraining ? Optional.empty() : poll.receiveMessage();
    } catch (InterruptedException _) {
      return Optional.empty();
    } finally {
      synchronized (this) {
        pollingThreads.remove(Thread.currentThread());
        if (isDraining) {
          Thread.interrupted();
        }
      }
    }
  }

  /**
   * A worker without {@code --wait} is a service, so it retries after an outage, and after a
   * damaged object that holds only some of the messages. So does any worker while a command runs,
   * because its exit would kill that command.
   */
  private List<ReceivedMessage> dequeueMessage(WorkQueue queue, IdleTimeout idleTimeout)
      throws InterruptedException {
    while (true) {
      try {
        return queue.dequeue(1, options.ttl, idleTimeout.computePollWait()).getOrThrow();
      } catch (WaylineException e) {
        FailureCode code = e.getFailure().getCode();
        boolean maySucceedLater = Failures.isRetryable(code) || code == FailureCode.DATA_CORRUPTED;
        boolean mayExit = !wait.equals(DurationConverter.UNLIMITED) && !idleTimeout.isBusy();
        if (!maySucceedLater || mayExit) {
          throw e;
        }
        ExitStatus.reportException(e, getErrors());
        Thread.sleep(ThreadLocalRandom.current().nextLong(500, 1_500));
      }
    }
  }

  private Duration computeRetryDelay(int attempt) {
    long millis = retryDelay.toMillis() << Math.clamp(attempt - 1L, 0, MAX_RETRY_DELAY_DOUBLINGS);
    return Duration.ofMillis(Math.min(millis, Limits.MAX_DELAY_MILLIS));
  }

  private void reportDelivery(Delivery delivery, JobResult result) throws IOException {
    if (json) {
      JsonObject report = new JsonObject();
      report.addProperty("message_id", delivery.getMessageId());
      report.addProperty("key", delivery.getKey());
      report.addProperty("attempt", delivery.getAttempt());
      report.addProperty("exit_status", result.status);
      report.addProperty("error", result.error);
      printText(report + "\n");
    } else if (result.status != 0) {
      String text =
          "wayline: attempt %d of message %s with key \"%s\" failed: %s"
              .formatted(
                  delivery.getAttempt(), delivery.getMessageId(), delivery.getKey(), result.error);
      getErrors().println(Output.escapeControls(text));
    }
  }

  /** Runs the command for one message at a time. */
  private final class ConsumerLoop {
    private final WorkQueue queue;
    private final IdleTimeout idleTimeout;
    private Optional<ReceivedMessage> next = Optional.empty();
    private Duration pause = Duration.ZERO;
    private boolean isBusy;

    /** Whether the next delivery has been counted toward {@code --max-messages}. */
    private boolean hasReservation;

    ConsumerLoop(WorkQueue queue, IdleTimeout idleTimeout) {
      this.queue = queue;
      this.idleTimeout = idleTimeout;
    }

    void consumeMessages() throws IOException, InterruptedException {
      try {
        runJobs();
      } finally {
        setBusy(false);
        idleTimeout.removeConsumer();
        if (next.isPresent()) {
          refundUnused(next.get());
        }
      }
    }

    private void runJobs() throws IOException, InterruptedException {
      while (reserveDelivery()) {
        Optional<ReceivedMessage> received = next.or(() -> runUntilDrain(this::pauseAndPoll));
        if (received.isEmpty()) {
          return;
        }
        setBusy(true);
        next = Optional.empty();
        hasReservation = false;
        try (ReceivedMessage message = received.get()) {
          JobResult result = runJob(message);
          settleMessage(message, result);
          reportDelivery(message.getDelivery(), result);
          // The refunded message would keep arriving, so --wait would never end.
          if (result.ending == Ending.NOT_STARTED && !wait.equals(DurationConverter.UNLIMITED)) {
            startDrain();
          }
        }
      }
    }

    /** If an interrupt ends the request, closing the message repeats it. */
    private void refundUnused(ReceivedMessage message) throws InterruptedException {
      try (message) {
        message.refundAttempt(Duration.ZERO, "the worker was stopped");
      }
    }

    private Optional<ReceivedMessage> pauseAndPoll() throws InterruptedException {
      Thread.sleep(pause);
      setBusy(false);
      return pollMessage(queue, idleTimeout);
    }

    private void setBusy(boolean isBusy) {
      if (isBusy && !this.isBusy) {
        idleTimeout.recordBusy();
      } else if (!isBusy && this.isBusy) {
        idleTimeout.recordIdle();
      }
      this.isBusy = isBusy;
    }

    /** If a nack fails, the message returns when its delivery lease ends. */
    private void settleMessage(ReceivedMessage message, JobResult result)
        throws InterruptedException {
      Delivery delivery = message.getDelivery();
      switch (result.ending) {
        case COMPLETED -> failureBackoff.recordSuccess();
        case FAILED -> {
          failureBackoff.recordFailure(delivery.getMessageId());
          message.nack(
              computeRetryDelay(delivery.getAttempt() - delivery.getUncountedAttempts()),
              result.error);
        }
        case NOT_STARTED -> {
          failureBackoff.recordFailure(delivery.getReceipt());
          message.refundAttempt(Duration.ZERO, result.error);
        }
        case INTERRUPTED, CANCELLED -> message.refundAttempt(Duration.ZERO, result.error);
      }
      pause = failureBackoff.drawPause();
      if (result.status != 0 && result.ending != Ending.CANCELLED) {
        lastFailureStatus = result.status;
      }
    }

    private boolean reserveDelivery() {
      hasReservation =
          !isDraining && (hasReservation || dequeueCount.getAndIncrement() < maxMessages);
      return hasReservation;
    }

    private JobResult runJob(ReceivedMessage message) throws InterruptedException {
      try (Job job = new Job(message, options, command, connection.toEnvironment())) {
        try {
          return runCommand(message, job);
        } catch (GuardedCommand.WatchdogEndedException e) {
          return reportFailure(job.hasStarted() ? Ending.INTERRUPTED : Ending.NOT_STARTED, e);
        } catch (IOException e) {
          return reportFailure(job.hasStarted() ? Ending.FAILED : Ending.NOT_STARTED, e);
        }
      } catch (IOException e) {
        return reportFailure(Ending.NOT_STARTED, e);
      } catch (WaylineException e) {
        FailureCode code = e.getFailure().getCode();
        if (code == FailureCode.UNAUTHENTICATED) {
          return reportFailure(Ending.NOT_STARTED, e);
        }
        boolean isInterruption = code == FailureCode.FENCED || Failures.isRetryable(code);
        return reportFailure(isInterruption ? Ending.INTERRUPTED : Ending.FAILED, e);
      } catch (CancellationException e) {
        return new JobResult(
            Ending.CANCELLED, Signals.SIGTERM_STATUS, Objects.toString(e.getMessage()));
      } catch (TimeoutException | RuntimeException e) {
        return reportFailure(Ending.FAILED, e);
      } catch (InterruptedException e) {
        message.refundAttempt(Duration.ZERO, "the worker was stopped");
        throw e;
      }
    }

    private JobResult runCommand(ReceivedMessage message, Job job)
        throws IOException, InterruptedException, TimeoutException {
      Delivery delivery = message.getDelivery();
      job.provideMessage(queueName, delivery);
      if (message.isTask()) {
        job.provideKey(delivery.getKey(), delivery.getToken(), message.getCheckpoint());
        job.provideProgress(delivery.getState().getIsProgress());
      }
      int status = job.runCommand(taskTimeout);
      if (status == 0) {
        completeMessage(message, job.readCompletion(message.isTask()));
        return new JobResult(Ending.COMPLETED, 0, "");
      }
      // SIGINT and SIGHUP interrupt the wait instead, which also refunds the attempt.
      // A command that handles the signal can exit with any status.
      int delayMillis =
          Signals.isStopStatus(status) ? MAX_SIGNAL_DELAY_MILLIS : MAX_HANDLED_SIGNAL_DELAY_MILLIS;
      if (sigterm.await(delayMillis, TimeUnit.MILLISECONDS)) {
        return new JobResult(
            Ending.INTERRUPTED, status, "the worker was stopped; exit status " + status);
      }
      return job.hasStarted()
          ? new JobResult(Ending.FAILED, status, Signals.describeStatus(status))
          : new JobResult(Ending.NOT_STARTED, status, command.getFirst() + " could not be started");
    }

    private JobResult reportFailure(Ending ending, Exception exception) {
      int status = ExitStatus.reportException(exception, getErrors());
      return new JobResult(
          ending, status, Objects.toString(exception.getMessage(), exception.toString()));
    }

    private void completeMessage(ReceivedMessage message, Completion completion)
        throws IOException, InterruptedException {
      if (reserveDelivery()) {
        next = queue.completeAndDequeue(message, completion, options.ttl).getOrThrow();
      } else {
        message.complete(completion).getOrThrow();
      }
    }
  }
}
