package dev.wayline.bench.target;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.wayline.bench.measure.ServerFigure;
import dev.wayline.bench.measure.Usage;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/** Reads the servers' metrics and status over HTTP. A server that does not answer is left out. */
final class ServerMonitor implements AutoCloseable {
  private static final List<String> COUNTERS =
      List.of(
          Usage.STORE_READS,
          Usage.STORE_WRITES,
          Usage.STORE_LISTS,
          Usage.STORE_DELETES,
          Usage.STORE_READ_BYTES,
          Usage.STORE_WRITTEN_BYTES,
          Usage.COMMANDS);

  private static final Pattern SERIES = Pattern.compile("(?m)^(\\w+)(\\{.*}|) (\\S+)$");

  /** Short enough that a paused server does not delay the timeline's next row. */
  private static final Duration TIMEOUT = Duration.ofMillis(400);

  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final HttpClient http;
  private final String scheme;
  private final HttpRequest.Builder requestTemplate = HttpRequest.newBuilder().timeout(TIMEOUT);

  private final Map<List<String>, Double> previousValues = new HashMap<>();
  private final Map<String, Double> totals = new HashMap<>();
  private volatile @Nullable String layout;

  ServerMonitor(Credentials credentials) {
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    credentials
        .createTlsContext(SslProvider.JDK)
        .ifPresent(tls -> builder.sslContext(((JdkSslContext) tls).context()));
    credentials
        .readBearerToken()
        .ifPresent(token -> requestTemplate.header("Authorization", "Bearer " + token));
    scheme = credentials.usesTls() ? "https://" : "http://";
    http = builder.build();
  }

  /** Sets each {@link ServerFigure}, and the servers' CPU time, call durations and heap. */
  void sampleMetrics(List<String> endpoints, Usage usage) {
    Map<String, String> bodies = fetchBodies(endpoints, "/metrics");
    DoubleStream.Builder heapBytes = DoubleStream.builder();
    for (int index = 0; index < endpoints.size(); index++) {
      String endpoint = endpoints.get(index);
      Map<String, Map<String, Double>> metrics = parseMetrics(bodies.getOrDefault(endpoint, ""));
      for (ServerFigure figure : ServerFigure.values()) {
        String column = figure.getColumnName(index);
        if (figure.isGauge()) {
          usage.gauges().put(column, metrics.isEmpty() ? Double.NaN : figure.computeValue(metrics));
          continue;
        }
        if (!metrics.isEmpty()) {
          addIncrease(endpoint, column, figure.computeValue(metrics));
        }
        usage.totals().put(column, totals.getOrDefault(column, 0.0));
      }
      if (!metrics.isEmpty()) {
        addIncrease(endpoint, Usage.SERVER_CPU_MS, ServerFigure.CPU_MS.computeValue(metrics));
        addIncrease(endpoint, Usage.STORE_THROTTLED_REQUESTS, countThrottledRequests(metrics));
        addIncrease(endpoint, Usage.SERVER_ACK_CALLS, sumAckCalls(metrics, "count"));
        addIncrease(endpoint, Usage.SERVER_ACK_CALL_MS, 1000 * sumAckCalls(metrics, "sum"));
        metrics
            .getOrDefault("wayline_heap_after_gc_bytes", Map.of())
            .values()
            .forEach(heapBytes::add);
      }
    }
    for (String column :
        List.of(Usage.SERVER_CPU_MS, Usage.SERVER_ACK_CALLS, Usage.SERVER_ACK_CALL_MS)) {
      usage.totals().put(column, totals.getOrDefault(column, 0.0));
    }
    // The simulator's own count is exact.
    usage
        .totals()
        .putIfAbsent(
            Usage.STORE_THROTTLED_REQUESTS,
            totals.getOrDefault(Usage.STORE_THROTTLED_REQUESTS, 0.0));
    usage.gauges().put(Usage.SERVER_HEAP_BYTES, heapBytes.build().max().orElse(Double.NaN));
  }

  /** Sets the store requests and commands that the servers have counted in {@code usage}. */
  void sampleCounters(List<String> endpoints, Usage usage) {
    for (var entry : fetchBodies(endpoints, "/v1/cluster?local_only=true").entrySet()) {
      try {
        JsonNode status = MAPPER.readTree(entry.getValue());
        layout = status.path("layout").asText();
        for (String counter : COUNTERS) {
          addIncrease(
              entry.getKey(), counter, status.at("/servers/0/counters/" + counter).asDouble());
        }
      } catch (IOException e) {
        throw new UncheckedIOException("The status of " + entry.getKey() + " is not JSON", e);
      }
    }
    COUNTERS.forEach(counter -> usage.totals().put(counter, totals.getOrDefault(counter, 0.0)));
  }

  /** Returns the layout that {@link #sampleCounters} saw last. */
  @Nullable String getLayout() {
    return layout;
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  /** A value that has fallen belongs to a restarted server, which counts from 0. */
  private void addIncrease(String endpoint, String column, double value) {
    double previous =
        Objects.requireNonNullElse(previousValues.put(List.of(endpoint, column), value), value);
    totals.merge(column, value < previous ? value : value - previous, Double::sum);
  }

  /** Returns the values by metric name, and then by labels. */
  private static Map<String, Map<String, Double>> parseMetrics(String body) {
    return SERIES
        .matcher(body)
        .results()
        .collect(
            Collectors.groupingBy(
                match -> match.group(1),
                Collectors.toMap(
                    match -> match.group(2),
                    match -> Double.valueOf(match.group(3).replace("Inf", "Infinity")))));
  }

  private static double countThrottledRequests(Map<String, Map<String, Double>> metrics) {
    return metrics.getOrDefault("wayline_store_errors_total", Map.of()).entrySet().stream()
        .filter(series -> series.getKey().matches(".*status=\"(429|503)\".*"))
        .mapToDouble(Map.Entry::getValue)
        .sum();
  }

  private static double sumAckCalls(Map<String, Map<String, Double>> metrics, String suffix) {
    return metrics
        .getOrDefault("wayline_call_duration_seconds_" + suffix, Map.of())
        .entrySet()
        .stream()
        .filter(series -> series.getKey().matches("\\{operation=\"(ack|complete)\".*"))
        .mapToDouble(Map.Entry::getValue)
        .sum();
  }

  private Map<String, String> fetchBodies(List<String> endpoints, String path) {
    Map<String, String> bodies = new ConcurrentHashMap<>();
    List<CompletableFuture<Boolean>> fetches = new ArrayList<>();
    for (String endpoint : endpoints) {
      HttpRequest request =
          requestTemplate.copy().uri(URI.create(scheme + endpoint + path)).build();
      fetches.add(
          http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
              .thenAccept(
                  response -> {
                    if (response.statusCode() == 200) {
                      bodies.put(endpoint, response.body());
                    }
                  })
              // The request's own timeout ends with the headers.
              .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
              .handle((_, _) -> true));
    }
    fetches.forEach(CompletableFuture::join);
    return Map.copyOf(bodies);
  }
}
