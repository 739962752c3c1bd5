package dev.wayline.simulation;

import static java.util.Comparator.comparingLong;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.Limit;
import dev.wayline.api.v1.LimitNames;
import dev.wayline.api.v1.ListLimitsRequest;
import dev.wayline.api.v1.PutLimitRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.UpdateQueueSettingsRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.ObjLongConsumer;

/**
 * Workers on queues with shared limits, and the checks of what they have received. The history
 * checker does not know these limits, so the calls are unrecorded.
 */
final class LimitedQueues {
  private final VirtualScheduler scheduler;
  private final Cluster cluster;
  private final List<ObservedDelivery> deliveries = new ArrayList<>();
  private int requestCount;
  private int visibilityMillis = ScriptedCluster.LONG_TTL_MILLIS;

  /** It started between the call and the reply, and was certainly in flight until the end. */
  record ObservedDelivery(
      String queue, String messageId, long callMillis, long replyMillis, long endMillis) {}

  LimitedQueues(Simulation simulation) {
    scheduler = simulation.scheduler;
    cluster = simulation.cluster;
  }

  void setVisibilityMillis(int visibilityMillis) {
    this.visibilityMillis = visibilityMillis;
  }

  static PutLimitRequest.Builder newConcurrency(String name, int maxConcurrent) {
    return PutLimitRequest.newBuilder().setLimit(name).setMaxConcurrent(maxConcurrent);
  }

  static PutLimitRequest.Builder newRate(String name, double ratePerSecond, int burst) {
    return PutLimitRequest.newBuilder()
        .setLimit(name)
        .setRatePerSecond(ratePerSecond)
        .setBurst(burst);
  }

  Request.Builder createPut(PutLimitRequest.Builder limit) {
    return Request.newBuilder().setPutLimit(limit.setRequestId(createRequestId()));
  }

  void putLimit(PutLimitRequest.Builder limit) {
    assertSuccess(awaitCall(createPut(limit)));
  }

  List<Limit> listLimits() {
    return awaitCall(Request.newBuilder().setListLimits(ListLimitsRequest.getDefaultInstance()))
        .getListLimits()
        .getLimitsList();
  }

  Response configureQueue(String queue, int partitionCount, String... limits) {
    var update =
        UpdateQueueSettingsRequest.newBuilder().setQueue(queue).setRequestId(createRequestId());
    update
        .getSettingsBuilder()
        .setPartitions(partitionCount)
        .setLimits(LimitNames.newBuilder().addAllNames(List.of(limits)));
    return awaitCall(Request.newBuilder().setUpdateQueueSettings(update));
  }

  /** Creates a queue whose messages, half of them tasks, are spread over its partitions. */
  void fillQueue(String queue, int partitionCount, int messageCount, String... limits) {
    assertSuccess(configureQueue(queue, partitionCount, limits));
    int batchSize = Math.max(1, messageCount / 20);
    for (int first = 0; first < messageCount; first += batchSize) {
      var enqueue = EnqueueRequest.newBuilder().setQueue(queue).setRequestId(createRequestId());
      for (int index = first; index < Math.min(messageCount, first + batchSize); index++) {
        enqueue
            .addMessagesBuilder()
            .setBody(ByteString.copyFromUtf8("body"))
            .setKey(first / batchSize % 2 == 0 ? "" : queue + index);
      }
      assertSuccess(awaitCall(Request.newBuilder().setEnqueue(enqueue)));
    }
  }

  void startWorkers(String queue, int workerCount, int batchSize, IntSupplier drawWorkMillis) {
    for (int index = 0; index < workerCount; index++) {
      var dequeue =
          DequeueRequest.newBuilder()
              .setQueue(queue)
              .setMaxMessages(batchSize)
              .setVisibilityMs(visibilityMillis)
              .setWaitMs(2000);
      pollQueue(dequeue, drawWorkMillis);
    }
  }

  long countMessages(String queue) {
    return listDeliveries(0, queue).stream().map(ObservedDelivery::messageId).distinct().count();
  }

  /** Returns the deliveries whose calls began from {@code startMillis}, in the replies' order. */
  List<ObservedDelivery> listDeliveries(long startMillis, String... queues) {
    return deliveries.stream()
        .filter(each -> each.callMillis >= startMillis && List.of(queues).contains(each.queue))
        .toList();
  }

  static int computeMaxConcurrency(List<ObservedDelivery> deliveries) {
    TreeMap<Long, Integer> changes = new TreeMap<>();
    for (ObservedDelivery delivery : deliveries) {
      if (delivery.replyMillis < delivery.endMillis) {
        changes.merge(delivery.replyMillis, 1, Integer::sum);
        changes.merge(delivery.endMillis, -1, Integer::sum);
      }
    }
    int count = 0;
    int maxCount = 0;
    for (int change : changes.values()) {
      count += change;
      maxCount = Math.max(maxCount, count);
    }
    return maxCount;
  }

