package dev.wayline.simulation;

import dev.wayline.api.Limits;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.PeerTransport;
import dev.wayline.core.proto.PeerRequest;
import dev.wayline.core.proto.PeerResponse;

/** One loop's calls to other servers, over the simulated {@link Network}. */
final class PeerConnection implements PeerTransport {
  private static final long MAX_CALL_MILLIS =
      Limits.MAX_WAIT_MILLIS + Limits.ATTEMPT_TIMEOUT_MILLIS;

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
    Call call = new Call(address, request, callback);
    call.onFinish = cluster.getNetwork().keyWatches.recordForward(loop, request.getForward());
    loop.sendOutput(call::sendRequest);
    return call;
  }

  private final class Call implements Cancellable {
    private final String source = loop.getProcess().getAddress();
    private final Network network = cluster.getNetwork();
    private final String address;
    private final Network.Traffic traffic;
    private final PeerRequest request;
    private final Callback callback;
    private Cancellable peerHandle = Cancellable.NONE;
    private Runnable cancelOnPeer = () -> {};
    private Runnable onFinish = () -> {};
    private boolean isFinished;

    Call(String address, PeerRequest request, Callback callback) {
      this.address = address;
      this.traffic =
          request.hasHeartbeat()
              ? Network.Traffic.HEARTBEAT
              : request.getForward().getCommand().hasApplyTaskResult()
                  ? Network.Traffic.RESULT_TRANSFER
                  : request.getForward().getCommand().hasAwaitKeyPolicies()
                      ? Network.Traffic.POLICY_POLL
                      : request.getForward().getCommand().hasAbandonTask()
                          ? Network.Traffic.ABANDONMENT
                          : Network.Traffic.OTHER;
      this.request = request;
      this.callback = callback;
    }

    void sendRequest() {
      if (request.getForward().getCommand().hasRequest()) {
        network.countForward(request.getForward().getCommand());
      }
      chargeFrame(source, address, /* isResponse= */ false);
      boolean isConnected = cluster.getProcess(address).isAlive();
      network.sendMessage(
          source, address, traffic, () -> serveRequest(isConnected), this::loseMessage);
    }

    private void serveRequest(boolean isConnected) {
      // Through a proxy, a request can reach the successor of the process that it was meant for.
      ServerProcess peer = cluster.getProcess(address);
      if (!isConnected && peer.refusesConnections()) {
        failConnection(false);
        return;
      }
      VirtualLoop peerLoop = peer.selectLoop(request);
      cancelOnPeer = () -> peerLoop.execute(() -> peerHandle.cancel());
      peer.<PeerResponse>serveCall(
          peerLoop,
          request,
          new ServerProcess.Timeout(MAX_CALL_MILLIS, /* excludesPauses= */ false),
          (service, respond) -> {
            traceForward(peerLoop, "request from", source, request);
            peerHandle = service.callFromPeer(request, respond);
          },
          this::sendResponse,
          this::loseMessage);
    }

    private void sendResponse(PeerResponse response) {
      Runnable delivery =
          () -> {
            traceForward(loop, "response from", address, response);
            callback.onResponse(response);
          };
      chargeFrame(address, source, /* isResponse= */ true);
      network.sendMessage(address, source, traffic, () -> finishCall(delivery), this::loseMessage);
    }

    private void chargeFrame(String sender, String receiver, boolean isResponse) {
      CpuModel cpuModel = scheduler.getCpuModel();
      if (cpuModel != null) {
        cpuModel.chargePeerFrame(
            cluster.getProcess(sender),
            cluster.getProcess(receiver),
            isResponse,
            scheduler.getMillis());
      }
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
            traceForward(loop, "connection failure to", address, request);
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
              onFinish.run();
              delivery.run();
            }
          });
    }

    @Override
    public void cancel() {
      loop.verifyCurrentLoop();
      if (!isFinished) {
        isFinished = true;
        onFinish.run();
        loop.sendOutput(
            () -> network.sendMessage(source, address, () -> cancelOnPeer.run(), () -> {}));
      }
    }
  }
}
