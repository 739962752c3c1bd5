package dev.wayline.server;

import static dev.wayline.server.TestServer.waitUntil;
import static dev.wayline.server.connection.ClientConnection.SHED_FRACTION_HEADER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Stopwatch;
import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.WaylineGrpc;
import dev.wayline.server.RawHttp.Reply;
import dev.wayline.server.security.SecurityConfig;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class DrainTest {
  @Test
  void sheddingServerAsksHttpClientsToReconnect() throws Exception {
    try (TestServer server = new TestServer();
        RawHttp http = server.openHttp()) {
      assertThat(getLease(http).headers()).doesNotContainKeys("connection", SHED_FRACTION_HEADER);

      server.node.shedFraction = 1;

      waitUntil(
          () -> {
            Reply reply = getLease(http);
            assertThat(reply.status()).isEqualTo(200);
            assertThat(reply.headers()).containsEntry(SHED_FRACTION_HEADER, "1.0");
            return "close".equals(reply.headers().get("connection"));
          });
    }
  }

  @Test
  void sheddingServerAsksUnaryGrpcClientsToReconnect() throws Exception {
    try (TestServer server = new TestServer()) {
      ManagedChannel channel = server.openChannel();
      AtomicReference<Metadata> headers = new AtomicReference<>();
      var stub =
          WaylineGrpc.newBlockingStub(channel)
              .withInterceptors(
                  MetadataUtils.newCaptureMetadataInterceptor(headers, new AtomicReference<>()));
      GetLeaseRequest request = GetLeaseRequest.newBuilder().setKey("k").build();
      var _ = stub.getLease(request);
      AtomicBoolean hasDisconnected = new AtomicBoolean();
      channel.notifyWhenStateChanged(ConnectivityState.READY, () -> hasDisconnected.set(true));

      server.node.shedFraction = 1;

      waitUntil(() -> !stub.getLease(request).getHeld() && hasDisconnected.get());
      assertThat(
              headers
                  .get()
                  .get(Metadata.Key.of(SHED_FRACTION_HEADER, Metadata.ASCII_STRING_MARSHALLER)))
          .isEqualTo("1.0");
    }
  }

  @Test
  void shutdownEndsWaitsAndCompletesEveryOtherCall() throws Exception {
    try (TestServer server = new TestServer();
        TestPeer peer = new TestPeer(SecurityConfig.DISABLED);
        RawHttp waiter = server.openHttp();
        RawHttp upload = server.openHttp();
        RawHttp idle = server.openHttp()) {
      idle.sendHeaders("GET /readyz");
      assertThat(idle.readReply().status()).isEqualTo(200);
      upload.sendHeaders(
          "PUT /v1/state?key=k&token=1", "Content-Length: 2", "Expect: 100-continue");
      assertThat(upload.readReply().status()).isEqualTo(100);
      waiter.sendHeaders("POST /v1/leases/acquire?wait_ms=60000");
      var exchange = new GrpcCall<>(server.openChannel(), WaylineGrpc.getExchangeMethod());
      exchange.stream.sendMessage(GrpcTest.createWaitingBatch(1));
      TestPeer.PeerCall peerCall = peer.startCall(server.getAddress(), FakeNode.WAITING_PAYLOAD);
      waitUntil(() -> server.node.waitCount.get() == 3);

      FutureTask<Void> shutdown =
          new FutureTask<>(
              () -> {
                server.server.stop();
                return null;
              });
      Stopwatch stopwatch = Stopwatch.createStarted();
      Thread thread = Thread.startVirtualThread(shutdown);
      waitUntil(() -> thread.getState() == Thread.State.TIMED_WAITING);
      try (RawHttp probe = server.openHttp();
          RawHttp client = server.openHttp()) {
        probe.sendHeaders("GET /readyz");
        assertThat(probe.readReply().status()).isEqualTo(503);
        Reply reply = getLease(client);
        assertThat(reply.status()).isEqualTo(200);
        assertThat(reply.headers()).containsEntry(SHED_FRACTION_HEADER, "1.0");
      }

      assertThat(exchange.readResponse().getDraining()).isTrue();
      assertThat(stopwatch.elapsed()).isGreaterThanOrEqualTo(TestServer.DRAIN_DELAY);
      assertThat(server.node.handedOver).isTrue();
      assertThat(exchange.readResponse().getResponses(0).getCallId()).isEqualTo(1);
      assertThat(waiter.readReply().getText()).contains("LEASE_HELD");
      assertThat(peerCall.awaitResult()).isEqualTo(FakeNode.WAITING_PAYLOAD);

      // The port closes after every loop has been told to drain.
      waitUntil(() -> catchThrowable(() -> server.openHttp().close()) instanceof ConnectException);
      for (NettyLoop loop : server.loops) {
        loop.getEventLoop().submit(() -> {}).get();
      }

      // Calls that were sent before their client learned of the drain.
      exchange.stream.sendMessage(GrpcTest.createWaitingBatch(2));
      assertThat(exchange.readResponse().getResponses(0).getCallId()).isEqualTo(2);
      assertThat(peer.callPeer(server.getAddress(), ByteString.EMPTY)).isEqualTo(ByteString.EMPTY);
      idle.sendHeaders("GET /v1/leases?key=k");
      Reply lateReply = idle.readReply();
      assertThat(lateReply.status()).isEqualTo(200);
      assertThat(lateReply.headers()).containsEntry("connection", "close");

      assertThatThrownBy(() -> shutdown.get(1, TimeUnit.SECONDS))
          .isInstanceOf(TimeoutException.class);
      upload.sendText("ab");
      assertThat(upload.readReply().status()).isEqualTo(200);
      assertThat(exchange.readRemainingResponses()).isEmpty();
      shutdown.get(TestServer.TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
  }

  @Test
  void shutdownEndsAWaitForANewerState() throws Exception {
    try (TestServer server = new TestServer();
        RawHttp waiter = server.openHttp()) {
      waiter.sendHeaders("GET /v1/state?key=k&after_version=1&wait_ms=60000");
      waitUntil(() -> server.node.waitCount.get() == 1);

      server.server.stop();

      assertThat(waiter.readReply().status()).isEqualTo(503);
      assertThat(server.node.waitCount).hasValue(0);
    }
  }

  /** The connections last for a minute of calls, which is longer than the drain's timeout. */
  @Test
  void callsOnRarelyUsedConnectionsDoNotProlongAShutdown() throws Exception {
    try (TestServer server = new TestServer();
        Closer connections = Closer.create()) {
      Deque<RawHttp> pool = new ArrayDeque<>();
      while (pool.size() < 600) {
        pool.push(connections.register(server.openHttp()));
        getLease(pool.element());
      }
      FutureTask<Void> shutdown = startShutdown(server);

      while (!shutdown.isDone() && !pool.isEmpty()) {
        RawHttp http = pool.pop();
        Thread.sleep(100);
        var _ = catchThrowable(() -> getLease(http));
      }

      shutdown.get(TestServer.TIMEOUT_SECONDS, TimeUnit.SECONDS);
      assertThat(pool).as("connections that got no call").hasSizeGreaterThan(300);
    }
  }

  private static FutureTask<Void> startShutdown(TestServer server) {
    FutureTask<Void> shutdown =
        new FutureTask<>(
            () -> {
              server.server.stop();
              return null;
            });
    Thread.startVirtualThread(shutdown);
    return shutdown;
  }

  private static Reply getLease(RawHttp http) {
    try {
      http.sendHeaders("GET /v1/leases?key=k");
      return http.readReply();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
