package dev.wayline.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.ExtendRequest;
import dev.wayline.api.v1.WaylineGrpc;
import io.grpc.Status;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A zero that no server can honour must not become the default. */
class ZeroFieldsTest {
  @AutoClose private final TestServer server;

  ZeroFieldsTest() throws IOException {
    server = new TestServer();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          POST /v1/leases/acquire              | {"ttl_ms": #}                        | ttl_ms
          POST /v1/leases/renew                | {"ttlMs": "#"}                       | ttl_ms
          POST /v1/leases/acquire?timeout_ms=# | {}                                   | timeout_ms
          POST /v1/queues/q/dequeue            | {"max_messages": #}                  | max_messages
          POST /v1/queues/q/dequeue            | {"visibility_ms": #}                 | visibility_ms
          POST /v1/queues/q/extend             | {"visibility_ms": #}                 | visibility_ms
          POST /v1/queues/q/ack                | {"next": {"max_messages": #}}        | next.max_messages
          POST /v1/queues/q/complete           | {"next": {"visibility_ms": #}}       | next.visibility_ms
          POST /v1/queues/q/enqueue            | {"messages": [{"unique_id": "a", "unique_for_ms": #}]} | unique_for_ms
          GET /v1/keys?page_size=#             | ''                                   | page_size
          GET /v1/queues/q/messages?page_size=#| ''                                   | page_size
          """)
  void httpRefusesZero(String route, String body, String field) throws IOException {
    assertThat(server.callHttp(route.replace("#", "0"), body.replace("#", "0")).getText())
        .contains("INVALID_ARGUMENT", field + " is 0");
    assertThat(server.node.requests).isEmpty();

    server.callHttp(route.replace("#", "500"), body.replace("#", "500"));
    assertThat(server.node.requests).hasSize(1);
  }

  /** The libraries of 0.4.0 send no zero, because their fields have no presence. */
  @Test
  void grpcRefusesAStatedZeroAndAcceptsAnAbsentField() throws Exception {
    ExtendRequest.Builder request = ExtendRequest.newBuilder().setQueue("q");

    assertThat(callExtend(request.build())).isEqualTo(Status.Code.OK);
    assertThat(callExtend(request.setVisibilityMs(0).build()))
        .isEqualTo(Status.Code.INVALID_ARGUMENT);
  }

  private Status.Code callExtend(ExtendRequest request) throws Exception {
    return new GrpcCall<>(server.openChannel(), WaylineGrpc.getExtendMethod())
        .sendLast(request)
        .awaitStatus();
  }
}
