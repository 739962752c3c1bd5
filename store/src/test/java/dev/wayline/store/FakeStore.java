package dev.wayline.store;

import com.google.protobuf.ByteString;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.port.ObjectStore.DeleteResult;
import dev.wayline.core.port.ObjectStore.Deleted;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.GetResult;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.IfMatch;
import dev.wayline.core.port.ObjectStore.ListResult;
import dev.wayline.core.port.ObjectStore.ListedObject;
import dev.wayline.core.port.ObjectStore.NotFound;
import dev.wayline.core.port.ObjectStore.Page;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.port.ObjectStore.PreconditionFailed;
import dev.wayline.core.port.ObjectStore.PutResult;
import dev.wayline.core.port.ObjectStore.Range;
import dev.wayline.core.port.ObjectStore.Written;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A thread-safe store in memory, with opaque tags, seeded faults and at most one defect. */
final class FakeStore implements ObjectStore {
  enum Defect {
    NONE,
    IGNORES_IF_NONE_MATCH,
    IGNORES_IF_MATCH,
    REJECTS_EVERY_IF_MATCH,
    NON_ATOMIC_CREATE,
    NON_ATOMIC_UPDATE,
    CONSTANT_TAG
  }

  record Version(String tag, long modifiedMillis) {}

  static final long NOW_MILLIS = Duration.ofDays(1).toMillis();

  final Map<String, Version> objects = new HashMap<>();

  /** Half of these writes are applied, at a random time before or after their response. */
  double unknownFraction;

  double throttledFraction;

  /** These writes run twice, and the caller gets the second result. */
  double repeatedFraction;

  /** Whether a write that overlaps another write of the same name is answered with 409. */
  boolean reportsConflicts;

  private final Defect defect;
  private final Random random;
  private final List<String> namesInFlight = new ArrayList<>();

  FakeStore(Defect defect, long seed) {
    this.defect = defect;
    this.random = new Random(seed);
  }

  @Override
  public synchronized void put(
      String name, ByteString body, Precondition precondition, Consumer<PutResult> callback) {
    if (random.nextDouble() < throttledFraction) {
      runLater(() -> callback.accept(new Failed(true, "HTTP 503 SlowDown")));
    } else if (random.nextDouble() < unknownFraction) {
      runLater(() -> callback.accept(new Failed(true, "timeout")));
      if (random.nextBoolean()) {
        runLater(() -> applyWrite(name, isConditionTrue(name, precondition)));
      }
    } else if (reportsConflicts && namesInFlight.contains(name)) {
      runLater(() -> callback.accept(new Failed(false, "HTTP 409")));
    } else {
      boolean isAtomic =
          defect
              != (precondition instanceof IfAbsent
                  ? Defect.NON_ATOMIC_CREATE
                  : Defect.NON_ATOMIC_UPDATE);
      boolean wasTrue = isConditionTrue(name, precondition);
      namesInFlight.add(name);
      runLater(
          () -> {
            namesInFlight.remove(name);
            if (repeatedFraction > 0 && random.nextDouble() < repeatedFraction) {
              applyWrite(name, isConditionTrue(name, precondition));
            }
            callback.accept(
                applyWrite(name, isAtomic ? isConditionTrue(name, precondition) : wasTrue));
          });
    }
  }

  private boolean isConditionTrue(String name, Precondition precondition) {
    Version version = objects.get(name);
    if (!(precondition instanceof IfMatch(String tag))) {
      return version == null || defect == Defect.IGNORES_IF_NONE_MATCH;
    }
    boolean matches = version != null && version.tag().equals(tag);
    return defect == Defect.IGNORES_IF_MATCH
        || (matches && defect != Defect.REJECTS_EVERY_IF_MATCH);
  }

  private PutResult applyWrite(String name, boolean isConditionTrue) {
    if (!isConditionTrue) {
      return new PreconditionFailed();
    }
    String tag = defect == Defect.CONSTANT_TAG ? "constant" : Long.toHexString(random.nextLong());
    objects.put(name, new Version(tag, NOW_MILLIS));
    return new Written(tag);
  }

  private void runLater(Runnable task) {
    CompletableFuture.delayedExecutor(random.nextInt(20, 60), TimeUnit.MILLISECONDS)
        .execute(
            () -> {
              synchronized (this) {
                task.run();
              }
            });
  }

  /** Every read is maximally stale. */
  @Override
  public void get(String name, Range range, Consumer<GetResult> callback) {
    callback.accept(new NotFound());
  }

  @Override
  public synchronized void delete(List<String> names, Consumer<DeleteResult> callback) {
    names.forEach(objects::remove);
    callback.accept(new Deleted());
  }

  @Override
  public synchronized void list(String prefix, String pageToken, Consumer<ListResult> callback) {
    List<ListedObject> page =
        objects.keySet().stream()
            .filter(name -> name.startsWith(prefix))
            .map(name -> new ListedObject(name, 0, objects.get(name).modifiedMillis()))
            .toList();
    callback.accept(new Page(page, null));
  }
}
