package dev.wayline.bench.load;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.bench.group.GeneratorGroup;
import dev.wayline.bench.measure.IntervalCounters;
import dev.wayline.bench.measure.Measurements;
import dev.wayline.bench.measure.Window;
import dev.wayline.bench.workload.Workload;
import dev.wayline.client.Reply;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * This generator's share of the preload and of the audit, which run as fast as the cluster allows.
 */
public final class BulkPhases implements AutoCloseable {
  // Many calls on few connections, so that they travel in batches.
  private static final int KEY_CONCURRENCY = 8192;
  private static final int CONNECTIONS_PER_SERVER = 4;
  private static final int ENQUEUE_CONCURRENCY = 32;
  private static final int MAX_ENQUEUE_BATCH_SIZE = 500;
  private static final int MAX_TRY_COUNT = 5;

  private final Generator generator;
  private final Workload workload;
  private final ConnectionPool connections;
  private final IntFunction<Session> sessions;

  /** What the audit could not check is counted, because it is neither right nor wrong. */
  public record AuditResult(long keyCount, long unreadableKeyCount, long undrainedQueueCount) {}

  public BulkPhases(Generator generator, List<String> endpoints, IntervalCounters counters) {
    this.generator = generator;
    workload = generator.workload;
    connections =
        new ConnectionPool(
            generator,
            endpoints,
            new ConnectionPlan(
                Protocol.GRPC, CONNECTIONS_PER_SERVER * endpoints.size(), KEY_CONCURRENCY, 0));
    sessions = connections.createSessions(new Measurements(Window.EMPTY, counters));
  }

  /** Creates the configured queues, the preloaded keys and the initial backlog. */
  public void runPreload() {
    configureQueues(generator.topology.taskQueues());
    configureQueues(generator.topology.followUpQueues());
    generator.group.awaitBarrier();
    forEachOwnedKey(this::preloadKey);
    enqueueMessages(generator.queueDistribution.splitTotal(workload.queues().initialBacklog()));
  }

  /** Leaves one message in each follow-up queue, which must survive the restart. */
  public void enqueueAuditMessages() {
    enqueueMessages(LongStream.generate(() -> 1).limit(workload.queues().count()).toArray());
  }

  /**
   * Reads {@code keyFraction} of the keys that were used, and empties every queue. The checker
   * judges the answers. Returns the sum over all generators.
   */
  public AuditResult runAudit(double keyFraction) {
    LongAdder keyCount = new LongAdder();
    LongAdder unreadableCount = new LongAdder();
    forEachOwnedKey(
        keyIndex -> {
          if (generator.keys.wasAcquired(keyIndex)
              && ThreadLocalRandom.current().nextDouble() < keyFraction) {
            String key = generator.topology.formatJobKey(keyIndex);
            keyCount.increment();
            if (!retryAction(session -> readKey(session, key))) {
              unreadableCount.increment();
            }
          }
        });
    QueueDrain drain = new QueueDrain(generator, sessions);
    int undrainedCount = drain.consumeQueues(generator.topology.taskQueues());
    generator.group.awaitBarrier();
    undrainedCount += drain.consumeQueues(generator.topology.followUpQueues());
    GeneratorGroup group = generator.group;
    return new AuditResult(
        group.sumValues(keyCount.sum()),
        group.sumValues(unreadableCount.sum()),
        group.sumValues(undrainedCount));
  }

  @Override
  public void close() {
    connections.close();
  }

  private void configureQueues(List<Topology.QueueSpec> queues) {
    List<Topology.QueueSpec> owned =
        generator.selectOwned(queues).stream().filter(queue -> queue.partitionCount() > 0).toList();
    generator.supervisor.runInParallel(
        owned.size(),
        KEY_CONCURRENCY,
        index -> {
          Request request = Requests.createConfigureQueue(owned.get(index));
          checkState(
              retryAction(session -> !session.runCall(request).response().hasFailure()),
              "Cannot create queue %s",
              owned.get(index).name());
        });
  }

