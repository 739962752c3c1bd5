package dev.wayline.store;

import dev.wayline.core.port.ObjectStore;
import dev.wayline.store.azure.AzureCredentialsProvider;
import dev.wayline.store.azure.AzureService;
import dev.wayline.store.http.ClientLimits;
import dev.wayline.store.http.CredentialsCache;
import dev.wayline.store.http.HttpClient;
import dev.wayline.store.http.RequestObserver;
import dev.wayline.store.http.StoreService;
import dev.wayline.store.s3.S3Bucket;
import dev.wayline.store.s3.S3Service;
import dev.wayline.transport.DescriptorBudget;
import dev.wayline.transport.FutureStore;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContextBuilder;
import java.util.List;
import software.amazon.awssdk.auth.credentials.AwsCredentials;

/**
 * Creates an {@link ObjectStore} for each event loop of a process. The stores share credentials and
 * a connection limit. A store's connections close when its loop shuts down.
 */
public final class StoreFactory implements AutoCloseable {
  private final HttpClient client;
  private final StoreService service;

  /**
   * Blocks while the source of credentials is first consulted. Requests fail until it supplies
   * some.
   */
  public StoreFactory(StoreConfig config) {
    this(config, DescriptorBudget.UNLIMITED);
  }

  /** Creates the factory of a server, whose clients need file descriptors too. */
  public StoreFactory(StoreConfig config, DescriptorBudget descriptors) {
    client =
        new HttpClient(
            config.listEndpoints(),
            SslContextBuilder.forClient(),
            ClientLimits.DEFAULT,
            descriptors);
    String account = config.azureAccount();
    service =
        account == null
            ? createS3Service(client, config, S3Service.loadDefaultCredentials())
            : new AzureService(
                config.prefix(), new AzureCredentialsProvider(account, System.getenv()));
  }

  StoreFactory(
      StoreConfig config,
      CredentialsCache<AwsCredentials> credentials,
      SslContextBuilder tls,
      ClientLimits limits) {
    this(config, credentials, tls, limits, DescriptorBudget.UNLIMITED);
  }

  StoreFactory(
      StoreConfig config,
      CredentialsCache<AwsCredentials> credentials,
      SslContextBuilder tls,
      ClientLimits limits,
      DescriptorBudget descriptors) {
    client = new HttpClient(config.listEndpoints(), tls, limits, descriptors);
    service = createS3Service(client, config, credentials);
  }

  StoreFactory(HttpClient client, StoreService service) {
    this.client = client;
    this.service = service;
  }

  private static StoreService createS3Service(
      HttpClient client, StoreConfig config, CredentialsCache<AwsCredentials> credentials) {
    return new S3Service(
        client,
        new S3Bucket(
            config.bucket(),
            config.prefix(),
            config.region(),
            config.encryption(),
            !config.endpoints().isEmpty()),
        credentials);
  }

  /** Creates a factory for a store that checks no signature. It consults no credential source. */
  public static StoreFactory createWithoutCredentials(StoreConfig config) {
    return new StoreFactory(
        config,
        S3Service.createPlaceholderCredentials(),
        SslContextBuilder.forClient(),
        ClientLimits.DEFAULT);
  }

  /** Returns a store for {@code loop}, which comes from {@code NettyTransport}. */
  public ObjectStore createStore(EventLoop loop) {
    return createStore(loop, RequestObserver.NONE);
  }

  public ObjectStore createStore(EventLoop loop, RequestObserver observer) {
    return service.createStore(client.createSender(loop, service::createSigner, observer));
  }

  /**
   * Returns a store for each endpoint, which sends every name there, for the {@link RoutingCheck}.
   */
  public List<FutureStore> createEndpointStores(EventLoop loop) {
    return client.createEndpointSenders(loop, service::createSigner).stream()
        .map(sender -> new FutureStore(service.createStore(sender), loop))
        .toList();
  }

  @Override
  public void close() {
    service.close();
  }
}
