package dev.wayline.client;

import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.BackfillScheduleRequest;
import dev.wayline.api.v1.ClusterStatus;
import dev.wayline.api.v1.DeleteKeyPolicyRequest;
import dev.wayline.api.v1.DeleteKeyPolicyResponse;
import dev.wayline.api.v1.DeleteLimitRequest;
import dev.wayline.api.v1.DeleteLimitResponse;
import dev.wayline.api.v1.DeleteScheduleRequest;
import dev.wayline.api.v1.DeleteScheduleResponse;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetClusterStatusRequest;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.GetLeaseResponse;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.KeyPolicy;
import dev.wayline.api.v1.Limit;
import dev.wayline.api.v1.ListGroupsRequest;
import dev.wayline.api.v1.ListGroupsResponse;
import dev.wayline.api.v1.ListKeyPoliciesRequest;
import dev.wayline.api.v1.ListKeysRequest;
import dev.wayline.api.v1.ListKeysResponse;
import dev.wayline.api.v1.ListLimitsRequest;
import dev.wayline.api.v1.ListQueuesRequest;
import dev.wayline.api.v1.ListQueuesResponse;
import dev.wayline.api.v1.ListSchedulesRequest;
import dev.wayline.api.v1.ListStateVersionsRequest;
import dev.wayline.api.v1.PutKeyPolicyRequest;
import dev.wayline.api.v1.PutLimitRequest;
import dev.wayline.api.v1.PutScheduleRequest;
import dev.wayline.api.v1.QueueDescription;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.RevokeRequest;
import dev.wayline.api.v1.RevokeResponse;
import dev.wayline.api.v1.Schedule;
import dev.wayline.api.v1.State;
import dev.wayline.api.v1.StateVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The blocking client. Thread-safe; a process needs one for each cluster.
 *
 * <p>Every operation retries and fails over by itself, and returns an {@link Outcome}. Interrupting
 * the calling thread ends the retries; a mutation may then have been applied. A call that may have
 * been granted something is settled in the background, and its grant is given back.
 */
public final class WaylineClient implements AutoCloseable {
  /** A reply and those of its grants that are not lost. */
  record Granted<G>(Reply reply, List<G> grants) {}

  private interface Download {
    Reply readInto(StateSink sink) throws IOException, InterruptedException;
  }

  final String owner;
  final TracePropagator tracing;
  final OpenReturns openReturns = new OpenReturns();
  private final ExchangeClient exchange;

  /** Creates a client for comma-separated {@code host:port} endpoints, with default options. */
  public WaylineClient(String endpoints) {
    this(ClientOptions.newBuilder(endpoints).build());
  }

  /** Creates a client. It connects on the first call. */
  public WaylineClient(ClientOptions options) {
    owner = options.owner;
    tracing = new TracePropagator(options.traceInjector);
    exchange = new ExchangeClient(options);
  }

  /** Acquires {@code key}, or is refused with {@code LEASE_HELD} without waiting. */
  public Outcome<Lease> tryAcquireLease(String key, Duration ttl) throws InterruptedException {
    return acquireLease(key, ttl, Duration.ZERO);
  }

  /**
   * Acquires {@code key}. Waits first in, first out for up to {@code wait}, of any length, and is
   * then refused with {@code LEASE_HELD}. A grant that arrives after an interrupt is released.
   *
   * @param ttl how long the key stays held after this process stops renewing it
   */
  public Outcome<Lease> acquireLease(String key, Duration ttl, Duration wait)
      throws InterruptedException {
    int ttlMillis = Durations.toTtlMillis("ttl", ttl);
    AcquireRequest.Builder request =
        AcquireRequest.newBuilder().setKey(key).setOwner(owner).setTtlMs(ttlMillis);
    if (!wait.isZero()) {
      request.setWaiterId(RetryingCall.NEW_WAITER_ID);
    }
    LongWait longWait = new LongWait(exchange, wait);
    while (true) {
      request.setWaitMs(longWait.computeWaitMillis());
      Granted<Lease> granted =
          requestGrants(
              Request.newBuilder().setAcquire(request).build(),
              /* isResumable= */ false,
              reply ->
                  reply.response().hasAcquire()
                      ? List.of(Lease.fromReply(this, key, ttlMillis, reply))
                      : List.of());
      if (!granted.grants().isEmpty()) {
        return new Outcome.Applied<>(granted.grants().get(0));
      }
      Outcome<Response> outcome = granted.reply().toOutcome();
      String requestId = granted.reply().requestId();
      if (request.getWaiterId().equals(RetryingCall.NEW_WAITER_ID) && !requestId.isEmpty()) {
        request.setWaiterId(requestId);
      }
      boolean mayContinue =
          outcome instanceof Outcome.Applied
              || outcome.isRefusedWith(FailureCode.LEASE_HELD)
              || longWait.shouldRetry(granted.reply());
      if (!mayContinue || longWait.computeWaitMillis() == 0) {
        String message =
            "the lease on key \"%s\" expired before its grant arrived; use a ttl above %d ms"
                .formatted(key, ttlMillis);
        return longWait
            .selectResult(granted.reply())
            .toOutcome()
            .flatMap(
                expired -> new Outcome.Refused<>(Failures.create(FailureCode.FENCED, message)));
      }
    }
  }

