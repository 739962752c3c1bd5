package dev.wayline.integration.scenarios;

import static dev.wayline.integration.support.Requests.createAck;
import static dev.wayline.integration.support.Requests.createDequeue;
import static dev.wayline.integration.support.Requests.createEnqueue;
import static dev.wayline.integration.support.Requests.createExtend;
import static dev.wayline.integration.support.Requests.createNack;
import static dev.wayline.integration.support.Requests.createRandomBytes;
import static dev.wayline.integration.support.Waits.waitUntil;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.ReceiptResult;
import dev.wayline.api.v1.ReceiptsResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.State;
import dev.wayline.client.Call;
import dev.wayline.client.Completion;
import dev.wayline.client.Handler;
import dev.wayline.client.Outcome;
import dev.wayline.client.ReceivedMessage;
import dev.wayline.client.Reply;
import dev.wayline.client.StateSource;
import dev.wayline.client.WorkQueue;
import dev.wayline.client.Worker;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.Faults;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Queue failures that other systems have had. A and B are consumers. */
@Execution(ExecutionMode.CONCURRENT)
final class QueueScenariosTest {
  @AutoClose private static final SharedClusters SHARED = new SharedClusters();
  private static final Duration LONG_VISIBILITY = Duration.ofMinutes(10);
  private static final Duration POLL_WAIT = Duration.ofSeconds(2);
  private static final ByteString BODY = ByteString.copyFromUtf8("body");
  private static final int ID_BYTES = 8;

  @ForEachLayout
  void slowJobIsNotRedeliveredWhileItIsExtended(Layout layout) throws Exception {
    try (Scenario scenario = SHARED.startScenario(layout)) {
      scenario.startThreads(2, run -> checkSlowJob(scenario, /* isKilled= */ run == 1)).get();
    }
  }

  @ForEachLayout
  void laggingListingsSkipAndRepeatNoMessage(Layout layout) throws Exception {
    try (Scenario scenario =
        Scenario.start(
            Scenario.createOptions(layout, 3).addServerFlags("--cleanup-interval-ms=1000"))) {
      scenario.store.setFaults(Faults.NONE.withListLag(5_000).withDeleteLag(5_000));
      Queue<Integer> deliveredIds = new ConcurrentLinkedQueue<>();
      Future<?> producers =
          scenario.startThreads(
              10,
              producer -> {
                for (int firstId = producer * 1_000;
                    firstId < (producer + 1) * 1_000;
                    firstId += 10) {
                  scenario.applyRequest(
                      producer, createEnqueue("queue", createBodies(firstId, 10, BODY)));
                  // Spreads the run over more than twice the listing lag.
                  Thread.sleep(120);
                }
              });

      scenario
          .startThreads(
              6,
              consumer -> {
                WorkQueue queue = scenario.getClient(consumer).getQueue("queue");
                while (!producers.isDone()) {
                  deliveredIds.addAll(consumeBatch(queue));
                }
                deliveredIds.addAll(drainQueue(queue));
              })
          .get();

      producers.get();
      assertThat(deliveredIds.stream().sorted().toList())
          .isEqualTo(IntStream.range(0, 10_000).boxed().toList());
      assertThat(scenario.store.getCounters().lists()).isPositive();
    }
  }

  @ForEachLayout
  void oldReceiptCannotAffectNewDelivery(Layout layout) throws Exception {
    try (Scenario scenario = SHARED.startScenario(layout)) {
      String queue = "old-receipt";
      scenario.applyRequest(0, createEnqueue(queue, List.of(BODY)));
      Delivery deliveryA = getDelivery(receiveMessage(scenario, 0, queue, 2_000, 0));
      Reply replyB = receiveMessage(scenario, 1, queue, 10_000, deliveryA.getAttempt());

      List<ReceiptsResponse> responses =
          List.of(
              scenario.applyRequest(0, createAck(queue, deliveryA)).getAck(),
              scenario.applyRequest(1, createExtend(queue, deliveryA, 600_000)).getExtend(),
              scenario.applyRequest(2, createNack(queue, deliveryA)).getNack());
      Delivery redelivery =
          getDelivery(scenario.sendRequest(2, createDequeue(queue, 1, 600_000, 60_000)));

      assertThat(System.nanoTime())
          .isGreaterThan(replyB.getValidUntilNanos(getDelivery(replyB).getValidForMs()));
      assertThat(responses)
          .extracting(response -> response.getResults(0).getError().getCode())
          .containsOnly(FailureCode.FENCED);
      assertThat(redelivery.getAttempt()).isEqualTo(getDelivery(replyB).getAttempt() + 1);
    }
  }

