package dev.wayline.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.wayline.api.v1.ClusterStatus;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.ServerStatus;
import dev.wayline.server.RawHttp.Reply;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class OperatorEndpointsTest {
  @AutoClose private final TestServer server;

  OperatorEndpointsTest() throws IOException {
    server = new TestServer();
  }

  /** Returns each operation's "METHOD /path", as the OpenAPI description gives it. */
  static Map<String, String> listRoutes() throws IOException {
    Map<String, String> routes = new TreeMap<>();
    try (TestServer openServer = new TestServer()) {
      JsonObject paths =
          openServer.callHttp("GET /openapi.json", "").parseJson().getAsJsonObject("paths");
      for (String path : paths.keySet()) {
        paths
            .getAsJsonObject(path)
            .asMap()
            .forEach(
                (method, operation) ->
                    routes.put(
                        operation.getAsJsonObject().get("operationId").getAsString(),
                        method.toUpperCase(Locale.ROOT) + " " + path));
      }
    }
    return routes;
  }

  @Test
  void openApiDescribesAWorkingRouteForEveryOperation() throws Exception {
    Map<String, String> routes = listRoutes();
    for (FieldDescriptor operation :
        Request.getDescriptor().getRealOneofs().getFirst().getFields()) {
      server.callHttp(routes.get(operation.getName()).replaceFirst("\\{\\w+}", "q"), "");
      assertThat(server.node.requests.remove().hasField(operation))
          .as(operation.getName())
          .isTrue();
    }
  }

  @Test
  void openApiRequiresNamesButNoFilters() throws Exception {
    assertThat(listRequiredParameters("/v1/queues/{queue}/messages", "get"))
        .containsExactly("queue");
    assertThat(listRequiredParameters("/v1/limits", "delete")).containsExactly("limit");
    assertThat(listRequiredParameters("/v1/schedules", "delete")).containsExactly("schedule");
  }

  private List<String> listRequiredParameters(String path, String method) throws Exception {
    return server
        .callHttp("GET /openapi.json", "")
        .parseJson()
        .getAsJsonObject("paths")
        .getAsJsonObject(path)
        .getAsJsonObject(method)
        .getAsJsonArray("parameters")
        .asList()
        .stream()
        .map(parameter -> parameter.getAsJsonObject())
        .filter(parameter -> parameter.get("required").getAsBoolean())
        .map(parameter -> parameter.get("name").getAsString())
        .toList();
  }

  @Test
  void openApiReferencesResolve() throws Exception {
    Reply reply = server.callHttp("GET /openapi.json", "");
    List<String> references =
        Pattern.compile("#/components/schemas/(\\w+)")
            .matcher(reply.getText())
            .results()
            .map(match -> match.group(1))
            .toList();
    assertThat(references)
        .contains("Failure", "FollowUp")
        .hasSameElementsAs(
            reply.parseJson().getAsJsonObject("components").getAsJsonObject("schemas").keySet());
  }

  @Test
  void onlyReadinessFollowsTheNode() throws Exception {
    assertThat(server.callHttp("GET /readyz", "").status()).isEqualTo(200);
    server.node.ready = false;
    server.node.responder = _ -> FakeNode.createFailure(FailureCode.UNAVAILABLE);
    assertThat(server.callHttp("GET /readyz", "").status()).isEqualTo(503);
    assertThat(server.callHttp("GET /healthz", "").status()).isEqualTo(200);
    assertThat(server.callHttp("GET /metrics", "").getText()).contains("wayline_ready 0.0");
  }

  @Test
  void metricsReportCallsStoreCostAndQueues() throws Exception {
    ServerStatus status =
        ServerStatus.newBuilder()
            .setVersion("1.2.3")
            .setFeatureLevel(2)
            .putAllCounters(
                Map.of(
                    "store_writes", 1_500_000L, "store_lists", 500_000L, "store_reads", 5_000_000L))
            .putCounters("store_latency_milliseconds", 2500)
            .putCounters("store_timed_write_millis", 500)
            .addQueues(
                GetQueueResponse.newBuilder()
                    .setQueue("a\"\nb")
                    .setReadyCount(7)
                    .setOldestAgeMs(1500))
            .build();
    Response statusResponse =
        Response.newBuilder()
            .setGetClusterStatus(ClusterStatus.newBuilder().addServers(status))
            .build();
    server.node.responder =
        request ->
            request.getGetClusterStatus().getLocalOnly()
                ? statusResponse
                : FakeNode.createFailure(FailureCode.FENCED);
    server.callHttp("POST /v1/leases/renew", "");
    assertThat(server.callHttp("GET /metrics", "").getText())
        .contains(
            "wayline_calls_total{operation=\"renew\",outcome=\"fenced\"} 1.0\n",
            "wayline_call_duration_seconds_count{operation=\"renew\",waiting=\"false\"} 1\n",
            "wayline_store_writes_total 1500000.0\n",
            "wayline_store_latency_seconds_total 2.5\n",
            "wayline_store_timed_write_seconds_total 0.5\n",
            "wayline_store_cost_dollars_total 12.0\n",
            "wayline_queue_messages{queue=\"a\\\"\\nb\",state=\"ready\"} 7.0\n",
            "wayline_queue_oldest_age_seconds{queue=\"a\\\"\\nb\"} 1.5\n",
            "wayline_version{version=\"1.2.3\"} 1.0\n",
            "wayline_feature_level 2.0\n",
            "wayline_heap_after_gc_bytes",
            "process_cpu_seconds_total")
        .containsPattern("(?m)^process_open_fds [1-9]");
  }
}