  public Outcome<GetLeaseResponse> getLease(String key) throws InterruptedException {
    GetLeaseRequest.Builder request = GetLeaseRequest.newBuilder().setKey(key);
    return call(Request.newBuilder().setGetLease(request).build()).map(Response::getGetLease);
  }

  /** Fences the holder of {@code token}. The key is free when its lease would have ended. */
  public Outcome<RevokeResponse> revokeLease(String key, long token) throws InterruptedException {
    RevokeRequest.Builder request = RevokeRequest.newBuilder().setKey(key).setToken(token);
    return call(Request.newBuilder().setRevoke(request).build()).map(Response::getRevoke);
  }

  /** Reads a key's verified state into memory. Refused with {@code NOT_FOUND} if it has none. */
  public Outcome<State> getState(String key) throws InterruptedException {
    return getState(key, /* isResumable= */ false);
  }

  Outcome<State> getState(String key, boolean isResumable) throws InterruptedException {
    return readIntoMemory(sink -> exchange.getState(key, sink, isResumable));
  }

  /** Reads one of the versions that {@link #listStateVersions} lists. */
  public Outcome<State> getStateVersion(String key, long version) throws InterruptedException {
    GetStateRequest request = GetStateRequest.newBuilder().setKey(key).setVersion(version).build();
    return readIntoMemory(sink -> exchange.getState(request, Duration.ZERO, sink));
  }

  /**
   * Waits for a state newer than {@code afterVersion}, or for any state if that is 0. Refused with
   * {@code NOT_MODIFIED} after {@code wait}, and with {@code NOT_FOUND} after a deletion.
   */
  public Outcome<State> awaitState(String key, long afterVersion, Duration wait)
      throws InterruptedException {
    GetStateRequest request =
        GetStateRequest.newBuilder().setKey(key).setAfterVersion(afterVersion).build();
    return readIntoMemory(sink -> exchange.getState(request, wait, sink));
  }

