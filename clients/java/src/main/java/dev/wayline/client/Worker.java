package dev.wayline.client;

import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FailureCode;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link Handler} for each message of a queue. It keeps the message's lease alive,
 * interrupts the handler if the lease is lost, completes the message, and returns it with a backoff
 * on failure.
 */
public final class Worker implements AutoCloseable {
  private static final Logger LOGGER = System.getLogger(Worker.class.getName());
  private static final Duration REFUND_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_WAIT = Duration.ofMillis(Limits.MAX_WAIT_MILLIS);

  private final WorkQueue queue;
  private final Handler handler;
  private final Duration visibility;
  private final long initialBackoffMillis;
  private final long maxBackoffMillis;
  private final boolean allowsSuspension;
  private final @Nullable Duration taskTimeout;
  private final Duration killDelay;
  private final FailureBackoff failureBackoff = new FailureBackoff();
  private final List<WorkerThread> threads;
  private final AtomicReference<@Nullable Throwable> fatalFailure = new AtomicReference<>();
  private volatile boolean stopping;
  private volatile boolean isGracePeriodOver;

  private Worker(Builder builder) {
    queue = builder.queue;
    handler = builder.handler;
    visibility = builder.visibility;
    initialBackoffMillis = builder.initialBackoffMillis;
    maxBackoffMillis = builder.maxBackoffMillis;
    allowsSuspension = builder.allowsSuspension;
    taskTimeout = builder.taskTimeout;
    killDelay = builder.killDelay;
    threads = IntStream.range(0, builder.concurrency).mapToObj(WorkerThread::new).toList();
  }

  public static Builder newBuilder(WorkQueue queue, Handler handler) {
    return new Builder(queue, handler);
  }

  /** Stops taking messages, without waiting. Running handlers finish and are completed. */
  public void stop() {
    stopping = true;
    threads.forEach(WorkerThread::interruptPoll);
  }

