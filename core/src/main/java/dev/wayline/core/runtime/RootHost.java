package dev.wayline.core.runtime;

import static java.util.Objects.requireNonNull;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.ServerStatus;
import dev.wayline.core.objectstore.Priority;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.RootRef;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The committers of one loop, and the admission control in front of them. */
public final class RootHost {
  private static final int MAX_ROOT_COUNT = 200_000;
  private static final long MAX_OPEN_BYTES = 128 << 20;
  private static final long MAX_ROOT_BYTES = 24 << 20;
  private static final int CALL_OVERHEAD_BYTES = 512;

  private final Storage storage;
  private final Function<Root, StateMachine> machineFactory;
  private final Consumer<Call> rerouter;
  private final KnownVersions knownVersions;
  private final Map<RootId, Committer> committers = new HashMap<>();
  private long openBytes;

  /** Creates a host that passes the calls of a root that it has given up to {@code rerouter}. */
  public RootHost(
      Storage storage, Function<Root, StateMachine> machineFactory, Consumer<Call> rerouter) {
    this.storage = storage;
    this.machineFactory = machineFactory;
    this.rerouter = rerouter;
    this.knownVersions =
        new KnownVersions(Math.clamp(storage.config().cacheBytes() >> 12, 16, 1 << 18));
  }

  public void submitCall(Call call) {
    Committer committer = committers.get(call.getRootId());
    int dataBytes = getDataBytes(call.getCommand());
    if (isOverloaded(call, committer, dataBytes)) {
      call.sendFailure(FailureCode.OVERLOADED, "exceeds what the server or the store can take now");
      return;
    }
    if (committer == null) {
      committer = new Committer(call.getRootId(), this, storage);
      committers.put(call.getRootId(), committer);
      committer.start(call.getPriority());
    }
    Committer target = committer;
    openBytes += dataBytes + CALL_OVERHEAD_BYTES;
    call.setFinishListener(
        () -> {
          openBytes -= dataBytes + CALL_OVERHEAD_BYTES;
          target.removeCall(call);
        });
    call.startDeadlineTimer();
    committer.submitCall(call, dataBytes);
  }

  /** Retires the cached roots that match {@code isForeign}. */
  public void retireRoots(Predicate<RootId> isForeign) {
    List<RootId> ids = committers.keySet().stream().filter(isForeign).toList();
    ids.forEach(id -> requireNonNull(committers.remove(id)).retireRoot());
  }

  /** Commits each root of keys that has open calls, which reveals the writes of another server. */
  public void confirmAwaitedKeys() {
    committers.forEach(
        (id, committer) -> {
          if (id.kind() != RootRef.Kind.QUEUE && committer.hasOpenCalls()) {
            committer.requestCommit();
          }
        });
  }

  public ServerStatus getStatus() {
    ServerStatus.Builder status = ServerStatus.newBuilder().setCachedRootCount(committers.size());
    committers.values().forEach(committer -> committer.addStatus(status));
    return status.build();
  }

  KnownVersions getKnownVersions() {
    return knownVersions;
  }

  Function<Root, StateMachine> getMachineFactory() {
    return machineFactory;
  }

  void onClosed(RootId id, Committer committer, List<Call> openCalls) {
    committers.remove(id, committer);
    for (Call call : openCalls) {
      openBytes -= getDataBytes(call.getCommand()) + CALL_OVERHEAD_BYTES;
      call.resetRoute();
      rerouter.accept(call);
    }
  }

  private boolean isOverloaded(Call call, @Nullable Committer committer, int dataBytes) {
    boolean isUrgent = call.getPriority() == Priority.URGENT;
    int headroomFactor = isUrgent ? 2 : 1;
    if (openBytes > MAX_OPEN_BYTES * headroomFactor) {
      return true;
    }
    if (committer != null) {
      return dataBytes > 0 && committer.getPendingBytes() > MAX_ROOT_BYTES * headroomFactor;
    }
    return committers.size() > MAX_ROOT_COUNT * headroomFactor
        || (!isUrgent && storage.store().isCongested());
  }

  /** Returns the size of a command that adds its data to the root, or else 0. */
  private static int getDataBytes(Command command) {
    return switch (command.getOperationCase()) {
      case WRITE_STATE, COMPLETE, ENQUEUE, RELAY, HAND_OVER -> command.getSerializedSize();
      default -> 0;
    };
  }
}
