package dev.wayline.bench.load;

import static com.google.common.base.Preconditions.checkState;

import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.bench.measure.IntervalCounters;
import dev.wayline.bench.measure.Measurements;
import dev.wayline.bench.measure.Window;
import dev.wayline.client.ExchangeClient;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.random.RandomGenerator;

/** Enqueues a workload's {@code initial_tasks} as a scheduler does: from one new client. */
public final class InitialTasks {
  private static final int MAX_UNACKNOWLEDGED_TASK_COUNT = 8000;

  private InitialTasks() {}

  /** Every generator must call this. Only the coordinator sends the tasks. */
  public static void enqueueTasks(
      Generator generator, List<String> endpoints, IntervalCounters counters) {
    int batchSize = generator.enqueueBatchSize;
    int maxOpenCallCount = Math.ceilDiv(MAX_UNACKNOWLEDGED_TASK_COUNT, batchSize);
    Semaphore permits = new Semaphore(maxOpenCallCount);
    // The trials' seeds count up from the workload's, and task IDs must not repeat.
    RandomGenerator random = new SplittableRandom(generator.workload.seed() - 1);
    try (var client =
        new ExchangeClient(
            generator
                .credentials
                .createClientOptions(endpoints)
                .setEventLoops(generator.eventLoops)
                .build())) {
      Session session =
          new Session(generator, new Measurements(Window.EMPTY, counters), client, Protocol.GRPC);
      for (int count = generator.workload.initialTasks(); count > 0; count -= batchSize) {
        Request request = createEnqueue(generator, Math.min(count, batchSize), random);
        if (generator.group.isCoordinator()) {
          permits.acquireUninterruptibly();
          session.startCall(
              request,
              reply -> {
                checkState(
                    reply.response().hasEnqueue(),
                    "Cannot enqueue the initial tasks: %s",
                    reply.response().getFailure());
                permits.release();
              });
        }
      }
      permits.acquireUninterruptibly(maxOpenCallCount);
    }
  }

  private static Request createEnqueue(Generator generator, int taskCount, RandomGenerator random) {
    var enqueue = EnqueueRequest.newBuilder().setQueue(generator.drawTaskQueue(random));
    for (int index = 0; index < taskCount; index++) {
      var header =
          new Payloads.Header(
              Payloads.deriveTaskId(random.nextLong()),
              Payloads.UNSCHEDULED,
              generator.drawTaskKey(random));
      enqueue.addMessages(generator.createTask(header, random));
    }
    return Request.newBuilder().setEnqueue(enqueue).build();
  }
}