  /**
   * Stops the worker, as a shutdown hook should. Handlers that finish within {@code gracePeriod}
   * are completed. The others are interrupted, and their attempts are refunded once they and their
   * subprocesses have ended. This method waits up to 10 seconds more for both, and then refunds a
   * completion that is still open.
   */
  public void drain(Duration gracePeriod) {
    stop();
    try {
      joinThreads(gracePeriod);
      isGracePeriodOver = true;
      threads.forEach(WorkerThread::interruptHandler);
      joinThreads(REFUND_TIMEOUT);
      List<ReceivedMessage> uncompleted =
          threads.stream().flatMap(thread -> Stream.ofNullable(thread.handledMessage)).toList();
      if (!uncompleted.isEmpty()) {
        // Only the first of a completion and a refund takes effect.
        uncompleted.forEach(ReceivedMessage::abandonGrant);
        queue.client.openReturns.awaitReturns();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Waits until the worker has stopped.
   *
   * @throws WaylineException if it stopped because a dequeue failed in a way that no retry can fix,
   *     such as a wrong bearer token or a closed client
   */
  public void awaitTermination() throws InterruptedException {
    joinThreads();
    Throwable failure = fatalFailure.get();
    if (failure instanceof WaylineException refusal) {
      throw refusal;
    }
    if (failure != null) {
      throw new IllegalStateException(
          "the worker of queue " + queue.getName() + " failed", failure);
    }
  }

  /** Stops the worker and waits for its running handlers. A handler calls {@link #stop} instead. */
  @Override
  public void close() {
    stop();
    try {
      joinThreads();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void joinThreads() throws InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
  }

  private void joinThreads(Duration timeout) throws InterruptedException {
    long startNanos = System.nanoTime();
    for (Thread thread : threads) {
      TimeUnit.NANOSECONDS.timedJoin(
          thread, TimeUnit.NANOSECONDS.convert(timeout) - (System.nanoTime() - startNanos));
    }
  }

  /** Returns the next message, if it came with the completion of {@code message}. */
  private Optional<ReceivedMessage> handleAndComplete(WorkerThread thread, ReceivedMessage message)
      throws ExecutionException, InterruptedException, IOException, TimeoutException {
    if (!allowsSuspension) {
      message.renewer.forbidSuspension();
    }
    HandlerCall call =
        new HandlerCall(
            handler,
            message,
            killDelay,
            thread.group,
            Objects.requireNonNull(thread.subprocessState));
    thread.currentCall = call;
    if (isGracePeriodOver) {
      call.stopHandler();
    }
    Completion completion = call.runHandler(taskTimeout);
    thread.handledMessage = message;
    message.renewer.awaitResumption();
    // The handler has ended the message itself, or may have returned early because of its loss,
    // which the servers learn of later.
    if (message.peekRemainingTime().isEmpty()) {
      message.reportDroppedResult(completion);
      return Optional.empty();
    }
    if (!stopping && message.isTask() && thread.threadQueue.shouldCompleteAndPoll()) {
      thread.openPoll = thread.threadQueue.completeAndPoll(message, completion, visibility);
      return Optional.empty();
    }
    if (!stopping) {
      long startNanos = System.nanoTime();
      Optional<ReceivedMessage> next =
          thread
              .threadQueue
              .completeAndDequeue(message, completion, visibility, thread.isQueueBusy)
              .getOrThrow();
      thread.recordReception(startNanos, next.isPresent());
      return next;
    }
    message.complete(completion).getOrThrow();
    return Optional.empty();
  }

  private void failAttempt(ReceivedMessage message, Throwable failure) {
    LOGGER.log(Level.WARNING, describeAttempt(message) + " failed", failure);
    failureBackoff.recordFailure(message.getDelivery().getMessageId());
    try {
      // Safe after an unknown completion too: only the first of the two takes effect.
      message.failAttempt(failure, computeBackoff(message.getDelivery()));
    } catch (InterruptedException e) {
      // A thread that the handler started has interrupted this one. Closing repeats the nack.
    }
  }

  private String describeAttempt(ReceivedMessage message) {
    Delivery delivery = message.getDelivery();
    return "attempt %d of message %s with key \"%s\" in queue \"%s\""
        .formatted(
            delivery.getAttempt(), delivery.getMessageId(), delivery.getKey(), queue.getName());
  }

  private Duration computeBackoff(Delivery delivery) {
    int failureCount = delivery.getAttempt() - 1 - delivery.getUncountedAttempts();
    long millis = Math.min(initialBackoffMillis << Math.min(failureCount, 30), maxBackoffMillis);
    return Duration.ofMillis(ThreadLocalRandom.current().nextLong(millis / 2, millis + 1));
  }

  private final class WorkerThread extends Thread {
    /** Each thread follows its own hints, which spreads the threads over the partitions. */
    private final WorkQueue threadQueue = queue.client.getQueue(queue.getName());

    private final Object pollLock = new Object();
    private final HandlerThreads.Group group;
    private Subprocesses.@Nullable ThreadState subprocessState;
    private boolean polling;
    private boolean hasLastAttemptFailed;

    /** Whether an ack should wait for the next message. A wait that finds none costs a write. */
    private boolean isQueueBusy;

    private @Nullable OpenPoll openPoll;

    private volatile @Nullable HandlerCall currentCall;

    /** The message whose handler has returned, until its completion ends. */
    private volatile @Nullable ReceivedMessage handledMessage;

    WorkerThread(int index) {
      this(new HandlerThreads.Group("wayline-worker-" + index));
    }

    private WorkerThread(HandlerThreads.Group group) {
      super(group, group.getName());
      this.group = group;
    }

    @Override
    public void run() {
      try {
        subprocessState = new Subprocesses.ThreadState();
        while (!stopping) {
          Optional<ReceivedMessage> next = pollMessages().stream().findFirst();
          while (next.isPresent()) {
            try (ReceivedMessage message = next.get()) {
              next = processMessage(message);
            }
          }
        }
      } catch (RuntimeException | Error e) {
        if (fatalFailure.compareAndSet(null, e)) {
          LOGGER.log(Level.ERROR, "the worker of queue \"" + queue.getName() + "\" stops: " + e);
        }
        Worker.this.stop();
      }
      if (openPoll != null) {
        openPoll.abandonMessages();
      }
      // The process may exit once the threads have ended.
      queue.client.openReturns.awaitReturns();
    }

    private Optional<ReceivedMessage> processMessage(ReceivedMessage message) {
      if (stopping) {
        refundAttempt(message);
        return Optional.empty();
      }
      try {
        Optional<ReceivedMessage> next = handleAndComplete(this, message);
        failureBackoff.recordSuccess();
        return next;
      } catch (CancellationException e) {
        if (isGracePeriodOver) {
          refundAttempt(message);
        } else {
          // Closing a lost message refunds its attempt.
          LOGGER.log(
              Level.WARNING,
              describeAttempt(message) + " was cancelled because its lease was lost");
        }
      } catch (Exception | Error e) {
        failAttempt(
            message, e instanceof ExecutionException ? Objects.requireNonNull(e.getCause()) : e);
        hasLastAttemptFailed = true;
      } finally {
        handledMessage = null;
      }
      return Optional.empty();
    }

    /** Waits for the reply, because the process is about to exit. */
    private void refundAttempt(ReceivedMessage message) {
      try {
        message.refundAttempt(Duration.ZERO, "the worker was stopped");
      } catch (InterruptedException e) {
        // Closing the message repeats the request.
      }
    }

    /** The completion of a handler that has returned goes on, and so do its renewals. */
    void interruptHandler() {
      HandlerCall call = currentCall;
      if (call != null) {
        call.stopHandler();
      }
    }

    void interruptPoll() {
      synchronized (pollLock) {
        if (polling) {
          interrupt();
        }
      }
    }

    private List<ReceivedMessage> pollMessages() {
      setPolling(true);
      try {
        return stopping ? List.of() : dequeueMessage();
      } catch (InterruptedException e) {
        return List.of();
      } finally {
        setPolling(false);
        Thread.interrupted();
      }
    }

    private List<ReceivedMessage> dequeueMessage() throws InterruptedException {
      OpenPoll poll = openPoll;
      if (poll != null) {
        openPoll = null;
        return poll.awaitMessages();
      }
      if (hasLastAttemptFailed) {
        hasLastAttemptFailed = false;
        Thread.sleep(failureBackoff.drawPause().toMillis());
      }
      try {
        long startNanos = System.nanoTime();
        List<ReceivedMessage> messages = threadQueue.dequeue(1, visibility, POLL_WAIT).getOrThrow();
        recordReception(startNanos, !messages.isEmpty());
        return messages;
      } catch (WaylineException e) {
        FailureCode code = e.getFailure().getCode();
        // A damaged object does not affect the queue's other messages.
        boolean maySucceedLater = Failures.isRetryable(code) || code == FailureCode.DATA_CORRUPTED;
        if (!maySucceedLater || queue.client.getExchangeClient().isClosed()) {
          throw e;
        }
        LOGGER.log(
            Level.WARNING, "dequeue from \"" + queue.getName() + "\" failed: " + e.getMessage());
        Thread.sleep(ThreadLocalRandom.current().nextLong(500, 1_500));
        return List.of();
      }
    }

    private void recordReception(long startNanos, boolean hasMessage) {
      boolean wasFast =
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)
              < Limits.MAX_ACK_WAIT_MILLIS;
      isQueueBusy = hasMessage && wasFast;
    }

    private void setPolling(boolean polling) {
      synchronized (pollLock) {
        this.polling = polling;
      }
    }
  }

  /** Configures and starts a {@link Worker}. */
  public static final class Builder {
    private final WorkQueue queue;
    private final Handler handler;
    private int concurrency = 1;
    private Duration visibility = Duration.ofMillis(Limits.DEFAULT_TTL_MILLIS);
    private long initialBackoffMillis = 1_000;
    private long maxBackoffMillis = 60_000;
    private boolean allowsSuspension;
    private @Nullable Duration taskTimeout;
    private Duration killDelay = Duration.ofSeconds(30);

    private Builder(WorkQueue queue, Handler handler) {
      this.queue = queue;
      this.handler = handler;
    }

    /** Sets the number of threads, each with one message at a time. Default: 1. */
    public Builder setConcurrency(int concurrency) {
      if (concurrency < 1) {
        throw new IllegalArgumentException(
            "concurrency is " + concurrency + "; it must be positive");
      }
      this.concurrency = concurrency;
      return this;
    }

    /** Sets how long a message stays hidden after this process fails. Default: 30 seconds. */
    public Builder setVisibility(Duration visibility) {
      this.visibility = Duration.ofMillis(Durations.toTtlMillis("visibility", visibility));
      return this;
    }

    /**
     * Sets the delay after a failed attempt: {@code initial}, doubled for each failure up to {@code
     * max}, then reduced at random by up to half. Default: 1 second and 1 minute.
     */
    public Builder setBackoff(Duration initial, Duration max) {
      initialBackoffMillis = Durations.toDelayMillis("initial", initial);
      maxBackoffMillis = Durations.toDelayMillis("max", max);
      return this;
    }

    /**
     * Suspends a lease that lapses during an outage, instead of interrupting its handler. The
     * handler must then call {@link Grant#checkValid} before each step that needs exclusivity.
     */
    public Builder allowSuspension() {
      allowsSuspension = true;
      return this;
    }

    /**
     * Sets how long a handler may run, not counting suspensions. It and its threads are then
     * interrupted, and its subprocesses are killed. Once all have ended, the attempt fails.
     * Default: no limit.
     */
    public Builder setTaskTimeout(Duration timeout) {
      if (Durations.toDelayMillis("task timeout", timeout) == 0) {
        throw new IllegalArgumentException("task timeout is 0 ms; it must be positive");
      }
      taskTimeout = timeout;
      return this;
    }

    /**
     * Sets how long a handler or its threads may go on after its task timeout, a drain or its
     * exception. The JVM then halts with status 124, so that the task's key can be freed. {@code
     * ChronoUnit.FOREVER.getDuration()} keeps the key instead. Default: 30 seconds.
     */
    public Builder setKillDelay(Duration delay) {
      if (delay.isNegative() || delay.isZero()) {
        throw new IllegalArgumentException("kill delay is " + delay + "; it must be positive");
      }
      killDelay = delay;
      return this;
    }

    public Worker start() {
      Worker worker = new Worker(this);
      worker.threads.forEach(Thread::start);
      return worker;
    }
  }
}
