package dev.wayline.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * One call of a {@link Handler}, on the thread that creates this. The loss of the lease interrupts
 * it. So do the task timeout and a drain, but the message then stays held until the handler and its
 * subprocesses have ended. See journal/decisions/ending-a-handlers-work.md.
 */
final class HandlerCall {
  private static final long MIN_TIMER_NANOS = MILLISECONDS.toNanos(10);
  private static final long SCAN_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
  private static final long MAX_TERMINATION_NANOS = SECONDS.toNanos(5);
  private static final int EXIT_STATUS = 124;

  private final Handler handler;
  private final ReceivedMessage message;
  private final long killDelayNanos;
  private final ExchangeClient exchange;
  private final long startNanos;
  private final Thread thread = Thread.currentThread();
  private final Subprocesses subprocesses = new Subprocesses();
  private @Nullable Future<?> timer;
  private @Nullable TimeoutException timeout;
  private @Nullable CompletableFuture<?> termination;
  private volatile boolean hasReturned;

  HandlerCall(Handler handler, ReceivedMessage message, Duration killDelay) {
    this.handler = handler;
    this.message = message;
    killDelayNanos = NANOSECONDS.convert(killDelay);
    exchange = message.client.getExchangeClient();
    startNanos = readRunningNanos();
  }

  /**
   * Runs the handler.
   *
   * @throws CancellationException if the lease was lost, or after {@link #stopHandler}
   */
  Completion runHandler(@Nullable Duration taskTimeout)
      throws ExecutionException, InterruptedException, TimeoutException {
    // FutureTask confines the interrupt to this handler call.
    FutureTask<Completion> task = new FutureTask<>(this::callHandler);
    message.addFinalLossListener(() -> task.cancel(/* mayInterruptIfRunning= */ true));
    if (taskTimeout != null) {
      checkTimeout(taskTimeout);
    }
    task.run();
    Thread.interrupted();
    recordReturn();
    if (termination != null) {
      termination.join();
    }
    if (timeout != null) {
      throw timeout;
    }
    // An exception can be the handler's reaction to a loss whose interrupt has not arrived yet.
    if (termination != null || message.renewer.loss.isDone()) {
      throw new CancellationException();
    }
    return task.get();
  }

  /** Starts to end the handler's work, unless it has returned. */
  synchronized void stopHandler() {
    if (!hasReturned && termination == null) {
      termination =
          CompletableFuture.runAsync(
              this::endWork,
              action -> {
                Thread terminator = new Thread(action, "wayline-handler-terminator");
                terminator.setDaemon(true);
                terminator.start();
              });
    }
  }

  private Completion callHandler() throws Exception {
    Completion completion = handler.handleMessage(message);
    if (Thread.interrupted()) {
      throw new InterruptedException("the handler returned with its interrupt status set");
    }
    return completion;
  }

  /** Stands still while the lease is suspended, so that an outage does not fail a healthy task. */
  private long readRunningNanos() {
    return exchange.clock.readNanos() - message.renewer.getSuspendedNanos();
  }

  private synchronized void checkTimeout(Duration taskTimeout) {
    if (hasReturned || termination != null) {
      return;
    }
    long remainingNanos = taskTimeout.toNanos() - (readRunningNanos() - startNanos);
    if (remainingNanos > 0) {
      long delayNanos = Math.max(remainingNanos, MIN_TIMER_NANOS);
      timer =
          exchange
              .getEventLoop()
              .schedule(() -> checkTimeout(taskTimeout), delayNanos, NANOSECONDS);
      return;
    }
    timeout =
        new TimeoutException(
            "the handler exceeded its task timeout of " + taskTimeout.toMillis() + " ms");
    timeout.setStackTrace(thread.getStackTrace());
    stopHandler();
  }

  private synchronized void recordReturn() {
    hasReturned = true;
    if (timer != null) {
      timer.cancel(false);
    }
  }

  private void endWork() {
    // Before the interrupt, because the handler's cleanup could leave orphans.
    Set<ProcessHandle> running = subprocesses.listRunning();
    Renewer successor = message.renewer.handOver();
    // A handler that has ended its message holds no key, and is no reason to end the process.
    boolean mayHalt = successor != null || message.renewer.loss.isDone();
    try {
      running.forEach(ProcessHandle::destroy);
      long stopNanos = System.nanoTime();
      // The handler can start a subprocess until it returns, so that is read first.
      while (!hasReturned || !subprocesses.listRunning().isEmpty()) {
        LockSupport.parkNanos(SCAN_INTERVAL_NANOS);
        long elapsedNanos = System.nanoTime() - stopNanos;
        running = subprocesses.listRunning();
        if (elapsedNanos >= Math.min(MAX_TERMINATION_NANOS, killDelayNanos / 2)) {
          running.forEach(ProcessHandle::destroyForcibly);
        }
        // The process's end would free the key beside a subprocess that cannot be killed.
        if (mayHalt && elapsedNanos >= killDelayNanos && !hasReturned && running.isEmpty()) {
          mayHalt = false;
          haltProcess();
        }
      }
    } finally {
      if (successor != null) {
        successor.stop();
      }
    }
  }

  /** Nothing else ends a thread. A shutdown hook could wait for this very handler. */
  private void haltProcess() {
    Throwable location = new Throwable("the handler's stack");
    location.setStackTrace(thread.getStackTrace());
    System.getLogger(Worker.class.getName())
        .log(
            Level.ERROR,
            "halting, because the handler of message %s in queue \"%s\" ignored its interrupt for the kill delay of %d ms"
                .formatted(
                    message.getDelivery().getMessageId(),
                    message.queue,
                    NANOSECONDS.toMillis(killDelayNanos)),
            location);
    Runnable halt =
        () -> {
          ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
          Runtime.getRuntime().halt(EXIT_STATUS);
        };
    if (exchange.isClosed()) {
      halt.run();
    }
    // While this blocks the loop, no other handler completes because its subprocess has ended.
    exchange.getEventLoop().execute(halt);
  }
}
