package dev.wayline.server.gateway;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.RequestOrBuilder;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Cancellable.Reason;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.Service;
import dev.wayline.core.port.Service.DownloadSink;
import dev.wayline.core.port.Service.Upload;
import dev.wayline.core.port.TransferMemory;
import dev.wayline.core.proto.PeerRequest;
import dev.wayline.core.proto.PeerResponse;
import dev.wayline.server.connection.ClientConnection;
import dev.wayline.server.metrics.Metrics;
import dev.wayline.server.security.Authorization;
import dev.wayline.server.security.ListingScope;
import dev.wayline.server.security.RefusedException;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The only path from a transport to one loop's {@link Service}. It admits, authorizes and measures
 * each call, and counts the open ones for a graceful shutdown. It is used only on its loop.
 */
public final class Gateway {
  private static final Logger LOGGER = LoggerFactory.getLogger(Gateway.class);

  /** A smaller response is sent whatever the memory, because its refusal would be as large. */
  private static final int MIN_REFUSED_RESPONSE_BYTES = 1024;

  private static final double LARGE_RESPONSE_FRACTION = 0.8;

  /** Leaves space for the refusals, since a full pool closes every connection with a backlog. */
  private static final double URGENT_RESPONSE_FRACTION = 0.9;

  private final Loop loop;
  private final Service service;
  private final DoubleSupplier shedFraction;
  private final Metrics metrics;
  private final TransferMemory memory;
  private final long stallTimeoutMillis;
  private final Set<OpenCall> waitingCalls = new HashSet<>();
  private final Set<DrainListener> drainListeners = new HashSet<>();
  private int clientActivityCount;
  private int peerCallCount;
  private long lastActivityMillis;
  private boolean draining;

  public Gateway(
      Loop loop,
      Service service,
      DoubleSupplier shedFraction,
      Metrics metrics,
      TransferMemory memory,
      long stallTimeoutMillis) {
    this.loop = loop;
    this.service = service;
    this.shedFraction = shedFraction;
    this.metrics = metrics;
    this.memory = memory;
    this.stallTimeoutMillis = stallTimeoutMillis;
  }

  /** Returns the {@code wait_ms} of {@code request}, or 0 for an operation that never waits. */
  public static long getWaitMillis(RequestOrBuilder request) {
    return Integer.toUnsignedLong(
        switch (request.getOperationCase()) {
          case ACQUIRE -> request.getAcquire().getWaitMs();
          case GET_STATE -> request.getGetState().getWaitMs();
          default -> request.getDequeue().getWaitMs();
        });
  }

  public static long getMaxTimeoutMillis(RequestOrBuilder request) {
    return Math.min(getWaitMillis(request), Limits.MAX_WAIT_MILLIS) + Limits.ATTEMPT_TIMEOUT_MILLIS;
  }

  public Loop getLoop() {
    return loop;
  }

  /** Returns the fraction of clients that should prefer another server. */
  public float getShedFraction() {
    return (float) shedFraction.getAsDouble();
  }

  /** Counts a request that a transport has refused. */
  public void recordRefusal(Failure failure) {
    metrics.recordRefusal(failure.getCode());
  }

  public RequestMemory openRequestMemory(boolean isUrgent) {
    return new RequestMemory(memory.requests(), memory.requestTenants(), isUrgent);
  }

  public RequestMemory openHealthCheckMemory() {
    return new RequestMemory(memory.healthChecks(), memory.requestTenants(), true);
  }

  /** {@code onStall} must discard the unsent responses. */
  public SendBuffer createSendBuffer(Runnable onStall) {
    return new SendBuffer(loop, memory.responses(), stallTimeoutMillis, onStall);
  }

  public StallTimer createStallTimer(Consumer<Failure> onStall) {
    return new StallTimer(loop, stallTimeoutMillis, onStall);
  }

  /** See {@link Service#call}. It releases {@code requestMemory} when the call ends. */
  public Cancellable handleRequest(
      Caller caller, Request request, RequestMemory requestMemory, Consumer<Response> callback) {
    return handleRequest(caller, request, OptionalInt.empty(), requestMemory, callback);
  }

