package dev.wayline.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.port.Layout;
import dev.wayline.core.port.Node;
import dev.wayline.core.port.TransferMemory;
import dev.wayline.server.security.Authenticator;
import dev.wayline.server.security.SecurityConfig;
import dev.wayline.server.security.Tls;
import dev.wayline.server.warmup.SyntheticLoad;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.lang.ref.WeakReference;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The real server's address and store are not given, so a warm-up cannot use them. */
@Isolated
final class WarmUpClusterTest {
  private static final Duration LONG_TIMEOUT = Duration.ofHours(1);

  private final List<WeakReference<Node>> nodes = new CopyOnWriteArrayList<>();

  @ParameterizedTest
  @CsvSource({"OBJECTS, false", "PACKED, true"})
  void runsJobCyclesOverBothProtocolsAndFreesEverything(Layout layout, boolean usesTls)
      throws Exception {
    WarmUpCluster warmUp = createWarmUp(layout, usesTls, LONG_TIMEOUT);
    warmUp.start();
    try {
      // Only a lack of progress fails. A private server is killed before this count.
      waitForCount(() -> readCount(warmUp, SyntheticLoad::getCycleCount), 2000);
      waitForCount(() -> readCount(warmUp, SyntheticLoad::getHttpCycleCount), 20);
    } finally {
      warmUp.stop();
    }

    assertThat(warmUp.isRunning()).isFalse();
    assertThat(nodes).hasSize(3);
    waitUntilFreed();
  }

  @Test
  void endsAtItsTimeout() throws Exception {
    WarmUpCluster warmUp = createWarmUp(Layout.OBJECTS, false, Duration.ofMillis(1));
    warmUp.start();

    TestServer.waitUntil(() -> !warmUp.isRunning());
    waitUntilFreed();
  }

  private static long readCount(WarmUpCluster warmUp, ToLongFunction<SyntheticLoad> counter) {
    assertThat(warmUp.isRunning()).isTrue();
    SyntheticLoad load = warmUp.getLoad();
    return load == null ? 0 : counter.applyAsLong(load);
  }

  private static void waitForCount(LongSupplier counter, long expectedCount) throws Exception {
    while (counter.getAsLong() < expectedCount) {
      long previousCount = counter.getAsLong();
      TestServer.waitUntil(() -> counter.getAsLong() > previousCount);
    }
  }

  private void waitUntilFreed() throws Exception {
    TestServer.waitUntil(
        () ->
            Thread.getAllStackTraces().keySet().stream()
                .noneMatch(thread -> thread.getName().startsWith(WarmUpCluster.THREAD_NAME)));
    TestServer.waitUntil(
        () -> {
          System.gc();
          return nodes.stream().allMatch(node -> node.refersTo(null));
        });
  }

  private WarmUpCluster createWarmUp(Layout layout, boolean usesTls, Duration timeout)
      throws Exception {
    X509Bundle certificate =
        new CertificateBuilder()
            .subject("CN=wayline.example")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    Tls tls =
        new Tls(
            certificate.toTempCertChainPem(),
            certificate.toTempPrivateKeyPem(),
            certificate.toTempRootCertPem(),
            /* requestsClientCertificate= */ true,
            null);
    ServerConfig config =
        new ServerConfig(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new SecurityConfig(
                Authenticator.DISABLED, SecurityConfig.derivePeerKey(""), usesTls ? tls : null),
            false,
            10_000,
            ServerConfig.DEFAULT_MEAN_CONNECTION_AGE_MILLIS,
            TransferMemory.createForHeap(1 << 30),
            ServerConfig.DEFAULT_STALL_TIMEOUT_MILLIS,
            Duration.ZERO);
    ServerHooks hooks =
        new ServerHooks() {
          @Override
          public Node decorateNode(Node node) {
            nodes.add(new WeakReference<>(node));
            return node;
          }
        };
    return new WarmUpCluster(config, layout, /* hasMd5Tags= */ true, hooks, timeout);
  }
}