  /** Returns the most deliveries by which any interval exceeds the rate. */
  static double computeMaxBurst(List<ObservedDelivery> deliveries, double ratePerSecond) {
    double ratePerMillisecond = ratePerSecond * (1 + Limits.CLOCK_DRIFT_MARGIN) / 1000;
    List<ObservedDelivery> sorted =
        deliveries.stream().sorted(comparingLong(ObservedDelivery::replyMillis)).toList();
    double maxBurst = 0;
    for (ObservedDelivery first : sorted) {
      int count = 0;
      for (ObservedDelivery last : sorted) {
        if (last.callMillis >= first.callMillis) {
          long intervalMillis = last.replyMillis - first.callMillis;
          maxBurst = Math.max(maxBurst, ++count - ratePerMillisecond * intervalMillis);
        }
      }
    }
    return maxBurst;
  }

  String createRequestId() {
    return "request" + ++requestCount;
  }

  Response awaitCall(Request.Builder request) {
    List<Response> responses = new ArrayList<>();
    startCall(request.build(), (response, _) -> responses.add(response));
    assertThat(scheduler.runUntil(() -> !responses.isEmpty(), 120_000)).as("%s", request).isTrue();
    return responses.getFirst();
  }

  /** Retries until the result is final, and reports when its attempt was sent. */
  void startCall(Request request, ObjLongConsumer<Response> onResponse) {
    long sendMillis = scheduler.getMillis();
    boolean[] hasEnded = {false};
    Consumer<Response> endAttempt =
        response -> {
          if (hasEnded[0]) {
            return;
          }
          hasEnded[0] = true;
          if (response.equals(ClientConnection.NO_RESPONSE)
              || Failures.isRetryable(response.getFailure().getCode())) {
            scheduler.scheduleMillis(200, () -> startCall(request, onResponse));
          } else {
            onResponse.accept(response, sendMillis);
          }
        };
    scheduler.scheduleMillis(
        ClientConnection.getTimeoutMillis(request) + 1000,
        () -> endAttempt.accept(ClientConnection.NO_RESPONSE));
    new ClientConnection(
            scheduler, cluster, request, false, false, (response, _) -> endAttempt.accept(response))
        .sendRequest("unrecorded", Network.Traffic.OTHER);
  }

  private void pollQueue(DequeueRequest.Builder dequeue, IntSupplier drawWorkMillis) {
    long callMillis = scheduler.getMillis();
    startCall(
        Request.newBuilder().setDequeue(dequeue.setRequestId(createRequestId())).build(),
        (response, sendMillis) ->
            runHandler(dequeue, drawWorkMillis, response.getDequeue(), callMillis, sendMillis));
  }

  private void runHandler(
      DequeueRequest.Builder dequeue,
      IntSupplier drawWorkMillis,
      DequeueResponse result,
      long callMillis,
      long sendMillis) {
    if (result.hasHintPartition()) {
      dequeue.setPartition(result.getHintPartition());
    }
    if (result.getMessagesCount() == 0) {
      scheduler.scheduleMillis(1, () -> pollQueue(dequeue, drawWorkMillis));
      return;
    }
    int workMillis = drawWorkMillis.getAsInt();
    long nowMillis = scheduler.getMillis();
    for (Delivery message : result.getMessagesList()) {
      long validMillis = (long) (message.getValidForMs() * (1 - Limits.CLOCK_DRIFT_MARGIN));
      long endMillis = Math.min(nowMillis + workMillis, sendMillis + validMillis);
      deliveries.add(
          new ObservedDelivery(
              dequeue.getQueue(), message.getMessageId(), callMillis, nowMillis, endMillis));
    }
    var ack =
        AckRequest.newBuilder()
            .setQueue(dequeue.getQueue())
            .setRequestId(createRequestId())
            .addAllReceipts(Lists.transform(result.getMessagesList(), Delivery::getReceipt));
    ack.getNextBuilder()
        .setMaxMessages(dequeue.getMaxMessages())
        .setVisibilityMs(dequeue.getVisibilityMs());
    scheduler.scheduleMillis(
        workMillis,
        () ->
            startCall(
                Request.newBuilder().setAck(ack).build(),
                (response, ackMillis) ->
                    runHandler(
                        dequeue,
                        drawWorkMillis,
                        response.getAck().getNext(),
                        nowMillis + workMillis,
                        ackMillis)));
  }

  private static void assertSuccess(Response response) {
    assertThat(response.hasFailure()).as("%s", response).isFalse();
  }
}
