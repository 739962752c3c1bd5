package dev.wayline.client;

import static dev.wayline.api.v1.Request.OperationCase.ACQUIRE;
import static dev.wayline.client.FakeServer.createFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.FailureCode;
import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A load balancer sends the first three connections to a bad server, and later ones to the standby.
 */
final class SingleAddressTest extends ClientTestBase {
  private final AtomicInteger connectionCount = new AtomicInteger();
  private ExchangeClient client;

  @BeforeEach
  void connectThroughLoadBalancer() {
    server.setHandler(ACQUIRE, request -> createGrant(1_000));
    standby.setHandler(ACQUIRE, request -> createGrant(1_000));
    ClientOptions.Builder options =
        createOptions()
            .setCallTimeout(Duration.ofSeconds(20))
            .setChannelFactory(
                (address, loop) -> {
                  FakeServer target = connectionCount.incrementAndGet() <= 3 ? server : standby;
                  return NettyChannelBuilder.forTarget(target.getEndpoint()).usePlaintext().build();
                });
    client = createClient(options).getExchangeClient();
  }

  @Test
  void frozenServerIsLeftBeforeItsHandshakesTimeOut() throws Exception {
    server.answersHandshakes = false;
    server.answersPings = false;

    assertServerIsLeft();
  }

  /** The pending handshakes forbid a reconnection for longer than the call's timeout. */
  @Test
  void searchContinuesAfterTheSilentConnectionHasClosed() {
    List<ManagedChannel> channels = new ArrayList<>();
    ClientOptions.Builder options =
        createOptions()
            .setCallTimeout(Duration.ofSeconds(6))
            .setChannelFactory(
                (address, loop) -> {
                  boolean hasClosed = !channels.isEmpty() && channels.get(0).isShutdown();
                  FakeServer target = hasClosed ? standby : server;
                  channels.add(
                      NettyChannelBuilder.forTarget(target.getEndpoint()).usePlaintext().build());
                  return channels.get(channels.size() - 1);
                });
    client = createClient(options).getExchangeClient();
    assertThat(client.send(createAcquireRequest(0)).join().response().hasAcquire()).isTrue();

    server.answersHandshakes = false;
    server.answersPings = false;
    server.removeHandler(ACQUIRE);

    assertThat(client.send(createAcquireRequest(0)).join().response().hasAcquire()).isTrue();
  }

  @Test
  void failingServerIsLeft() throws Exception {
    server.setHandler(ACQUIRE, request -> createFailure(FailureCode.UNAVAILABLE));

    assertServerIsLeft();
  }

  @Test
  void sheddingServerIsLeft() throws Exception {
    server.shedFraction = 1;

    assertServerIsLeft();
  }

  private void assertServerIsLeft() throws InterruptedException {
    waitUntil(
        () -> {
          assertThat(client.send(createAcquireRequest(0)).join().response().hasAcquire()).isTrue();
          return !standby.requests.isEmpty();
        });
    waitUntil(server.streams::isEmpty);
  }
}
