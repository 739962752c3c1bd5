package dev.wayline.store;

import com.google.common.collect.Streams;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.transport.DescriptorBudget;
import dev.wayline.transport.FutureStore;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLException;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;

/**
 * Creates an {@link ObjectStore} for each event loop of a process. The stores share credentials and
 * a connection limit. A store's connections close when its loop shuts down.
 */
public final class S3StoreFactory implements AutoCloseable {
  /** The SDK's providers cache credentials, and renew them at least a minute before expiry. */
  private static final Duration CREDENTIALS_POLL_INTERVAL = Duration.ofSeconds(10);

  private final StoreConfig config;
  private final CredentialsCache credentials;
  private final ClientLimits limits;
  private final DescriptorBudget descriptors;
  private final List<Connector> connectors = new ArrayList<>();
  private final List<UploadChecksums> checksums = new ArrayList<>();
  private final DateHeaderClock clock = createClock();
  private final AtomicInteger poolCount = new AtomicInteger();

  /**
   * Uses the standard AWS credential chain, and blocks while it is first consulted. Requests fail
   * until the chain supplies credentials.
   */
  public S3StoreFactory(StoreConfig config) {
    this(config, DescriptorBudget.UNLIMITED);
  }

  /** Creates the factory of a server, whose clients need file descriptors too. */
  public S3StoreFactory(StoreConfig config, DescriptorBudget descriptors) {
    this(
        config,
        new CredentialsCache(
            DefaultCredentialsProvider.builder().build(), CREDENTIALS_POLL_INTERVAL),
        SslContextBuilder.forClient(),
        ClientLimits.DEFAULT,
        descriptors);
  }

  S3StoreFactory(
      StoreConfig config,
      CredentialsCache credentials,
      SslContextBuilder tls,
      ClientLimits limits) {
    this(config, credentials, tls, limits, DescriptorBudget.UNLIMITED);
  }

  S3StoreFactory(
      StoreConfig config,
      CredentialsCache credentials,
      SslContextBuilder tls,
      ClientLimits limits,
      DescriptorBudget descriptors) {
    this.config = config;
    this.descriptors = descriptors;
    this.credentials = credentials;
    this.limits = limits;
    for (Endpoint endpoint : Endpoint.listEndpoints(config)) {
      SslContext sslContext = endpoint.usesTls() ? buildSslContext(tls) : null;
      var selector = new AddressSelector(() -> InetAddress.getAllByName(endpoint.host()));
      connectors.add(new Connector(endpoint, selector, sslContext, limits.baseTimeout()));
      checksums.add(new UploadChecksums(/* needsMd5= */ !config.endpoints().isEmpty()));
    }
  }

  /** Creates a factory for a store that checks no signature. It consults no credential source. */
  public static S3StoreFactory createWithoutCredentials(StoreConfig config) {
    AwsCredentials placeholder = AwsBasicCredentials.create("none", "none");
    return new S3StoreFactory(
        config,
        new CredentialsCache(() -> placeholder, CREDENTIALS_POLL_INTERVAL),
        SslContextBuilder.forClient(),
        ClientLimits.DEFAULT);
  }

  /** Returns a store for {@code loop}, which comes from {@link NettyTransport}. */
  public ObjectStore createStore(EventLoop loop) {
    return createS3Store(loop);
  }

  public ObjectStore createStore(EventLoop loop, RequestObserver observer) {
    S3ObjectStore store = createS3Store(loop);
    store.setObserver(observer);
    return store;
  }

  S3ObjectStore createS3Store(EventLoop loop) {
    poolCount.addAndGet(connectors.size());
    return new S3ObjectStore(loop, config, createPools(loop), checksums, clock);
  }

  /**
   * Returns a store for each endpoint, which sends every name there. These serve only the {@link
   * RoutingCheck}, so they take no share of the connection limit.
   */
  public List<FutureStore> createEndpointStores(EventLoop loop) {
    return Streams.zip(
            createPools(loop).stream(),
            checksums.stream(),
            (pool, endpointChecksums) ->
                new FutureStore(
                    new S3ObjectStore(
                        loop, config, List.of(pool), List.of(endpointChecksums), createClock()),
                    loop))
        .toList();
  }

  private static DateHeaderClock createClock() {
    return new DateHeaderClock(() -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
  }

  private List<ConnectionPool> createPools(EventLoop loop) {
    List<ConnectionPool> pools = new ArrayList<>();
    for (Connector connector : connectors) {
      RequestSigner signer =
          new RequestSigner(connector.getEndpoint(), config.region(), InstantSource.system());
      var quota = new ConnectionQuota(limits.maxConnectionCount(), descriptors, poolCount::get);
      pools.add(new ConnectionPool(loop, connector, signer, credentials, limits, quota));
    }
    return pools;
  }

  private static SslContext buildSslContext(SslContextBuilder builder) {
    try {
      return builder.endpointIdentificationAlgorithm("HTTPS").build();
    } catch (SSLException e) {
      throw new UncheckedIOException("cannot initialize TLS for the store", e);
    }
  }

  @Override
  public void close() {
    credentials.close();
  }
}
