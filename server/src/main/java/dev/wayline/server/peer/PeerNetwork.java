package dev.wayline.server.peer;

import dev.wayline.transport.Tick;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.PeerTransport;
import dev.wayline.core.proto.PeerRequest;
import dev.wayline.core.proto.PeerResponse;
import dev.wayline.server.security.SecurityConfig;
import dev.wayline.transport.UncaughtExceptions;
import io.netty.channel.EventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * A server's connections to and from its peers. All loops share them, and they live on the control
 * loop, so that a busy loop delays neither heartbeats nor another loop's calls.
 *
 * <p>Every call waits for the store anyway, so the frames of one {@link Tick}
 * share a packet and a wake-up. See journal/decisions/peer-links.md.
 */
public final class PeerNetwork {
  final EventLoop controlLoop;
  final SecurityConfig security;
  final Executor nextTick;

  /** The size of the peers' calls that wait for a loop. */
  final AtomicLong queuedBytes = new AtomicLong();

  private final PeerClient client;

  public PeerNetwork(EventLoop controlLoop, SecurityConfig security, Tick tick) {
    this.controlLoop = controlLoop;
    this.security = security;
    this.nextTick = new TickExecutor(controlLoop, tick::computeFlushDelayNanos);
    this.client = new PeerClient(controlLoop, security);
  }

  public PeerTransport createTransport(EventLoop callerLoop) {
    return (address, request, callback) -> {
      LoopCall call = new LoopCall(callerLoop, callback);
      nextTick.execute(() -> call.sendRequest(address, request));
      return call;
    };
  }

  /** Takes a call from its caller's loop to the control loop, and its result back. */
  private final class LoopCall implements PeerTransport.Callback, Cancellable {
    private final EventLoop callerLoop;
    private final PeerTransport.Callback callback;

    /** Belongs to the caller's loop. */
    private boolean isFinished;

    /** Belongs to the control loop. */
    private Cancellable sentCall = Cancellable.NONE;

    LoopCall(EventLoop callerLoop, PeerTransport.Callback callback) {
      this.callerLoop = callerLoop;
      this.callback = callback;
    }

    void sendRequest(String address, PeerRequest request) {
      sentCall = client.call(address, request, this);
    }

    @Override
    public void onResponse(PeerResponse response) {
      finishCall(() -> callback.onResponse(response));
    }

    @Override
    public void onConnectionFailure(boolean mayBeDelivered) {
      finishCall(() -> callback.onConnectionFailure(mayBeDelivered));
    }

    @Override
    public void cancel() {
      if (!isFinished) {
        isFinished = true;
        nextTick.execute(() -> sentCall.cancel());
      }
    }

    private void finishCall(Runnable delivery) {
      callerLoop.execute(
          () -> {
            if (!isFinished) {
              isFinished = true;
              UncaughtExceptions.runTask(delivery);
            }
          });
    }
  }
}
