package dev.wayline.core.runtime;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.ServerStatus;
import dev.wayline.core.admission.CommandType;
import dev.wayline.core.async.Priority;
import dev.wayline.core.commitlog.CommitLogs;
import dev.wayline.core.commitlog.ServerLogs;
import dev.wayline.core.expiry.GracePeriods;
import dev.wayline.core.expiry.Outage;
import dev.wayline.core.expiry.ServiceClock;
import dev.wayline.core.memory.StateMemory;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.RootRef;
import dev.wayline.core.table.BlockCache;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The cached roots of one loop, and the admission control in front of them. */
public final class RootHost {
  private static final long EVICTION_INTERVAL_MILLIS = 250;
  private static final long MAX_OPEN_BYTES = 128 << 20;
  private static final long MAX_ROOT_BYTES = 24 << 20;
  private static final int CALL_OVERHEAD_BYTES = 512;

  /** Each run of an enqueue becomes a row, however few bytes it has. */
  private static final int ROW_OVERHEAD_BYTES = 600;

  private static final long MAX_UNFLUSHED_BYTES = 1 << 20;

  private final Storage storage;
  private final LoopContext context;
  private final MachineFactory machines;

  private final Map<RootId, RootCache> caches = new HashMap<>();
  private final KeyRetention keyRetention;

  /** The changes of owners in the last {@link GracePeriods#MAX_GRACE_MILLIS}. */
  private final Deque<Move> recentMoves = new ArrayDeque<>();

  private long openBytes;
  private long nextEvictionMillis = Long.MIN_VALUE;

  private record Move(Predicate<RootId> hasMoved, long timeMillis) {}

  /** Creates a host that passes the calls of a root that it has given up to {@code rerouter}. */
  public RootHost(
      Storage storage,
      ServerLogs serverLogs,
      Format format,
      CommandSender sender,
      MachineFactory machines,
      Consumer<Call> rerouter) {
    this.storage = storage;

    this.machines = machines;
    this.keyRetention = new KeyRetention(storage.loop());
    long cacheBytes = storage.cacheBytes();
    CommitPacer pacer =
        new CommitPacer(storage.loop(), storage.store().getMinCommitIntervalMillis());
    CommitLogs logs = new CommitLogs(storage, serverLogs, pacer::computeIntervalMillis);
    this.context =
        new LoopContext(
            storage,
            format,
            sender,
            rerouter,
            new ServiceClock(storage.loop(), storage.stalls()),
            new KnownVersions(Math.clamp(cacheBytes >> 10, 16, 1 << 18)),
            new EvictedDeadlines(
                storage.loop(),
                (id, evictionMillis) -> addCache(id).startForDeadline(evictionMillis)),
            new BlockCache(cacheBytes / 2),
            new CleanupRateLimiter(storage.loop()),
            pacer,
            logs,
            new RelayLinks(storage, sender, logs::computeIntervalMillis));
  }

  public void submitCall(Call call) {
    storage.counters().incrementCounter(Counter.COMMANDS);
    evictUnderPressure();
    RootCache cache = caches.get(call.getRootId());
    int dataBytes = getDataBytes(call.getCommand());
    if (isOverloaded(call, cache, dataBytes) || !tryReserveErrorBytes(call, cache)) {
      call.sendFailure(FailureCode.OVERLOADED, "exceeds what the server or the store can take now");
      return;
    }
    if (cache == null) {
      cache = addCache(call.getRootId());
      cache.start(call.getPriority(), findMoveMillis(call.getRootId()));
    }
    RootCache target = cache;
    openBytes += dataBytes + CALL_OVERHEAD_BYTES;
    call.setFinishListener(
        () -> {
          releaseBytes(call, dataBytes);
          target.getOpenCalls().removeCall(call);
        });
    call.startDeadlineTimer();
    call.startStageTimer(storage.counters());
    cache.submitCall(call, dataBytes);
    if (call.getRootId().isSingleKey()) {
      keyRetention.recordUse(cache);
    }
  }

