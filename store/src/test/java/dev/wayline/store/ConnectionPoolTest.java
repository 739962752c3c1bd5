package dev.wayline.store;

import static dev.wayline.store.MockServer.WRITTEN;
import static dev.wayline.store.MockServer.formatResponse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.PreconditionFailed;
import dev.wayline.core.port.ObjectStore.PutResult;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.store.http.ClientLimits;
import dev.wayline.store.http.ConnectionPool;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
final class ConnectionPoolTest {
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(10);
  private static final Written EXPECTED = new Written("tag");

  private MockServer server;
  private TestClient client;

  @AfterEach
  void closeClientAndServer() throws Exception {
    client.close();
    if (server != null) {
      server.close();
    }
  }

  @Test
  void reusesAConnection() throws Exception {
    startServer(request -> request.sendResponse(WRITTEN), LONG_TIMEOUT, 8);
    for (int i = 0; i < 10; i++) {
      assertThat(putObject(10).get()).isEqualTo(EXPECTED);
    }
    assertThat(server.connections).hasSize(1);
  }

  @Test
  void growsToItsLimitAndThenQueues() throws Exception {
    int limit = 1500;
    CountDownLatch inFlight = new CountDownLatch(limit);
    startServer(
        request -> {
          inFlight.countDown();
          inFlight.await();
          request.sendResponse(WRITTEN);
        },
        LONG_TIMEOUT,
        limit);

    for (var write : IntStream.range(0, 2 * limit).mapToObj(_ -> putObject(10)).toList()) {
      assertThat(write.get()).isEqualTo(EXPECTED);
    }
    assertThat(server.connections).hasSize(limit);
  }

  @Test
  void refusesARequestWhenTheQueueIsFull() throws Exception {
    startWithBlockedConnection(LONG_TIMEOUT);
    var queued =
        IntStream.range(0, ConnectionPool.MAX_WAITER_COUNT).mapToObj(_ -> putObject(1)).toList();

    assertFailure(putObject(1).get(), false, "requests are waiting for a connection");
    assertThat(queued).noneMatch(CompletableFuture::isDone);
  }

  @Test
  void timeoutBeforeSendingIsDefinite() throws Exception {
    startWithBlockedConnection(Duration.ofSeconds(3));

    assertFailure(putObject(1).get(), false, "no connection within 3000 ms");
    assertThat(server.requestHeads).hasSize(1);
  }

  @Test
  void timeoutAfterSendingIsUnknownAndGrowsWithTheBody() throws Exception {
    startServer(MockServer.Request::readBody, Duration.ofSeconds(3), 1);

    assertFailure(putObject(250_000).get(), true, "no complete response within 3250 ms");
    server.closedConnections.acquire();
    assertThat(server.requestHeads).hasSize(1);
  }

  @Test
  void doesNotResendWhenAReusedConnectionCloses() throws Exception {
    startServer(
        request -> {
          if (server.requestHeads.size() == 2) {
            request.socket().close();
          } else {
            request.sendResponse(WRITTEN);
          }
        },
        LONG_TIMEOUT,
        1);

    assertThat(putObject(1).get()).isEqualTo(EXPECTED);
    assertFailure(putObject(2).get(), true, "connection");
    assertThat(putObject(3).get()).isEqualTo(EXPECTED);
    assertThat(server.requestHeads).hasSize(3);
  }

  @Test
  void replacesAConnectionThatTheStoreClosedWhileIdle() throws Exception {
    startServer(request -> request.sendResponse(WRITTEN), LONG_TIMEOUT, 1);
    assertThat(putObject(1).get()).isEqualTo(EXPECTED);
    server.connections.getFirst().shutdownOutput();
    server.closedConnections.acquire();

    assertThat(putObject(1).get()).isEqualTo(EXPECTED);
    assertThat(server.connections).hasSize(2);
  }

  @Test
  void bytesAfterAResponseDoNotAnswerTheNextRequest() throws Exception {
    String surplus = formatResponse(412, "");
    startServer(request -> request.sendResponse(MockServer.WRITTEN + surplus), LONG_TIMEOUT, 1);

    assertThat(List.of(putObject(1).get(), putObject(1).get())).containsOnly(EXPECTED);
    assertThat(server.connections).hasSize(2);
  }

