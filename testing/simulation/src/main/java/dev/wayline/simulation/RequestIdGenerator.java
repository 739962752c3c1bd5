package dev.wayline.simulation;

import dev.wayline.api.RequestIds;
import dev.wayline.api.v1.GetClusterTimeRequest;
import dev.wayline.api.v1.Response;
import java.util.function.Consumer;

/** Generates request IDs as a client library does, from an extrapolated cluster time. */
final class RequestIdGenerator {
  private final VirtualScheduler scheduler;
  private final Clients clients;
  private long offsetMillis;
  private long validUntilMillis;

  RequestIdGenerator(VirtualScheduler scheduler, Clients clients) {
    this.scheduler = scheduler;
    this.clients = clients;
  }

  void generateId(Consumer<String> onId, Consumer<Response> onFailure) {
    if (scheduler.getMillis() < validUntilMillis) {
      // A few IDs are ahead of the cluster time, so their first attempts are refused.
      long leadMillis =
          scheduler.getRandom().drawBoolean(0.005) ? RequestIds.MAX_LEAD_MILLIS + 1_000 : 0;
      onId.accept(
          RequestIds.generateId(
              scheduler.getMillis() + offsetMillis + leadMillis, scheduler.getRandom()));
      return;
    }
    clients
        .createCall(GetClusterTimeRequest.newBuilder())
        .start(
            response -> {
              if (response.hasFailure()) {
                onFailure.accept(response);
              } else {
                generateId(onId, onFailure);
              }
            });
  }

  /** Adopts the cluster time in {@code response}, if it has one. */
  void observeResponse(Response response) {
    if (response.hasGetClusterTime()) {
      setTimeMillis(response.getGetClusterTime().getTimeMs());
    } else if (response.getFailure().hasClusterTimeMs()) {
      scheduler.incrementCounter("request time " + response.getFailure().getCode());
      setTimeMillis(response.getFailure().getClusterTimeMs());
    }
  }

  private void setTimeMillis(long clusterTimeMillis) {
    offsetMillis = clusterTimeMillis - scheduler.getMillis();
    validUntilMillis = scheduler.getMillis() + RequestIds.MAX_EXTRAPOLATION_MILLIS;
  }
}
