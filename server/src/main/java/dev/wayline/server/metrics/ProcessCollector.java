package dev.wayline.server.metrics;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.File;

/**
 * The standard {@code process_*} metrics. The library counts open file descriptors by listing them,
 * which takes about 20 ms at 14,000 connections. Since Linux 6.2, the count is their directory's
 * size.
 */
final class ProcessCollector {
  private static final String OPEN_DESCRIPTORS = "process_open_fds";
  private static final File DESCRIPTOR_DIRECTORY = new File("/proc/self/fd");

  private ProcessCollector() {}

  static void registerMetrics(PrometheusRegistry registry) {
    if (DESCRIPTOR_DIRECTORY.length() == 0) {
      ProcessMetrics.builder().register(registry);
      return;
    }
    PrometheusRegistry standard = new PrometheusRegistry();
    ProcessMetrics.builder().register(standard);
    MultiCollector others = () -> standard.scrape(name -> !name.equals(OPEN_DESCRIPTORS));
    registry.register(others);
    GaugeWithCallback.builder()
        .name(OPEN_DESCRIPTORS)
        .help("Number of open file descriptors.")
        .callback(callback -> callback.call((double) DESCRIPTOR_DIRECTORY.length()))
        .register(registry);
  }
}
