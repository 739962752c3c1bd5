package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import dev.wayline.api.Limits;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An event loop whose tasks interleave at random with those of all other loops. */
final class VirtualLoop implements Loop {

  /** The shortest pause that the server's PauseDetector reports, on the slowest clock. */
  private static final long STALL_MICROS = 1010L * Limits.ATTEMPT_TIMEOUT_MILLIS;

  private final VirtualScheduler scheduler;
  private final ServerProcess process;
  private final int index;
  private final RandomGenerator random;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Set<ClientConnection> clientConnections = new LinkedHashSet<>();
  private long pauseStartMicros;
  private long pausedUntilMicros;
  private double busyUntilMicros;
  private double totalCpuMicros;
  private boolean defersTimers;
  private long inputDelayMillis;

  VirtualLoop(VirtualScheduler scheduler, ServerProcess process, int index) {
    this.scheduler = scheduler;
    this.process = process;
    this.index = index;
    this.random = new SplittableRandom(scheduler.getRandom().nextLong());
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (tasks.size() == 1) {
      scheduleNextTask();
    }
  }

  void pauseUntil(long endMicros) {
    if (!isStalled() && getRemainingPauseMicros() == 0) {
      pauseStartMicros = scheduler.getMicros();
    }
    pausedUntilMicros = Math.max(pausedUntilMicros, endMicros);
    defersTimers = scheduler.getRandom().nextBoolean();
  }

  /** Returns the open client connections, which the loop closes after a stall. */
  Set<ClientConnection> getClientConnections() {
    return clientConnections;
  }

  private boolean isStalled() {
    return pausedUntilMicros - pauseStartMicros > STALL_MICROS;
  }

  /** Runs {@code output} of the running task, which may have been paused in the middle. */
  void sendOutput(Runnable output) {
    scheduler.runAfterMicros(process.getLocalMicros() - scheduler.getMicros(), output);
  }

  private long getRemainingPauseMicros() {
    return Math.max(0, pausedUntilMicros - scheduler.getMicros());
  }

  /** Delays the next task by {@code micros} of the scheduler's {@link CpuModel}. */
  void chargeCpuTime(double micros) {
    double scaledMicros =
        micros * requireNonNull(scheduler.getCpuModel()).getSlowdown(process.getAddress());
    busyUntilMicros = Math.max(busyUntilMicros, (double) scheduler.getMicros()) + scaledMicros;
    totalCpuMicros += scaledMicros;
  }

  double getTotalCpuMicros() {
    return totalCpuMicros;
  }

  private void scheduleNextTask() {
    long delayMicros =
        Math.max(scheduler.drawTaskDelayMicros(), (long) busyUntilMicros - scheduler.getMicros());
    scheduler.schedule(getRemainingPauseMicros() + delayMicros, this::runNextTask);
  }

  private void runNextTask() {
    if (!process.isAlive()) {
      return;
    }
    if (getRemainingPauseMicros() == 0) {
      if (isStalled()) {
        pauseStartMicros = pausedUntilMicros;
        process.runTask(
            this, () -> List.copyOf(clientConnections).forEach(ClientConnection::close));
        scheduleNextTask();
        return;
      }
      // The task stays queued while it runs, so that execute does not schedule a second event.
      process.runTask(this, tasks.element());
      tasks.remove();
    }
    if (!tasks.isEmpty()) {
      scheduleNextTask();
    }
  }

  @Override
  public Cancellable schedule(long delayMillis, Runnable task) {
    verifyCurrentLoop();
    Timer timer = new Timer(task);
    long dueMicros = process.getLocalMicros() + process.toRealMicros(Math.max(0, delayMillis));
    scheduler.schedule(dueMicros - scheduler.getMicros(), timer::enqueueTask);
    return timer;
  }

  @Override
  public long getMonotonicMillis() {
    return process.getMonotonicMillis();
  }

  @Override
  public long getWallMillis() {
    return process.getWallMillis();
  }

  @Override
  public long getCpuMillisPerCore() {
    List<VirtualLoop> loops = process.getLoops();
    return scheduler.getCpuModel() == null
        ? 0
        : (long) (loops.stream().mapToDouble(loop -> loop.totalCpuMicros).sum() / 1000)
            / (loops.size() - 1);
  }

  void setInputDelayMillis(long inputDelayMillis) {
    this.inputDelayMillis = inputDelayMillis;
  }

  @Override
  public long getInputDelayMillis() {
    return inputDelayMillis;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  /** Fails on a use from another loop, which would be a data race in a real server. */
  void verifyCurrentLoop() {
    verify(process.isRunning(this), "A resource of loop %s was used outside that loop", this);
  }

  ServerProcess getProcess() {
    return process;
  }

  int getIndex() {
    return index;
  }

  @Override
  public String toString() {
    return process.getAddress() + "/" + index;
  }

  private final class Timer implements Cancellable {
    /** Null once cancelled, because the timer stays in the scheduler until it is due. */
    private @Nullable Runnable task;

    Timer(Runnable task) {
      this.task = task;
    }

    void enqueueTask() {
      if (task == null) {
        return;
      }
      // After a pause, a real loop reads its sockets before or after it runs the overdue timers.
      if (defersTimers && getRemainingPauseMicros() > 0) {
        scheduler.schedule(getRemainingPauseMicros(), this::enqueueTask);
      } else {
        execute(this::runTask);
      }
    }

    private void runTask() {
      if (task != null) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      verifyCurrentLoop();
      task = null;
    }
  }
}
