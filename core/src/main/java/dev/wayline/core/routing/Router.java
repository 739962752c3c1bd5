package dev.wayline.core.routing;

import static java.util.Objects.requireNonNull;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.RoutingTable;
import dev.wayline.core.admission.AdmissionClass;
import dev.wayline.core.admission.CallScheduler;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.cluster.membership.View;
import dev.wayline.core.cluster.placement.Owner;
import dev.wayline.core.cluster.placement.SlotLoads;
import dev.wayline.core.commitlog.ServerLogs;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.ShardMap;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.PeerTransport;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.Forward;
import dev.wayline.core.proto.PartitionRef;
import dev.wayline.core.proto.PeerRequest;
import dev.wayline.core.proto.PeerResponse;
import dev.wayline.core.proto.QualifiedReceiver;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.RootRef;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.MachineFactory;
import dev.wayline.core.runtime.RootHost;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Takes a loop's calls to the server that owns their root, and there to the root's loop. */
public final class Router implements CommandSender {
  /** One hop suffices while views agree. */
  private static final int MAX_HOP_COUNT = 3;

  /**
   * A lease waiter's position is its call's arrival time, which a refusal loses. These hops take
   * 1.3 s, and so outlast the disagreement of views while servers join.
   */
  private static final int MAX_WAITER_HOP_COUNT = 8;

  private static final long REROUTE_MILLIS = 20;

  /** How long after its start a server holds calls until its peers' first heartbeats arrive. */
  private static final long FIRST_VIEW_TIMEOUT_MILLIS = 1000;

  private final Loop loop;
  private final Storage storage;
  private final String address;
  private final Format format;
  private final ShardMap shardMap;
  private final PeerTransport transport;
  private final List<Router> routers;
  private final SlotLoads slotLoads;
  private final Consumer<String> onUnreachable;
  private final RootHost host;
  private final CallScheduler scheduler;
  private final StoreAdmission storeAdmission;
  private final QueueDirectory directory;
  private final long firstViewDeadlineMillis;
  private final Set<Forwarding> forwardings = new LinkedHashSet<>();

  /** The roots with an open {@link #requestLoad}, and whether it must be repeated. */
  private final Map<RootId, Boolean> requestedLoads = new HashMap<>();

  private View view = View.EMPTY;

  public Router(
      Storage storage,
      ServerLogs serverLogs,
      ShardMap shardMap,
      PeerTransport transport,
      List<Router> routers,
      SlotLoads slotLoads,
      BiFunction<CommandSender, QueueDirectory, MachineFactory> machines,
      Consumer<String> onUnreachable) {
    this.loop = storage.loop();
    this.storage = storage;
    this.address = storage.config().address();
    this.format = shardMap.getFormat();
    this.shardMap = shardMap;
    this.transport = transport;
    this.routers = routers;
    this.slotLoads = slotLoads;
    this.onUnreachable = onUnreachable;
    this.firstViewDeadlineMillis = loop.getMonotonicMillis() + FIRST_VIEW_TIMEOUT_MILLIS;
    this.scheduler = new CallScheduler(loop, storage.counters());
    this.directory = new QueueDirectory(loop, format, this);
    this.host =
        new RootHost(
            storage, serverLogs, format, this, machines.apply(this, directory), this::routeCall);
    this.storeAdmission =
        new StoreAdmission(storage, host, call -> passCall(call, host::submitCall));
  }

  public Loop getLoop() {
    return loop;
  }

  public QueueDirectory getDirectory() {
    return directory;
  }

  public CallScheduler getScheduler() {
    return scheduler;
  }

  public RootHost getHost() {
    return host;
  }

  public View getView() {
    return view;
  }

  public RoutingTable buildRoutingTable() {
    return view.placement().toRoutingTable(address, format.getShardCount() > 0);
  }

  public void setView(View newView) {
    View previous = view;
    view = newView;
    for (Forwarding forwarding : List.copyOf(forwardings)) {
      if (!view.reachableAddresses().contains(forwarding.peerAddress)) {
        if (forwarding.abandonForRetry(true)) {
          routeCall(forwarding.call);
        }
      }
    }
    host.retireRoots(root -> !isHost(root));
    host.onOwnersChanged(root -> newView.placement().hasMoved(root, previous.placement()));
  }

  @Override
  public int getLoopCount() {
    return view.owners().stream().mapToInt(Owner::loopCount).sum();
  }

  @Override
  public long getCompletionDelayMillis(String queue) {
    return scheduler.getCompletionDelayMillis(queue);
  }

  @Override
  public long getPollDelayMillis(String queue) {
    return scheduler.getPollDelayMillis(queue);
  }

  @Override
  public int getServerCount() {
    return view.owners().size();
  }

  @Override
  public String getOwnerAddress(RootId root) {
    Owner owner = view.placement().findOwner(root);
    return owner == null ? "" : owner.address();
  }

