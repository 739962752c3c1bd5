package dev.wayline.simulation;

import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Service;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/** Carries one attempt to a random server, and its response back. */
final class ClientConnection {
  static final Response NO_RESPONSE = createFailure(FailureCode.OUTCOME_UNKNOWN);

  private static final String ADDRESS = "client";

  /** Covers the truncation of the clocks of the servers that a call passes. */
  private static final int ROUNDING_MILLIS = 10;

  private final VirtualScheduler scheduler;
  private final Cluster cluster;
  private final Request request;
  private final boolean isStreamed;
  private final boolean isCancelled;
  private final ObjLongConsumer<Response> onEnd;
  private Cancellable handle = Cancellable.NONE;
  private long deadlineMicros;
  private boolean isClosed;

  /** {@code onEnd} also receives the time after which the server must not apply the attempt. */
  ClientConnection(
      VirtualScheduler scheduler,
      Cluster cluster,
      Request request,
      boolean isStreamed,
      boolean isCancelled,
      ObjLongConsumer<Response> onEnd) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.request = request;
    this.isStreamed = isStreamed;
    this.isCancelled = isCancelled;
    this.onEnd = onEnd;
    this.deadlineMicros = scheduler.getMicros();
  }

  static long getTimeoutMillis(Request request) {
    if (request.getTimeoutMs() > 0) {
      return request.getTimeoutMs();
    }
    return (long) Limits.ATTEMPT_TIMEOUT_MILLIS
        + request.getAcquire().getWaitMs()
        + request.getGetState().getWaitMs()
        + request.getDequeue().getWaitMs();
  }

  void sendRequest(String callName, Network.Traffic traffic) {
    // Like a client library, it tries another server at once when the connection is refused.
    ServerProcess server = cluster.drawProcess();
    String address = (server.refusesConnections() ? cluster.drawProcess() : server).getAddress();
    scheduler.traceEvent(callName, "sends to", address, request);
    cluster
        .getNetwork()
        .sendMessage(
            ADDRESS,
            address,
            traffic,
            () -> serveRequest(callName, cluster.getProcess(address)),
            () -> endAttempt(NO_RESPONSE));
  }

  private void serveRequest(String callName, ServerProcess server) {
    if (server.refusesConnections()) {
      endAttempt(createFailure(FailureCode.UNAVAILABLE));
      return;
    }
    VirtualLoop loop = server.drawLoop();
    loop.getClientConnections().add(this);
    server.<Response>serveCall(
        loop,
        request,
        isStreamed
            ? StateStreams.TIMEOUT
            : new ServerProcess.Timeout(getTimeoutMillis(request), /* excludesPauses= */ false),
        (service, respond) -> {
          if (isClosed) {
            respond.accept(NO_RESPONSE);
          } else {
            scheduler.traceEvent(loop, "serves", callName, isCancelled ? "(to be cancelled)" : "");
            invokeService(loop, service, respond);
          }
        },
        response -> {
          loop.getClientConnections().remove(this);
          Response sent = isClosed ? NO_RESPONSE : response;
          cluster
              .getNetwork()
              .sendMessage(
                  server.getAddress(),
                  ADDRESS,
                  () -> endAttempt(sent),
                  () -> endAttempt(NO_RESPONSE));
        },
        () -> endAttempt(NO_RESPONSE));
  }

  /** Closes the connection on the server's loop. A call that has been read is only cancelled. */
  void close() {
    if (!isClosed) {
      isClosed = true;
      handle.cancelWithReason(Cancellable.Reason.DISCONNECTION);
    }
  }

  private void invokeService(VirtualLoop loop, Service service, Consumer<Response> respond) {
    if (isStreamed && request.hasPutState()) {
      StateStreams.uploadState(
          loop, service, request.getPutState(), upload -> endUpload(loop, upload), respond);
    } else if (isStreamed) {
      StateStreams.downloadState(loop, service, request.getGetState(), respond);
    } else {
      handle = service.call(request, startTimeout(loop, getTimeoutMillis(request)), respond);
      if (isCancelled) {
        loop.schedule(scheduler.getRandom().drawLogUniform(1, 2_000), handle::cancel);
      }
    }
  }

  private void endUpload(VirtualLoop loop, Service.Upload upload) {
    if (isCancelled || isClosed) {
      upload.abort();
    } else {
      handle = upload::abort;
      upload.finish(startTimeout(loop, Limits.ATTEMPT_TIMEOUT_MILLIS));
    }
  }

  /** Sets the deadline, and returns the arrival time on the server's clock. */
  private long startTimeout(VirtualLoop loop, long timeoutMillis) {
    deadlineMicros =
        loop.getProcess().getLocalMicros()
            + (long) (1000 * (timeoutMillis + ROUNDING_MILLIS) * (1 + Limits.CLOCK_DRIFT_MARGIN));
    return loop.getProcess().peekMonotonicMillis();
  }

  private void endAttempt(Response response) {
    onEnd.accept(response, deadlineMicros);
  }

  private static Response createFailure(FailureCode code) {
    return Response.newBuilder().setFailure(Failures.create(code, "Connection failed.")).build();
  }
}
