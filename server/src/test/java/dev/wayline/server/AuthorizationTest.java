package dev.wayline.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.gson.Gson;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import com.google.protobuf.util.JsonFormat;
import dev.wayline.api.v1.ListQueuesResponse;
import dev.wayline.api.v1.QueueDescription;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.RequestBatch;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.WaylineGrpc;
import dev.wayline.server.RawHttp.Reply;
import dev.wayline.server.security.Authenticator;
import dev.wayline.server.security.SecurityConfig;
import dev.wayline.server.security.TokenFile;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.grpc.reflection.v1.ServiceResponse;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class AuthorizationTest {
  private static final String TOKEN_SUFFIX = "-0123456789abcdef";
  private static final ImmutableList<String> RIGHTS = ImmutableList.of("read", "write", "admin");
  private static final ImmutableSet<String> FILTERED_OPERATIONS =
      ImmutableSet.of(
          "list_queues",
          "list_key_policies",
          "list_schedules",
          "list_limits",
          "get_cluster_status",
          "get_cluster_time",
          "get_routing_table");
  private static final ImmutableSet<String> ADMIN_OPERATIONS =
      ImmutableSet.of(
          "revoke",
          "put_limit",
          "delete_limit",
          "put_schedule",
          "backfill_schedule",
          "delete_schedule",
          "put_key_policy",
          "delete_key_policy",
          "configure_queue",
          "update_queue_settings",
          "pause_queue",
          "resume_queue",
          "redrive_group",
          "purge_queue",
          "redrive_queue",
          "delete_queue",
          "delete_messages");
  private static final SecurityConfig SECURITY = createSecurity();

  @AutoClose private final TestServer server;
  private final ManagedChannel channel;
  private final Map<String, String> routes;

  enum Transport {
    HTTP,
    GRPC,
    EXCHANGE
  }

  AuthorizationTest() throws IOException {
    server = new TestServer(SECURITY);
    server.node.states.put("key/a", ByteString.EMPTY);
    channel = server.openChannel();
    routes = OperatorEndpointsTest.listRoutes();
  }

  /** Has a token for each level of rights, which covers the keys "key/" and the queues "queue-". */
  private static SecurityConfig createSecurity() {
    List<?> entries =
        Lists.transform(
            RIGHTS,
            rights ->
                Map.of(
                    "name",
                    rights,
                    "token",
                    rights + TOKEN_SUFFIX,
                    "rights",
                    rights,
                    "key_prefixes",
                    List.of("key/"),
                    "queue_prefixes",
                    List.of("queue-")));
    TokenFile tokens = new TokenFile(new Gson().toJson(Map.of("tokens", entries)));
    return new SecurityConfig(
        new Authenticator(() -> tokens, false), SecurityConfig.derivePeerKey("secret"), null);
  }

  @ParameterizedTest
  @EnumSource
  void everyOperationNeedsATokenWithItsRightsAndPrefix(Transport transport) throws Exception {
    for (FieldDescriptor operation :
        Request.getDescriptor().getRealOneofs().getFirst().getFields()) {
      String name = operation.getName();
      Request inScope = createRequest(operation, "key/a", "queue-a");
      if (inScope.hasPutState()) {
        inScope =
            inScope.toBuilder().setPutState(inScope.getPutState().toBuilder().setSize(0)).build();
      }
      assertRefused(transport, inScope, null, "UNAUTHENTICATED");
      assertRefused(transport, inScope, "wrong", "UNAUTHENTICATED");
      if (!FILTERED_OPERATIONS.contains(name)) {
        assertRefused(
            transport, createRequest(operation, "queue-a", "key/a"), "admin", "PERMISSION_DENIED");
      }
      int requiredLevel =
          ADMIN_OPERATIONS.contains(name) ? 2 : name.matches("(get|list|describe)_.*") ? 0 : 1;
      for (String rights : RIGHTS.subList(0, requiredLevel)) {
        assertRefused(transport, inScope, rights, "PERMISSION_DENIED");
      }
      for (String rights : RIGHTS.subList(requiredLevel, RIGHTS.size())) {
        assertThat(getOutcome(transport, inScope, rights))
            .as(name + " with " + rights)
            .isEqualTo("OK");
        assertThat(server.node.requests.remove().hasField(operation)).isTrue();
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void taskKeysAndFollowUpQueuesMustBeInScope(Transport transport) throws Exception {
    for (String text :
        List.of(
            "enqueue {queue: 'queue-a' messages {} messages {key: '!key/a'}}",
            "enqueue {queue: 'queue-a' messages {} messages {group: '!queue-g'}}",
            "create_group {group: 'queue-g' follow_ups {queue: '!queue-a'}}",
            "complete {queue: 'queue-a' follow_ups {queue: 'queue-b' group: '!queue-g'}}",
            "ack {queue: '!queue-a' next {max_messages: 1}}",
            "complete {queue: '!queue-a' next {max_messages: 1}}",
            "complete {queue: 'queue-a' follow_ups {queue: 'queue-b'} follow_ups {queue: '!queue-c'}}",
            "complete {queue: 'queue-a' follow_ups {queue: 'queue-b' key: '!key/a'}}")) {
      assertRefused(transport, TextFormat.parse(text, Request.class), "admin", "PERMISSION_DENIED");
      assertThat(
              getOutcome(
                  transport, TextFormat.parse(text.replace("!", ""), Request.class), "write"))
          .isEqualTo("OK");
      server.node.requests.clear();
    }
  }

  @Test
  void onlyHealthChecksAndTheEmptyStatusPageArePublic() throws Exception {
    for (String path : List.of("/metrics", "/openapi.json")) {
      assertThat(server.callHttp("GET " + path, "").status()).isEqualTo(401);
      assertThat(server.callHttp("GET " + path, "", formatHeader("wrong")).getText())
          .contains("UNAUTHENTICATED")
          .doesNotContain(TOKEN_SUFFIX);
      assertThat(server.callHttp("GET " + path, "", formatHeader("read")).status()).isEqualTo(200);
    }
    for (String path : List.of("/healthz", "/readyz", "/", "/status.js", "/status.css")) {
      assertThat(server.callHttp("GET " + path, "").status()).isEqualTo(200);
    }
    assertThat(server.callHttp("GET /metrics", "", formatHeader("read").replace(":", "")).getText())
        .contains("INVALID_ARGUMENT")
        .doesNotContain(TOKEN_SUFFIX);
    assertThat(
            new GrpcCall<>(channel, HealthGrpc.getCheckMethod())
                .sendLast(HealthCheckRequest.getDefaultInstance())
                .awaitStatus())
        .isEqualTo(Status.Code.OK);

    var reflection = ServerReflectionGrpc.getServerReflectionInfoMethod();
    ServerReflectionRequest request =
        ServerReflectionRequest.newBuilder().setListServices("").build();
    assertThat(new GrpcCall<>(channel, reflection).sendLast(request).awaitStatus())
        .isEqualTo(Status.Code.UNAUTHENTICATED);
    assertThat(
            new GrpcCall<>(channel, reflection, createMetadata("read"))
                .sendLast(request)
                .readResponse()
                .getListServicesResponse()
                .getServiceList())
        .extracting(ServiceResponse::getName)
        .contains(WaylineGrpc.SERVICE_NAME);
  }

  @Test
  void statusAndMetricsOmitNamesOutOfScope() throws Exception {
    Response status =
        TextFormat.parse(
            "get_cluster_status {servers {queues {queue: 'queue-a'} queues {queue: 'hidden'} contended_leases {key: 'key/a'} contended_leases {key: 'hidden'} history {oldest_age_ms: 98765}}}",
            Response.class);
    server.node.responder = _ -> status;
    assertThat(server.callHttp("GET /v1/cluster", "", formatHeader("admin")).getText())
        .contains("queue-a", "key/a")
        .doesNotContain("hidden", "98765");
    assertThat(server.callHttp("GET /metrics", "", formatHeader("admin")).getText())
        .contains("queue-a")
        .doesNotContain("hidden");
  }

  @Test
  void listedContentsAndOtherKeysNeedTheWriteRight() throws Exception {
    Response page =
        TextFormat.parse(
            "list_messages {messages {key: 'key/a' body: 'abc' attributes {key: 'trace' value: '1'}} messages {key: 'hidden'}}",
            Response.class);
    server.node.responder = _ -> page;
    String route = "GET /v1/queues/queue-a/messages";
    assertThat(server.callHttp(route, "", formatHeader("read")).getText())
        .contains("key/a", "PERMISSION_DENIED")
        .doesNotContain("YWJj", "trace", "hidden");
    assertThat(server.callHttp(route, "", formatHeader("write")).getText())
        .contains("YWJj", "trace", "hidden");
  }

  @Test
  void queueListAndItsPageTokenOmitNamesOutOfScope() throws Exception {
    NavigableSet<String> names = new TreeSet<>(List.of("a", "b", "queue-a", "queue-b", "y", "z"));
    server.node.responder =
        request -> {
          // As in the catalog, a page token is the first name of its page.
          String name = names.ceiling(request.getListQueues().getPageToken());
          ListQueuesResponse.Builder page =
              ListQueuesResponse.newBuilder()
                  .setNextPageToken(name.equals("z") ? "" : names.higher(name));
          return Response.newBuilder()
              .setListQueues(page.addQueues(QueueDescription.newBuilder().setQueue(name)))
              .build();
        };
    assertThat(server.callHttp("GET /v1/queues", "", formatHeader("read")).getText())
        .isEqualTo("{\"queues\":[{\"queue\":\"queue-a\"}],\"next_page_token\":\"queue-b\"}\n");
    assertThat(
            server
                .callHttp("GET /v1/queues?page_token=queue-b", "", formatHeader("read"))
                .getText())
        .isEqualTo("{\"queues\":[{\"queue\":\"queue-b\"}],\"next_page_token\":\"\"}\n");
  }

  @Test
  void scheduleListingOmitsNamesOutOfScopeAndAReadersContents() throws Exception {
    Response schedules =
        TextFormat.parse(
            """
            list_schedules {
              schedules {schedule: 'hidden' queue: 'queue-a'}
              schedules {schedule: 'queue-b' queue: 'hidden'}
              schedules {schedule: 'queue-c' queue: 'queue-a' key: 'secret'}
            }""",
            Response.class);
    server.node.responder = _ -> schedules;

    assertThat(server.callHttp("GET /v1/schedules", "", formatHeader("read")).getText())
        .contains("queue-c")
        .doesNotContain("hidden", "secret");
    assertThat(server.callHttp("GET /v1/schedules", "", formatHeader("write")).getText())
        .contains("secret");
  }

  @Test
  void limitsOutOfScopeAreNeitherListedNorUsable() throws Exception {
    Response limits =
        TextFormat.parse(
            """
            list_limits {
              limits {limit: 'hidden'}
              limits {limit: 'queue-b' queues: ['queue-a', 'hidden']}
            }""",
            Response.class);
    String route = "POST /v1/queues/queue-a/settings";
    String settings = "{\"settings\": {\"limits\": {\"names\": [\"queue-b\", \"NAME\"]}}}";

    assertThat(
            server
                .callHttp(route, settings.replace("NAME", "queue-c"), formatHeader("admin"))
                .status())
        .isEqualTo(200);
    assertThat(
            server
                .callHttp(route, settings.replace("NAME", "hidden"), formatHeader("admin"))
                .status())
        .isEqualTo(403);
    server.node.responder = _ -> limits;
    assertThat(server.callHttp("GET /v1/limits", "", formatHeader("read")).getText())
        .contains("queue-b", "queue-a")
        .doesNotContain("hidden");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          GET /v1/queues                      | list_queues {queues {queue: 'queue-a' settings {limits {names: 'NAME'}}}}
          GET /v1/queues/queue-a              | get_queue {settings {limits {names: 'NAME'}}}
          POST /v1/queues/queue-a/resume      | resume_queue {settings {limits {names: 'NAME'}}}
          GET /v1/queues/queue-a/messages     | list_messages {messages {group: 'NAME'}}
          POST /v1/queues/queue-a/dequeue     | dequeue {messages {group: 'NAME'}}
          POST /v1/queues/queue-a/ack         | ack {next {messages {group: 'NAME'}}}
          POST /v1/queues/queue-a/complete    | complete {next {messages {attributes [{key: 'wayline.group'}, {key: 'wayline.state'}, {key: 'wayline.reason' value: 'from "NAME"'}]}}}
          POST /v1/groups/queue-g/close       | close_group {reason: 'It waited for "NAME", which failed'}
          GET /v1/groups                      | list_groups {groups {status {reason: 'from "NAME"'}}}
          GET /v1/groups/queue-g/description  | describe_group {awaited_messages {queue: 'queue-a' group: 'NAME'}}
          GET /v1/cluster                     | get_cluster_status {servers {groups {status {group: 'queue-g' reason: '"NAME"'}}}}
          """)
  void repliesMaskForeignNames(String route, String template) throws Exception {
    Response own = TextFormat.parse(template.replace("NAME", "queue-own"), Response.class);
    Response foreign = TextFormat.parse(template.replace("NAME", "a\"foreign"), Response.class);

    server.node.responder = _ -> own;
    String ownText = server.callHttp(route, "", formatHeader("admin")).getText();
    server.node.responder = _ -> foreign;

    assertThat(ownText).contains("queue-own");
    assertThat(server.callHttp(route, "", formatHeader("admin")).getText())
        .isEqualTo(ownText.replace("queue-own", "(hidden)"));
  }

  @Test
  void queueListSkipsThePagesOfForeignQueues() throws Exception {
    server.node.responder =
        request -> {
          String name = request.getListQueues().getPageToken();
          String nextName = name.equals("queue-") ? "z" : name.length() < 50 ? name + "a" : "";
          ListQueuesResponse.Builder page = ListQueuesResponse.newBuilder();
          page.setNextPageToken(nextName).addQueuesBuilder().setQueue(name);
          return Response.newBuilder().setListQueues(page).build();
        };

    assertThat(server.callHttp("GET /v1/queues", "", formatHeader("read")).getText())
        .isEqualTo("{\"queues\":[{\"queue\":\"queue-\"}],\"next_page_token\":\"\"}\n");
    assertThat(server.node.requests).hasSize(2);
  }

  @Test
  void defaultKeyOfAScheduleMustBeInScope() throws Exception {
    String schedule = "{\"schedule\": \"queue-s\", \"queue\": \"queue-a\"}";

    assertThat(server.callHttp("PUT /v1/schedules", schedule, formatHeader("admin")).getText())
        .contains("PERMISSION_DENIED", "key 'queue-s'");
  }

  @Test
  void keyListingAndPoliciesOmitNamesOutOfScope() throws Exception {
    assertThat(server.callHttp("GET /v1/keys", "", formatHeader("read")).status()).isEqualTo(200);
    assertThat(server.node.requests.remove().getListKeys().getPrefix()).isEqualTo("key/");

    Response policies =
        TextFormat.parse(
            "list_key_policies {policies {prefix: 'hidden'} policies {prefix: 'ke'} policies {prefix: 'key/a'}}",
            Response.class);
    server.node.responder = _ -> policies;
    assertThat(server.callHttp("GET /v1/key-policies", "", formatHeader("read")).getText())
        .contains("\"ke\"", "key/a")
        .doesNotContain("hidden");
    assertThat(
            server
                .callHttp("DELETE /v1/key-policies?prefix=ke", "", formatHeader("admin"))
                .status())
        .isEqualTo(403);
  }

  @Test
  void peerCallNeedsThePeerSecret() throws Exception {
    for (String secret : List.of("", "wrong", "admin" + TOKEN_SUFFIX, "secret")) {
      assertThat(server.node.peerCallThreads).isEmpty();
      try (TestPeer peer =
          new TestPeer(
              new SecurityConfig(
                  Authenticator.DISABLED, SecurityConfig.derivePeerKey(secret), null))) {
        assertThat(peer.callPeer(server.getAddress(), ByteString.EMPTY))
            .isEqualTo(secret.equals("secret") ? ByteString.EMPTY : TestPeer.Failed.NOT_SENT);
      }
    }
  }

  /** A real caller stops at the server's proof, so only a raw one tests the server's own check. */
  @Test
  void serverRefusesItsOwnProofFromACaller() throws Exception {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port)) {
      socket.setSoTimeout(TestServer.TIMEOUT_SECONDS * 1000);
      socket.getOutputStream().write(("\0WAYLINE-PEER/1\n" + "\0".repeat(4 + 16)).getBytes(UTF_8));
      socket.getInputStream().skipNBytes(16);
      byte[] proof = socket.getInputStream().readNBytes(32);
      byte[] request = FakeNode.createPeerRequest(ByteString.EMPTY).toByteArray();
      ByteBuffer output = ByteBuffer.allocate(proof.length + 13 + request.length);
      socket
          .getOutputStream()
          .write(
              output
                  .put(proof)
                  .putInt(request.length)
                  .put((byte) 1)
                  .putLong(1)
                  .put(request)
                  .array());
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
      assertThat(server.node.peerCallThreads).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "localhost:7400, Origin: http://localhost:7400, 200",
    "[::1]:7400, Sec-Fetch-Site: same-origin, 200",
    "127.0.0.1:7400, Origin: https://other.example, 403",
    "127.0.0.1:7400, Origin: http://127.0.0.1:8080, 403",
    "127.0.0.1:7400, Origin: null, 403",
    "127.0.0.1:7400, Sec-Fetch-Site: cross-site, 403",
    "rebound.example:7400, Origin: http://rebound.example:7400, 403",
    "127.0.0.1.rebound.example, Accept: */*, 403"
  })
  void loopbackServerRefusesOtherOrigins(String host, String header, int status) throws Exception {
    try (TestServer openServer = new TestServer()) {
      assertThat(
              openServer.callHttp("POST /v1/queues/q/purge", "", "Host: " + host, header).status())
          .isEqualTo(status);
      assertThat(openServer.node.requests).hasSize(status == 200 ? 1 : 0);
    }
  }

  private void assertRefused(
      Transport transport, Request request, String tokenName, String expectedCode)
      throws Exception {
    assertThat(getOutcome(transport, request, tokenName))
        .as("%s with %s", request, tokenName)
        .isEqualTo(expectedCode);
    assertThat(server.node.requests).isEmpty();
  }

  /** Returns "OK" or the failure's code. */
  private String getOutcome(Transport transport, Request request, String tokenName)
      throws Exception {
    FieldDescriptor operation = Iterables.getOnlyElement(request.getAllFields().keySet());
    Message message = (Message) request.getField(operation);
    return switch (transport) {
      case HTTP -> callHttp(routes.get(operation.getName()), message, tokenName);
      case GRPC ->
          new GrpcCall<>(channel, findMethod(message), createMetadata(tokenName))
              .sendLast(message)
              .awaitStatus()
              .name();
      case EXCHANGE -> {
        var call =
            new GrpcCall<>(channel, WaylineGrpc.getExchangeMethod(), createMetadata(tokenName));
        if (call.sendLast(RequestBatch.newBuilder().addRequests(request).build()).awaitStatus()
            != Status.Code.OK) {
          yield call.awaitFailure().getCode().name();
        }
        Response response = call.readResponse().getResponses(0);
        yield response.hasFailure() ? response.getFailure().getCode().name() : "OK";
      }
    };
  }

  private String callHttp(String route, Message message, String tokenName) throws IOException {
    JsonObject fields =
        JsonParser.parseString(JsonFormat.printer().print(message)).getAsJsonObject();
    String methodAndUri = route;
    if (route.contains("{queue}")) {
      methodAndUri =
          route.replace("{queue}", URLEncoder.encode(fields.remove("queue").getAsString(), UTF_8));
    } else if (fields.has("group")) {
      methodAndUri =
          route.replace("{group}", URLEncoder.encode(fields.remove("group").getAsString(), UTF_8));
    } else if (fields.has("key") && !fields.has("schedule")) {
      methodAndUri +=
          "?key="
              + fields.remove("key").getAsString()
              + (fields.remove("token") == null ? "" : "&token=1");
    }
    Reply reply = server.callHttp(methodAndUri, fields.toString(), formatHeader(tokenName));
    return reply.status() == 200 ? "OK" : reply.parseJson().get("code").getAsString();
  }

  @SuppressWarnings("unchecked") // Every request type is a Message.
  private static MethodDescriptor<Message, ?> findMethod(Message request) {
    return (MethodDescriptor<Message, ?>)
        WaylineGrpc.getServiceDescriptor().getMethods().stream()
            .filter(
                method ->
                    ((PrototypeMarshaller<?>) method.getRequestMarshaller())
                        .getMessageClass()
                        .isInstance(request))
            .findAny()
            .orElseThrow();
  }

  private static Request createRequest(FieldDescriptor operation, String key, String queue) {
    Message.Builder message = Request.newBuilder().newBuilderForField(operation);
    Map<String, Object> values =
        Map.of(
            "key",
            key,
            "prefix",
            operation.getName().equals("list_groups") ? queue : key,
            "queue",
            queue,
            "group",
            queue,
            "schedule",
            queue,
            "limit",
            queue,
            "token",
            1L,
            "all",
            true);
    for (FieldDescriptor field : operation.getMessageType().getFields()) {
      if (values.containsKey(field.getName())) {
        message.setField(field, values.get(field.getName()));
      }
    }
    return Request.newBuilder().setField(operation, message.build()).build();
  }

  private static String formatHeader(String tokenName) {
    return tokenName == null ? "Accept: */*" : "Authorization: Bearer " + tokenName + TOKEN_SUFFIX;
  }

  private static Metadata createMetadata(String tokenName) {
    Metadata headers = new Metadata();
    if (tokenName != null) {
      headers.put(
          Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER),
          "Bearer " + tokenName + TOKEN_SUFFIX);
    }
    return headers;
  }
}
