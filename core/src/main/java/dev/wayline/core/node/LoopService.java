package dev.wayline.core.node;

import dev.wayline.api.Failures;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.admission.AdmissionClass;
import dev.wayline.core.admission.CallScheduler;
import dev.wayline.core.admission.Priorities;
import dev.wayline.core.frontend.Frontend;
import dev.wayline.core.metrics.Counters;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.CallerScope;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Cancellable.Reason;
import dev.wayline.core.port.Service;
import dev.wayline.core.port.Service.DownloadSink;
import dev.wayline.core.proto.Command.Empty;
import dev.wayline.core.proto.PeerRequest;
import dev.wayline.core.proto.PeerResponse;
import dev.wayline.core.proto.QualifiedReceiver;
import dev.wayline.core.routing.Router;
import java.util.EnumSet;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The {@link Service} of one loop. It refuses every call until the bucket has been opened. */
final class LoopService implements Service {
  private static final long RECOVERY_MILLIS = 10_000;
  private static final int MAX_RECOVERY_RETRY_MILLIS = 500;

  private Response refusal = createRefusal("The server has not opened its bucket yet; retry");
  private @Nullable Handlers handlers;
  private boolean isRefusing;

  /** Until the bucket is open, the response makes other starting servers wait for this one. */
  private Function<PeerRequest, PeerResponse> heartbeatHandler =
      _ -> PeerResponse.newBuilder().setNotAdmitted(Empty.getDefaultInstance()).build();

  /** What serves the calls. */
  record Handlers(Storage storage, Frontend frontend, Router router, StatusReporter status) {
    /** Returns whether the cluster has just started, or its store has just returned. */
    boolean isRecovering() {
      return router.getHost().getOutage().endMillis()
          > storage.loop().getMonotonicMillis() - RECOVERY_MILLIS;
    }

    Cancellable startRequest(
        Request request,
        OptionalInt fingerprint,
        CallerScope scope,
        long arrivalMillis,
        Consumer<Response> callback) {
      int followUpCount = request.getComplete().getFollowUpsCount();
      return frontend.handleRequest(
          request,
          fingerprint,
          scope,
          arrivalMillis,
          response -> {
            countMessages(storage.counters(), followUpCount, response);
            callback.accept(response);
          });
    }
  }

  /** A cancelled request still starts, because an earlier attempt may have a result to replay. */
  private static final class DeferredHandle {
    private Cancellable delegate = Cancellable.NONE;
    private final Set<Reason> reasons = EnumSet.noneOf(Reason.class);

    void setDelegate(Cancellable started) {
      delegate = started;
      reasons.forEach(started::cancelWithReason);
    }

    void cancelWithReason(Reason reason) {
      reasons.add(reason);
      delegate.cancelWithReason(reason);
    }
  }

  /** Makes this the control loop's service, which answers nothing else. */
  void setHeartbeatHandler(Function<PeerRequest, PeerResponse> handler) {
    heartbeatHandler = handler;
  }

  void setHandlers(Handlers openHandlers) {
    handlers = openHandlers;
  }

  /** Refuses every later client call but the cluster status, from which metrics come. */
  void refuseCalls(String reason) {
    isRefusing = true;
    refusal = createRefusal(reason);
  }

  private static Response createRefusal(String reason) {
    return Response.newBuilder()
        .setFailure(Failures.create(FailureCode.UNAVAILABLE, reason))
        .build();
  }

  @Override
  public Cancellable call(
      Request request,
      OptionalInt fingerprint,
      CallerScope scope,
      long arrivalMillis,
      Consumer<Response> callback) {
    if (handlers == null
        || (isRefusing && !request.hasGetClusterStatus())
        || (request.hasGetClusterTime() && !handlers.storage.clusterClock().isSet())) {
      callback.accept(refusal);
    } else if (request.hasGetRoutingTable()) {
      callback.accept(
          Response.newBuilder().setGetRoutingTable(handlers.router.buildRoutingTable()).build());
    } else if (request.hasGetClusterStatus()) {
      handlers.status.getClusterStatus(
          request.getGetClusterStatus(), request.getTimeoutMs(), callback);
    } else if (request.hasEnqueue() && handlers.isRecovering()) {
      return scheduleRequest(
          handlers,
          request,
          fingerprint,
          scope,
          arrivalMillis,
          response -> callback.accept(relaxBackPressure(response)));
    } else {
      return scheduleRequest(handlers, request, fingerprint, scope, arrivalMillis, callback);
    }
    return Cancellable.NONE;
  }

