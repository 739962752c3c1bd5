package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;

import com.google.protobuf.Message;
import dev.wayline.core.node.WaylineNode;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.port.Node;
import dev.wayline.core.port.NodeConfig;
import dev.wayline.core.port.Service;
import dev.wayline.core.proto.PeerRequest;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run of a server, from its start to its crash or exit. */
final class ServerProcess {
  static final String OLD_RELEASE_EXIT_COUNTER = "server of the old release exited";

  /** Two clocks at the opposite ends of this range differ in rate by the documented 1%. */
  private static final double MAX_CLOCK_RATE_ERROR = 0.005;

  private static final long DEADLINE_SLACK_MILLIS = 1_000;

  private final VirtualScheduler scheduler;
  private final Cluster cluster;
  private final String address;
  private final List<VirtualLoop> loops = new ArrayList<>();
  private final Set<Runnable> connectionResets = new LinkedHashSet<>();
  private final double clockRate;
  private final long clockOriginMillis;
  private final WaylineNode node;
  private Runnable clockReadListener = () -> {};
  private long taskResumeMicros;
  private boolean isHostDown;
  private long pausedUntilMicros;
  private long totalPauseMicros;
  private double countedCpuMicros;
  private boolean exitsAfterInjectedException;
  private boolean isAlive = true;
  private @Nullable VirtualLoop runningLoop;

  /** A call's maximum duration. With {@code excludesPauses}, only running time counts. */
  record Timeout(long totalMillis, boolean excludesPauses) {}

  ServerProcess(VirtualScheduler scheduler, NodeConfig config, Cluster cluster) {
    RandomSource random = scheduler.getRandom();
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.address = config.address();
    this.clockRate = 1 + MAX_CLOCK_RATE_ERROR * random.nextInt(-1, 2);
    this.clockOriginMillis = random.nextLong(1L << 32);
    List<Node.LoopResources> resources = new ArrayList<>();
    CpuModel cpuModel = scheduler.getCpuModel();
    int loopCount = cpuModel == null ? random.nextInt(2, 4) : cpuModel.getCoreCount() + 1;
    while (loops.size() < loopCount) {
      VirtualLoop loop = new VirtualLoop(scheduler, this, loops.size());
      loops.add(loop);
      resources.add(cluster.createResources(loop));
    }
    this.node = cluster.createNode(config, resources);
  }

  void start() {
    scheduler.traceEvent(address, "starts with", loops.size(), "loops, clock rate", clockRate);
    boolean isOldRelease = cluster.getMaxFeatureLevel(address) < FeatureLevel.LATEST;
    node.start(
        () -> scheduler.traceEvent(address, "is ready"),
        reason -> {
          if (isOldRelease && reason.contains("feature level")) {
            scheduler.incrementCounter(OLD_RELEASE_EXIT_COUNTER);
            kill();
          } else {
            verify(
                RollbackRun.isExpectedAlarm(scheduler, reason),
                "%s refused the bucket: %s",
                address,
                reason);
          }
        });
  }

  void kill() {
    if (isAlive) {
      scheduler.traceEvent(address, "terminates");
      isAlive = false;
      List.copyOf(connectionResets).forEach(Runnable::run);
    }
  }

  /** Terminates the process with its machine, so that nothing refuses new connections. */
  void killHost() {
    isHostDown = true;
    kill();
  }

  boolean refusesConnections() {
    return !isAlive && !isHostDown;
  }

  /** Pauses the process. The rest of a running task happens at the end of the pause. */
  void pauseForMillis(long durationMillis) {
    pauseLoops(loops, durationMillis);
    if (runningLoop != null) {
      taskResumeMicros = Math.max(taskResumeMicros, scheduler.getMicros() + 1000 * durationMillis);
    }
  }

  void pauseLoops(List<VirtualLoop> pausedLoops, long durationMillis) {
    scheduler.traceEvent(address, "pauses", pausedLoops, "for", durationMillis, "ms");
    long endMicros = scheduler.getMicros() + 1000 * durationMillis;
    pausedLoops.forEach(loop -> loop.pauseUntil(endMicros));
    totalPauseMicros += Math.max(0, endMicros - Math.max(scheduler.getMicros(), pausedUntilMicros));
    pausedUntilMicros = Math.max(pausedUntilMicros, endMicros);
  }

  private long getElapsedPauseMicros() {
    return totalPauseMicros - Math.max(0, pausedUntilMicros - scheduler.getMicros());
  }

