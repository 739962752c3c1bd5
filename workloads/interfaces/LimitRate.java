import com.google.protobuf.ByteString;
import dev.wayline.api.v1.LimitNames;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.PutLimitRequest;
import dev.wayline.api.v1.QueueSettingsUpdate;
import dev.wayline.client.Completion;
import dev.wayline.client.Handler;
import dev.wayline.client.WaylineClient;
import dev.wayline.client.WorkQueue;
import dev.wayline.client.Worker;

// Prints the task rate of four queues that share a limit, on a new cluster.
// Arguments: ENDPOINTS MAX_CONCURRENT RATE_PER_SECOND. A value of 0 omits that limit.

static final int QUEUE_COUNT = 4;
static final int WORKERS_PER_QUEUE = 400;
static final int TASKS_PER_QUEUE = 80_000;
static final int BATCH_SIZE = 1000;
static final Duration WORK_TIME = Duration.ofMillis(20);
static final Duration WARM_UP_TIME = Duration.ofSeconds(20);
static final Duration MEASURED_TIME = Duration.ofSeconds(15);

final AtomicInteger runningCount = new AtomicInteger();
final AtomicInteger maxRunningCount = new AtomicInteger();
final AtomicLongArray taskCounts = new AtomicLongArray(QUEUE_COUNT);

void main(String[] arguments) throws Exception {
  WaylineClient client = new WaylineClient(arguments[0]);
  LimitNames.Builder names = LimitNames.newBuilder();
  for (PutLimitRequest.Builder limit :
      List.of(
          PutLimitRequest.newBuilder().setMaxConcurrent(Integer.parseInt(arguments[1])),
          PutLimitRequest.newBuilder().setRatePerSecond(Double.parseDouble(arguments[2])))) {
    if (limit.getMaxConcurrent() + limit.getRatePerSecond() > 0) {
      limit.setLimit("limit" + names.getNamesCount());
      names.addNames(client.putLimit(limit.build()).getOrThrow().getLimit());
    }
  }
  for (int index = 0; index < QUEUE_COUNT; index++) {
    WorkQueue queue = client.getQueue("queue" + index);
    queue.updateSettings(QueueSettingsUpdate.newBuilder().setLimits(names).build()).getOrThrow();
    fillQueue(queue);
  }
  for (int index = 0; index < QUEUE_COUNT; index++) {
    Worker.newBuilder(client.getQueue("queue" + index), createHandler(index))
        .setConcurrency(WORKERS_PER_QUEUE)
        .start();
  }

  Thread.sleep(WARM_UP_TIME);
  IntStream.range(0, QUEUE_COUNT).forEach(index -> taskCounts.set(index, 0));
  long startNanos = System.nanoTime();
  Thread.sleep(MEASURED_TIME);
  double seconds = (System.nanoTime() - startNanos) / 1e9;
  long[] rates =
      IntStream.range(0, QUEUE_COUNT)
          .mapToLong(index -> Math.round(taskCounts.get(index) / seconds))
          .toArray();
  IO.println(
      "%d tasks/s, by queue %s; at most %d handlers at once; queue0 has %d partitions"
          .formatted(
              LongStream.of(rates).sum(),
              Arrays.toString(rates),
              maxRunningCount.get(),
              client.getQueue("queue0").getStatus().getOrThrow().getPartitionCount()));
  System.exit(0);
}

void fillQueue(WorkQueue queue) throws InterruptedException {
  NewMessage.Builder task = NewMessage.newBuilder().setBody(ByteString.copyFrom(new byte[200]));
  for (int first = 0; first < TASKS_PER_QUEUE; first += BATCH_SIZE) {
    queue
        .enqueue(
            IntStream.range(first, first + BATCH_SIZE)
                .mapToObj(index -> task.setKey(queue.getName() + "/" + index).build())
                .toList())
        .getOrThrow();
  }
}

Handler createHandler(int queueIndex) {
  return _ -> {
    taskCounts.incrementAndGet(queueIndex);
    maxRunningCount.accumulateAndGet(runningCount.incrementAndGet(), Math::max);
    Thread.sleep(WORK_TIME);
    runningCount.decrementAndGet();
    return new Completion();
  };
}
