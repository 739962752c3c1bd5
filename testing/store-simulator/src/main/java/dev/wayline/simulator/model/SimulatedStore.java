package dev.wayline.simulator.model;

import dev.wayline.simulator.model.StoreReply.Failure;
import dev.wayline.simulator.model.StoreReply.Found;
import dev.wayline.simulator.model.StoreReply.Page;
import dev.wayline.simulator.model.StoreRequest.Delete;
import dev.wayline.simulator.model.StoreRequest.Get;
import dev.wayline.simulator.model.StoreRequest.ListPage;
import dev.wayline.simulator.model.StoreRequest.Put;
import dev.wayline.simulator.model.WriteRule.Action;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An object store with atomic conditional writes, and latency, stale reads and faults on demand.
 *
 * <p>On one thread, its behavior is a function of the random generator, the scheduler's times and
 * the calls. Several threads may share it, each with its own {@link Scheduler}; no callback runs
 * under its lock.
 */
public final class SimulatedStore {
  private final String prefix;
  private final int processCount;
  private final RandomGenerator random;
  private final Bucket bucket;
  private final Set<String> disconnectedCallers = ConcurrentHashMap.newKeySet();
  private final Map<WriteRule, ActiveRule> rules = new LinkedHashMap<>();
  private final Map<String, Long> watchedRequestCounts = new HashMap<>();
  private Planner planner;
  private volatile Faults faults = Faults.NONE;
  private final AtomicInteger dropEpoch = new AtomicInteger();

  private long readCount;
  private long writeCount;
  private long listCount;
  private long deleteCount;
  private long readBytes;
  private long writtenBytes;
  private long throttledCount;
  private long injectedFailureCount;

  /** Creates a store in memory whose names have no common prefix. */
  public SimulatedStore(Profile profile, TagKind tagKind, RandomGenerator random) {
    this(profile, tagKind, random, "", 1, Persistence.NONE);
  }

  /**
   * Creates a store whose rate limits are partitioned by the hexadecimal digit that follows {@code
   * prefix} in a name. Every other name belongs to partition 0. A limit for the whole bucket is
   * divided equally among {@code processCount} stores.
   */
  public SimulatedStore(
      Profile profile,
      TagKind tagKind,
      RandomGenerator random,
      String prefix,
      int processCount,
      Persistence persistence) {
    this.processCount = processCount;
    this.prefix = prefix;
    this.random = random;
    this.bucket = new Bucket(tagKind, persistence, random);
    this.planner = new Planner(profile, prefix, processCount, random);
  }

  /**
   * Starts a request. {@code callback} runs exactly once: on {@code scheduler}, or before this call
   * returns if the request has no latency. The caller needs a timeout of its own, and must treat
   * {@link Failure#NO_REPLY} as if it had received nothing.
   */
  public void submitRequest(
      String caller, StoreRequest request, Scheduler scheduler, Consumer<StoreReply> callback) {
    new Call(caller, request, planRequest(caller, request, scheduler), scheduler, callback).start();
  }

  public Faults getFaults() {
    return faults;
  }

  public synchronized void setFaults(Faults faults) {
    faults.validateRanges();
    this.faults = faults;
  }

  /** Changes the latency and the rate limits. The kind of tags stays. */
  public synchronized void setProfile(Profile profile) {
    planner = new Planner(profile, prefix, processCount, random);
  }

  /** A disconnected caller's new requests are lost, and so are the replies to its earlier ones. */
  public synchronized void setCallerConnected(String caller, boolean isConnected) {
    if (isConnected) {
      disconnectedCallers.remove(caller);
    } else {
      disconnectedCallers.add(caller);
    }
  }

  /** Drops every write and delete that has arrived and is not applied yet. None gets a reply. */
  public synchronized void dropPendingWrites() {
    dropEpoch.incrementAndGet();
  }

  /** Installs {@code rule}, unless an equal one is installed. The oldest matching rule wins. */
  public synchronized void addWriteRule(WriteRule rule) {
    rules.computeIfAbsent(rule, ActiveRule::new);
  }

  /** Returns the number of writes that the installed {@code rule} has intercepted. */
  public synchronized int getInterceptedCount(WriteRule rule) {
    return getActiveRule(rule).getInterceptedCount();
  }

  /** Removes {@code rule}, and resumes the writes that it holds. */
  public synchronized void removeWriteRule(WriteRule rule) {
    getActiveRule(rule).markRemoved();
    rules.remove(rule);
  }

  /** Flips a bit of the byte at {@code offset} in the newest version. Its tag stays. */
  public synchronized void corruptObject(String name, int offset) {
    bucket.corruptObject(name, offset);
  }

  /** Reverts {@link #corruptObject}. */
  public synchronized void repairObject(String name) {
    bucket.repairObject(name);
  }

  /**
   * Adds a recovered object, bypassing {@link Persistence}. Takes over the reference to the body.
   */
  public synchronized void restoreObject(ObjectSummary object, Body body, long nowMicros) {
    // The wall clock may have gone back since the write, and a future version would be invisible.
    long createdMicros = Math.min(nowMicros, 1000 * object.modifiedMillis());
    bucket.table.addVersion(object.name(), new Version(body, object.tag(), createdMicros));
  }

  /**
   * Undoes every change after {@code micros}, as an old disk would, bypassing {@link Persistence}.
   * It needs {@link Faults#withHistory} back to that time.
   */
  public synchronized void rollBack(long micros, long nowMicros) {
    bucket.table.rollBack(micros, nowMicros);
  }

