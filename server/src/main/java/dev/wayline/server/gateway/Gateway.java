package dev.wayline.server.gateway;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Request.OperationCase;
import dev.wayline.api.v1.RequestOrBuilder;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.NodeConfig;
import dev.wayline.core.port.Service;
import dev.wayline.core.port.Service.DownloadSink;
import dev.wayline.core.port.Service.Upload;
import dev.wayline.core.proto.PeerRequest;
import dev.wayline.core.proto.PeerResponse;
import dev.wayline.server.metrics.Metrics;
import dev.wayline.server.security.Authorization;
import dev.wayline.server.security.Principal;
import dev.wayline.server.security.RefusedException;
import dev.wayline.server.security.Rights;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The only path from a transport to one loop's {@link Service}. It authorizes and measures each
 * call, and counts the open ones for a graceful shutdown. It is used only on its loop.
 */
public final class Gateway {
  private static final Logger LOGGER = LoggerFactory.getLogger(Gateway.class);

  /** The most that the core buffers for one transfer: four chunks in flight, and one more. */
  static final long MAX_TRANSFER_BYTES = 5L * NodeConfig.DEFAULT_CHUNK_BYTES;

  private final Loop loop;
  private final Service service;
  private final Metrics metrics;
  private final BufferBudget buffers;
  private final long stallTimeoutMillis;
  private final Set<OpenCall> waitingCalls = new HashSet<>();
  private final Set<DrainListener> drainListeners = new HashSet<>();
  private int clientActivityCount;
  private int peerCallCount;
  private long lastActivityMillis;
  private boolean draining;

  public Gateway(
      Loop loop, Service service, Metrics metrics, BufferBudget buffers, long stallTimeoutMillis) {
    this.loop = loop;
    this.service = service;
    this.metrics = metrics;
    this.buffers = buffers;
    this.stallTimeoutMillis = stallTimeoutMillis;
  }

  /** Returns the {@code wait_ms} of {@code request}, or 0 for an operation that never waits. */
  public static long getWaitMillis(RequestOrBuilder request) {
    return Integer.toUnsignedLong(
        request.hasAcquire() ? request.getAcquire().getWaitMs() : request.getDequeue().getWaitMs());
  }

  public Loop getLoop() {
    return loop;
  }

  public BufferBudget getBufferBudget() {
    return buffers;
  }

  public StallTimer createStallTimer(Consumer<Failure> onStall) {
    return new StallTimer(loop, stallTimeoutMillis, onStall);
  }

  /** See {@link Service#call}. */
  public Cancellable handleRequest(Principal caller, Request request, Consumer<Response> callback) {
    OpenCall call = new OpenCall(request.getOperationCase(), getWaitMillis(request) > 0, callback);
    try {
      Authorization.checkRequest(caller, request);
      call.handle =
          service.call(request, ResultFilter.wrapCallback(service, caller, request, call));
    } catch (RefusedException exception) {
      call.accept(exception.toResponse());
    } catch (RuntimeException exception) {
      // One call's defect must not end the stream that it shares with thousands of others.
      LOGGER
          .atError()
          .setCause(exception)
          .addKeyValue("operation", call.operation)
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
      call.handle.cancel();
    } else {
      waitingCalls.add(call);
    }
    return call.handle;
  }

  /** See {@link Service#openUpload}. The result ignores calls once the callback has run. */
  public Upload openUpload(Principal caller, PutStateRequest header, Consumer<Response> callback) {
    OpenUpload upload = new OpenUpload(callback);
    try {
      Authorization.checkKey(caller, Rights.WRITE, header.getKey());
      upload.delegate = service.openUpload(header, upload.call);
    } catch (RefusedException exception) {
      upload.call.accept(exception.toResponse());
    }
    return upload;
  }

  /** See {@link Service#openDownload}. */
  public Cancellable openDownload(Principal caller, GetStateRequest request, DownloadSink sink) {
    OpenCall call = new OpenCall(OperationCase.GET_STATE, false, _ -> {});
    OpenDownload download = new OpenDownload(sink, buffers.openReservation(), call);
    try {
      Authorization.checkKey(caller, Rights.READ, request.getKey());
      call.handle = service.openDownload(request, download);
    } catch (RefusedException exception) {
      download.onFailure(exception.getFailure());
    }
    return () -> {
      download.cancel();
      call.handle.cancel();
    };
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
  public void beginActivity() {
    clientActivityCount++;
  }

  public void endActivity() {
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
    List.copyOf(waitingCalls).forEach(call -> call.handle.cancel());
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

  private final class OpenCall implements Consumer<Response> {
    private final OperationCase operation;
    private final boolean waiting;
    private final Consumer<Response> callback;
    private final long startNanos = System.nanoTime();
    private Cancellable handle = Cancellable.NONE;
    private boolean finished;

    OpenCall(OperationCase operation, boolean waiting, Consumer<Response> callback) {
      this.operation = operation;
      this.waiting = waiting;
      this.callback = callback;
      beginActivity();
    }

    @Override
    public void accept(Response response) {
      if (finished) {
        return;
      }
      finished = true;
      if (waiting) {
        waitingCalls.remove(this);
      }
      endActivity();
      metrics.recordCall(operation, waiting, response, System.nanoTime() - startNanos);
      callback.accept(response);
    }
  }

  private final class OpenUpload implements Upload {
    private final BufferBudget.Reservation reservation = buffers.openReservation();
    private final OpenCall call;
    private @Nullable Upload delegate;
    private long byteCount;

    OpenUpload(Consumer<Response> callback) {
      this.call =
          new OpenCall(
              OperationCase.PUT_STATE,
              false,
              response -> {
                reservation.releaseBytes();
                callback.accept(response);
              });
    }

    @Override
    public void write(ByteString data, Runnable onReady) {
      if (call.finished) {
        return;
      }
      byteCount += data.size();
      try {
        reservation.reserveBytes(Math.min(byteCount, MAX_TRANSFER_BYTES));
        requireNonNull(delegate).write(data, onReady);
      } catch (RefusedException exception) {
        call.accept(exception.toResponse());
        requireNonNull(delegate).abort();
      }
    }

    @Override
    public void finish() {
      if (!call.finished) {
        requireNonNull(delegate).finish();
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
