package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.port.ObjectStore.DeleteResult;
import dev.wayline.core.port.ObjectStore.Deleted;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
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
import dev.wayline.core.port.ObjectStore.Unconditional;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.simulator.model.ObjectSummary;
import dev.wayline.simulator.model.StoreReply;
import dev.wayline.simulator.model.StoreRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One loop's requests to the {@link SimulatedStore}, with the timeout that a real adapter has. */
final class StoreConnection implements ObjectStore {
  private static final long TIMEOUT_MILLIS = 3_000;

  private final VirtualScheduler scheduler;
  private final Cluster cluster;
  private final VirtualLoop loop;
  private long dateMillis;
  private long dateMicros;

  StoreConnection(VirtualScheduler scheduler, Cluster cluster, VirtualLoop loop) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.loop = loop;
  }

  @Override
  public void get(String name, @Nullable Range range, Consumer<GetResult> callback) {
    var storeRange = range == null ? null : new StoreRequest.Range(range.offset(), range.length());
    submitRequest(
        new StoreRequest.Get(isHidden(name) ? name + "-hidden" : name, storeRange),
        reply ->
            switch (reply) {
              case StoreReply.Found found ->
                  new Found(UnsafeByteOperations.unsafeWrap(found.readBytes()), found.tag());
              case StoreReply.Failure.NOT_FOUND -> new NotFound();
              case StoreReply.Failure.INVALID_RANGE -> Found.EMPTY_RANGE;
              default -> toFailed(reply);
            },
        callback);
  }

  @Override
  public void put(
      String name, ByteString body, Precondition precondition, Consumer<PutResult> callback) {
    StoreRequest.Condition condition =
        switch (isHidden(name) ? new Unconditional() : precondition) {
          case Unconditional _ -> new StoreRequest.Unconditional();
          case IfAbsent _ -> new StoreRequest.IfAbsent();
          case IfMatch(String tag) -> new StoreRequest.IfMatch(tag);
        };
    verify(
        !(precondition instanceof Unconditional)
            || ObjectNames.parseDataName(name) != null
            || name.equals(ObjectNames.CLOCKS)
            || (name.contains("/witness/")
                && loop.getProcess().getAddress().equals(Cluster.OPERATOR_ADDRESS))
            || name.startsWith(BucketInvariants.PROCESS_PREFIX),
        "Mutable object %s was written without a precondition",
        name);
    submitRequest(
        new StoreRequest.Put(name, body.toByteArray(), condition),
        reply ->
            switch (reply) {
              case StoreReply.Written(String tag) -> new Written(tag);
              case StoreReply.Failure.PRECONDITION_FAILED, StoreReply.Failure.NOT_FOUND ->
                  new PreconditionFailed();
              default -> toFailed(reply);
            },
        callback);
  }

  private boolean isHidden(String name) {
    return cluster.isEverySideServing() && name.equals(ObjectNames.CLOCKS);
  }

  @Override
  public void delete(List<String> names, Consumer<DeleteResult> callback) {
    verify(names.size() <= MAX_DELETE_COUNT, "A delete names %s objects", names.size());
    submitRequest(
        new StoreRequest.Delete(List.copyOf(names)),
        reply -> reply instanceof StoreReply.Deleted ? new Deleted() : toFailed(reply),
        callback);
  }

  @Override
  public void list(String prefix, @Nullable String pageToken, Consumer<ListResult> callback) {
    int pageSize = scheduler.getRandom().drawLogUniform(2, 1000);
    submitRequest(
        new StoreRequest.ListPage(prefix, pageToken, pageSize),
        reply -> reply instanceof StoreReply.Page page ? toPage(page) : toFailed(reply),
        callback);
  }

  @Override
  public int getEndpointCount() {
    return cluster.getStoreEndpointCount();
  }

  @Override
  public long getWallMillis() {
    return dateMillis == 0 ? 0 : dateMillis + (scheduler.getMicros() - dateMicros) / 1000;
  }

  /** As in a {@code Date} header, the time is truncated to seconds. */
  private void recordDate() {
    long newDateMillis = cluster.getStoreWallMillis() / 1000 * 1000;
    if (newDateMillis != dateMillis) {
      dateMillis = newDateMillis;
      dateMicros = scheduler.getMicros();
    }
  }

  /** A wrong listing omits and repeats objects, and reports any modification time. */
  private Page toPage(StoreReply.Page page) {
    RandomSource random = scheduler.getRandom();
    List<ListedObject> objects = new ArrayList<>();
    for (ObjectSummary object : page.objects()) {
      boolean isWrong = random.drawBoolean(cluster.getWrongListingFraction());
      long modifiedMillis = isWrong ? 0 : cluster.getWallOriginMillis() + object.modifiedMillis();
      objects.addAll(
          Collections.nCopies(
              isWrong ? random.nextInt(3) : 1,
              new ListedObject(object.name(), object.size(), modifiedMillis)));
    }
    Collections.shuffle(objects, random);
    return new Page(objects, page.isTruncated() ? page.objects().getLast().name() : null);
  }

  private <T> void submitRequest(
      StoreRequest request, Function<StoreReply, T> toResult, Consumer<T> callback) {
    loop.verifyCurrentLoop();
    long sendMicros = scheduler.getMicros();
    AtomicBoolean isAnswered = new AtomicBoolean();
    Consumer<StoreReply> answer =
        reply -> {
          if (!isAnswered.getAndSet(true)) {
            T result = toResult.apply(reply);
            if (!(result instanceof Failed)) {
              recordDate();
            }
            loop.execute(
                () -> {
                  Supplier<String> description = () -> describeRequest(request, sendMicros);
                  scheduler.traceEvent(loop, description, "->", result);
                  callback.accept(result);
                });
          }
        };
    scheduler.scheduleMillis(TIMEOUT_MILLIS, () -> answer.accept(StoreReply.Failure.NO_REPLY));
    cluster.submitStoreRequest(
        loop.getProcess(),
        request,
        reply -> {
          if (reply == StoreReply.Failure.NOT_FOUND
              && request instanceof StoreRequest.Put put
              && cluster.createsOnIfMatch()
              && !isAnswered.getAndSet(true)) {
            var create =
                new StoreRequest.Put(
                    put.name(), put.body(), new StoreRequest.IfAbsent(), put.md5());
            loop.execute(() -> submitRequest(create, toResult, callback));
          } else if (reply != StoreReply.Failure.NO_REPLY) {
            answer.accept(reply);
          }
        });
  }

  private static String describeRequest(StoreRequest request, long sendMicros) {
    return "%s %s sent at %.6f"
        .formatted(request.getClass().getSimpleName(), request.names(), sendMicros / 1e6);
  }

  private static Failed toFailed(StoreReply reply) {
    boolean isRefused =
        reply == StoreReply.Failure.CONFLICT || reply == StoreReply.Failure.ACCESS_DENIED;
    Failed.Cause cause =
        switch (reply) {
          case StoreReply.Failure.SLOW_DOWN, StoreReply.Failure.UNAVAILABLE ->
              Failed.Cause.THROTTLED;
          case StoreReply.Failure.CONFLICT -> Failed.Cause.CONFLICT;
          default -> Failed.Cause.TRANSIENT;
        };
    return new Failed(!isRefused, reply.toString(), cause);
  }
}
