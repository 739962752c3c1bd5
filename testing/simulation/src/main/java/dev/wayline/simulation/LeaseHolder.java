package dev.wayline.simulation;

import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.AcquireResponse;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.ReleaseRequest;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Response;
import java.util.function.Consumer;

/** A client that acquires keys and works under them, often for longer than its lease lasts. */
final class LeaseHolder {
  private final Workload workload;
  private final RandomSource random;
  private final String waiterId;

  LeaseHolder(Workload workload) {
    this.workload = workload;
    this.random = workload.getRandom();
    this.waiterId = random.nextBoolean() ? "" : "w" + random.nextInt(1_000_000);
  }

  void acquireKey() {
    String key = workload.drawKey();
    workload
        .createCall(
            AcquireRequest.newBuilder()
                .setKey(key)
                .setOwner(workload.createOwner())
                .setTtlMs(workload.drawKeyTtlMillis(key))
                .setWaitMs(workload.drawWaitMillis())
                .setWaiterId(waiterId))
        .start(
            response -> {
              AcquireResponse grant = response.getAcquire();
              var writer = new StateWriter(workload, key, grant.getToken(), grant.getState());
              workload.scheduleStep(
                  response.hasAcquire()
                      ? () -> sendNextCall(key, grant.getToken(), writer)
                      : this::acquireKey);
            });
  }

  private void sendNextCall(String key, long token, StateWriter writer) {
    Consumer<Response> onReleased = _ -> workload.scheduleStep(this::acquireKey);
    Consumer<Response> onStep =
        response ->
            workload.scheduleStep(
                response.getFailure().getCode() == FailureCode.FENCED && random.drawBoolean(0.7)
                    ? this::acquireKey
                    : () -> sendNextCall(key, token, writer));
    switch (random.nextInt(16)) {
      case 0 -> acquireKey();
      case 1, 2, 3 ->
          workload
              .createCall(ReleaseRequest.newBuilder().setKey(key).setToken(token))
              .start(onReleased);
      case 4, 5 -> writer.putState(true, onReleased);
      case 6 -> writer.deleteState(onStep);
      case 7, 8, 9 ->
          workload
              .createCall(
                  RenewRequest.newBuilder()
                      .setKey(key)
                      .setToken(token)
                      .setTtlMs(random.nextBoolean() ? 0 : workload.drawKeyTtlMillis(key)))
              .start(onStep);
      case 10 -> {
        writer.putState(false, _ -> {});
        sendNextCall(key, token, writer);
      }
      default -> writer.putState(false, onStep);
    }
  }
}