  public Cancellable handleRequest(
      Caller caller,
      Request request,
      OptionalInt fingerprint,
      RequestMemory requestMemory,
      Consumer<Response> callback) {
    Operation operation =
        requireNonNull(Operation.findOperation(request.getOperationCase().getNumber()));
    OpenCall call = new OpenCall(caller, operation, getWaitMillis(request) > 0, callback);
    call.requestMemory = requestMemory;
    call.hasAckWait = request.getAck().getWaitMs() > 0;
    try {
      admitCall(caller, operation, (Message) request.getField(operation.requestField()));
      requestMemory.chargeTenants(request, caller.connection());
      // The core counts from the same reading, so no pause can fall between the two.
      long nowMillis = loop.getMonotonicMillis();
      call.handle =
          service.call(
              deductHeldTime(
                  ListingScope.narrowRequest(caller.principal(), request),
                  caller.connection().getHeldMillis(nowMillis)),
              fingerprint,
              caller.principal().getScope(),
              nowMillis,
              ResultFilter.wrapCallback(service, caller.principal(), request, nowMillis, call));
    } catch (RefusedException exception) {
      call.accept(exception.toResponse());
    } catch (RuntimeException exception) {
      // One call's defect must not end the stream that it shares with thousands of others.
      LOGGER
          .atError()
          .setCause(exception)
          .addKeyValue("operation", operation.getName())
          .log("Call failed");
      call.accept(
          Response.newBuilder()
              .setFailure(
                  Failures.create(
                      FailureCode.OUTCOME_UNKNOWN,
                      "Internal error. The server's log has the cause."))
              .build());
    }
    if (call.finished || !call.waiting) {
      return Cancellable.NONE;
    }
    if (draining) {
      call.handle.cancelWithReason(Reason.SHUTDOWN);
    } else {
      waitingCalls.add(call);
    }
    return call.handle;
  }

  /** See {@link Service#openUpload}. The result ignores calls once the callback has run. */
  public Upload openUpload(Caller caller, PutStateRequest header, Consumer<Response> callback) {
    OpenUpload upload = new OpenUpload(new OpenCall(caller, Operation.PUT_STATE, false, callback));
    try {
      admitCall(caller, Operation.PUT_STATE, header);
      upload.delegate = service.openUpload(header, upload.call);
    } catch (RefusedException exception) {
      upload.call.accept(exception.toResponse());
    }
    return upload;
  }

  /** See {@link Service#openDownload}. {@code sink} must copy its data before it returns. */
  public Cancellable openDownload(Caller caller, GetStateRequest request, DownloadSink sink) {
    OpenCall call = new OpenCall(caller, Operation.GET_STATE, request.getWaitMs() != 0, _ -> {});
    OpenDownload download = new OpenDownload(loop, sink, memory.downloads(), call);
    try {
      admitCall(caller, Operation.GET_STATE, request);
      download.start(service, draining ? request.toBuilder().clearWaitMs().build() : request);
    } catch (RefusedException exception) {
      download.onFailure(exception.getFailure());
    }
    if (call.waiting && !call.finished) {
      call.handle = download::endWait;
      waitingCalls.add(call);
    }
    return download;
  }

  /** See {@link Service#callFromPeer}. The transport has authenticated the peer. */
  public Cancellable callFromPeer(PeerRequest request, Consumer<PeerResponse> callback) {
    Cancellable handle =
        service.callFromPeer(
            request,
            response -> {
              peerCallCount--;
              callback.accept(response);
            });
    peerCallCount++;
    return handle;
  }

  /** Delays the end of a drain until the matching {@link #endActivity}. */
  public void beginActivity(ClientConnection connection) {
    connection.beginCall();
    clientActivityCount++;
  }

  public void endActivity(ClientConnection connection) {
    connection.endCall();
    clientActivityCount--;
    if (draining) {
      lastActivityMillis = loop.getMonotonicMillis();
    }
  }

  public void addDrainListener(DrainListener listener) {
    drainListeners.add(listener);
    if (draining) {
      listener.onDrainStarted();
    }
  }

  public void removeDrainListener(DrainListener listener) {
    drainListeners.remove(listener);
  }

  public boolean isDraining() {
    return draining;
  }

  /** Notifies the streams and ends every wait. Later calls are served, but do not wait. */
  public void startDrain() {
    draining = true;
    lastActivityMillis = loop.getMonotonicMillis();
    List.copyOf(drainListeners).forEach(DrainListener::onDrainStarted);
    List.copyOf(waitingCalls).forEach(call -> call.handle.cancelWithReason(Reason.SHUTDOWN));
  }

  /** Returns whether no call is open, and no client's call has been for {@code idleMillis}. */
  public boolean isDrained(long idleMillis) {
    return clientActivityCount == 0
        && peerCallCount == 0
        && loop.getMonotonicMillis() - lastActivityMillis >= idleMillis;
  }

