package dev.wayline.server;

import static dev.wayline.server.TestServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.RequestBatch;
import dev.wayline.api.v1.ResponseBatch;
import dev.wayline.api.v1.WaylineGrpc;
import dev.wayline.server.connection.ConnectionLimit;
import dev.wayline.server.security.SecurityConfig;
import io.grpc.Status;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class ConnectionTest {
  private static final String ACQUIRE = "POST /v1/leases/acquire";

  @Test
  void fullServerStillServesPeersOperatorsAndRenewals() throws Exception {
    List<RawHttp> silentClients = new ArrayList<>();
    try (TestServer server = startServer(1)) {
      try (RawHttp waiter = server.openHttp();
          TestPeer peer = new TestPeer(SecurityConfig.DISABLED)) {
        waiter.sendHeaders(ACQUIRE + "?wait_ms=60000");
        waitUntil(() -> server.node.waitCount.get() == 1);
        while (silentClients.size() < ConnectionLimit.computeExcessCount() + 50) {
          silentClients.add(server.openHttp());
        }
        assertThat(silentClients.getFirst().readUntilClosed()).isEmpty();

        assertThat(server.callHttp(ACQUIRE, "").getText()).contains("OVERLOADED", "connections");
        var exchange = openExchange(server);
        exchange.stream.sendMessage(GrpcTest.createWaitingBatch(1));
        assertThat(exchange.readResponse().getDraining()).isTrue();
        assertThat(exchange.readResponse().getResponses(0).getFailure().getCode())
            .isEqualTo(FailureCode.OVERLOADED);
        for (String route :
            List.of("GET /healthz", "GET /metrics", "GET /v1/cluster", "POST /v1/leases/renew")) {
          assertThat(server.callHttp(route, "").status()).as(route).isEqualTo(200);
        }
        assertThat(peer.callPeer(server.getAddress(), ByteString.EMPTY))
            .isEqualTo(ByteString.EMPTY);
      }
      for (RawHttp client : silentClients) {
        client.close();
      }
      waitUntil(() -> server.callHttp(ACQUIRE, "").status() == 200);
    }
  }

  @Test
  void burstAtAFullServerReplacesNoConnectionBeforeItsRequestIsRead() throws Exception {
    try (TestServer server = startServer(1);
        RawHttp waiter = server.openHttp();
        Closer connections = Closer.create()) {
      waiter.sendHeaders(ACQUIRE + "?wait_ms=60000");
      waitUntil(() -> server.node.waitCount.get() == 1);
      CompletableFuture<Void> burstEnd = new CompletableFuture<>();
      CountDownLatch blocked = new CountDownLatch(server.loops.size());
      for (NettyLoop loop : server.loops) {
        loop.execute(
            () -> {
              blocked.countDown();
              burstEnd.join();
            });
      }
      blocked.await();
      RawHttp holder = connections.register(server.openHttp());
      holder.sendHeaders("POST /v1/leases/renew");
      for (int count = 0; count < 2 * ConnectionLimit.computeExcessCount(); count++) {
        connections.register(server.openHttp());
      }

      burstEnd.complete(null);

      assertThat(holder.readReply().status()).isEqualTo(200);
    }
  }

  @Test
  void standbyConnectionYieldsToAClientThatHasNone() throws Exception {
    try (TestServer server = startServer(2)) {
      var active = openExchange(server);
      active.stream.sendMessage(GrpcTest.createWaitingBatch(1));
      waitUntil(() -> server.node.waitCount.get() == 1);
      var standby = openExchange(server);

      waitUntil(() -> server.callHttp(ACQUIRE, "").status() == 200);
      assertThat(standby.awaitStatus()).isEqualTo(Status.Code.UNAVAILABLE);
      assertThat(server.node.waitCount).hasValue(1);
    }
  }

  @Test
  void oldConnectionsAreAskedToReconnectAndKeepTheirCalls() throws Exception {
    try (TestServer server = new TestServer(SecurityConfig.DISABLED, 0, 10, 60_000, 1000);
        RawHttp http = server.openHttp()) {
      var exchange = new GrpcCall<>(server.openChannel(), WaylineGrpc.getExchangeMethod());
      exchange.stream.sendMessage(GrpcTest.createWaitingBatch(1));
      assertThat(exchange.readResponse().getDraining()).isTrue();
      exchange.stream.sendMessage(RequestBatch.newBuilder().addCancelledCallIds(1).build());
      assertThat(exchange.readResponse().getResponses(0).getFailure().getCode())
          .isEqualTo(FailureCode.LEASE_HELD);
      waitUntil(
          () -> {
            http.sendHeaders(ACQUIRE);
            RawHttp.Reply reply = http.readReply();
            assertThat(reply.status()).isEqualTo(200);
            return reply.headers().containsKey("connection");
          });
      assertThat(http.readUntilClosed()).isEmpty();
    }
  }

  private static TestServer startServer(int maxConnectionCount) throws IOException {
    return new TestServer(SecurityConfig.DISABLED, 0, maxConnectionCount, 60_000);
  }

  private static GrpcCall<RequestBatch, ResponseBatch> openExchange(TestServer server)
      throws InterruptedException {
    var exchange = new GrpcCall<>(server.openChannel(), WaylineGrpc.getExchangeMethod());
    exchange.stream.sendMessage(RequestBatch.getDefaultInstance());
    exchange.readResponse();
    return exchange;
  }
}
