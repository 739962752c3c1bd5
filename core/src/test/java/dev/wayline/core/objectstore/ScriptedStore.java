package dev.wayline.core.objectstore;

import com.google.protobuf.ByteString;
import dev.wayline.core.clock.ClusterClock;
import dev.wayline.core.clock.ProcessClocks;
import dev.wayline.core.expiry.ServerStalls;
import dev.wayline.core.memory.StateMemory;
import dev.wayline.core.metrics.Counters;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.CommitLogMode;
import dev.wayline.core.port.CoreLimits;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.NodeConfig;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.port.ObjectStore.DeleteResult;
import dev.wayline.core.port.ObjectStore.Deleted;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.GetResult;
import dev.wayline.core.port.ObjectStore.ListResult;
import dev.wayline.core.port.ObjectStore.NotFound;
import dev.wayline.core.port.ObjectStore.Page;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.port.ObjectStore.PutResult;
import dev.wayline.core.port.ObjectStore.Range;
import dev.wayline.core.port.ObjectStore.Written;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** A store whose results a test computes, and its loop in virtual time. */
public final class ScriptedStore implements ObjectStore, Loop {
  static final long LATENCY_MILLIS = 50;

  final List<Request> requests = new ArrayList<>();
  Function<Request, GetResult> onGet = _ -> new NotFound();
  Function<Request, PutResult> onPut = _ -> new Written("tag");
  Function<List<String>, DeleteResult> onDelete = _ -> new Deleted();

  /** The key has the due time in its high bits, and a sequence number in the low 32. */
  private final TreeMap<Long, Runnable> tasks = new TreeMap<>();

  private final RandomGenerator random = new SplittableRandom(1);
  private long cpuMillis;
  private long nowMillis;
  private int taskCount;

  record Request(
      String name, Range range, ByteString body, Precondition precondition, long sentMillis) {}

  StoreClient createClient(Counters counters) {
    return new StoreClient(this, this, counters, StoreGuard.NONE);
  }

  /** Returns storage without a payload cache. */
  public Storage createStorage(int flushBytes, CoreLimits limits) {
    return createStorage(this, new TransferWindows(), flushBytes, 1 << 20, limits);
  }

  /** Returns storage on this loop for another store. */
  public Storage createStorage(
      ObjectStore store,
      TransferWindows windows,
      int flushBytes,
      int chunkBytes,
      CoreLimits limits) {
    NodeConfig config =
        new NodeConfig(
            "server:1",
            List.of(),
            Layout.PACKED,
            1,
            true,
            0,
            600_000,
            flushBytes,
            chunkBytes,
            limits,
            CommitLogMode.ALWAYS);
    return Storage.create(
        this,
        store,
        config,
        new Counters(),
        new ClusterClock(),
        new ProcessClocks(1),
        new ServerStalls(),
        new StateMemory(limits.stateBytes()),
        new FeatureLevel(FeatureLevel.LATEST),
        StoreGuard.NONE,
        windows,
        0);
  }

  /** Makes reads return what was written, and returns the objects by name. */
  public Map<String, ByteString> keepObjects() {
    Map<String, ByteString> objects = new HashMap<>();
    onPut =
        request -> {
          objects.put(request.name, request.body);
          return new Written("tag");
        };
    onGet =
        request -> {
          ByteString body = objects.get(request.name);
          Range range = request.range;
          return body == null
              ? new NotFound()
              : new Found(
                  range == null
                      ? body
                      : body.substring((int) range.offset(), (int) range.offset() + range.length()),
                  "tag");
        };
    return objects;
  }

  /** Makes each read fail as transient if its result would match {@code isUnavailable}. */
  public void failReads(Predicate<ByteString> isUnavailable) {
    Function<Request, GetResult> read = onGet;
    onGet =
        request -> {
          GetResult result = read.apply(request);
          return result instanceof Found found && isUnavailable.test(found.body())
              ? new Failed(false, "unavailable")
              : result;
        };
  }

  public void runForMillis(long durationMillis) {
    long endMillis = nowMillis + durationMillis;
    while (!tasks.isEmpty() && tasks.firstKey() >> 32 <= endMillis) {
      nowMillis = Math.max(nowMillis, tasks.firstKey() >> 32);
      tasks.pollFirstEntry().getValue().run();
    }
    nowMillis = Math.max(nowMillis, endMillis);
  }

  /** Advances the clock as a task that computes does, so that no other task runs. */
  public void spendMillis(long durationMillis) {
    nowMillis += durationMillis;
    cpuMillis += durationMillis;
  }

  @Override
  public long getCpuMillisPerCore() {
    return cpuMillis;
  }

  @Override
  public void get(String name, Range range, Consumer<GetResult> callback) {
    requests.add(new Request(name, range, null, null, nowMillis));
    sendResult(onGet.apply(requests.getLast()), callback);
  }

  @Override
  public void put(
      String name, ByteString body, Precondition precondition, Consumer<PutResult> callback) {
    requests.add(new Request(name, null, body, precondition, nowMillis));
    sendResult(onPut.apply(requests.getLast()), callback);
  }

  @Override
  public void delete(List<String> names, Consumer<DeleteResult> callback) {
    sendResult(onDelete.apply(names), callback);
  }

  @Override
  public void list(String prefix, String pageToken, Consumer<ListResult> callback) {
    sendResult(new Page(List.of(), null), callback);
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Cancellable schedule(long delayMillis, Runnable task) {
    long key = ((nowMillis + delayMillis) << 32) + taskCount++;
    tasks.put(key, task);
    return () -> tasks.remove(key);
  }

  @Override
  public long getMonotonicMillis() {
    return nowMillis;
  }

  @Override
  public long getWallMillis() {
    return nowMillis;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  private <R> void sendResult(R result, Consumer<R> callback) {
    schedule(LATENCY_MILLIS, () -> callback.accept(result));
  }
}
