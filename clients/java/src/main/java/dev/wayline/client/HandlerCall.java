package dev.wayline.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One call of a {@link Handler}, on the thread that creates this. Unless it succeeds, the message
 * stays held until the handler, its threads and its subprocesses have ended. See
 * journal/decisions/finding-a-java-handlers-work.md.
 */
final class HandlerCall {
  private static final System.Logger LOGGER = System.getLogger(Worker.class.getName());
  private static final long LOG_INTERVAL_NANOS = SECONDS.toNanos(60);
  private static final long MIN_TIMER_NANOS = MILLISECONDS.toNanos(10);
  private static final long SCAN_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
  private static final long MAX_TERMINATION_NANOS = SECONDS.toNanos(5);

  /** The time for the threads of an executor to end, if the handler has shut it down. */
  private static final long POOL_SHUTDOWN_NANOS = SECONDS.toNanos(2);

  private static final int EXIT_STATUS = 124;

  private final Handler handler;
  private final ReceivedMessage message;
  private final long killDelayNanos;
  private final ExchangeClient exchange;
  private final long startNanos;
  private final Thread thread = Thread.currentThread();
  private final HandlerThreads threads;
  private final Subprocesses subprocesses;

  /** FutureTask confines the interrupt to this handler call. */
  private final FutureTask<Completion> task = new FutureTask<>(this::callHandler);

  private @Nullable Future<?> timer;
  private @Nullable TimeoutException timeout;
  private @Nullable CompletableFuture<?> termination;
  private volatile boolean hasReturned;
  private boolean hasSucceeded;

  /** When the kill delay began, by {@link System#nanoTime}. A loss alone does not begin it. */
  private volatile @Nullable Long stopNanos;

