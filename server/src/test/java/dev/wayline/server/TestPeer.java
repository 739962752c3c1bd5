package dev.wayline.server;

import com.google.protobuf.ByteString;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.PeerTransport;
import dev.wayline.core.proto.PeerRequest;
import dev.wayline.core.proto.PeerResponse;
import dev.wayline.server.peer.PeerNetwork;
import dev.wayline.server.security.SecurityConfig;
import dev.wayline.transport.NettyTransport;
import dev.wayline.transport.Tick;
import io.netty.channel.EventLoopGroup;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A {@link PeerNetwork} with one calling loop. */
final class TestPeer implements AutoCloseable {
  /** The result of a call whose connection failed. Any other result is the response's payload. */
  enum Failed {
    NOT_SENT,
    MAY_BE_DELIVERED
  }

  /** A server with this many loops gives each connection a thread of its own. */
  static final int LOOP_COUNT = 64;

  private final EventLoopGroup group = NettyTransport.createEventLoopGroup(1, "peer");
  private final EventLoopGroup controlGroup =
      NettyTransport.createEventLoopGroup(2, "peer-control");
  private final PeerTransport client;

  TestPeer(SecurityConfig security) {
    Tick tick = new Tick();
    tick.followStoreLatency(() -> 20_000);
    PeerNetwork network = new PeerNetwork(controlGroup, LOOP_COUNT, security, tick);
    client = network.createTransport(group.next());
  }

  Object callPeer(String address, ByteString payload) throws Exception {
    return startCall(address, payload).awaitResult();
  }

  PeerCall startCall(String address, ByteString payload) {
    return startCalls(address, payload, 1).getFirst();
  }

  /** Starts {@code callCount} calls in one loop iteration. */
  List<PeerCall> startCalls(String address, ByteString payload, int callCount) {
    PeerRequest request = FakeNode.createPeerRequest(payload);
    List<PeerCall> calls = Stream.generate(PeerCall::new).limit(callCount).toList();
    group.execute(() -> calls.forEach(call -> call.handle = client.call(address, request, call)));
    return calls;
  }

  @Override
  public void close() {
    controlGroup
        .shutdownGracefully(0, TestServer.TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .syncUninterruptibly();
    group.shutdownGracefully(0, TestServer.TIMEOUT_SECONDS, TimeUnit.SECONDS).syncUninterruptibly();
  }

  final class PeerCall implements PeerTransport.Callback {
    final CompletableFuture<Object> result = new CompletableFuture<>();
    private Cancellable handle;

    Object awaitResult() throws Exception {
      return result.get(TestServer.TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    void cancelCall() {
      group.execute(() -> handle.cancel());
    }

    @Override
    public void onResponse(PeerResponse response) {
      result.complete(FakeNode.getPayload(response));
    }

    @Override
    public void onConnectionFailure(boolean mayBeDelivered) {
      result.complete(mayBeDelivered ? Failed.MAY_BE_DELIVERED : Failed.NOT_SENT);
    }
  }
}