  private static Outcome<State> readIntoMemory(Download download) throws InterruptedException {
    ByteString.Output buffer = ByteString.newOutput();
    StateSink sink =
        () -> {
          buffer.reset();
          return buffer;
        };
    try {
      return download
          .readInto(sink)
          .toOutcome()
          .map(
              response ->
                  response.getGetState().toBuilder().setData(buffer.toByteString()).build());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Streams a key's state to {@code file}, which is replaced atomically once the data is verified.
   * The returned state has no {@code data}.
   */
  public Outcome<State> downloadState(String key, Path file)
      throws IOException, InterruptedException {
    return downloadState(key, file, /* isResumable= */ false);
  }

  Outcome<State> downloadState(String key, Path file, boolean isResumable)
      throws IOException, InterruptedException {
    return replaceFile(
        file,
        temporary ->
            exchange
                .getState(key, () -> Files.newOutputStream(temporary), isResumable)
                .toOutcome()
                .map(Response::getGetState));
  }

  interface StateFileWriter {
    Outcome<State> writeState(Path file) throws IOException, InterruptedException;
  }

  /** Replaces {@code file} atomically, if the outcome of {@code writer} is applied. */
  Outcome<State> replaceFile(Path file, StateFileWriter writer)
      throws IOException, InterruptedException {
    Path temporary = file.resolveSibling(".wayline-" + exchange.createUniqueId());
    try (FileChannel channel =
        FileChannel.open(temporary, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      PosixFileAttributeView attributes =
          Files.getFileAttributeView(temporary, PosixFileAttributeView.class);
      Set<PosixFilePermission> permissions =
          attributes != null && Files.exists(file) ? Files.getPosixFilePermissions(file) : null;
      if (permissions != null) {
        // The file may be private, and it may be read-only, which would fail the download.
        Files.setPosixFilePermissions(temporary, PosixFilePermissions.fromString("rw-------"));
      }
      Outcome<State> outcome = writer.writeState(temporary);
      if (outcome instanceof Outcome.Applied) {
        if (permissions != null) {
          Files.setPosixFilePermissions(temporary, permissions);
        }
        channel.force(/* metaData= */ true);
        Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
      }
      return outcome;
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  /** Lists the present state and the earlier ones that the key's policy keeps, newest first. */
  public Outcome<List<StateVersion>> listStateVersions(String key) throws InterruptedException {
    ListStateVersionsRequest.Builder request = ListStateVersionsRequest.newBuilder().setKey(key);
    return call(Request.newBuilder().setListStateVersions(request).build())
        .map(response -> response.getListStateVersions().getVersionsList());
  }

  /** Returns one page of keys. Repeat the request with its {@code next_page_token}, if any. */
  public Outcome<ListKeysResponse> listKeys(ListKeysRequest request) throws InterruptedException {
    return call(Request.newBuilder().setListKeys(request).build()).map(Response::getListKeys);
  }

  /** Creates or replaces the policy of a prefix. */
  public Outcome<KeyPolicy> putKeyPolicy(KeyPolicy policy) throws InterruptedException {
    PutKeyPolicyRequest.Builder request =
        PutKeyPolicyRequest.newBuilder()
            .setPrefix(policy.getPrefix())
            .setHistoryCount(policy.getHistoryCount())
            .setRetentionMs(policy.getRetentionMs());
    return call(Request.newBuilder().setPutKeyPolicy(request).build())
        .map(Response::getPutKeyPolicy);
  }

  public Outcome<List<KeyPolicy>> listKeyPolicies() throws InterruptedException {
    ListKeyPoliciesRequest request = ListKeyPoliciesRequest.getDefaultInstance();
    return call(Request.newBuilder().setListKeyPolicies(request).build())
        .map(response -> response.getListKeyPolicies().getPoliciesList());
  }

  /** Refused with {@code NOT_FOUND} unless a policy has exactly this {@code prefix}. */
  public Outcome<DeleteKeyPolicyResponse> deleteKeyPolicy(String prefix)
      throws InterruptedException {
    DeleteKeyPolicyRequest.Builder request = DeleteKeyPolicyRequest.newBuilder().setPrefix(prefix);
    return call(Request.newBuilder().setDeleteKeyPolicy(request).build())
        .map(Response::getDeleteKeyPolicy);
  }

  /** Creates or changes a shared limit. Once it is applied, every queue obeys the new values. */
  public Outcome<Limit> putLimit(PutLimitRequest request) throws InterruptedException {
    return call(Request.newBuilder().setPutLimit(request).build()).map(Response::getPutLimit);
  }

  public Outcome<List<Limit>> listLimits() throws InterruptedException {
    return call(Request.newBuilder().setListLimits(ListLimitsRequest.getDefaultInstance()).build())
        .map(response -> response.getListLimits().getLimitsList());
  }

  /** Is refused while a queue's settings name the limit. */
  public Outcome<DeleteLimitResponse> deleteLimit(String name) throws InterruptedException {
    DeleteLimitRequest.Builder request = DeleteLimitRequest.newBuilder().setLimit(name);
    return call(Request.newBuilder().setDeleteLimit(request).build()).map(Response::getDeleteLimit);
  }

  /** Creates or replaces a schedule, and returns the time of its next occurrence. */
  public Outcome<Instant> putSchedule(PutScheduleRequest request) throws InterruptedException {
    return call(Request.newBuilder().setPutSchedule(request).build())
        .map(response -> Instant.ofEpochMilli(response.getPutSchedule().getNextTimeMs()));
  }

  public Outcome<List<Schedule>> listSchedules() throws InterruptedException {
    ListSchedulesRequest request = ListSchedulesRequest.getDefaultInstance();
    return call(Request.newBuilder().setListSchedules(request).build())
        .map(response -> response.getListSchedules().getSchedulesList());
  }

  /** Enqueues the past occurrences on these dates and between them, and returns their count. */
  public Outcome<Integer> backfillSchedule(String name, LocalDate firstDate, LocalDate lastDate)
      throws InterruptedException {
    BackfillScheduleRequest.Builder request =
        BackfillScheduleRequest.newBuilder()
            .setSchedule(name)
            .setFirstDate(firstDate.toString())
            .setLastDate(lastDate.toString());
    return call(Request.newBuilder().setBackfillSchedule(request).build())
        .map(response -> response.getBackfillSchedule().getTaskCount());
  }

  public Outcome<DeleteScheduleResponse> deleteSchedule(String name) throws InterruptedException {
    DeleteScheduleRequest.Builder request = DeleteScheduleRequest.newBuilder().setSchedule(name);
    return call(Request.newBuilder().setDeleteSchedule(request).build())
        .map(Response::getDeleteSchedule);
  }

  /** Returns a handle, without a call. A consumer should keep it: it remembers its partition. */
  public WorkQueue getQueue(String name) {
    return new WorkQueue(this, name);
  }

  /** Returns a handle, without a call. */
  public MessageGroup getGroup(String name) {
    return new MessageGroup(this, name);
  }

  /** Returns one page of groups. Repeat the request with its {@code next_page_token}, if any. */
  public Outcome<ListGroupsResponse> listGroups(ListGroupsRequest request)
      throws InterruptedException {
    return call(Request.newBuilder().setListGroups(request).build()).map(Response::getListGroups);
  }

  /** Lists every queue whose name starts with {@code prefix}. */
  public Outcome<List<QueueDescription>> listQueues(String prefix) throws InterruptedException {
    List<QueueDescription> queues = new ArrayList<>();
    ListQueuesRequest.Builder request = ListQueuesRequest.newBuilder().setPrefix(prefix);
    while (true) {
      Reply reply =
          awaitReply(Request.newBuilder().setListQueues(request).build(), /* isResumable= */ false);
      ListQueuesResponse page = reply.response().getListQueues();
      queues.addAll(page.getQueuesList());
      if (page.getNextPageToken().isEmpty()) {
        return reply.toOutcome().map(response -> queues);
      }
      request.setPageToken(page.getNextPageToken());
    }
  }

  public Outcome<ClusterStatus> getClusterStatus() throws InterruptedException {
    GetClusterStatusRequest request = GetClusterStatusRequest.getDefaultInstance();
    return call(Request.newBuilder().setGetClusterStatus(request).build())
        .map(Response::getGetClusterStatus);
  }

  /** Sends any request, with retries. Nothing renews or releases what it grants. */
  public Outcome<Response> call(Request request) throws InterruptedException {
    return call(request, /* isResumable= */ false);
  }

  Outcome<Response> call(Request request, boolean isResumable) throws InterruptedException {
    return awaitReply(request, isResumable).toOutcome();
  }

  /** Returns the asynchronous client whose connections this client uses. */
  public ExchangeClient getExchangeClient() {
    return exchange;
  }

  /**
   * Closes the connections, after waiting up to 10 seconds for the grants that are being given
   * back. Leases and messages that are still open expire.
   */
  @Override
  public void close() {
    if (!exchange.isInEventLoop()) {
      openReturns.awaitReturns();
    }
    exchange.close();
  }

  /** Sends a request whose grants are each either returned to the caller or given back. */
  <G extends Grant> Granted<G> requestGrants(
      Request request, boolean isResumable, Function<Reply, List<G>> grantFactory)
      throws InterruptedException {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    return awaitGrants(startCall(request, isResumable, reply), reply, grantFactory);
  }

  /** As {@link #requestGrants}, for a {@code call} that has started. */
  <G extends Grant> Granted<G> awaitGrants(
      RetryingCall call, CompletableFuture<Reply> reply, Function<Reply, List<G>> grantFactory)
      throws InterruptedException {
    CompletableFuture<List<G>> grants = reply.thenApply(grantFactory);
    try {
      for (G grant : awaitResult(grants)) {
        awaitResult(grant.renewer.confirmation);
        grant.renewer.awaitResumption();
      }
    } catch (InterruptedException e) {
      abandonCall(call, grants);
      throw e;
    }
    List<G> validGrants = new ArrayList<>();
    for (G grant : grants.join()) {
      if (grant.peekRemainingTime().isPresent()) {
        validGrants.add(grant);
      } else {
        grant.abandonGrant();
      }
    }
    return new Granted<>(reply.join(), validGrants);
  }

  /** Ends the wait of {@code call}, and gives its {@code grants} back in the background. */
  void abandonCall(RetryingCall call, CompletableFuture<? extends List<? extends Grant>> grants) {
    call.endWait();
    openReturns.addReturn(grants.thenCompose(WaylineClient::abandonGrants));
  }

  private static CompletableFuture<?> abandonGrants(List<? extends Grant> grants) {
    return CompletableFuture.allOf(
        grants.stream().map(Grant::sendAbandonRequest).toArray(CompletableFuture<?>[]::new));
  }

  private Reply awaitReply(Request request, boolean isResumable) throws InterruptedException {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    return awaitReply(startCall(request, isResumable, reply), reply);
  }

  static Reply awaitReply(Call call, CompletableFuture<Reply> reply) throws InterruptedException {
    try {
      return awaitResult(reply);
    } catch (InterruptedException e) {
      call.cancel();
      throw e;
    }
  }

  private RetryingCall startCall(
      Request request, boolean isResumable, CompletableFuture<Reply> reply)
      throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    return exchange.startCall(request, isResumable, reply::complete);
  }

  static <T extends @Nullable Object> T awaitResult(CompletableFuture<T> future)
      throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw new IllegalStateException(e);
    }
  }
}