  HandlerCall(
      Handler handler,
      ReceivedMessage message,
      Duration killDelay,
      HandlerThreads.Group threadGroup,
      Subprocesses.ThreadState threadState) {
    threads = new HandlerThreads(threadGroup, handler);
    subprocesses = new Subprocesses(threadState);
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
    message.addFinalLossListener(this::startTermination);
    if (taskTimeout != null) {
      checkTimeout(taskTimeout);
    }
    task.run();
    Thread.interrupted();
    recordReturn();
    if (termination != null) {
      termination.join();
    } else if (!hasSucceeded) {
      stopNanos = System.nanoTime();
      endWork(message.renewer);
    } else if (message.peekRemainingTime().isEmpty() && message.renewer.loss.isDone()) {
      endWork(null);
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
    if (!hasReturned && stopNanos == null) {
      stopNanos = System.nanoTime();
      startTermination();
    }
  }

  private synchronized void startTermination() {
    if (!hasReturned && termination == null) {
      termination =
          CompletableFuture.runAsync(
              this::terminateHandler,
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
    hasSucceeded = completion != null;
    return completion;
  }

  /** Stands still while the lease is suspended, so that an outage does not fail a healthy task. */
  private long readRunningNanos() {
    return exchange.clock.readNanos() - message.renewer.getSuspendedNanos();
  }

  private synchronized void checkTimeout(Duration taskTimeout) {
    if (hasReturned || stopNanos != null) {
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

  private void terminateHandler() {
    Renewer successor = null;
    try {
      try {
        // Before the interrupt, because the handler's cleanup could leave orphans.
        subprocesses.recordPoolChildren(threads.listPoolThreads());
        subprocesses.listRunning(threads.listRunning());
      } finally {
        successor = message.renewer.handOver();
        task.cancel(/* mayInterruptIfRunning= */ true);
      }
      endWork(successor);
    } finally {
      if (successor != null) {
        successor.stop();
      }
    }
  }

  /** Returns once the work has ended. {@code renewer} holds the key meanwhile, if any does. */
  private void endWork(@Nullable Renewer renewer) {
    // A handler that has ended its message holds no key, and is no reason to end the process.
    boolean mayHalt = isHeld(renewer) || message.renewer.loss.isDone();
    long signalNanos = System.nanoTime();
    boolean hasSentSigterm = false;
    Set<Thread> interruptedThreads = new HashSet<>();
    long lastWorkNanos = signalNanos;
    while (true) {
      // The handler and its threads can start a subprocess until they end, so they are read first.
      boolean isHandlerRunning = !hasReturned;
      List<Thread> runningThreads = threads.listRunning();
      subprocesses.recordPoolChildren(threads.listPoolThreads());
      Set<ProcessHandle> processes = subprocesses.listRunning(runningThreads);
      if (isHandlerRunning || !runningThreads.isEmpty() || !processes.isEmpty()) {
        lastWorkNanos = System.nanoTime();
      } else if (subprocesses.hasPoolChildren()
          && System.nanoTime() - lastWorkNanos < POOL_SHUTDOWN_NANOS) {
        LockSupport.parkNanos(SCAN_INTERVAL_NANOS);
        continue;
      } else {
        break;
      }
      runningThreads.stream().filter(interruptedThreads::add).forEach(Thread::interrupt);
      long nowNanos = System.nanoTime();
      boolean mayHaveOtherHolder =
          renewer == null || renewer.peekRemainingTime().orElse(Duration.ZERO).isZero();
      if (mayHaveOtherHolder
          || nowNanos - signalNanos >= Math.min(MAX_TERMINATION_NANOS, killDelayNanos / 2)) {
        processes.forEach(ProcessHandle::destroyForcibly);
      } else if (!hasSentSigterm && !processes.isEmpty()) {
        hasSentSigterm = true;
        processes.forEach(ProcessHandle::destroy);
      }
      // The process's end would free the key beside a subprocess that cannot be killed.
      if (mayHalt && isKillDelayOver() && processes.isEmpty()) {
        mayHalt = false;
        awaitUnattributedOrphans(renewer);
        if (!hasReturned || !threads.listRunning().isEmpty()) {
          haltProcess(isHandlerRunning ? thread : runningThreads.get(0));
        }
      }
      LockSupport.parkNanos(SCAN_INTERVAL_NANOS);
    }
    awaitUnattributed(renewer, new ArrayList<>(), this::updateBusyThreads);
    awaitUnattributedOrphans(renewer);
  }

  /** A job can pass its work to another thread, which may not have woken at the first listing. */
  private void updateBusyThreads(List<Thread> busyThreads) {
    boolean wasAnyBusy = !busyThreads.isEmpty();
    busyThreads.clear();
    busyThreads.addAll(threads.listUnattributed());
    if (wasAnyBusy && busyThreads.isEmpty()) {
      LockSupport.parkNanos(SCAN_INTERVAL_NANOS);
      busyThreads.addAll(threads.listUnattributed());
    }
  }

  private void awaitUnattributedOrphans(@Nullable Renewer renewer) {
    Set<ProcessHandle> orphans = subprocesses.listUnattributedOrphans();
    Set<ProcessHandle> siblings = new HashSet<>(orphans);
    siblings.removeIf(process -> !Subprocesses.mayBeSibling(process));
    orphans.removeAll(siblings);
    long beginNanos = System.nanoTime();
    awaitUnattributed(renewer, orphans, Subprocesses::updateTree);
    awaitUnattributed(
        renewer,
        siblings,
        processes -> {
          Subprocesses.updateTree(processes);
          if (System.nanoTime() - beginNanos >= killDelayNanos) {
            processes.clear();
          }
        });
  }

  /** Keeps the key for {@code work} that may be another handler's, and so must not be ended. */
  private <T extends Collection<?>> void awaitUnattributed(
      @Nullable Renewer renewer, T work, Consumer<T> removeEnded) {
    long logNanos = System.nanoTime() + MAX_TERMINATION_NANOS;
    removeEnded.accept(work);
    while (!work.isEmpty() && isHeld(renewer)) {
      if (System.nanoTime() - logNanos >= 0) {
        logNanos += LOG_INTERVAL_NANOS;
        LOGGER.log(
            Level.WARNING,
            "message %s in queue \"%s\" stays held until these threads or processes end, because its handler may have started them: %s"
                .formatted(message.getDelivery().getMessageId(), message.queue, work));
      }
      LockSupport.parkNanos(SCAN_INTERVAL_NANOS);
      removeEnded.accept(work);
    }
  }

  private static boolean isHeld(@Nullable Renewer renewer) {
    return renewer != null && renewer.peekRemainingTime().isPresent();
  }

  private boolean isKillDelayOver() {
    Long beginNanos = stopNanos;
    return beginNanos != null && System.nanoTime() - beginNanos >= killDelayNanos;
  }

  /** Nothing else ends a thread. A shutdown hook could wait for this very handler. */
  private void haltProcess(Thread blockedThread) {
    Throwable location = new Throwable("the handler's stack");
    location.setStackTrace(blockedThread.getStackTrace());
    LOGGER.log(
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
