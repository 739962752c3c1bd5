package dev.wayline.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.PutResult;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.transport.DescriptorBudget;
import io.netty.handler.ssl.SslContextBuilder;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
final class DescriptorBudgetTest {
  private static final int RESERVED_COUNT = 2;
  private static final int PERMIT_COUNT = 10;
  private static final int MIN_FREE_COUNT = 4;
  private static final int MAX_CONNECTION_COUNT = RESERVED_COUNT + PERMIT_COUNT - MIN_FREE_COUNT;

  private final Semaphore permits = new Semaphore(PERMIT_COUNT);

  @Test
  void storeBorrowsUnusedDescriptorsUntilClientsNeedThem() throws Exception {
    CountDownLatch inFlight = new CountDownLatch(MAX_CONNECTION_COUNT);
    CountDownLatch resumption = new CountDownLatch(1);
    try (MockServer server =
            new MockServer(
                request -> {
                  inFlight.countDown();
                  resumption.await();
                  request.sendResponse(MockServer.WRITTEN);
                });
        TestClient client = createClient(server.getUrl())) {
      List<CompletableFuture<PutResult>> writes = startWrites(client);
      inFlight.await();
      assertThat(permits.drainPermits()).as("permits left for clients").isEqualTo(MIN_FREE_COUNT);

      resumption.countDown();

      assertThat(writes).allMatch(write -> write.join() instanceof Written);
      assertThat(server.connections).hasSize(MAX_CONNECTION_COUNT);
      assertThat(permits.availablePermits()).isEqualTo(MIN_FREE_COUNT / 2);
      server.closedConnections.acquire(MIN_FREE_COUNT / 2);
    }
  }

  @Test
  void failedConnectionsReturnTheirPermits() throws Exception {
    try (Socket closedPort = new Socket()) {
      closedPort.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      try (TestClient client = createClient("http://127.0.0.1:" + closedPort.getLocalPort())) {
        assertThat(startWrites(client)).allMatch(write -> write.join() instanceof Failed);
        assertThat(permits.availablePermits()).isEqualTo(PERMIT_COUNT);
      }
    }
  }

  private TestClient createClient(String url) {
    return new TestClient(
        new StoreFactory(
            StoreConfig.parse("s3://bucket", List.of(url), "us-east-1"),
            TestClient.createStaticCredentials(),
            SslContextBuilder.forClient(),
            TestClient.LONG_TIMEOUTS,
            new DescriptorBudget(RESERVED_COUNT, permits, MIN_FREE_COUNT)));
  }

  private static List<CompletableFuture<PutResult>> startWrites(TestClient client) {
    return Stream.generate(() -> client.store.put("a/1", TestClient.createRope(1), new IfAbsent()))
        .limit(30)
        .toList();
  }
}