  /** Starts to load a key's root without a call, unless the memory or the store is short. */
  public void preloadKey(RootId id) {
    if (!hasRoot(id)
        && !storage.stateMemory().isUnderPressure()
        && !storage.store().hasCongestion()) {
      storage.counters().incrementCounter(Counter.PRELOADED_KEYS);
      RootCache cache = addCache(id);
      cache.start(Priority.NORMAL, findMoveMillis(id));
      keyRetention.recordUse(cache);
    }
  }

  /** Returns whether {@code root} is in memory or being loaded. */
  public boolean hasRoot(RootId root) {
    return caches.containsKey(root);
  }

  /** Retires the cached roots that match {@code isForeign}. */
  public void retireRoots(Predicate<RootId> isForeign) {
    context.evictedDeadlines().cancelReloads(isForeign);
    List<RootId> ids = caches.keySet().stream().filter(isForeign).toList();
    ids.forEach(id -> requireNonNull(caches.remove(id)).retireRoot());
  }

  /** Stops the roots' clocks while {@code outage} lasts. */
  public void setOutage(Outage outage) {
    context.serviceClock().setOutage(outage);
  }

  public Outage getOutage() {
    return context.serviceClock().getOutage();
  }

  public void onOwnersChanged(Predicate<RootId> hasMoved) {
    storage.stalls().recordOwnerChange(storage.loop().getMonotonicMillis());
    recentMoves.addLast(new Move(hasMoved, storage.loop().getMonotonicMillis()));
    storage.loop().schedule(GracePeriods.MAX_GRACE_MILLIS, recentMoves::removeFirst);
    caches.values().forEach(cache -> cache.onOwnersChanged(hasMoved));
  }

  /** Commits each key that has open calls, which reveals the writes of another server. */
  public void confirmAwaitedKeys() {
    caches.forEach(
        (id, cache) -> {
          if (id.isSingleKey() && !cache.getOpenCalls().isEmpty()) {
            cache.requestCommit();
          }
        });
  }

  public ServerStatus getStatus() {
    ServerStatus.Builder status = ServerStatus.newBuilder().setCachedRootCount(caches.size());
    // Thousands of key roots are cached, and only one with waiters has a status.
    caches.forEach(
        (id, cache) -> {
          if (!id.isSingleKey() || !cache.getOpenCalls().isEmpty()) {
            cache.addStatus(status);
          }
        });
    return status
        .putMemoryBytes(
            "cache", context.blockCache().getUsedBytes() + storage.reader().getCacheMemoryBytes())
        .build();
  }

  private RootCache addCache(RootId id) {
    context.evictedDeadlines().cancelReload(id);
    RootCache cache =
        new RootCache(id, context, machines, (closed, calls) -> onClosed(id, closed, calls));
    caches.put(id, cache);
    return cache;
  }

  private OptionalLong findMoveMillis(RootId id) {
    for (Move move : recentMoves.reversed()) {
      if (move.hasMoved.test(id)) {
        return OptionalLong.of(move.timeMillis);
      }
    }
    return OptionalLong.empty();
  }

  private void evictUnderPressure() {
    long nowMillis = storage.loop().getMonotonicMillis();
    if (storage.stateMemory().isUnderPressure() && nowMillis >= nextEvictionMillis) {
      nextEvictionMillis = nowMillis + EVICTION_INTERVAL_MILLIS;
      // A shard or the catalog would be loaded again at once, and has no memory that is only
      // cached.
      List.copyOf(
              Maps.filterKeys(caches, id -> id.isSingleKey() || id.kind() == RootRef.Kind.QUEUE)
                  .values())
          .forEach(RootCache::evictIfUnused);
    }
  }