  /**
   * After an outage, all producers send their backlogs at once. Admission takes that for a rate,
   * and would keep them away from idle servers for seconds. See journal/decisions/total-crash.md.
   */
  private static Response relaxBackPressure(Response response) {
    Response.Builder relaxed = response.toBuilder();
    if (response.hasEnqueue()) {
      relaxed.getEnqueueBuilder().clearIsCongested();
    } else if (response.getFailure().getRetryAfterMs() > MAX_RECOVERY_RETRY_MILLIS) {
      relaxed.getFailureBuilder().setRetryAfterMs(MAX_RECOVERY_RETRY_MILLIS);
    }
    return relaxed.build();
  }

  private static Cancellable scheduleRequest(
      Handlers handlers,
      Request request,
      OptionalInt fingerprint,
      CallerScope scope,
      long arrivalMillis,
      Consumer<Response> callback) {
    CallScheduler scheduler = handlers.router.getScheduler();
    if (scheduler.tryStartCall(Priorities.getPriority(request))) {
      return handlers.startRequest(request, fingerprint, scope, arrivalMillis, callback);
    }
    long nowMillis = handlers.storage.loop().getMonotonicMillis();
    long startMillis = Math.min(arrivalMillis, nowMillis);
    DeferredHandle handle = new DeferredHandle();
    AdmissionClass admissionClass = AdmissionClass.ofRequest(request);
    boolean isPacked = handlers.router.getShardMap().getFormat().getShardCount() > 0;
    scheduler.queueCall(
        isPacked ? admissionClass : admissionClass.withSeparateAcquisition(),
        nowMillis - startMillis,
        () ->
            handle.setDelegate(
                handlers.startRequest(request, fingerprint, scope, startMillis, callback)),
        failure -> callback.accept(Response.newBuilder().setFailure(failure).build()));
    return Cancellable.fromListener(handle::cancelWithReason);
  }

  private static void countMessages(Counters counters, int followUpCount, Response response) {
    int enqueuedCount =
        response.hasComplete() ? followUpCount : response.getEnqueue().getMessageIdsCount();
    int deliveredCount =
        response.getDequeue().getMessagesCount()
            + response.getAck().getNext().getMessagesCount()
            + response.getComplete().getNext().getMessagesCount();
    if (enqueuedCount + deliveredCount > 0) {
      counters.addToCounter(Counter.ENQUEUED_MESSAGES, enqueuedCount);
      counters.addToCounter(Counter.DELIVERED_MESSAGES, deliveredCount);
    }
  }

  @Override
  public Cancellable callFromPeer(PeerRequest request, Consumer<PeerResponse> callback) {
    if (request.hasHeartbeat()) {
      callback.accept(heartbeatHandler.apply(request));
    } else if (handlers == null || !tryAcceptRequest(handlers.storage, request)) {
      callback.accept(PeerResponse.getDefaultInstance());
    } else if (request.hasForward()) {
      return handlers.router.receiveForward(
          request.getForward(),
          reply -> callback.accept(PeerResponse.newBuilder().setReply(reply).build()));
    } else {
      handlers.status.getServerStatus(
          request.getGetStatus(),
          status -> callback.accept(PeerResponse.newBuilder().setStatus(status).build()));
    }
    return Cancellable.NONE;
  }

  /** Returns whether this process is the receiver, and if so adopts the sender's feature level. */
  private static boolean tryAcceptRequest(Storage storage, PeerRequest request) {
    long processId = storage.processClocks().getLocalProcessId();
    QualifiedReceiver receiver = request.getQualifiedReceiver();
    return request.hasQualifiedReceiver()
        ? receiver.getProcessId() == processId
            && storage.featureLevel().tryActivate(receiver.getFeatureLevel())
        : request.getProcessId() == processId;
  }

  @Override
  public Upload openUpload(PutStateRequest header, Consumer<Response> callback) {
    if (handlers == null || isRefusing) {
      callback.accept(refusal);
      return Frontend.FAILED_UPLOAD;
    }
    return handlers.frontend.openUpload(header, callback);
  }

  @Override
  public Cancellable openDownload(GetStateRequest request, DownloadSink sink) {
    if (handlers == null || isRefusing) {
      sink.onFailure(refusal.getFailure());
      return Cancellable.NONE;
    }
    return handlers.frontend.openDownload(request, sink);
  }
}
