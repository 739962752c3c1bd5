package dev.wayline.store;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.port.ObjectStore.ListedObject;
import dev.wayline.core.port.ObjectStore.Page;
import dev.wayline.store.azure.AzureCredentials;
import dev.wayline.store.azure.AzureService;
import dev.wayline.store.http.ClientLimits;
import dev.wayline.store.http.CredentialsCache;
import dev.wayline.store.http.HttpClient;
import dev.wayline.transport.DescriptorBudget;
import dev.wayline.transport.FutureStore;
import dev.wayline.transport.NettyTransport;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContextBuilder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;

/** The adapter on an event loop of its own. */
public final class TestClient implements AutoCloseable {
  /** The build puts the same credentials in the tests' environment. */
  static final AwsCredentials CREDENTIALS =
      AwsBasicCredentials.create("wayline-test", "wayline-test-secret");

  static final String AZURE_KEY = "d2F5bGluZS10ZXN0LXNlY3JldA==";

  /** Timeouts that a busy machine does not reach. */
  public static final ClientLimits LONG_TIMEOUTS =
      new ClientLimits(Duration.ofMinutes(2), Duration.ofMinutes(2), 32);

  private final EventLoopGroup group = NettyTransport.createEventLoopGroup(1, "test-client");
  final StoreFactory factory;
  final EventLoop loop = group.next();
  final ObjectStore loopStore;
  final FutureStore store;

  TestClient(String storeUrl, String... endpointUrls) {
    this(LONG_TIMEOUTS, storeUrl, endpointUrls);
  }

  TestClient(ClientLimits limits, String storeUrl, String... endpointUrls) {
    this(createFactory(StoreConfig.parse(storeUrl, List.of(endpointUrls), "us-east-1"), limits));
  }

  TestClient(StoreFactory factory) {
    this.factory = factory;
    loopStore = factory.createStore(loop);
    store = new FutureStore(loopStore, loop);
  }

  private static StoreFactory createFactory(StoreConfig config, ClientLimits limits) {
    return config.azureAccount() == null
        ? new StoreFactory(config, createStaticCredentials(), SslContextBuilder.forClient(), limits)
        : createAzureFactory(
            config,
            () -> new AzureCredentials.SharedKey(config.azureAccount(), AZURE_KEY),
            SslContextBuilder.forClient(),
            limits);
  }

  static StoreFactory createAzureFactory(
      StoreConfig config,
      CredentialsCache.Provider<AzureCredentials> provider,
      SslContextBuilder tls,
      ClientLimits limits) {
    return new StoreFactory(
        new HttpClient(config.listEndpoints(), tls, limits, DescriptorBudget.UNLIMITED),
        new AzureService(config.prefix(), provider));
  }

  public static CredentialsCache<AwsCredentials> createStaticCredentials() {
    return new CredentialsCache<>(() -> CREDENTIALS, Duration.ofHours(1));
  }

  /** Returns seeded random bytes, as a rope with leaves of uneven sizes. */
  public static ByteString createRope(int size) {
    SplittableRandom random = new SplittableRandom(size);
    List<ByteString> leaves = new ArrayList<>();
    for (int remaining = size; remaining > 0; remaining -= leaves.getLast().size()) {
      byte[] leaf = new byte[Math.min(remaining, random.nextInt(1, 100_000))];
      random.nextBytes(leaf);
      leaves.add(ByteString.copyFrom(leaf));
    }
    return ByteString.copyFrom(leaves);
  }

  List<String> listNames(String prefix) {
    List<String> names = new ArrayList<>();
    String pageToken = null;
    do {
      ObjectStore.ListResult result = store.list(prefix, pageToken).join();
      if (!(result instanceof Page page)) {
        throw new AssertionError("cannot list " + prefix + ": " + result);
      }
      page.objects().stream().map(ListedObject::name).forEach(names::add);
      pageToken = page.nextPageToken();
    } while (pageToken != null);
    return names;
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 5, SECONDS).syncUninterruptibly();
    factory.close();
  }
}