  private void onClosed(RootId id, RootCache cache, List<Call> openCalls) {
    caches.remove(id, cache);
    keyRetention.removeKey(cache);
    for (Call call : openCalls) {
      releaseBytes(call, getDataBytes(call.getCommand()));
      call.resetRoute();
      context.rerouter().accept(call);
    }
  }

  private void releaseBytes(Call call, int dataBytes) {
    openBytes -= dataBytes + CALL_OVERHEAD_BYTES;
    if (call.getCommand().hasNack() && dataBytes > 0) {
      storage.stateMemory().releaseErrorBytes(dataBytes);
    }
  }

  /**
   * A nack ends work, so a full server must admit it. The errors leave memory with the next flush,
   * which therefore sets their pace.
   */
  private boolean tryReserveErrorBytes(Call call, @Nullable RootCache cache) {
    int errorBytes = getErrorBytes(call.getCommand());
    if (errorBytes == 0) {
      return true;
    }
    StateMemory memory = storage.stateMemory();
    boolean isReserved =
        !(memory.isUnderPressure()
                && cache != null
                && cache.isFlushingMoreThan(MAX_UNFLUSHED_BYTES))
            && memory.tryReserveErrorBytes(errorBytes);
    if (!isReserved) {
      storage.counters().incrementCounter(Counter.MEMORY_REFUSALS);
    }
    return isReserved;
  }

  /** Returns what a nack's long error adds to the rows of its messages, or else 0. */
  private static int getErrorBytes(Command command) {
    int byteCount = command.hasNack() ? command.getNack().getReason().getSerializedSize() : 0;
    return byteCount > StateMemory.MAX_UNRESERVED_ERROR_BYTES
        ? byteCount * command.getNack().getReceiptsCount()
        : 0;
  }

  private boolean isOverloaded(Call call, @Nullable RootCache cache, int dataBytes) {
    int headroomFactor =
        switch (call.getPriority()) {
          case CONTROL, RENEWAL -> 3;
          case URGENT -> 2;
          case NORMAL -> 1;
        };
    if (openBytes > MAX_OPEN_BYTES * headroomFactor) {
      return true;
    }
    if (!tryAdmitMemory(call)) {
      storage.counters().incrementCounter(Counter.MEMORY_REFUSALS);
      return true;
    }
    return cache != null && dataBytes > 0 && cache.isFull(MAX_ROOT_BYTES * headroomFactor);
  }

  /** A dequeue needs only a record here; its partition admits the deliveries when it has some. */
  private boolean tryAdmitMemory(Call call) {
    StateMemory memory = storage.stateMemory();
    Command command = call.getCommand();
    long nowMillis = storage.loop().getMonotonicMillis();
    if (!FanOutLimit.tryAdmitFollowUps(storage, command.getApplyTaskResult().getFollowUps())) {
      return false;
    }
    return switch (CommandType.of(command).memoryUse()) {
      case LEASE ->
          memory.tryAdmitWork(StateMemory.hashOwner(command.getAcquire().getOwner()), nowMillis);
      case MESSAGES -> memory.tryAdmitMessages(nowMillis);
      case HELD_KEY -> memory.tryAdmitGrowth(command.getNewState().getData().size(), nowMillis);
      case NEW_RECORDS -> memory.tryAdmitRecord(Priority.NORMAL, nowMillis);
      case RECORD, UNRECOGNIZED ->
          !command.hasRequest() || memory.tryAdmitRecord(call.getPriority(), nowMillis);
    };
  }

  /** Returns the size of a command that adds its data to the root, or else 0. */
  private static int getDataBytes(Command command) {
    if (command.hasComplete()) {
      // Nothing else needs the serialized size of a local completion.
      return ROW_OVERHEAD_BYTES
          + command.getNewState().getData().size()
          + command.getComplete().getFollowUps().size();
    }
    return CommandType.of(command).addsData()
        ? command.getSerializedSize()
            + ROW_OVERHEAD_BYTES * Math.max(0, command.getEnqueue().getBatchesCount() - 1)
        : getErrorBytes(command);
  }
}
