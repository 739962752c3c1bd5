package dev.wayline.bench.load;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.TextFormat;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.Response;
import dev.wayline.bench.workload.Workload;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.IntFunction;

/** Polls this generator's share of some queues until they are empty or stop shrinking. */
record QueueDrain(Generator generator, IntFunction<Session> sessions) {
  private static final int CONCURRENCY = 1024;
  private static final int POLL_MILLIS = 300;
  private static final int AUDIT_BATCH_SIZE = 100;
  private static final long MIN_STALL_TIMEOUT_MILLIS = 60_000;

  /** Waits until the running clients have left at most {@code maxCount} messages in each queue. */
  void awaitDrain(List<Topology.QueueSpec> queues, long maxCount) {
    drainQueues(queues, maxCount, (_, _) -> () -> generator.clock.sleepMillis(POLL_MILLIS));
  }

  /** Dequeues and acknowledges every message, and returns the number of queues that keep some. */
  int consumeQueues(List<Topology.QueueSpec> queues) {
    return drainQueues(queues, 0, this::createConsumer);
  }

  private Runnable createConsumer(Session session, Topology.QueueSpec queue) {
    var reader =
        new QueueReader(
            generator,
            session,
            queue,
            0,
            AUDIT_BATCH_SIZE,
            /* isWorker= */ false,
            new StopSignal());
    return () ->
        session.awaitEnd(
            onEnd -> reader.consumeBatch(POLL_MILLIS, reader::acknowledgeBatch, onEnd));
  }

  @CanIgnoreReturnValue
  private int drainQueues(
      List<Topology.QueueSpec> queues,
      long maxCount,
      BiFunction<Session, Topology.QueueSpec, Runnable> stepFactory) {
    List<Topology.QueueSpec> owned = generator.selectOwned(queues);
    AtomicInteger stalledCount = new AtomicInteger();
    generator.supervisor.runInParallel(
        owned.size(),
        CONCURRENCY,
        index -> {
          Session session = sessions.apply(index);
          Topology.QueueSpec queue = owned.get(index);
          if (!drainQueue(session, queue.name(), maxCount, stepFactory.apply(session, queue))) {
            stalledCount.incrementAndGet();
          }
        });
    return stalledCount.get();
  }

  private boolean drainQueue(Session session, String queue, long maxCount, Runnable step) {
    Workload workload = generator.workload;
    // A crashed worker's task returns only when its leases have expired.
    long stallTimeoutMillis =
        MIN_STALL_TIMEOUT_MILLIS
            + workload.queues().visibilityMillis()
            + workload.job().leaseTtlMillis();
    long deadlineMicros = generator.clock.getMicros() + stallTimeoutMillis * 1000;
    long lowestCount = Long.MAX_VALUE;
    while (true) {
      Response response = session.runCall(Requests.createGetQueue(queue)).response();
      long count = response.hasGetQueue() ? countMessages(response.getGetQueue()) : Long.MAX_VALUE;
      // A queue exists from its first message. The checker reports those of a queue that was lost.
      if (count <= maxCount || response.getFailure().getCode() == FailureCode.NOT_FOUND) {
        return true;
      } else if (count < lowestCount) {
        lowestCount = count;
        deadlineMicros = generator.clock.getMicros() + stallTimeoutMillis * 1000;
      } else if (generator.clock.getMicros() > deadlineMicros) {
        generator.log.printf(
            "Queue %s has not shrunk for %d ms: %s%n",
            queue,
            stallTimeoutMillis,
            TextFormat.printer().emittingSingleLine(true).printToString(response));
        return false;
      }
      step.run();
    }
  }

  private static long countMessages(GetQueueResponse queue) {
    return queue.getReadyCount()
        + queue.getInFlightCount()
        + queue.getDelayedCount()
        + queue.getOutgoingCount();
  }
}