  /** Returns the newest content, or null if the object is absent. No fault or counter applies. */
  public synchronized byte @Nullable [] readObject(String name) {
    if (!(bucket.readNewest(name) instanceof Found found)) {
      return null;
    }
    byte[] bytes = found.readBytes();
    found.body().release();
    return bytes;
  }

  /** Lists the newest versions in order. No fault or counter applies. */
  public List<ObjectSummary> listObjects(String namePrefix) {
    return listObjects(new ListPage(namePrefix, null, Integer.MAX_VALUE)).objects();
  }

  /** Returns one page of {@link #listObjects(String)}. */
  public synchronized Page listObjects(ListPage request) {
    return bucket.table.listObjects(request, Long.MAX_VALUE, 0);
  }

  public synchronized StoreCounters getCounters() {
    return new StoreCounters(
        readCount,
        writeCount,
        listCount,
        deleteCount,
        readBytes,
        writtenBytes,
        bucket.staleReadCount,
        bucket.preconditionFailureCount,
        throttledCount,
        injectedFailureCount,
        bucket.table.getObjectCount(),
        bucket.table.getStoredBytes());
  }

  /** Starts to count the reads and writes of the object {@code name}. */
  public synchronized void watchObject(String name) {
    watchedRequestCounts.putIfAbsent(name, 0L);
  }

  /** Returns the number of reads and writes of {@code name} since {@link #watchObject}. */
  public synchronized long getWatchedRequestCount(String name) {
    Long count = watchedRequestCounts.get(name);
    if (count == null) {
      throw new IllegalArgumentException("object '" + name + "' is not watched");
    }
    return count;
  }

  private void countWatchedRequest(String name) {
    watchedRequestCounts.computeIfPresent(name, (_, count) -> count + 1);
  }

  private ActiveRule getActiveRule(WriteRule rule) {
    ActiveRule active = rules.get(rule);
    if (active == null) {
      throw new IllegalArgumentException(rule + " is not installed");
    }
    return active;
  }

  private boolean isReachable(String caller) {
    return !faults.unresponsive && !disconnectedCallers.contains(caller);
  }

  private synchronized Plan planRequest(String caller, StoreRequest request, Scheduler scheduler) {
    switch (request) {
      case Get get -> {
        readCount++;
        countWatchedRequest(get.name());
      }
      case ListPage _ -> listCount++;
      case Delete _ -> deleteCount++;
      case Put put -> {
        writeCount++;
        countWatchedRequest(put.name());
        writtenBytes += put.body().getSize();
      }
    }
    long nowMicros = scheduler.getMicros();
    Plan plan =
        isReachable(caller)
            ? planner.planRequest(caller, request, faults, rules.values(), nowMicros)
            : new Plan(0, nowMicros, 0, Failure.NO_REPLY, null);
    if (plan.failure() == Failure.SLOW_DOWN) {
      throttledCount++;
    } else if (plan.failure() != null) {
      injectedFailureCount++;
    }
    return plan;
  }

  /** Returns the transfer time in microseconds. */
  private synchronized long recordDownload(int byteCount) {
    readBytes += byteCount;
    return planner.getProfile().getTransferMicros(byteCount);
  }

  /** One request in flight, which follows its {@link Plan}. */
  private final class Call {
    private final String caller;
    private final StoreRequest request;
    private final Plan plan;
    private final Scheduler scheduler;
    private final Consumer<StoreReply> callback;
    private final int arrivalDropEpoch = dropEpoch.get();

    Call(
        String caller,
        StoreRequest request,
        Plan plan,
        Scheduler scheduler,
        Consumer<StoreReply> callback) {
      this.caller = caller;
      this.request = request;
      this.plan = plan;
      this.scheduler = scheduler;
      this.callback = callback;
    }

    void start() {
      runStep(plan.applyMicros(), Action.HOLD_REQUEST, this::applyRequest);
    }

    private void applyRequest() {
      StoreReply result = plan.applyCount() > 0 ? applyUnlessDropped() : Failure.NO_REPLY;
      long transferMicros = result instanceof Found found ? recordDownload(found.length()) : 0;
      runStep(
          plan.applyMicros() + plan.replyDelayMicros() + transferMicros,
          Action.HOLD_REPLY,
          () -> sendReply(plan.applyCount() > 1 ? applyUnlessDropped() : result));
    }

    private StoreReply applyUnlessDropped() {
      synchronized (SimulatedStore.this) {
        if (request.isWrite() && arrivalDropEpoch != dropEpoch.get()) {
          return Failure.NO_REPLY;
        }
        // The clock is read under the lock so that versions are ordered by time.
        return bucket.applyRequest(request, faults, scheduler.getMicros());
      }
    }

    private void sendReply(StoreReply result) {
      if (request instanceof Put put) {
        put.body().release();
      }
      Failure failure = isReachable(caller) ? plan.failure() : Failure.NO_REPLY;
      if (failure != null && result instanceof Found found) {
        found.body().release();
      }
      callback.accept(failure == null ? result : failure);
    }

    private void runStep(long dueMicros, Action hold, Runnable step) {
      ActiveRule rule = plan.rule();
      if (rule != null && rule.getAction() == hold) {
        rule.scheduleAfterRemoval(scheduler, () -> runAt(dueMicros, step));
      } else {
        runAt(dueMicros, step);
      }
    }

    private void runAt(long dueMicros, Runnable step) {
      long delayMicros = dueMicros - scheduler.getMicros();
      if (delayMicros > 0) {
        scheduler.schedule(delayMicros, step);
      } else {
        step.run();
      }
    }
  }
}
