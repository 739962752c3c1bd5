package dev.wayline.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.AcquireResponse;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.ReceiptResult;
import dev.wayline.api.v1.ReceiptsResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** Gives each test a preferred and a standby server, and closes its clients. */
@Timeout(90)
abstract class ClientTestBase {
  static final Duration MINUTE = Duration.ofMinutes(1);

  FakeServer server;
  FakeServer standby;
  final AtomicLong wallOffsetMillis = new AtomicLong();
  private final AtomicLong suspendedMillis = new AtomicLong();
  private final List<WaylineClient> clients = new ArrayList<>();

  @BeforeEach
  final void startServers() throws IOException {
    server = new FakeServer(0);
    standby = new FakeServer(0);
  }

  @AfterEach
  final void stopServers() throws InterruptedException {
    clients.forEach(WaylineClient::close);
    server.killServer();
    standby.killServer();
  }

  final ClientOptions.Builder createOptions() {
    LongSupplier uptimeMillis = () -> System.nanoTime() / 1_000_000 + suspendedMillis.get();
    return ClientOptions.newBuilder(server.getEndpoint())
        .setClock(
            new BootClock(() -> uptimeMillis.getAsLong() + wallOffsetMillis.get(), uptimeMillis));
  }

  /** Advances the wall clock and the uptime, and not {@link System#nanoTime}. */
  final void suspendMachine(Duration duration) {
    suspendedMillis.addAndGet(duration.toMillis());
  }

  final WaylineClient createClient() {
    return createClient(createOptions());
  }

  final WaylineClient createClient(ClientOptions.Builder options) {
    WaylineClient client = new WaylineClient(options.build());
    clients.add(client);
    return client;
  }

  final WaylineClient createFailoverClient() {
    return createClient(createFailoverOptions());
  }

  final ClientOptions.Builder createFailoverOptions() {
    return ClientOptions.newBuilder(List.of(standby.getEndpoint(), server.getEndpoint()))
        .setPreferredEndpoint(server.getEndpoint());
  }

  static Request createAcquireRequest(int waitMillis) {
    return Request.newBuilder()
        .setAcquire(AcquireRequest.newBuilder().setKey("key").setWaitMs(waitMillis))
        .build();
  }

  static Response.Builder createGrant(int validForMillis) {
    return Response.newBuilder()
        .setAcquire(AcquireResponse.newBuilder().setToken(7).setValidForMs(validForMillis));
  }

  static ReceiptsResponse.Builder createReceiptsResponse(int validForMillis) {
    return ReceiptsResponse.newBuilder()
        .addResults(ReceiptResult.newBuilder().setOk(true).setValidForMs(validForMillis));
  }

  static Response.Builder createDelivery(String key, int attempt, int validForMillis) {
    Delivery.Builder delivery =
        Delivery.newBuilder()
            .setMessageId("m1")
            .setReceipt("r1")
            .setKey(key)
            .setToken(7)
            .setAttempt(attempt)
            .setValidForMs(validForMillis);
    return Response.newBuilder().setDequeue(DequeueResponse.newBuilder().addMessages(delivery));
  }

  /** Cancelling the returned future interrupts the thread. */
  static <T> Future<T> startThread(Callable<T> body) {
    FutureTask<T> task = new FutureTask<>(body);
    new Thread(task).start();
    return task;
  }

  static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .as("time until the condition holds")
          .isLessThan(Duration.ofSeconds(30));
      Thread.sleep(10);
    }
  }
}
