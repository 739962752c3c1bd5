package dev.wayline.simulation;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.wayline.api.Failures;
import dev.wayline.api.RequestIds;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Sends a {@link JobCycleModel}'s calls to random servers, without a history or network faults. */
final class ModelClient {
  private static final int ROUND_TRIP_MICROS = 500;
  private static final int MIN_RETRY_DELAY_MILLIS = 100;

  final VirtualScheduler scheduler;
  final RandomSource random;
  final ModelFigures figures;
  private final Cluster cluster;
  private final Supplier<VirtualLoop> loopSource;

  ModelClient(Simulation simulation) {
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
    VirtualLoop substitute = parent.loopSource.get();
    double shedThreshold = random.nextDouble();
    loopSource =
        () -> loop.getProcess().getNode().getShedFraction() > shedThreshold ? substitute : loop;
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
    VirtualLoop loop = loopSource.get();
    loop.execute(
        () -> {
          loop.chargeCpuTime(CpuModel.CLIENT_CALL_MICROS);
          loop.getProcess()
              .getNode()
              .getService(loop.getIndex())
              .call(
                  request,
                  loop.getMonotonicMillis(),
                  response ->
                      scheduler.schedule(ROUND_TRIP_MICROS, () -> callback.accept(response)));
        });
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
