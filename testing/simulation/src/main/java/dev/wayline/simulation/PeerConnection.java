package dev.wayline.simulation;

import dev.wayline.api.Limits;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.PeerTransport;
import dev.wayline.core.proto.PeerRequest;
import dev.wayline.core.proto.PeerResponse;
import java.util.Optional;

/** One loop's calls to other servers, over the simulated {@link Network}. */
final class PeerConnection implements PeerTransport {
  private static final long MAX_CALL_MILLIS =
      Limits.MAX_WAIT_MILLIS + Limits.ATTEMPT_TIMEOUT_MILLIS;

  /** What the deduplication window leaves for a forwarded request to reach a paused owner. */
  private static final long MAX_TRANSIT_MILLIS =
      Limits.DEDUPLICATION_WINDOW_MILLIS - ClientCall.MAX_ARRIVAL_MILLIS - 10_000;

  private final VirtualScheduler scheduler;
  private final Cluster cluster;
  private final VirtualLoop loop;

  PeerConnection(VirtualScheduler scheduler, Cluster cluster, VirtualLoop loop) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.loop = loop;
  }

  @Override
  public Cancellable call(String address, PeerRequest request, Callback callback) {
    loop.verifyCurrentLoop();
    Call call = new Call(cluster.getProcess(address), request, callback);
    call.sendRequest();
    return call;
  }

  private final class Call implements Cancellable {
    private final String source = loop.getProcess().getAddress();
    private final Network network = cluster.getNetwork();
    private final long sendMillis = scheduler.getMillis();
    private final ServerProcess peer;
    private final VirtualLoop peerLoop;
    private final PeerRequest request;
    private final Callback callback;
    private Cancellable peerHandle = Cancellable.NONE;
    private boolean isFinished;

    Call(ServerProcess peer, PeerRequest request, Callback callback) {
      this.peer = peer;
      this.peerLoop = peer.drawLoop();
      this.request = request;
      this.callback = callback;
    }

    void sendRequest() {
      if (request.getForward().getCommand().hasRequest()) {
        network.countForward(request.getForward().getCommand().getRequest().getHigh());
      }
      Runnable onArrival = peer.isAlive() ? this::serveRequest : () -> failConnection(false);
      network.sendMessage(
          source, peer.getAddress(), request.hasHeartbeat(), onArrival, this::loseMessage);
    }

    private void serveRequest() {
      peer.<Optional<PeerResponse>>serveCall(
          peerLoop,
          request,
          new ServerProcess.Timeout(MAX_CALL_MILLIS, /* excludesPauses= */ false),
          (service, respond) -> {
            if (scheduler.getMillis() - sendMillis > MAX_TRANSIT_MILLIS) {
              respond.accept(Optional.empty());
            } else {
              traceForward(peerLoop, "request from", source, request);
              peerHandle =
                  service.callFromPeer(request, response -> respond.accept(Optional.of(response)));
            }
          },
          response -> response.ifPresent(this::sendResponse),
          this::loseMessage);
    }

    private void sendResponse(PeerResponse response) {
      Runnable delivery =
          () -> {
            traceForward(loop, "response from", peer.getAddress(), response);
            callback.onResponse(response);
          };
      network.sendMessage(
          peer.getAddress(),
          source,
          request.hasHeartbeat(),
          () -> finishCall(delivery),
          this::loseMessage);
    }

    /** The caller gets a connection reset, or nothing at all. */
    private void loseMessage() {
      if (scheduler.getRandom().nextBoolean()) {
        failConnection(true);
      }
    }

    private void failConnection(boolean mayBeDelivered) {
      finishCall(
          () -> {
            traceForward(loop, "connection failure to", peer.getAddress(), request);
            callback.onConnectionFailure(mayBeDelivered);
          });
    }

    private void traceForward(VirtualLoop actor, Object... parts) {
      if (request.hasForward()) {
        scheduler.traceEvent(actor, parts);
      }
    }

    private void finishCall(Runnable delivery) {
      loop.execute(
          () -> {
            if (!isFinished) {
              isFinished = true;
              delivery.run();
            }
          });
    }

    @Override
    public void cancel() {
      loop.verifyCurrentLoop();
      if (!isFinished) {
        isFinished = true;
        network.sendMessage(
            source, peer.getAddress(), () -> peerLoop.execute(() -> peerHandle.cancel()), () -> {});
      }
    }
  }
}
