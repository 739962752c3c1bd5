package dev.wayline.integration.scenarios;

import static dev.wayline.integration.support.Requests.createAcquire;
import static dev.wayline.integration.support.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.State;
import dev.wayline.client.ClientOptions;
import dev.wayline.client.Reply;
import dev.wayline.client.WaylineClient;
import dev.wayline.cluster.ClusterOptions;
import dev.wayline.cluster.LocalCluster;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.control.StoreControl;
import dev.wayline.simulator.model.WriteRule;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The cluster, clients and threads of one test. */
final class Scenario implements AutoCloseable {
  /** Matches the root object of every key and queue, and the log entries of shards. */
  static final String COMMIT_PATTERN = "/(key|shard|queue|log)/";

  private static final Semaphore START_PERMITS =
      new Semaphore(Math.max(1, Runtime.getRuntime().availableProcessors() / 8), true);

  /** The body of one of several threads. */
  interface IndexedTask {
    void run(int index) throws Exception;
  }

  final LocalCluster cluster;
  final StoreControl store;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Runnable> closeActions = new CopyOnWriteArrayList<>();
  private final List<WaylineClient> serverClients;

  Scenario(LocalCluster cluster) {
    this.cluster = cluster;
    store = cluster.getStore();
    serverClients =
        cluster.getEndpoints().stream()
            .map(endpoint -> createClient(ClientOptions.newBuilder(endpoint)))
            .toList();
  }

  /** Starts a cluster that only this scenario uses. */
  static Scenario start(ClusterOptions options) {
    Scenario scenario = new Scenario(startCluster(options));
    scenario.closeActions.add(scenario.cluster::close);
    return scenario;
  }

  static Scenario start(Layout layout, int serverCount) {
    return start(createOptions(layout, serverCount));
  }

  /** Starts few clusters at a time, because starting JVMs would starve the running scenarios. */
  static LocalCluster startCluster(ClusterOptions options) {
    START_PERMITS.acquireUninterruptibly();
    try {
      return options.start();
    } finally {
      START_PERMITS.release();
    }
  }

  /** Many clusters run at once, so their JVMs are small and skip the optimizing compiler. */
  static ClusterOptions createOptions(Layout layout, int serverCount) {
    String[] jvmFlags = {"-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2", "-Xms32m"};
    return LocalCluster.newBuilder()
        .setLayout(layout)
        .setServerCount(serverCount)
        .setLogDirectory(Path.of("target", "cluster-logs", "scenario-" + UUID.randomUUID()))
        .setServerHeapMebibytes(512)
        .addServerJvmFlags(jvmFlags)
        .addStoreJvmFlags(jvmFlags);
  }

  /** Returns a client that uses only server {@code index}, modulo the server count. */
  WaylineClient getClient(int index) {
    return serverClients.get(index % serverClients.size());
  }

  WaylineClient createClient(ClientOptions.Builder options) {
    WaylineClient client = new WaylineClient(options.build());
    closeActions.add(client::close);
    return client;
  }

  Reply sendRequest(int serverIndex, Request request) {
    return getClient(serverIndex).getExchangeClient().send(request).join();
  }

  /** Sends a request that must be applied. */
  Response applyRequest(int serverIndex, Request request) {
    return sendRequest(serverIndex, request).toOutcome().getOrThrow();
  }

  /** Returns the token of a lease that nothing renews. */
  long acquireToken(int serverIndex, String key, int ttlMillis) {
    return applyRequest(serverIndex, createAcquire(key, ttlMillis, 60_000)).getAcquire().getToken();
  }

  /** Tries to acquire {@code key} without waiting until it succeeds, and returns the time then. */
  long pollUntilGranted(int serverIndex, String key) throws Exception {
    waitUntil(
        "a grant of " + key,
        () -> sendRequest(serverIndex, createAcquire(key, 60_000, 0)).response().hasAcquire());
    return System.nanoTime();
  }

  void assertRefused(int serverIndex, Request request, FailureCode expectedCode) {
    Response response = sendRequest(serverIndex, request).response();
    assertThat(response.getFailure().getCode())
        .as("%s returned %s", request, response)
        .isEqualTo(expectedCode);
  }

  static void assertRetryableOr(Reply reply, Predicate<Response> isCorrect) {
    assertThat(reply.response())
        .matches(isCorrect.or(response -> Failures.isRetryable(response.getFailure().getCode())));
  }

  static void assertState(State state, int expectedVersion, ByteString expectedData) {
    assertThat(state.getVersion()).isEqualTo(expectedVersion);
    assertThat(state.getData().equals(expectedData))
        .as("the data is that of version %d", expectedVersion)
        .isTrue();
  }

  void waitUntilIntercepted(WriteRule rule) throws Exception {
    waitUntil("an intercepted write", () -> store.getInterceptedCount(rule) > 0);
  }

  <T> Future<T> startThread(Callable<T> body) {
    return threads.submit(body);
  }

  /** Starts {@code threadCount} threads. The future completes when all of them have ended. */
  Future<?> startThreads(int threadCount, IndexedTask task) {
    List<Future<Object>> results =
        IntStream.range(0, threadCount)
            .mapToObj(
                index ->
                    startThread(
                        () -> {
                          task.run(index);
                          return null;
                        }))
            .toList();
    return startThread(
        () -> {
          for (Future<Object> result : results) {
            result.get();
          }
          return null;
        });
  }

  @Override
  public void close() {
    threads.shutdownNow();
    closeActions.forEach(Runnable::run);
  }
}
