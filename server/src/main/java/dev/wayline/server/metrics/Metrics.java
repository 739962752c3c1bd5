package dev.wayline.server.metrics;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.ServerStatus;
import dev.wayline.core.port.TransferMemory;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmCompilationMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.Comparator;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The metrics of one server. It is thread-safe. */
public final class Metrics {
  public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final LoopTimeCollector loopTimes = new LoopTimeCollector();
  private final Histogram durations =
      Histogram.builder()
          .name("wayline_call_duration_seconds")
          .help("Duration of clients' calls. waiting is true for calls that have a wait_ms.")
          .labelNames("operation", "waiting")
          .classicOnly()
          .classicUpperBounds(
              0.001, 0.005, 0.01, 0.025, 0.05, 0.075, 0.1, 0.15, 0.25, 0.5, 1, 2.5, 5, 10, 30, 70)
          .withoutExemplars()
          .register(registry);
  private final Counter outcomes =
      Counter.builder()
          .name("wayline_calls_total")
          .help("Clients' calls by outcome: ok, or the failure code.")
          .labelNames("operation", "outcome")
          .withoutExemplars()
          .register(registry);
  private final Counter refusals =
      Counter.builder()
          .name("wayline_refused_requests_total")
          .help("Requests and connections that a transport refused before they became calls.")
          .labelNames("outcome")
          .withoutExemplars()
          .register(registry);
  private final Gauge connections =
      Gauge.builder()
          .name("wayline_connections")
          .help("Open inbound connections.")
          .withoutExemplars()
          .register(registry);
  private final Counter disconnections =
      Counter.builder()
          .name("wayline_closed_connections_total")
          .help("Client connections that the server closed: evicted, excess, memory or stall.")
          .labelNames("reason")
          .withoutExemplars()
          .register(registry);

  /**
   * By twice the operation's index in Request, plus 1 if it waits. Labels are slower to look up.
   */
  private final @Nullable CallSeries[] callSeries =
      new CallSeries[2 * Request.getDescriptor().getFields().size()];

  private record CallSeries(DistributionDataPoint duration, CounterDataPoint successes) {}

  public Metrics(TransferMemory memory) {
    GaugeWithCallback.builder()
        .name("wayline_reserved_bytes")
        .help("Memory that is reserved for clients' data.")
        .labelNames("pool")
        .callback(
            callback -> {
              callback.call((double) memory.requests().getUsedBytes(), "requests");
              callback.call((double) memory.responses().getUsedBytes(), "responses");
              callback.call((double) memory.downloads().getUsedBytes(), "downloads");
            })
        .register(registry);
    JvmMemoryMetrics.builder().register(registry);
    JvmBufferPoolMetrics.builder().register(registry);
    JvmGarbageCollectorMetrics.builder().register(registry);
    JvmCompilationMetrics.builder().register(registry);
    registry.register(loopTimes);
    ProcessCollector.registerMetrics(registry);
    GaugeWithCallback.builder()
        .name("wayline_heap_after_gc_bytes")
        .help("Heap in use after the most recent garbage collection.")
        .callback(callback -> callback.call((double) getHeapBytesAfterGc()))
        .register(registry);
  }

  public void recordCall(
      FieldDescriptor operation, boolean waiting, Response response, long durationNanos) {
    int index = 2 * operation.getIndex() + (waiting ? 1 : 0);
    CallSeries series = callSeries[index];
    if (series == null) {
      // Loops that race here get the same data points.
      series =
          new CallSeries(
              durations.labelValues(operation.getName(), Boolean.toString(waiting)),
              outcomes.labelValues(operation.getName(), "ok"));
      callSeries[index] = series;
    }
    series.duration.observe(durationNanos / 1e9);
    if (response.hasFailure()) {
      outcomes.labelValues(operation.getName(), formatLabel(response.getFailure().getCode())).inc();
    } else {
      series.successes.inc();
    }
  }

  public void addStoreMetrics(StoreMetrics store) {
    store.registerWith(registry);
  }

  public void addLoopMetrics(String loopName, Executor loop) {
    loop.execute(() -> loopTimes.addCurrentThread(loopName));
  }

  public void recordRefusal(FailureCode code) {
    refusals.labelValues(formatLabel(code)).inc();
  }

  public void recordDisconnections(String reason, int connectionCount) {
    disconnections.labelValues(reason).inc(connectionCount);
  }

  public void addConnections(int delta) {
    connections.inc(delta);
  }

  /** Returns all metrics in the Prometheus text format, with those of this server's status. */
  public byte[] formatMetrics(ServerStatus status, boolean ready) {
    MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
    registry.scrape().forEach(snapshots::metricSnapshot);
    StatusMetrics.createSnapshots(status, ready).forEach(snapshots::metricSnapshot);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(output, snapshots.build());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return output.toByteArray();
  }

  CounterSnapshot collectOutcomes() {
    return outcomes.collect();
  }

  HistogramSnapshot collectDurations() {
    return durations.collect();
  }

  private static String formatLabel(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  /** A pool's own collection usage is not enough: young collections leave the old pool's stale. */
  private static long getHeapBytesAfterGc() {
    Map<String, MemoryUsage> usageByPool =
        ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
            .map(GarbageCollectorMXBean::getLastGcInfo)
            .filter(Objects::nonNull)
            .max(Comparator.comparingLong(GcInfo::getEndTime))
            .map(GcInfo::getMemoryUsageAfterGc)
            .orElse(Map.of());
    long usedBytes = 0;
    for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
      MemoryUsage usage = usageByPool.get(pool.getName());
      if (usage != null && pool.getType() == MemoryType.HEAP) {
        usedBytes += usage.getUsed();
      }
    }
    return usedBytes;
  }
}
