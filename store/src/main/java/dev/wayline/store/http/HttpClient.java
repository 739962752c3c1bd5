package dev.wayline.store.http;

import dev.wayline.transport.DescriptorBudget;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import javax.net.ssl.SSLException;

/**
 * A process's connectors to the endpoints of one store, and their connection limit. Thread-safe.
 */
public final class HttpClient {
  private final ClientLimits limits;
  private final DescriptorBudget descriptors;
  private final List<Connector> connectors = new ArrayList<>();
  private final DateHeaderClock clock = createClock();
  private final AtomicInteger poolCount = new AtomicInteger();

  public HttpClient(
      List<Endpoint> endpoints,
      SslContextBuilder tls,
      ClientLimits limits,
      DescriptorBudget descriptors) {
    this.limits = limits;
    this.descriptors = descriptors;
    for (Endpoint endpoint : endpoints) {
      SslContext sslContext = endpoint.usesTls() ? buildSslContext(tls) : null;
      // RFC 6761 reserves these names for loopback, but the JDK would ask DNS.
      String host = endpoint.host().endsWith(".localhost") ? "localhost" : endpoint.host();
      var selector = new AddressSelector(() -> InetAddress.getAllByName(host));
      connectors.add(new Connector(endpoint, selector, sslContext, limits.baseTimeout()));
    }
  }

  /** Returns a sender that shards names over all endpoints. */
  public RequestSender createSender(
      EventLoop loop, Function<Endpoint, RequestSigner> createSigner, RequestObserver observer) {
    poolCount.addAndGet(connectors.size());
    return new RequestSender(loop, createPools(loop, createSigner), clock, observer);
  }

  /**
   * Returns a sender for each endpoint. They are for rare requests, and take no share of the
   * connection limit.
   */
  public List<RequestSender> createEndpointSenders(
      EventLoop loop, Function<Endpoint, RequestSigner> createSigner) {
    return createPools(loop, createSigner).stream()
        .map(pool -> new RequestSender(loop, List.of(pool), createClock(), RequestObserver.NONE))
        .toList();
  }

  private List<ConnectionPool> createPools(
      EventLoop loop, Function<Endpoint, RequestSigner> createSigner) {
    List<ConnectionPool> pools = new ArrayList<>();
    for (Connector connector : connectors) {
      RequestSigner signer = createSigner.apply(connector.getEndpoint());
      var quota = new ConnectionQuota(limits.maxConnectionCount(), descriptors, poolCount::get);
      pools.add(new ConnectionPool(loop, connector, signer, limits, quota));
    }
    return pools;
  }

  private static DateHeaderClock createClock() {
    return new DateHeaderClock(() -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
  }

  private static SslContext buildSslContext(SslContextBuilder builder) {
    try {
      return builder.endpointIdentificationAlgorithm("HTTPS").build();
    } catch (SSLException e) {
      throw new UncheckedIOException("cannot initialize TLS for the store", e);
    }
  }
}