  @Override
  public RootId getPartitionRoot(PartitionRef partition) {
    return RootId.forPartition(format, partition);
  }

  @Override
  public ShardMap getShardMap() {
    return shardMap;
  }

  @Override
  public Cancellable sendCommand(RootId root, Command.Builder command, Consumer<Reply> callback) {
    if (command.getTimeoutMs() == 0) {
      command.setTimeoutMs(command.getWaitMs() + Limits.ATTEMPT_TIMEOUT_MILLIS);
    }
    Call call =
        new Call(loop, command.setRoot(root.toRef()).build(), loop.getMonotonicMillis(), callback);
    routeCall(call);
    return call::abandonWait;
  }

  @Override
  public Cancellable sendCommand(
      Command command, long arrivalMillis, boolean isWaitCancelled, Consumer<Reply> callback) {
    Call call = new Call(loop, command, arrivalMillis, callback);
    if (isWaitCancelled) {
      call.cancelWait();
    }
    routeCall(call);
    return Cancellable.fromListener(call::endWait);
  }

  @Override
  public void requestLoad(RootId root) {
    if (requestedLoads.merge(root, false, (_, _) -> true)) {
      return;
    }
    sendCommand(
        root,
        Command.newBuilder().setConfirm(Command.Empty.getDefaultInstance()),
        _ -> {
          // The reply may be from an owner that the later request was meant to replace.
          if (requireNonNull(requestedLoads.remove(root))) {
            requestLoad(root);
          }
        });
  }

  @Override
  public void preloadKeys(List<RootId> keyRoots) {
    if (storage.featureLevel().isActive(FeatureLevel.RELEASE_0_5)) {
      KeyPreloader.sendCommands(this, view.placement(), keyRoots);
    }
  }

  public Cancellable receiveForward(Forward forward, Consumer<Reply> callback) {
    Call call = Call.fromForward(loop, forward, callback);
    if (forward.getHopCount() > 1 && !view.isOwner(address, call.getRootId())) {
      // Views disagree, and the heartbeat that settles it is probably on its way.
      loop.schedule(getHopDelayMillis(call), () -> routeCall(call));
    } else {
      routeCall(call);
    }
    return call::abandonWait;
  }

  private static int getMaxHopCount(Call call) {
    boolean isWaiter = call.getCommand().hasAcquire() && call.getRemainingWaitMillis() > 0;
    return isWaiter ? MAX_WAITER_HOP_COUNT : MAX_HOP_COUNT;
  }

  /** Doubles with each hop beyond {@link #MAX_HOP_COUNT}, up to the call's remaining wait. */
  private static long getHopDelayMillis(Call call) {
    long backoffMillis = REROUTE_MILLIS << Math.max(0, call.getHopCount() - MAX_HOP_COUNT);
    return Math.max(REROUTE_MILLIS, Math.min(backoffMillis, call.getRemainingWaitMillis()));
  }

  // A local call always passes through a task, so a state machine is never entered recursively.
  private void routeCall(Call call) {
    Owner owner = view.placement().findOwner(call.getRootId());
    if (!call.isLive()) {
      call.startDeadlineTimer();
    } else if (shardMap.isBeyondLimit(call.getRootId())) {
      confirmShard(call);
    } else if (owner != null && owner.address().equals(address)) {
      moveToLoop(findRouter(call.getRootId()), call);
    } else if (owner != null && call.getHopCount() < getMaxHopCount(call)) {
      new Forwarding(call, owner.nextHop()).start(view.getProcessId(owner.nextHop()));
    } else if (owner == null && loop.getMonotonicMillis() < firstViewDeadlineMillis) {
      loop.schedule(REROUTE_MILLIS, () -> routeCall(call));
    } else {
      loop.execute(() -> call.sendFailure(FailureCode.UNAVAILABLE, "has no reachable owner"));
    }
  }

  /** Cleanup and backups rely on there being no shard beyond the catalog's limit. */
  private void confirmShard(Call call) {
    call.startDeadlineTimer();
    sendCommand(
        RootId.CATALOG,
        ShardMap.createQuery(),
        reply -> {
          if (!shardMap.isBeyondLimit(call.getRootId())) {
            routeCall(call);
          } else if (!reply.hasFailure() && call.getCommand().hasQueue()) {
            // A receipt from before a restore, or an edited one, is fenced by any partition.
            call.setRoot(call.getRootId().getBaseRoot(format.getShardCount()));
            routeCall(call);
          } else {
            call.sendFailure(FailureCode.UNAVAILABLE, "names a shard that is not known to exist");
          }
        });
  }

  private boolean isHost(RootId root) {
    return view.isOwner(address, root) && equals(findRouter(root));
  }

  private Router findRouter(RootId ownedRoot) {
    return routers.get(view.placement().getLoopIndex(ownedRoot));
  }

