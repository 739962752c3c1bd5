package dev.wayline.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.gson.JsonObject;
import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.client.Completion;
import dev.wayline.client.ReceivedMessage;
import dev.wayline.client.WaylineException;
import dev.wayline.client.WorkQueue;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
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
          + " queue. The command is killed if the lease is lost."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class WorkCommand extends ClientCommand implements Callable<Integer> {
  private static final int MAX_RETRY_DELAY_DOUBLINGS = 6;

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
      description = "Exit when no message arrives for this long. Default: no limit.")
  Duration wait = DurationConverter.UNLIMITED;

  @Option(
      names = "--retry-delay",
      paramLabel = "DURATION",
      description = "The delay after a first failure. It doubles up to 6 times. Default: 1s.")
  Duration retryDelay = Duration.ofSeconds(1);

  @Parameters(index = "0", paramLabel = "QUEUE")
  String queueName;

  @Parameters(index = "1..*", arity = "1..*", paramLabel = "COMMAND")
  List<String> command;

  private final AtomicLong dequeueCount = new AtomicLong();
  private final Set<Thread> pollingThreads = new HashSet<>();
  private volatile boolean isDraining;
  private volatile int lastFailureStatus;

  @Override
  public Integer call() throws Exception {
    checkArgument(concurrency > 0, "--concurrency is %s; it must be positive", concurrency);
    checkArgument(maxMessages > 0, "--max-messages is %s; it must be positive", maxMessages);
    GuardedCommand.checkPlatform();
    Signals.delayTermination(options.gracePeriod, this::startDrain);
    return Signals.runInterruptibly(this::runConsumers);
  }

  private int runConsumers() throws Exception {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      CompletionService<Boolean> consumers = new ExecutorCompletionService<>(executor);
      try {
        for (int index = 0; index < concurrency; index++) {
          var _ =
              consumers.submit(
                  () -> {
                    new ConsumerLoop(getClient().getQueue(queueName)).consumeMessages();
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
    return isDraining ? Signals.SIGTERM_STATUS : lastFailureStatus;
  }

  private synchronized void startDrain() {
    isDraining = true;
    pollingThreads.forEach(Thread::interrupt);
  }

  /** Returns empty after {@code --wait}, and as soon as the drain starts. */
  private Optional<ReceivedMessage> pollMessage(WorkQueue queue) {
    synchronized (this) {
      pollingThreads.add(Thread.currentThread());
    }
    try {
      return isDraining ? Optional.empty() : dequeueMessage(queue).stream().findFirst();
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
   * damaged object that holds only some of the messages.
   */
  private List<ReceivedMessage> dequeueMessage(WorkQueue queue) throws InterruptedException {
    while (true) {
      try {
        return queue.dequeue(1, options.ttl, wait).getOrThrow();
      } catch (WaylineException e) {
        FailureCode code = e.getFailure().getCode();
        boolean maySucceedLater = Failures.isRetryable(code) || code == FailureCode.DATA_CORRUPTED;
        if (!maySucceedLater || !wait.equals(DurationConverter.UNLIMITED)) {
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

  private void reportDelivery(Delivery delivery, int status) throws IOException {
    if (json) {
      JsonObject report = new JsonObject();
      report.addProperty("message_id", delivery.getMessageId());
      report.addProperty("key", delivery.getKey());
      report.addProperty("attempt", delivery.getAttempt());
      report.addProperty("exit_status", status);
      printText(report + "\n");
    } else if (status != 0) {
      getErrors()
          .printf(
              "wayline: attempt %d of message %s failed with exit status %d%n",
              delivery.getAttempt(), delivery.getMessageId(), status);
    }
  }

  /** Runs the command for one message at a time. */
  private final class ConsumerLoop {
    private final WorkQueue queue;
    private Optional<ReceivedMessage> next = Optional.empty();

    /** Whether the next delivery has been counted toward {@code --max-messages}. */
    private boolean hasReservation;

    ConsumerLoop(WorkQueue queue) {
      this.queue = queue;
    }

    void consumeMessages() throws IOException, InterruptedException {
      while (reserveDelivery()) {
        Optional<ReceivedMessage> received = next.or(() -> pollMessage(queue));
        if (received.isEmpty()) {
          return;
        }
        next = Optional.empty();
        hasReservation = false;
        try (ReceivedMessage message = received.get()) {
          int status = runJob(message);
          if (status != 0) {
            lastFailureStatus = status;
            // If this fails too, the message returns when its delivery lease ends.
            message.nack(computeRetryDelay(message.getDelivery().getAttempt()));
          }
          reportDelivery(message.getDelivery(), status);
        }
      }
    }

    private boolean reserveDelivery() {
      hasReservation =
          hasReservation || (!isDraining && dequeueCount.getAndIncrement() < maxMessages);
      return hasReservation;
    }

    /** Returns 0 only if the message was completed. */
    private int runJob(ReceivedMessage message) throws InterruptedException {
      Delivery delivery = message.getDelivery();
      try (Job job = new Job(message, options, command, connection.toEnvironment())) {
        job.provideMessage(queueName, delivery);
        if (message.isTask()) {
          job.provideKey(
              getClient(), delivery.getKey(), delivery.getToken(), message.getCheckpoint());
        }
        int status = job.runCommand();
        if (status == 0) {
          completeMessage(message, job.readCompletion(message.isTask()));
        }
        return status;
      } catch (WaylineException | IllegalArgumentException | IOException e) {
        return ExitStatus.reportException(e, getErrors());
      }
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