  @ForEachLayout
  void overloadedQueueKeepsAcknowledgedMessagesAndNoRefusedOnes(Layout layout) throws Exception {
    try (Scenario scenario = Scenario.start(layout, 2)) {
      for (int server = 0; server < 2; server++) {
        // Opens the connections and loads the partition while the store is fast.
        WorkQueue queue = scenario.getClient(server).getQueue("queue");
        queue.configure(QueueSettings.getDefaultInstance()).getOrThrow();
        assertThat(isQueueEmpty(queue)).isTrue();
      }

      ByteString padding = createRandomBytes(500_000, 1);
      Random random = new Random(1);
      Set<Integer> acknowledgedIds = ConcurrentHashMap.newKeySet();
      Set<Integer> refusedIds = ConcurrentHashMap.newKeySet();
      AtomicInteger openCallCount = new AtomicInteger();

      // Without push-back, the offered bytes exceed the heap of the queue's owner.
      AtomicLong offeredBytes = new AtomicLong();
      for (int index = 0; refusedIds.size() < 1_000 && offeredBytes.get() < 600 << 20; index++) {
        if (index % 100 == 0) {
          // The store slows in steps, so that acknowledgements and refusals overlap.
          scenario.store.setFaults(
              Faults.NONE.withSlowRequests(1, Math.min(2_000, 250 + 2 * index)));
        }
        int firstId = 20 * index;
        int messageCount = random.nextBoolean() ? 1 : 20;
        Request request =
            createEnqueue(
                "queue",
                createBodies(
                    firstId,
                    messageCount,
                    padding.substring(0, random.nextInt(padding.size() / messageCount))));
        offeredBytes.addAndGet(request.getSerializedSize());
        openCallCount.incrementAndGet();
        Call call =
            scenario
                .getClient(index)
                .getExchangeClient()
                .send(
                    request,
                    reply -> {
                      List<Integer> ids =
                          IntStream.range(firstId, firstId + messageCount).boxed().toList();
                      switch (reply.toOutcome()) {
                        case Outcome.Applied<Response> _ -> acknowledgedIds.addAll(ids);
                        case Outcome.Refused<Response> _ when reply.attemptCount() == 0 ->
                            offeredBytes.addAndGet(-request.getSerializedSize());
                        case Outcome.Refused<Response> _ -> refusedIds.addAll(ids);
                        case Outcome.Unknown<Response> _ -> {}
                      }
                      openCallCount.decrementAndGet();
                    });
        // Prevents retries, which would hide the refusals.
        call.cancel();
        Thread.sleep(2);
        if (index == 0) {
          // Loads the servers' enqueue path before the flood.
          waitUntil("the first reply", () -> openCallCount.get() == 0);
        }
      }
      waitUntil("the last reply", () -> openCallCount.get() == 0);
      assertThat(List.of(0, 1))
          .as("servers that must not run out of memory")
          .allMatch(scenario.cluster::isServerRunning);
      scenario.cluster.killServers();
      scenario.store.setFaults(Faults.NONE);
      scenario.cluster.startServers();

      Set<Integer> deliveredIds = Set.copyOf(drainQueue(scenario.getClient(0).getQueue("queue")));
      assertThat(acknowledgedIds)
          .as("acknowledged IDs")
          .isNotEmpty()
          .allMatch(deliveredIds::contains);
      assertThat(refusedIds).as("refused IDs").isNotEmpty().noneMatch(deliveredIds::contains);
    }
  }

  @ForEachLayout
  void thousandTasksOnOneKeyRunOneAtATimeAndDelayNoOtherKey(Layout layout) throws Exception {
    try (Scenario scenario = Scenario.start(layout, 3)) {
      WorkQueue queue = scenario.getClient(0).getQueue("tasks");
      queue
          .enqueue(
              IntStream.range(0, 1_100)
                  .mapToObj(
                      index ->
                          NewMessage.newBuilder()
                              .setKey(index < 1_000 ? "hot" : "other/" + index)
                              .build())
                  .toList())
          .getOrThrow();
      CountDownLatch otherTasks = new CountDownLatch(100);
      AtomicInteger runningCount = new AtomicInteger();
      AtomicInteger maxRunningCount = new AtomicInteger();
      Handler handler =
          task -> {
            if (!task.getDelivery().getKey().equals("hot")) {
              otherTasks.countDown();
              return new Completion();
            }
            maxRunningCount.accumulateAndGet(runningCount.incrementAndGet(), Math::max);
            // The first task holds the key until the tasks behind the other 999 have run.
            otherTasks.await();
            ByteString log =
                task.getCheckpoint()
                    .getState()
                    .getOrThrow()
                    .map(State::getData)
                    .orElse(ByteString.EMPTY);
            Thread.sleep(1);
            runningCount.decrementAndGet();
            return new Completion()
                .setState(
                    StateSource.ofUtf8(
                        log.toStringUtf8() + task.getDelivery().getMessageId() + "\n"));
          };

      Worker worker = Worker.newBuilder(queue, handler).setConcurrency(8).start();
      try {
        waitUntil("the end of the other keys' tasks", () -> otherTasks.getCount() == 0);
        waitUntil("an empty queue", () -> isQueueEmpty(queue));
      } finally {
        worker.stop();
      }

      assertThat(maxRunningCount).hasValue(1);
      State state = scenario.getClient(1).getState("hot").getOrThrow();
      assertThat(state.getData().toStringUtf8().lines()).hasSize(1_000).doesNotHaveDuplicates();
    }
  }

