package dev.wayline.server;

import static dev.wayline.server.TestServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.RequestBatch;
import dev.wayline.api.v1.WaylineGrpc;
import io.grpc.Status;
import java.io.IOException;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Requests that waited in the server's sockets or queues must not start with a fresh timeout. */
class LateRequestTest {
  private static final String PURGE = "POST /v1/queues/q/purge";

  @AutoClose private final TestServer server = new TestServer();
  @AutoClose private final RawHttp http = server.openHttp();

  LateRequestTest() throws IOException {
    http.sendHeaders("GET /healthz");
    assertThat(http.readReply().status()).isEqualTo(200);
  }

  @Test
  void stallDiscardsOpenAndUnacceptedConnections() throws Exception {
    var exchange = new GrpcCall<>(server.openChannel(), WaylineGrpc.getExchangeMethod());
    exchange.stream.sendMessage(RequestBatch.getDefaultInstance());
    exchange.readResponse();

    CountDownLatch resumption = pauseLoops();
    try (RawHttp unaccepted = server.openHttp()) {
      unaccepted.sendHeaders(PURGE);
      http.sendHeaders(PURGE);
      exchange.stream.sendMessage(GrpcTest.createWaitingBatch(1));
      Thread.sleep(10_100);
      resumption.countDown();

      assertThatThrownBy(unaccepted::readReply).isInstanceOf(IOException.class);
    }
    assertThatThrownBy(http::readReply).isInstanceOf(IOException.class);
    assertThat(exchange.awaitStatus()).isEqualTo(Status.Code.UNAVAILABLE);
    assertThat(server.node.requests).isEmpty();
    waitUntil(this::acceptsCalls);
  }

  @Test
  void shortPauseKeepsConnectionsAndCountsAgainstTimeouts() throws Exception {
    CountDownLatch resumption = pauseLoops();
    http.sendHeaders(PURGE + "?timeout_ms=1000");
    http.sendHeaders(PURGE);
    Thread.sleep(1500);
    resumption.countDown();

    assertThat(http.readReply().getText()).contains("UNAVAILABLE", "not_applied");
    assertThat(http.readReply().status()).isEqualTo(200);
    assertThat(server.node.requests).hasSize(1);
    assertThat(server.node.requests.remove().getTimeoutMs()).isBetween(1, 8500);
  }

  @Test
  void pipelinedRequestAgesBehindAnUnreadResponse() throws Exception {
    server.node.states.put("k", TestServer.createRandomBytes(30 << 20));
    http.sendHeaders("GET /v1/state?key=k");
    // More than the server reads ahead, so that the last ones wait in its socket.
    int requestCount = 100;
    for (int index = 0; index < requestCount; index++) {
      http.sendHeaders(PURGE + "?timeout_ms=1000", "Padding: " + "x".repeat(500));
      Thread.sleep(1);
    }
    Thread.sleep(2000);

    assertThat(http.readReply().status()).isEqualTo(200);
    for (int index = 0; index < requestCount; index++) {
      RawHttp.Reply reply = http.readReply();
      assertThat(reply.status()).isEqualTo(503);
      if ("close, wayline-direct".equals(reply.headers().get("connection"))) {
        break;
      }
      assertThat(reply.headers()).containsEntry("connection", "keep-alive, wayline-direct");
    }
    assertThat(server.node.requests).noneMatch(Request::hasPurgeQueue);
  }

  private boolean acceptsCalls() {
    try {
      return server.callHttp(PURGE, "").status() == 200;
    } catch (IOException exception) {
      return false;
    }
  }

  /** Blocks every loop until the result is counted down. */
  private CountDownLatch pauseLoops() throws InterruptedException {
    CountDownLatch pause = new CountDownLatch(server.loops.size());
    CountDownLatch resumption = new CountDownLatch(1);
    for (NettyLoop loop : server.loops) {
      loop.execute(
          () -> {
            pause.countDown();
            Uninterruptibles.awaitUninterruptibly(resumption);
          });
    }
    pause.await();
    return resumption;
  }
}