  private void moveToLoop(Router target, Call call) {

    if (target.equals(this)) {
      loop.execute(() -> scheduleCall(call));
      return;
    }
    Call copy = call.copyTo(target.loop, reply -> loop.execute(() -> call.sendReply(reply)));
    call.markInFlight();
    propagateWaitEnd(call, copy, target.loop);
    target.loop.execute(() -> target.scheduleCall(copy));
  }

  private static void propagateWaitEnd(Call call, Call copy, Loop copyLoop) {
    call.setCancelListener(
        () -> {
          Cancellable.Reason reason = call.getWaitEndReason();
          copyLoop.execute(() -> copy.endWait(reason));
          // The client can still cancel a call whose wait a shutdown has ended.
          propagateWaitEnd(call, copy, copyLoop);
        });
  }

  private void scheduleCall(Call call) {
    slotLoads.recordCommand(call.getRootId());
    if (scheduler.tryStartCall(call.getPriority())) {
      submitCall(call);
    } else {
      scheduler.queueCall(
          AdmissionClass.ofCommand(call.getCommand()),
          call.getMillisUntil(loop.getMonotonicMillis()),
          () -> submitCall(call),
          call::sendFailure);
    }
  }

  private void submitCall(Call call) {
    passCall(call, this::startCall);
  }

  private void startCall(Call call) {
    if (call.getCommand().hasPreload()) {
      for (RootRef root : call.getCommand().getPreload().getRootsList()) {
        RootId id = RootId.fromRef(root);
        if (isHost(id)) {
          host.preloadKey(id);
        }
      }
      call.sendReply(Reply.getDefaultInstance());
      return;
    }
    Call next = call.takeNext();
    storeAdmission.submitCall(call);
    if (next != null) {
      slotLoads.recordCommand(next.getRootId());
      submitCall(next);
    }
  }

  /** Gives {@code call} to {@code next}, unless it or the view has changed while it waited. */
  private void passCall(Call call, Consumer<Call> next) {
    if (!call.isLive() || !isHost(call.getRootId())) {
      routeCall(call);
    } else if (view.isStoreDown()) {
      call.sendFailure(FailureCode.UNAVAILABLE, "needs the store, which does not answer");

    } else {
      if (call.getCommand().hasEnqueue()
          && call.getMillisUntil(loop.getMonotonicMillis()) > CallScheduler.CONGESTION_MILLIS) {
        call.markCongested();
      }
      next.accept(call);
    }
  }

  /** A call that is open on another server. */
  private final class Forwarding implements PeerTransport.Callback {
    final Call call;
    final String peerAddress;
    private Cancellable peerCall = Cancellable.NONE;

    Forwarding(Call call, String peerAddress) {
      this.call = call;
      this.peerAddress = peerAddress;
    }

    void start(long processId) {
      storage.counters().incrementCounter(Counter.FORWARDS);
      forwardings.add(this);
      Forward forward =
          call.toForward(millis -> storage.processClocks().getMinRemoteMillis(processId, millis));
      PeerRequest.Builder request =
          PeerRequest.newBuilder()
              .setForward(forward)
              .setQualifiedReceiver(
                  QualifiedReceiver.newBuilder()
                      .setProcessId(processId)
                      .setFeatureLevel(storage.featureLevel().getActiveLevel()));
      peerCall = transport.call(peerAddress, request.build(), this);
      call.startDeadlineTimer();
      call.markInFlight();
      call.setFinishListener(this::close);
      // The wait may just have succeeded, so the call is settled by a retry that does not wait.
      call.setCancelListener(
          () -> {
            abandonForward(true);
            routeCall(call);
          });
    }

    @Override
    public void onResponse(PeerResponse response) {
      peerCall = Cancellable.NONE;
      if (response.hasReply()) {
        shardMap.recordReply(response.getReply());
        call.sendReply(response.getReply());
      } else {
        onConnectionFailure(false);
      }
    }

    @Override
    public void onConnectionFailure(boolean mayBeDelivered) {
      onUnreachable.accept(peerAddress);
      if (abandonForRetry(mayBeDelivered)) {
        loop.schedule(REROUTE_MILLIS, () -> routeCall(call));
      }
    }

    /**
     * Returns whether the call may be sent again, and fails it otherwise. Only its first server
     * repeats a forward that may have arrived: if every hop did, the copies would multiply.
     */
    boolean abandonForRetry(boolean mayBeDelivered) {
      abandonForward(mayBeDelivered);
      if (mayBeDelivered && call.isFromPeer()) {
        call.sendFailure(FailureCode.UNAVAILABLE, "lost the connection to its owner");
        return false;
      }
      return true;
    }

    private void abandonForward(boolean mayBeDelivered) {
      close();
      call.markReturned(mayBeDelivered);
    }

    private void close() {
      if (forwardings.remove(this)) {
        peerCall.cancel();
      }
    }
  }
}
