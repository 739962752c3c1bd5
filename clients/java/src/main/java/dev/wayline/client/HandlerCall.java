package dev.wayline.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.wayline.api.v1.Request;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** One call of a {@link Handler}, which the loss of the lease or the task timeout interrupts. */
final class HandlerCall {
  private static final long MIN_TIMER_NANOS = MILLISECONDS.toNanos(10);

  private final Handler handler;
  private final ReceivedMessage message;
  private final ExchangeClient exchange;
  private final long startNanos;
  private @Nullable Future<?> timer;
  private @Nullable TimeoutException timeout;
  private boolean hasReturned;

  HandlerCall(Handler handler, ReceivedMessage message) {
    this.handler = handler;
    this.message = message;
    exchange = message.client.getExchangeClient();
    startNanos = readRunningNanos();
  }

  /**
   * Runs the handler on this thread.
   *
   * @param onTimeout runs on the event loop when {@code taskTimeout} ends
   * @throws CancellationException if the lease was lost
   */
  Completion runHandler(@Nullable Duration taskTimeout, Runnable onTimeout)
      throws ExecutionException, InterruptedException, TimeoutException {
    // FutureTask confines the interrupt to this handler call.
    FutureTask<Completion> task = new FutureTask<>(this::callHandler);
    message.addFinalLossListener(() -> task.cancel(/* mayInterruptIfRunning= */ true));
    if (taskTimeout != null) {
      checkTimeout(taskTimeout, onTimeout);
    }
    task.run();
    Thread.interrupted();
    stopTimer();
    // An exception can be the handler's reaction to a loss whose interrupt has not arrived yet.
    if (message.renewer.loss.isDone()) {
      throw new CancellationException();
    }
    return task.get();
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

  private synchronized void checkTimeout(Duration taskTimeout, Runnable onTimeout) {
    if (hasReturned) {
      return;
    }
    long remainingNanos = taskTimeout.toNanos() - (readRunningNanos() - startNanos);
    if (remainingNanos > 0) {
      startTimer(
          () -> checkTimeout(taskTimeout, onTimeout), Math.max(remainingNanos, MIN_TIMER_NANOS));
      return;
    }
    timeout =
        new TimeoutException(
            "the handler exceeded its task timeout of " + taskTimeout.toMillis() + " ms");
    Request nack =
        message.createNackRequest(Duration.ZERO, timeout.toString(), /* refundsAttempt= */ false);
    // A handler that ignores the interrupt may rely on the lease until its validity ends.
    long validNanos = message.peekRemainingTime().orElse(Duration.ZERO).toNanos();
    message.renewer.reportLoss();
    startTimer(() -> exchange.send(nack, reply -> {}), validNanos);
    onTimeout.run();
  }

  private void startTimer(Runnable action, long delayNanos) {
    timer = exchange.getEventLoop().schedule(action, delayNanos, NANOSECONDS);
  }

  private synchronized void stopTimer() throws TimeoutException {
    hasReturned = true;
    if (timer != null) {
      timer.cancel(false);
    }
    if (timeout != null) {
      throw timeout;
    }
  }
}
