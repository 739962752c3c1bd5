package dev.wayline.server.metrics;

import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.ServerStatus;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Converts the core's {@link ServerStatus} to metrics. */
final class StatusMetrics {
  // The request prices of S3 Standard. status.js has the same two.
  private static final double DOLLARS_PER_WRITE = 5e-6;
  private static final double DOLLARS_PER_READ = 0.4e-6;

  private static final Pattern MILLISECONDS_SUFFIX = Pattern.compile("_millis(econds)?$");

  private StatusMetrics() {}

  static List<MetricSnapshot> createSnapshots(ServerStatus status, boolean ready) {
    List<MetricSnapshot> snapshots = new ArrayList<>(createHealthSnapshots(status));
    status.getCountersMap().forEach((name, value) -> snapshots.add(convertCounter(name, value)));
    long writeCount =
        status.getCountersOrDefault("store_writes", 0)
            + status.getCountersOrDefault("store_lists", 0);
    long readCount = status.getCountersOrDefault("store_reads", 0);
    snapshots.add(
        createCounter(
            "store_cost_dollars",
            "Estimated cost of the store requests, at S3 Standard's prices.",
            writeCount * DOLLARS_PER_WRITE + readCount * DOLLARS_PER_READ));
    snapshots.add(
        GaugeSnapshot.builder()
            .name("wayline_version")
            .help("1, with the server's release as a label.")
            .dataPoint(createPoint(Labels.of("version", status.getVersion()), 1))
            .build());
    snapshots.add(
        createGauge(
            "feature_level", "The bucket's active feature level.", status.getFeatureLevel()));
    snapshots.add(createGauge("ready", "1 while /readyz succeeds.", ready ? 1 : 0));
    snapshots.add(
        createGauge(
            "cached_roots", "Root objects in memory.", (double) status.getCachedRootCount()));
    GaugeSnapshot.Builder memory =
        GaugeSnapshot.builder()
            .name("wayline_heap_estimate_bytes")
            .help("Estimated heap of the caches, the request records and the roots' other state.");
    status
        .getMemoryBytesMap()
        .forEach(
            (use, byteCount) ->
                memory.dataPoint(createPoint(Labels.of("use", use), byteCount.doubleValue())));
    snapshots.add(memory.build());

    GaugeSnapshot.Builder depths =
        GaugeSnapshot.builder()
            .name("wayline_queue_messages")
            .help("Messages in the partitions that this server owns.");
    GaugeSnapshot.Builder ages =
        GaugeSnapshot.builder()
            .name("wayline_queue_oldest_age_seconds")
            .help("Age of the oldest message in the partitions that this server owns.");
    for (GetQueueResponse queue : status.getQueuesList()) {
      Labels labels = Labels.of("queue", queue.getQueue());
      ages.dataPoint(createPoint(labels, queue.getOldestAgeMs() / 1e3));
      Map.of(
              "ready",
              queue.getReadyCount(),
              "in_flight",
              queue.getInFlightCount(),
              "delayed",
              queue.getDelayedCount(),
              "dead",
              queue.getDeadCount(),
              "outgoing",
              queue.getOutgoingCount())
          .forEach(
              (state, count) ->
                  depths.dataPoint(createPoint(labels.add("state", state), count.doubleValue())));
    }
    snapshots.add(depths.build());
    snapshots.add(ages.build());
    snapshots.addAll(createRunSnapshots(status));
    return snapshots;
  }

  private static List<MetricSnapshot> createRunSnapshots(ServerStatus status) {
    GaugeSnapshot.Builder pauses =
        GaugeSnapshot.builder()
            .name("wayline_queue_paused")
            .help("1 while a queue with messages is paused.");
    GaugeSnapshot.Builder failures =
        GaugeSnapshot.builder()
            .name("wayline_queue_failed_attempts")
            .help("Most failed attempts of one message that was retried in the last 10 minutes.");
    for (GetQueueResponse queue : status.getQueuesList()) {
      Labels labels = Labels.of("queue", queue.getQueue());
      pauses.dataPoint(createPoint(labels, queue.hasPauseReason() ? 1 : 0));
      failures.dataPoint(createPoint(labels, queue.getRecentFailedAttempts()));
    }
    GaugeSnapshot.Builder ages =
        GaugeSnapshot.builder()
            .name("wayline_group_age_seconds")
            .help(
                "Age of up to 50 open or closed groups: those with dead letters, then the oldest.");
    // Two loops can report a root that has just moved, and a repeated label would fail the scrape.
    Map<String, Long> ageMillisByGroup = new HashMap<>();
    status
        .getGroupsList()
        .forEach(group -> ageMillisByGroup.put(group.getStatus().getGroup(), group.getAgeMs()));
    ageMillisByGroup.forEach(
        (group, millis) -> ages.dataPoint(createPoint(Labels.of("group", group), millis / 1e3)));
    return List.of(pauses.build(), failures.build(), ages.build());
  }

  private static List<MetricSnapshot> createHealthSnapshots(ServerStatus status) {
    GaugeSnapshot.Builder lags =
        GaugeSnapshot.builder()
            .name("wayline_loop_lag_seconds")
            .help("How long a task waits for each event loop.");
    for (int index = 0; index < status.getLoopLagsMsCount(); index++) {
      lags.dataPoint(
          createPoint(
              Labels.of("loop", Integer.toString(index)), status.getLoopLagsMs(index) / 1e3));
    }
    GaugeSnapshot.Builder roundTrips =
        GaugeSnapshot.builder()
            .name("wayline_peer_round_trip_seconds")
            .help("Round trip of the latest heartbeat to each reachable server.");
    status
        .getPeerRoundTripsMsMap()
        .forEach(
            (address, millis) ->
                roundTrips.dataPoint(createPoint(Labels.of("peer", address), millis / 1e3)));
    return List.of(
        lags.build(),
        roundTrips.build(),
        createGauge(
            "share",
            "Fraction of its roots that this server takes.",
            status.getShareEighths() / 8.0),
        createGauge(
            "store_write_latency_seconds",
            "Median latency of recent small writes; 0 if there were too few.",
            status.getStoreWriteLatencyUs() / 1e6));
  }

  /** Prometheus measures time in seconds. */
  private static MetricSnapshot convertCounter(String name, long value) {
    String metricName = MILLISECONDS_SUFFIX.matcher(name).replaceFirst("_seconds");
    return createCounter(
        metricName,
        "Total " + metricName.replace('_', ' ') + ".",
        metricName.equals(name) ? (double) value : value / 1e3);
  }

  private static MetricSnapshot createCounter(String name, String help, double value) {
    return CounterSnapshot.builder()
        .name("wayline_" + name)
        .help(help)
        .dataPoint(CounterDataPointSnapshot.builder().value(value).build())
        .build();
  }

  private static MetricSnapshot createGauge(String name, String help, double value) {
    return GaugeSnapshot.builder()
        .name("wayline_" + name)
        .help(help)
        .dataPoint(createPoint(Labels.EMPTY, value))
        .build();
  }

  private static GaugeDataPointSnapshot createPoint(Labels labels, double value) {
    return GaugeDataPointSnapshot.builder().labels(labels).value(value).build();
  }
}