  private void preloadKey(int keyIndex) {
    RandomGenerator random = new SplittableRandom(workload.seed() << Integer.SIZE | keyIndex);
    if (random.nextDouble() < workload.keys().preloadedFraction()) {
      String key = generator.topology.formatJobKey(keyIndex);
      int size = workload.job().checkpointBytes().drawValue(random);
      checkState(
          retryAction(session -> writeKey(session, key, size)), "Cannot preload key %s", key);
      generator.keys.setHeldUntil(keyIndex, generator.clock.getMicros());
    }
  }

  private boolean writeKey(Session session, String key, int size) {
    // The wait outlasts a lease that a failed try has left.
    Request acquire =
        Requests.createAcquire(key, Limits.DEFAULT_TTL_MILLIS, Limits.MAX_WAIT_MILLIS, "");
    Response grant = session.runCall(acquire).response();
    var put = PutStateRequest.newBuilder().setKey(key).setToken(grant.getAcquire().getToken());
    if (!grant.hasAcquire()) {
      return false;
    }
    ByteString data = generator.payloads.createCheckpoint(size);
    Reply reply =
        session.awaitResult(callback -> session.writeState(put.setRelease(true), data, callback));
    return reply.response().hasPutState();
  }

  private static boolean readKey(Session session, String key) {
    Reply reply = session.awaitResult(callback -> session.readState(key, callback));
    return !Session.hasFailed(reply.response());
  }

  private void enqueueMessages(long[] countsByQueue) {
    record Batch(String queue, long size) {}
    int maxBytes = Math.max(1, workload.queues().messageBytes().getMaximum());
    int batchSize = Math.min(MAX_ENQUEUE_BATCH_SIZE, Limits.MAX_BATCH_BYTES / maxBytes);
    List<Batch> batches = new ArrayList<>();
    long batchCount = 0;
    for (int index = 0; index < countsByQueue.length; index++) {
      String queue = generator.topology.followUpQueues().get(index).name();
      for (long remaining = countsByQueue[index]; remaining > 0; remaining -= batchSize) {
        if (generator.group.ownsIndex(batchCount++)) {
          batches.add(new Batch(queue, Math.min(remaining, batchSize)));
        }
      }
    }
    // Shuffled, so that all queues fill at the same time.
    Collections.shuffle(batches, new SplittableRandom(workload.seed()));
    generator.supervisor.runInParallel(
        batches.size(),
        Math.clamp(countsByQueue.length, ENQUEUE_CONCURRENCY, KEY_CONCURRENCY),
        index -> {
          Batch batch = batches.get(index);
          checkState(
              retryAction(session -> enqueueBatch(session, batch.queue, batch.size)),
              "Cannot enqueue to %s",
              batch.queue);
        });
  }

  private boolean enqueueBatch(Session session, String queue, long size) {
    List<ByteString> bodies =
        Stream.generate(
                () -> generator.createMessage(Payloads.UNSCHEDULED, ThreadLocalRandom.current()))
            .limit(size)
            .toList();
    return session.runCall(Requests.createEnqueue(queue, bodies)).response().hasEnqueue();
  }

  private void forEachOwnedKey(IntConsumer action) {
    GeneratorGroup group = generator.group;
    generator.supervisor.runInParallel(
        group.countOwned(generator.keyCount.get()),
        KEY_CONCURRENCY,
        index -> action.accept(index * group.getSize() + group.getIndex()));
  }

  /** Tries {@code action} on random connections, and returns whether it succeeded. */
  private boolean retryAction(Predicate<Session> action) {
    for (int tryCount = 0; tryCount < MAX_TRY_COUNT; tryCount++) {
      if (action.test(sessions.apply(ThreadLocalRandom.current().nextInt()))) {
        return true;
      }
    }
    return false;
  }
}
