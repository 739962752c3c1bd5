package dev.wayline.core.node;

import dev.wayline.api.Failures;
import dev.wayline.api.v1.ClusterStatus;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetClusterStatusRequest;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.GroupDescription;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.ServerStatus;
import dev.wayline.core.async.Join;
import dev.wayline.core.group.GroupDescriptions;
import dev.wayline.core.metrics.StatusHistory;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.PeerTransport;
import dev.wayline.core.proto.PeerRequest;
import dev.wayline.core.queue.admin.QueueCounts;
import dev.wayline.core.routing.Router;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Gathers the cluster status for one loop, from the server's other loops and from its peers. */
final class StatusReporter {
  private static final int PEER_TIMEOUT_MILLIS = 2000;

  /** Each of these calls holds a copy of every peer's status. */
  private static final int MAX_CLUSTER_QUERY_COUNT = 16;

  /** Classes that are not in a jar have no version. */
  private static final String VERSION =
      Objects.requireNonNullElse(StatusReporter.class.getPackage().getImplementationVersion(), "");

  private final Storage storage;
  private final Router router;
  private final List<Router> allRouters;
  private final PeerTransport transport;
  private final Supplier<ServerStatus> health;
  private final StatusHistory history;
  private final long startMillis;
  private final SharedQuery<ServerStatus> serverQuery = new SharedQuery<>(this::queryLoops);
  private int clusterQueryCount;

  /** {@code health} supplies the fields of the status that the control loop measures. */
  StatusReporter(
      Storage storage,
      Router router,
      List<Router> allRouters,
      PeerTransport transport,
      Supplier<ServerStatus> health,
      StatusHistory history) {
    this.storage = storage;
    this.router = router;
    this.allRouters = allRouters;
    this.transport = transport;
    this.health = health;
    this.history = history;
    this.startMillis = storage.loop().getMonotonicMillis();
  }

  void getClusterStatus(
      GetClusterStatusRequest request, int requestedTimeoutMillis, Consumer<Response> callback) {
    int queryCount = request.getLocalOnly() ? 0 : 1;
    if (clusterQueryCount + queryCount > MAX_CLUSTER_QUERY_COUNT) {
      Failure failure =
          Failures.create(
              FailureCode.OVERLOADED, "Too many cluster status calls are in progress; retry");
      callback.accept(Response.newBuilder().setFailure(failure).build());
      return;
    }
    clusterQueryCount += queryCount;
    int timeoutMillis =
        requestedTimeoutMillis > 0
            ? Math.min(requestedTimeoutMillis, PEER_TIMEOUT_MILLIS)
            : PEER_TIMEOUT_MILLIS;
    String ownAddress = storage.config().address();
    Set<String> addresses = new TreeSet<>(Set.of(ownAddress));
    if (!request.getLocalOnly()) {
      addresses.addAll(router.getView().reachableAddresses());
      router.getView().owners().forEach(owner -> addresses.add(owner.address()));
    }
    Join.<String, ServerStatus>runAll(
        List.copyOf(addresses),
        (address, onStatus, _) -> {
          if (address.equals(ownAddress)) {
            getServerStatus(request, onStatus);
          } else {
            queryPeer(address, request, timeoutMillis, onStatus);
          }
        },
        servers -> {
          clusterQueryCount -= queryCount;
          ClusterStatus.Builder status =
              ClusterStatus.newBuilder()
                  .setLayout(storage.config().layout().toString())
                  .addAllServers(servers);
          callback.accept(Response.newBuilder().setGetClusterStatus(status).build());
        },
        _ -> {});
  }

  void getServerStatus(GetClusterStatusRequest request, Consumer<ServerStatus> callback) {
    serverQuery.getResult(
        status ->
            callback.accept(
                request.getIncludeHistory()
                    ? status.toBuilder().addAllHistory(history.getSamples()).build()
                    : status));
  }

  private void queryLoops(Consumer<ServerStatus> callback) {
    Join.<Router, ServerStatus>runAll(
        allRouters,
        (other, onStatus, _) ->
            other
                .getLoop()
                .execute(
                    () -> {
                      ServerStatus status = other.getHost().getStatus();
                      storage.loop().execute(() -> onStatus.accept(status));
                    }),
        loops -> callback.accept(mergeLoops(loops).build()),
        _ -> {});
  }

  private ServerStatus.Builder mergeLoops(List<ServerStatus> loops) {
    String address = storage.config().address();
    ServerStatus.Builder status =
        health.get().toBuilder()
            .setAddress(address)
            .setReachable(true)
            .setVersion(VERSION)
            .setFeatureLevel(storage.featureLevel().getActiveLevel())
            .setOwning(router.getView().isServing(address))
            .setUptimeMs(storage.loop().getMonotonicMillis() - startMillis)
            .putAllCounters(storage.counters().toMap());
    Map<String, GetQueueResponse> queues = new TreeMap<>();
    Map<String, Long> memoryBytes = new TreeMap<>();
    long recordBytes = storage.stateMemory().getRecordBytes();
    memoryBytes.put("request_records", recordBytes);
    memoryBytes.put("roots", Math.max(0, storage.stateMemory().getUsedBytes() - recordBytes));
    for (ServerStatus loop : loops) {
      status.setCachedRootCount(status.getCachedRootCount() + loop.getCachedRootCount());
      loop.getMemoryBytesMap()
          .forEach((use, byteCount) -> memoryBytes.merge(use, byteCount, Long::sum));
      status.addAllContendedLeases(loop.getContendedLeasesList());
      loop.getQueuesList()
          .forEach(counts -> queues.merge(counts.getQueue(), counts, QueueCounts::mergeCounts));
    }
    List<GroupDescription> groups =
        loops.stream()
            .flatMap(loop -> loop.getGroupsList().stream())
            .collect(GroupDescriptions.selectMostUrgent());
    return status.putAllMemoryBytes(memoryBytes).addAllQueues(queues.values()).addAllGroups(groups);
  }

  private void queryPeer(
      String address,
      GetClusterStatusRequest query,
      int timeoutMillis,
      Consumer<ServerStatus> callback) {
    PeerRequest request =
        PeerRequest.newBuilder()
            .setProcessId(router.getView().getProcessId(address))
            .setGetStatus(query)
            .build();
    new PeerQuery(
            response ->
                callback.accept(response.getStatus().toBuilder().setAddress(address).build()))
        .sendRequest(storage.loop(), transport, address, request, timeoutMillis);
  }
}