  /** A works for 60 s, or is killed after 30 s, while ten other consumers poll. */
  private static void checkSlowJob(Scenario scenario, boolean isKilled) throws Exception {
    String queue = "slow-job-killed-" + isKilled;
    scenario.applyRequest(0, createEnqueue(queue, List.of(BODY)));
    Delivery delivery = getDelivery(receiveMessage(scenario, 0, queue, 5_000, 0));
    long endNanos = System.nanoTime() + SECONDS.toNanos(isKilled ? 30 : 60);
    List<Long> redeliveryNanos = new CopyOnWriteArrayList<>();
    AtomicBoolean isPolling = new AtomicBoolean(true);
    Future<?> pollers =
        scenario.startThreads(
            10,
            consumer -> {
              while (isPolling.get()) {
                for (ReceivedMessage message :
                    scenario
                        .getClient(consumer)
                        .getQueue(queue)
                        .dequeue(1, LONG_VISIBILITY, POLL_WAIT)
                        .getOrThrow()) {
                  redeliveryNanos.add(System.nanoTime());
                  message.ack().getOrThrow();
                }
              }
            });

    long validUntilNanos = 0;
    for (int server = 1; System.nanoTime() < endNanos; server++) {
      Thread.sleep(1_500);
      Reply reply = scenario.sendRequest(server, createExtend(queue, delivery, 5_000));
      ReceiptResult result = reply.toOutcome().getOrThrow().getExtend().getResults(0);
      assertThat(result).matches(ReceiptResult::getOk);
      validUntilNanos = reply.getValidUntilNanos(result.getValidForMs());
    }

    if (isKilled) {
      waitUntil("the redelivery", () -> !redeliveryNanos.isEmpty());
      assertThat(redeliveryNanos.getFirst())
          .isBetween(validUntilNanos, validUntilNanos + SECONDS.toNanos(5));
    } else {
      assertThat(scenario.applyRequest(0, createAck(queue, delivery)).getAck().getResults(0))
          .matches(ReceiptResult::getOk);
    }
    isPolling.set(false);
    pollers.get();
    assertThat(redeliveryNanos).hasSize(isKilled ? 1 : 0);
  }

  /** Each body starts with its decimal ID. */
  private static List<ByteString> createBodies(int firstId, int count, ByteString padding) {
    return IntStream.range(firstId, firstId + count)
        .mapToObj(id -> ByteString.copyFromUtf8("%08d".formatted(id)).concat(padding))
        .toList();
  }

  private static List<Integer> consumeBatch(WorkQueue queue) throws InterruptedException {
    List<ReceivedMessage> messages = queue.dequeue(100, LONG_VISIBILITY, POLL_WAIT).getOrThrow();
    assertThat(queue.ack(messages).getOrThrow()).allMatch(ReceiptResult::getOk);
    return messages.stream()
        .map(message -> Integer.parseInt(message.getBody().substring(0, ID_BYTES).toStringUtf8()))
        .toList();
  }

  private static List<Integer> drainQueue(WorkQueue queue) throws InterruptedException {
    List<Integer> ids = new ArrayList<>();
    while (!isQueueEmpty(queue)) {
      ids.addAll(consumeBatch(queue));
    }
    return ids;
  }

  private static boolean isQueueEmpty(WorkQueue queue) throws InterruptedException {
    GetQueueResponse status = queue.getStatus().getOrThrow();
    return status.getReadyCount() + status.getInFlightCount() + status.getDelayedCount() == 0;
  }

  /**
   * Repeats an empty dequeue, because a delivery that expires before its commit is not returned.
   * The attempt number must prove that each empty response had this cause.
   */
  private static Reply receiveMessage(
      Scenario scenario, int serverIndex, String queue, int visibilityMillis, int previousAttempt) {
    Reply reply;
    int dequeueCount = 0;
    do {
      reply = scenario.sendRequest(serverIndex, createDequeue(queue, 1, visibilityMillis, 60_000));
      dequeueCount++;
    } while (reply.toOutcome().getOrThrow().getDequeue().getMessagesCount() == 0);
    assertThat(getDelivery(reply).getAttempt())
        .as("the attempt number after %d dequeues", dequeueCount)
        .isGreaterThanOrEqualTo(previousAttempt + dequeueCount);
    return reply;
  }

  private static Delivery getDelivery(Reply reply) {
    List<Delivery> messages = reply.toOutcome().getOrThrow().getDequeue().getMessagesList();
    assertThat(messages).hasSize(1);
    return messages.getFirst();
  }
}