  /**
   * Runs one incoming call on {@code loop}, and verifies that its callback runs exactly once, on
   * that loop, within {@code timeout}.
   *
   * @param onReset runs instead of {@code onResponse} if the process terminates first
   */
  <T> void serveCall(
      VirtualLoop loop,
      Message request,
      Timeout timeout,
      BiConsumer<Service, Consumer<T>> invocation,
      Consumer<T> onResponse,
      Runnable onReset) {
    if (!isAlive) {
      onReset.run();
      return;
    }
    connectionResets.add(onReset);
    loop.execute(
        () -> {
          invocation.accept(
              node.getService(loop.getIndex()),
              response -> {
                loop.verifyCurrentLoop();
                verify(connectionResets.remove(onReset), "%s answered twice: %s", loop, request);
                // A fault can kill the process in the middle of a task.
                if (isAlive) {
                  loop.sendOutput(() -> onResponse.accept(response));
                }
              });
          // The check retains the request for over a minute, which a model's load cannot afford.
          if (scheduler.getCpuModel() == null) {
            verifyDeadline(request, timeout, onReset);
          }
        });
  }

  private void verifyDeadline(Message request, Timeout timeout, Runnable connection) {
    long startMicros = Math.max(scheduler.getMicros(), pausedUntilMicros);
    long earlierPauseMicros = totalPauseMicros;
    scheduler.schedule(
        startMicros
            - scheduler.getMicros()
            + toRealMicros(timeout.totalMillis() + DEADLINE_SLACK_MILLIS),
        () -> {
          if (isAlive && connectionResets.contains(connection)) {
            verify(pausedUntilMicros > startMicros, "%s missed a deadline: %s", address, request);
            long pauseMillis = (getElapsedPauseMicros() - earlierPauseMicros) / 1000;
            long remainingMillis = timeout.excludesPauses() ? (long) (pauseMillis * clockRate) : 0;
            verifyDeadline(
                request, new Timeout(remainingMillis, timeout.excludesPauses()), connection);
          }
        });
  }

  /** Makes an uncaught injected exception end the process, as in a real server, and not the run. */
  void exitAfterInjectedExceptions() {
    exitsAfterInjectedException = true;
  }

  void runTask(VirtualLoop loop, Runnable task) {
    runningLoop = loop;
    try {
      task.run();
    } catch (TaskFaults.InjectedException exception) {
      if (!exitsAfterInjectedException) {
        throw exception;
      }
      kill();
    }
    runningLoop = null;
    if (scheduler.getCpuModel() != null) {
      double totalMicros = CpuModel.computeTotalMicros(node.getCounters());
      loop.chargeCpuTime(CpuModel.TASK_MICROS + totalMicros - countedCpuMicros);
      countedCpuMicros = totalMicros;
    }
  }

  boolean isRunning(VirtualLoop loop) {
    return loop.equals(runningLoop);
  }

  List<VirtualLoop> getLoops() {
    return loops;
  }

  /** Returns any loop but the control loop. */
  VirtualLoop drawLoop() {
    return scheduler.getRandom().drawElement(loops.subList(0, loops.size() - 1));
  }

  VirtualLoop selectLoop(PeerRequest request) {
    return loops.get(node.selectLoop(request));
  }

  Node getNode() {
    return node;
  }

  String getAddress() {
    return address;
  }

  boolean isAlive() {
    return isAlive;
  }

  long getMonotonicMillis() {
    clockReadListener.run();
    return peekMonotonicMillis();
  }

  /** Reads the clock for the transport, without running the listener. */
  long peekMonotonicMillis() {
    return clockOriginMillis + (long) (getLocalMicros() * clockRate / 1000);
  }

  /** Lets a fault be injected inside a task, wherever the core reads its clock. */
  void setClockReadListener(Runnable clockReadListener) {
    this.clockReadListener = clockReadListener;
  }

  /** Returns the time of the running task, which is ahead once that task has been paused. */
  long getLocalMicros() {
    return Math.max(scheduler.getMicros(), taskResumeMicros);
  }

  long toRealMicros(long monotonicMillis) {
    return (long) Math.ceil(1000.0 * monotonicMillis / clockRate) + 1;
  }

  long getWallMillis() {
    return cluster.getWallOriginMillis()
        + getLocalMicros() / 1000
        + cluster.getWallOffsetMillis(address);
  }
}