  public void finishDrain() {
    List.copyOf(drainListeners).forEach(DrainListener::onDrainFinished);
  }

  private static void admitCall(Caller caller, Operation operation, Message request)
      throws RefusedException {
    if (!caller.connection().tryAdmit() && !operation.isUrgent()) {
      caller.connection().retire();
      throw new RefusedException(
          FailureCode.OVERLOADED,
          "The server has its maximum number of connections. Use another server.");
    }
    Authorization.checkRequest(caller.principal(), operation.rights(), request);
    ZeroFields.checkRequest(request);
  }

  /** A request that has waited in this server gets only the rest of its timeout. */
  private static Request deductHeldTime(Request request, long heldMillis) throws RefusedException {
    if (heldMillis == 0) {
      return request;
    }
    long timeoutMillis = getMaxTimeoutMillis(request);
    if (request.getTimeoutMs() > 0) {
      timeoutMillis = Math.min(timeoutMillis, request.getTimeoutMs());
    }
    if (heldMillis >= timeoutMillis) {
      throw new RefusedException(
          FailureCode.UNAVAILABLE,
          "The request waited in this server for its whole timeout of %d ms. Retry."
              .formatted(timeoutMillis));
    }
    return request.toBuilder().setTimeoutMs((int) (timeoutMillis - heldMillis)).build();
  }

  private final class OpenCall implements Consumer<Response> {
    private final ClientConnection connection;
    private final Operation operation;
    private final boolean waiting;
    private final Consumer<Response> callback;
    private final long startNanos = System.nanoTime();
    private @Nullable RequestMemory requestMemory;
    private Cancellable handle = Cancellable.NONE;
    private boolean hasAckWait;
    private boolean finished;

    OpenCall(Caller caller, Operation operation, boolean waiting, Consumer<Response> callback) {
      this.connection = caller.connection();
      this.operation = operation;
      this.waiting = waiting;
      this.callback = callback;
      beginActivity(connection);
    }

    @Override
    public void accept(Response result) {
      if (finished) {
        return;
      }
      finished = true;
      if (waiting) {
        waitingCalls.remove(this);
      }
      if (requestMemory != null) {
        requestMemory.release();
      }
      endActivity(connection);
      Response response = admitResponse(result);
      metrics.recordCall(
          operation.requestField(),
          waiting || hasAckWait,
          response,
          System.nanoTime() - startNanos);
      callback.accept(response);
    }

    /** Replaces a result that there is no memory to send. A retry gets it from its record. */
    private Response admitResponse(Response result) {
      int byteCount = result.getSerializedSize();
      if (byteCount < MIN_REFUSED_RESPONSE_BYTES
          || result.hasFailure()
          || memory
              .responses()
              .hasSpace(
                  Math.min(byteCount, memory.responses().getCapacityBytes() / 2),
                  operation.isUrgent() ? URGENT_RESPONSE_FRACTION : LARGE_RESPONSE_FRACTION)) {
        return result;
      }
      Failure failure =
          Failures.create(
              operation.options().getMutates()
                  ? FailureCode.OUTCOME_UNKNOWN
                  : FailureCode.OVERLOADED,
              "Unread responses are using all of this server's response memory. Repeat the request.");
      return Response.newBuilder().setFailure(failure).build();
    }
  }

  private final class OpenUpload implements Upload {
    private final OpenCall call;
    private @Nullable Upload delegate;
    private long byteCount;

    OpenUpload(OpenCall call) {
      this.call = call;
      call.requestMemory = openRequestMemory(Operation.PUT_STATE.isUrgent());
    }

    @Override
    public void write(ByteString data, Runnable onReady) {
      if (call.finished) {
        return;
      }
      try {
        // The core counts chunks. A smaller value stays in memory until its commit.
        byteCount += data.size();
        requireNonNull(call.requestMemory)
            .reserveFor(Math.min(byteCount, Limits.MAX_INLINE_STATE_BYTES), 0);
        requireNonNull(delegate).write(data, onReady);
      } catch (RefusedException exception) {
        call.accept(exception.toResponse());
        requireNonNull(delegate).abort();
      }
    }

    @Override
    public void finish(long arrivalMillis) {
      if (!call.finished) {
        long nowMillis = loop.getMonotonicMillis();
        requireNonNull(delegate)
            .finish(Math.min(arrivalMillis, nowMillis - call.connection.getHeldMillis(nowMillis)));
      }
    }

    @Override
    public void abort() {
      if (!call.finished) {
        requireNonNull(delegate).abort();
      }
    }
  }
}
