package dev.wayline.server.peer;

import com.google.common.collect.Streams;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.PeerTransport;
import dev.wayline.core.proto.PeerRequest;
import dev.wayline.core.proto.PeerResponse;
import dev.wayline.server.security.SecurityConfig;
import dev.wayline.transport.Tick;
import dev.wayline.transport.UncaughtExceptions;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A server's connections to and from its peers. All loops share them, and they live on threads
 * without roots or clients, so that a busy loop delays neither heartbeats nor another loop's calls.
 * The first of those is the control loop; a small cluster needs no other.
 *
 * <p>Every call waits for the store anyway, so the frames of one {@link Tick} share a packet and a
 * wake-up. See journal/decisions/peer-links.md.
 */
public final class PeerNetwork {
  /** The traffic of a connection follows the server's loops, so those divide this number. */
  private static final int CONNECTIONS_PER_THREAD = 64;

  final EventLoop controlLoop;
  final SecurityConfig security;
  final LinkAllocator<LinkLoop> allocator;

  /** The size of the peers' calls that wait for a loop. */
  final AtomicLong queuedBytes = new AtomicLong();

  private final Map<String, LinkLoop> linkLoopsByAddress = new ConcurrentHashMap<>();

  /** {@code threads} starts with the control loop. {@code loopCount} counts the other loops. */
  public PeerNetwork(EventLoopGroup threads, int loopCount, SecurityConfig security, Tick tick) {
    this.security = security;
    List<LinkLoop> linkLoops =
        Streams.stream(threads).map(thread -> createLinkLoop((EventLoop) thread, tick)).toList();
    this.controlLoop = linkLoops.getFirst().eventLoop();
    this.allocator = new LinkAllocator<>(linkLoops, CONNECTIONS_PER_THREAD / loopCount);
  }

  /** Returns the threads that the connections of a server with {@code loopCount} loops may need. */
  public static int computeThreadCount(int loopCount) {
    return Math.ceilDiv(loopCount, 2);
  }

  public PeerTransport createTransport(EventLoop callerLoop) {
    return (address, request, callback) -> {
      LinkLoop linkLoop =
          linkLoopsByAddress.computeIfAbsent(address, _ -> allocator.addConnection());
      LoopCall call = new LoopCall(callerLoop, linkLoop, callback);
      linkLoop.nextTick().execute(() -> call.sendRequest(address, request));
      return call;
    };
  }

  private LinkLoop createLinkLoop(EventLoop eventLoop, Tick tick) {
    return new LinkLoop(
        eventLoop,
        new TickExecutor(eventLoop, tick::computeFlushDelayNanos),
        new PeerClient(eventLoop, security, this::removeAddress));
  }

  /** A call that has just chosen the former thread opens a second connection, which is harmless. */
  private void removeAddress(String address) {
    LinkLoop linkLoop = linkLoopsByAddress.remove(address);
    if (linkLoop != null) {
      allocator.removeConnection(linkLoop);
    }
  }

  /** Takes a call from its caller's loop to its connection's thread, and its result back. */
  private static final class LoopCall implements PeerTransport.Callback, Cancellable {
    private final EventLoop callerLoop;
    private final LinkLoop linkLoop;
    private final PeerTransport.Callback callback;

    /** Belongs to the caller's loop. */
    private boolean isFinished;

    /** Belongs to {@link #linkLoop}. */
    private Cancellable sentCall = Cancellable.NONE;

    LoopCall(EventLoop callerLoop, LinkLoop linkLoop, PeerTransport.Callback callback) {
      this.linkLoop = linkLoop;
      this.callerLoop = callerLoop;
      this.callback = callback;
    }

    void sendRequest(String address, PeerRequest request) {
      sentCall = linkLoop.client().call(address, request, this);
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
        linkLoop.nextTick().execute(() -> sentCall.cancel());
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
