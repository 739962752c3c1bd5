package dev.wayline.server.metrics;

import dev.wayline.store.http.RequestObserver;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;

/** Measures the requests to the object store, from before the server listens. It is thread-safe. */
public final class StoreMetrics implements RequestObserver {
  private static final int MIN_ERROR_STATUS = 300;

  private final Histogram durations =
      Histogram.builder()
          .name("wayline_store_request_duration_seconds")
          .help("Duration of the requests to the store, with any wait for a connection.")
          .labelNames("method")
          .classicOnly()
          .classicUpperBounds(0.005, 0.01, 0.025, 0.05, 0.075, 0.1, 0.15, 0.25, 0.5, 1, 2.5, 5)
          .withoutExemplars()
          .build();
  private final Counter errors =
      Counter.builder()
          .name("wayline_store_errors_total")
          .help(
              "Requests to the store without a 2xx status. The status is none without a response.")
          .labelNames("method", "status")
          .withoutExemplars()
          .build();

  @Override
  public void onRequestEnded(String method, int status, long durationNanos) {
    durations.labelValues(method).observe(durationNanos / 1e9);
    if (status == NO_RESPONSE || status >= MIN_ERROR_STATUS) {
      errors.labelValues(method, status == NO_RESPONSE ? "none" : Integer.toString(status)).inc();
    }
  }

  void registerWith(PrometheusRegistry registry) {
    registry.register(durations);
    registry.register(errors);
  }
}