  @Test
  void obeysConnectionClose() throws Exception {
    startServer(
        request -> request.sendResponse(formatResponse(200, "", "ETag: tag", "Connection: close")),
        LONG_TIMEOUT,
        1);

    assertThat(List.of(putObject(1).get(), putObject(1).get())).containsOnly(EXPECTED);
    assertThat(server.connections).hasSize(2);
  }

  @Test
  void keepsAConnectionThatStaysOpenAfterARejection() throws Exception {
    startServer(request -> request.sendResponse(formatResponse(412, "")), LONG_TIMEOUT, 1);

    assertThat(List.of(putObject(1).get(), putObject(1).get()))
        .containsOnly(new PreconditionFailed());
    assertThat(server.connections).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsARejectionThatInterruptsAnUpload(boolean closesConnection) throws Exception {
    startServer(
        request -> {
          request.writeText(formatResponse(412, ""));
          if (closesConnection) {
            request.socket().close();
          } else {
            request.readBody();
          }
        },
        LONG_TIMEOUT,
        1);

    for (int i = 0; i < 5; i++) {
      assertThat(putObject(20_000_000).get()).isEqualTo(new PreconditionFailed());
    }
  }

  @Test
  void closesIdleConnections() throws Exception {
    server = new MockServer(request -> request.sendResponse(WRITTEN));
    client =
        new TestClient(
            new ClientLimits(LONG_TIMEOUT, Duration.ofMillis(50), 1),
            "s3://bucket",
            server.getUrl());
    assertThat(putObject(1).get()).isEqualTo(EXPECTED);
    server.closedConnections.acquire();

    assertThat(putObject(1).get()).isEqualTo(EXPECTED);
    assertThat(server.connections).hasSize(2);
  }

  @Test
  void callbackExceptionDoesNotFailTheNextRequest() throws Exception {
    startServer(request -> request.sendResponse(WRITTEN), LONG_TIMEOUT, 1);
    client.loop.execute(
        () ->
            client.loopStore.get(
                "a/1",
                null,
                _ -> {
                  throw new IllegalStateException("thrown by the test");
                }));

    assertThat(putObject(1).get()).isEqualTo(EXPECTED);
  }

  @Test
  void refusedConnectionIsDefinite() throws Exception {
    // A bound socket that does not listen reserves a port that refuses connections.
    try (Socket socket = new Socket()) {
      socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      client = new TestClient("s3://bucket", "http://127.0.0.1:" + socket.getLocalPort());
      for (var write : IntStream.range(0, 100).mapToObj(_ -> putObject(1)).toList()) {
        assertFailure(write.get(), false, "cannot connect");
      }
    }
  }

  private void startServer(MockServer.Script script, Duration timeout, int maxConnectionCount)
      throws Exception {
    server = new MockServer(script);
    client =
        new TestClient(
            new ClientLimits(timeout, LONG_TIMEOUT, maxConnectionCount),
            "s3://bucket",
            server.getUrl());
  }

  /** Occupies the only connection with a write whose size extends its timeout by 50 s. */
  private void startWithBlockedConnection(Duration timeout) throws Exception {
    CountDownLatch received = new CountDownLatch(1);
    startServer(
        request -> {
          received.countDown();
          request.readBody();
        },
        timeout,
        1);
    var _ = putObject(50_000_000);
    received.await();
  }

  private CompletableFuture<PutResult> putObject(int size) {
    return client.store.put("a/1", TestClient.createRope(size), new IfAbsent());
  }

  private static void assertFailure(PutResult result, boolean mayBeApplied, String reasonPart) {
    assertThat(result)
        .isInstanceOfSatisfying(
            Failed.class,
            failed -> {
              assertThat(failed.reason()).contains(reasonPart);
              assertThat(failed.mayBeApplied()).isEqualTo(mayBeApplied);
            });
  }
}
