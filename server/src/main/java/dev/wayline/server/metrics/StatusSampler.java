package dev.wayline.server.metrics;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.ServerStatus;
import dev.wayline.api.v1.StatusSample;
import dev.wayline.core.metrics.StatusHistory;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.Node;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Samples a server's metrics for the status page, so that its plots need no Prometheus. */
public final class StatusSampler {
  /** These are answered from memory, and an open status page would dominate a quiet cluster. */
  private static final ImmutableSet<String> IGNORED_OPERATIONS =
      ImmutableSet.of("get_cluster_status", "get_cluster_time", "get_routing_table");

  private final Loop loop;
  private final Node node;
  private final Metrics metrics;
  private Map<Double, Long> previousCountsByBound = Map.of();

  /** {@code loop} is the node's first loop. */
  public StatusSampler(Loop loop, Node node, Metrics metrics) {
    this.loop = loop;
    this.node = node;
    this.metrics = metrics;
  }

  public void scheduleSample() {
    loop.schedule(
        StatusHistory.SAMPLE_INTERVAL_MILLIS,
        () -> {
          node.addStatusSample(this::createSample);
          scheduleSample();
        });
  }

  /** Interpolates within a bucket, as Prometheus does. The bounds are in seconds. */
  static long computeQuantileMicros(SortedMap<Double, Long> countsByBound, double quantile) {
    double rank = quantile * sumCounts(countsByBound);
    double seconds = 0;
    for (Map.Entry<Double, Long> bucket :
        countsByBound.headMap(Double.POSITIVE_INFINITY).entrySet()) {
      if (rank <= bucket.getValue().doubleValue()) {
        seconds += (bucket.getKey() - seconds) * rank / bucket.getValue();
        break;
      }
      rank -= bucket.getValue();
      seconds = bucket.getKey();
    }
    return Math.round(seconds * 1e6);
  }

  private static long sumCounts(Map<Double, Long> countsByBound) {
    return countsByBound.values().stream().mapToLong(Long::longValue).sum();
  }

  private StatusSample createSample(ServerStatus status) {
    StatusSample.Builder sample =
        StatusSample.newBuilder()
            .setUptimeMs(status.getUptimeMs())
            .setEnqueuedCount(status.getCountersOrDefault("enqueued_messages", 0))
            .setDeliveredCount(status.getCountersOrDefault("delivered_messages", 0))
            .setOldestAgeMs(
                status.getQueuesList().stream()
                    .mapToLong(GetQueueResponse::getOldestAgeMs)
                    .max()
                    .orElse(0));
    addCallCounts(metrics.collectOutcomes(), sample);
    addLatencies(metrics.collectDurations(), sample);
    return sample.build();
  }

  private static void addCallCounts(CounterSnapshot outcomes, StatusSample.Builder sample) {
    for (CounterDataPointSnapshot point : outcomes.getDataPoints()) {
      if (!IGNORED_OPERATIONS.contains(point.getLabels().get("operation"))) {
        String outcome = requireNonNull(point.getLabels().get("outcome")).toUpperCase(Locale.ROOT);
        sample.setCallCount(sample.getCallCount() + (long) point.getValue());
        if (!outcome.equals("OK") && Failures.isRetryable(FailureCode.valueOf(outcome))) {
          sample.setFailedCallCount(sample.getFailedCallCount() + (long) point.getValue());
        }
      }
    }
  }

  private void addLatencies(HistogramSnapshot durations, StatusSample.Builder sample) {
    Map<Double, Long> countsByBound = new HashMap<>();
    for (HistogramDataPointSnapshot point : durations.getDataPoints()) {
      Labels labels = point.getLabels();
      if ("false".equals(labels.get("waiting"))
          && !IGNORED_OPERATIONS.contains(labels.get("operation"))) {
        point
            .getClassicBuckets()
            .forEach(
                bucket ->
                    countsByBound.merge(bucket.getUpperBound(), bucket.getCount(), Long::sum));
      }
    }
    SortedMap<Double, Long> recentCounts = new TreeMap<>(countsByBound);
    previousCountsByBound.forEach((bound, count) -> recentCounts.merge(bound, -count, Long::sum));
    previousCountsByBound = countsByBound;
    if (sumCounts(recentCounts) > 0) {
      sample.setMedianLatencyUs(computeQuantileMicros(recentCounts, 0.5));
      sample.setP99LatencyUs(computeQuantileMicros(recentCounts, 0.99));
    }
  }
}
