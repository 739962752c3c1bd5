package dev.wayline.simulation;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.wayline.api.Failures;
import dev.wayline.api.RequestIds;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Sends a {@link JobCycleModel}'s calls to random servers, without a history or network faults. */
final class ModelClient {
  private static final int ROUND_TRIP_MICROS = 500;
  private static final int MIN_RETRY_DELAY_MILLIS = 100;

  /** The libraries leave a silent server after about this time. */
  private static final int FAILOVER_MILLIS = 1500;

  final VirtualScheduler scheduler;
  final RandomSource random;
  final ModelFigures figures;
  private final Cluster cluster;
  private final Supplier<VirtualLoop> loopSource;

  /** The callbacks of each process's open attempts. */
  private final SetMultimap<ServerProcess, Consumer<Response>> openAttempts;

  private final Set<String> lostAddresses;

  ModelClient(Simulation simulation) {
    openAttempts = LinkedHashMultimap.create();
    lostAddresses = new HashSet<>();
    scheduler = simulation.scheduler;
    random = scheduler.getRandom();
    figures = new ModelFigures(simulation);
    cluster = simulation.cluster;
    loopSource = () -> cluster.drawProcess().drawLoop();
  }

  private ModelClient(ModelClient parent, VirtualLoop loop) {
    scheduler = parent.scheduler;
    random = parent.random;
    figures = parent.figures;
    cluster = parent.cluster;
    openAttempts = parent.openAttempts;
    lostAddresses = parent.lostAddresses;
    VirtualLoop substitute = parent.loopSource.get();
    double shedThreshold = random.nextDouble();
    loopSource =
        () -> {
          VirtualLoop present = findPresentLoop(loop);
          ServerProcess process = present.getProcess();
          return isAvoided(process) || process.getNode().getShedFraction() > shedThreshold
              ? findPresentLoop(substitute)
              : present;
        };
  }

  /** Returns the same loop of the newest process at the address of {@code loop}. */
  private VirtualLoop findPresentLoop(VirtualLoop loop) {
    return cluster.getProcess(loop.getProcess().getAddress()).getLoops().get(loop.getIndex());
  }

  /** Terminates a server with its machine, so its calls fail after a timeout. */
  void destroyServer(ServerProcess process) {
    process.killHost();
    lostAddresses.add(process.getAddress());
    Failure failure = Failures.create(FailureCode.UNAVAILABLE, "the server is silent");
    for (Consumer<Response> callback : openAttempts.removeAll(process)) {
      scheduler.scheduleMillis(
          FAILOVER_MILLIS,
          () -> callback.accept(Response.newBuilder().setFailure(failure).build()));
    }
  }

  /**
   * Returns a client whose calls all reach one random loop, as those of one socket do, or a second
   * one while that server sheds it.
   */
  ModelClient openConnection() {
    return new ModelClient(this, loopSource.get());
  }

  /** Retries until the response is final. {@code createAttempt} receives {@code first_attempt}. */
  void sendCall(Function<Boolean, Request.Builder> createAttempt, Consumer<Response> callback) {
    sendCall(createAttempt, true, callback);
  }

  void sendCall(
      Function<Boolean, Request.Builder> createAttempt,
      boolean isFirstAttempt,
      Consumer<Response> callback) {
    sendAttempt(
        createAttempt.apply(isFirstAttempt).build(),
        response -> {
          if (response.hasFailure() && Failures.isRetryable(response.getFailure().getCode())) {
            scheduleRetry(response.getFailure(), () -> sendCall(createAttempt, false, callback));
          } else {
            callback.accept(response);
          }
        });
  }

  void sendAttempt(Request request, Consumer<Response> callback) {
    figures.countCall(request.getOperationCase().name());
    VirtualLoop loop = selectLoop();
    openAttempts.put(loop.getProcess(), callback);
    loop.execute(
        () -> {
          loop.chargeCpuTime(CpuModel.CLIENT_CALL_MICROS);
          loop.getProcess()
              .getNode()
              .getService(loop.getIndex())
              .call(
                  request,
                  loop.getMonotonicMillis(),
                  response -> {
                    openAttempts.remove(loop.getProcess(), callback);
                    scheduler.schedule(ROUND_TRIP_MICROS, () -> callback.accept(response));
                  });
        });
  }

  private boolean isAvoided(ServerProcess process) {
    return lostAddresses.contains(process.getAddress())
        && !(process.isAlive() && process.getNode().isReady());
  }

  private VirtualLoop selectLoop() {
    VirtualLoop loop = loopSource.get();
    while (isAvoided(loop.getProcess())) {
      loop = cluster.drawProcess().drawLoop();
    }
    return loop;
  }

  void scheduleRetry(Failure failure, Runnable retry) {
    figures.countCall(failure.getCode().name());
    scheduler.scheduleMillis(Math.max(MIN_RETRY_DELAY_MILLIS, failure.getRetryAfterMs()), retry);
  }

  String generateId() {
    return RequestIds.generateId(Cluster.WALL_ORIGIN_MILLIS + scheduler.getMillis(), random);
  }

  /** A body starts with the time of its creation. */
  ByteString createBody() {
    int size = random.drawBoolean(0.9) ? random.nextInt(100, 600) : random.nextInt(600, 4000);
    return UnsafeByteOperations.unsafeWrap(
        Arrays.copyOf(Longs.toByteArray(scheduler.getMillis()), size));
  }

  static long readCreationMillis(Delivery delivery) {
    return delivery.getBody().asReadOnlyByteBuffer().getLong();
  }
}
