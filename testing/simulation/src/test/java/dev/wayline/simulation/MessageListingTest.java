package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.DeleteMessagesRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.ListMessagesRequest;
import dev.wayline.api.v1.ListMessagesResponse;
import dev.wayline.api.v1.ListedMessage;
import dev.wayline.api.v1.NackRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.ReceiptResult;
import dev.wayline.api.v1.RedriveQueueRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.QueueEntry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Listing, redriving and deleting single messages. */
@ParameterizedClass
@EnumSource(Layout.class)
final class MessageListingTest {
  private static final int HOUR_MILLIS = 3_600_000;
  private static final List<String> STATES =
      List.of("ready", "delayed", "blocked", "in_flight", "dead");

  private final ScriptedCluster script;

  MessageListingTest(Layout layout) {
    script = new ScriptedCluster(layout);
    script.configureQueue(QueueSettings.newBuilder().setMaxAttempts(1));
  }

  @Test
  void eachMessageIsListedInItsStateAlsoAfterARestart() {
    List<String> ids = createMessageInEachState();
    restartServers();

    for (int index = 0; index < STATES.size(); index++) {
      assertThat(listIds(STATES.get(index))).as(STATES.get(index)).containsExactly(ids.get(index));
    }
    assertThat(listMessages("dead").getFirst())
        .extracting(ListedMessage::getKey, ListedMessage::getAttempt, ListedMessage::getLastError)
        .containsExactly("failing", 1, "division by zero");
    assertThat(listMessages("delayed").getFirst().getDelayMs()).isPositive();
  }

  @Test
  void listingHasTheMessagesThatLeftAPartitionWhichClosedBetweenTwoPages() {
    script.configureQueue(QueueSettings.newBuilder().setPartitions(2));
    List<String> expectedIds = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE).setPartition(index);
      Stream.generate(() -> script.createMessage(""))
          .limit(index == 0 ? 110 : 200)
          .forEach(enqueue::addMessages);
      expectedIds.addAll(
          script.clients.createCall(enqueue).awaitSuccess().getEnqueue().getMessageIdsList());
    }
    var list = ListMessagesRequest.newBuilder().setQueue(QUEUE);
    ListMessagesResponse page = script.clients.createCall(list).awaitSuccess().getListMessages();
    for (int partitionCount : List.of(4, 1)) {
      script.configureQueue(QueueSettings.newBuilder().setPartitions(partitionCount));
      script.scheduler.runForMillis(3_000);
    }

    List<ListedMessage> messages = new ArrayList<>(page.getMessagesList());
    while (!page.getNextPageToken().isEmpty()) {
      list.setPageToken(page.getNextPageToken());
      page = script.clients.createCall(list).awaitSuccess().getListMessages();
      messages.addAll(page.getMessagesList());
    }

    assertThat(messages).map(ListedMessage::getMessageId).containsAll(expectedIds);
  }

  @Test
  void tasksOfReleasedKeysAreReadyInTheFirstListingAfterARestart() {
    List<String> keys = IntStream.range(0, 20).mapToObj(index -> "key" + index).toList();
    script.acquireKeys(keys);
    List<String> ids = enqueueMessages(createMessages(keys.size(), "key"));
    assertThat(script.dequeueMessages(newDequeue(QUEUE).setMaxMessages(100).setWaitMs(0)))
        .isEmpty();
    keys.forEach(key -> script.createRelease(key, 1).awaitSuccess());
    script.scheduler.runForMillis(1_000);
    script.cluster.killAllServers();
    Format format = script.cluster.getFormat();
    // Neither a pending nor a failed query of a key may hide its task.
    Set<String> stalledRoots = new HashSet<>();
    keys.forEach(key -> stalledRoots.add(ObjectNames.getRootName(RootId.forKey(format, key))));
    stalledRoots.remove(
        ObjectNames.getRootName(
            QueueRoutes.of(format, QueueEntry.newBuilder().setName(QUEUE).build()).getRoot(0)));
    script.cluster.startAllServers();
    script.cluster.setStoreRequestFilter(
        (_, request) -> !stalledRoots.contains(request.names().getFirst()));

    assertThat(listIds("ready")).hasSameElementsAs(ids);
    script.scheduler.runForMillis(20_000);
    assertThat(listIds("ready")).hasSameElementsAs(ids);
    stalledRoots.clear();
    script.scheduler.runForMillis(20_000);
    assertThat(listIds("blocked")).isEmpty();
  }

  /** A page can take 9 MB once decoded, and each of the three servers has a heap of 1 GiB. */
  @Test
  void concurrentListingsAreLimitedByMemory() {
    List<String> ids = enqueueMessages(List.of(script.createMessage("")));
    var list =
        ListMessagesRequest.newBuilder().setQueue(QUEUE).setPageSize(Limits.MAX_MESSAGE_PAGE_SIZE);
    List<FailureCode> codes = new ArrayList<>();
    for (int count = 0; count < 100; count++) {
      script
          .clients
          .createCall(list)
          .withRetries(false)
          .start(response -> codes.add(response.getFailure().getCode()));
    }
    script.measureMillisUntil(() -> codes.size() == 100);

    assertThat(codes).filteredOn(FailureCode.OVERLOADED::equals).hasSizeBetween(85, 97);
    assertThat(listIds("ready")).isEqualTo(ids);
  }

  @Test
  void deletionRemovesAMessageInAnyStateButATaskInFlight() {
    String taskId = enqueueMessages(List.of(script.createMessage("running"))).getFirst();
    script.dequeueMessages(newDequeue(QUEUE));
    List<String> ids = createMessageInEachState();
    restartServers();

    assertThat(deleteMessages(Iterables.concat(ids, List.of(taskId, "9-9")))).isEqualTo(ids);
    assertThat(STATES.stream().flatMap(state -> listIds(state).stream())).containsExactly(taskId);
    GetQueueResponse counts = script.getStatistics();
    assertThat(List.of(counts.getReadyCount(), counts.getDelayedCount(), counts.getDeadCount()))
        .containsOnly(0L);
  }

  @Test
  void deletionScansPastAMessageWhoseDelayHasEnded() {
    List<String> ids =
        enqueueMessages(
            Stream.of(100, HOUR_MILLIS)
                .map(
                    delayMillis ->
                        script.createMessage("").toBuilder().setDelayMs(delayMillis).build())
                .toList());
    script.scheduler.runForMillis(1_000);

    assertThat(deleteMessages(List.of(ids.getLast(), "0-99"))).containsExactly(ids.getLast());
    assertThat(listIds("ready")).containsExactly(ids.getFirst());
    assertThat(deleteMessages(ids)).containsExactly(ids.getFirst());
  }

  @Test
  void interruptedScanFindsATaskThatHasEnteredASubqueueBehindIt() {
    String taskId = enqueueMessages(List.of(script.createMessage("running"))).getFirst();
    Delivery task = script.dequeueMessages(newDequeue(QUEUE)).getFirst();
    // This keeps all rows in one partition. A part of them could be cached, and its scan would end.
    script.configureQueue(QueueSettings.newBuilder().setMaxInFlight(1));
    enqueueMessages(
        IntStream.range(0, 5_000)
            .mapToObj(
                index ->
                    script.createMessage("").toBuilder().setDelayMs(HOUR_MILLIS + index).build())
            .toList());
    restartServers();
    // This loads the key's root, which the nack needs while no segment can be read.
    script.clients.createCall(GetLeaseRequest.newBuilder().setKey("running")).awaitSuccess();
    script.cluster.setStoreRequestFilter(
        (_, request) -> request.isWrite() || !request.names().getFirst().contains("/data/"));
    List<Response> responses = new ArrayList<>();
    script
        .clients
        .createCall(
            DeleteMessagesRequest.newBuilder()
                .setQueue(QUEUE)
                .addMessageIds(taskId)
                .addMessageIds("0-99999"))
        .start(responses::add);
    script.scheduler.runForMillis(12_000);

    script.createNack(task, 0).awaitSuccess();
    script.scheduler.runForMillis(1_000);
    assertThat(responses).isEmpty();
    script.cluster.setStoreRequestFilter((_, _) -> true);
    script.measureMillisUntil(() -> !responses.isEmpty());

    assertThat(responses.getFirst().getDeleteMessages().getMessageIdsList())
        .containsExactly(taskId);
  }

  @Test
  void deletionsFromARunAndFromABatchLeaveTheirOtherMessages() {
    List<String> ids = enqueueMessages(createMessages(9, ""));
    List<Delivery> batch = script.dequeueMessages(newDequeue(QUEUE).setMaxMessages(3));
    deleteMessages(List.of(ids.get(1), ids.get(3), ids.get(8)));
    deleteMessages(List.of(ids.get(5)));

    assertThat(script.createAck(QUEUE, batch).awaitSuccess().getAck().getResultsList())
        .extracting(ReceiptResult::getOk)
        .containsExactly(true, false, true);
    List<String> expectedIds = List.of(ids.get(4), ids.get(6), ids.get(7));
    assertThat(listIds("ready")).isEqualTo(expectedIds);
    assertThat(script.dequeueMessages(newDequeue(QUEUE).setMaxMessages(9)))
        .extracting(Delivery::getMessageId)
        .isEqualTo(expectedIds);
  }

  @Test
  void redriveTakesOnlyTheNamedDeadLettersAlsoAfterTheyHaveMoved() {
    List<String> ids = enqueueMessages(createMessages(200, "key"));
    script.configureQueue(QueueSettings.newBuilder().setMaxAttempts(1).setPartitions(64));
    while (script.getStatistics().getDeadCount() < ids.size()) {
      script
          .dequeueMessages(newDequeue(QUEUE).setMaxMessages(100).setWaitMs(0))
          .forEach(this::failDelivery);
    }
    assertThat(script.cluster.sumCounter(Counter.MOVED_MESSAGES)).isPositive();
    assertThat(listIds("dead")).containsExactlyInAnyOrderElementsOf(ids);

    assertThat(redriveMessages(ids.subList(0, 50))).isEqualTo(ids.subList(0, 50));
    assertThat(redriveMessages(ids.subList(0, 60))).isEqualTo(ids.subList(50, 60));
    assertThat(listIds("ready")).containsExactlyInAnyOrderElementsOf(ids.subList(0, 60));
    assertThat(script.getStatistics().getDeadCount()).isEqualTo(140);
  }

  @Test
  void listingHasTheMessagesThatMoveToAPartitionThatItHasPassed() {
    script.configureQueue(QueueSettings.newBuilder().setPartitions(8));
    var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE).setPartition(7);
    List<String> ids =
        script
            .clients
            .createCall(enqueue.addAllMessages(createMessages(200, "key")))
            .awaitSuccess()
            .getEnqueue()
            .getMessageIdsList();
    var request = ListMessagesRequest.newBuilder().setQueue(QUEUE).setPageSize(20);
    List<ListMessagesResponse> pages = new ArrayList<>(List.of(listPage(request)));

    script.configureQueue(QueueSettings.newBuilder().setPartitions(64));
    script.measureMillisUntil(() -> script.cluster.sumCounter(Counter.MOVED_MESSAGES) > 0);
    while (!pages.getLast().getNextPageToken().isEmpty()) {
      pages.add(listPage(request.setPageToken(pages.getLast().getNextPageToken())));
      // These must not prolong the listing.
      enqueueMessages(createMessages(40, ""));
    }

    assertThat(pages)
        .flatMap(ListMessagesResponse::getMessagesList)
        .extracting(ListedMessage::getMessageId)
        .hasSameElementsAs(ids);
  }

  @Test
  void pageOfLargeMessagesFitsTheDefaultLimitOfGrpc() {
    List<NewMessage> messages =
        Stream.generate(
                () ->
                    NewMessage.newBuilder()
                        .setBody(script.clients.createPayload(Limits.MAX_MESSAGE_BYTES))
                        .build())
            .limit(6)
            .toList();
    List<String> ids = enqueueMessages(messages);

    assertThat(listPage(ListMessagesRequest.newBuilder().setQueue(QUEUE)).getSerializedSize())
        .isLessThan(4 << 20);
    assertThat(listIds("ready")).containsExactlyInAnyOrderElementsOf(ids);
  }

  /** Returns the IDs in the order of {@link #STATES}. */
  private List<String> createMessageInEachState() {
    String deadId = enqueueMessages(List.of(script.createMessage("failing"))).getFirst();
    script.dequeueMessages(newDequeue(QUEUE)).forEach(this::failDelivery);
    script.acquireKeys(List.of("held"));
    List<String> takenIds =
        enqueueMessages(List.of(script.createMessage("held"), script.createMessage("")));
    script.dequeueMessages(newDequeue(QUEUE));
    List<String> waitingIds =
        enqueueMessages(
            List.of(
                script.createMessage(""),
                script.createMessage("").toBuilder().setDelayMs(HOUR_MILLIS).build()));
    return Stream.of(waitingIds, takenIds, List.of(deadId)).flatMap(List::stream).toList();
  }

  private List<NewMessage> createMessages(int count, String keyPrefix) {
    return IntStream.range(0, count)
        .mapToObj(index -> script.createMessage(keyPrefix.isEmpty() ? "" : keyPrefix + index))
        .toList();
  }

  private List<String> enqueueMessages(List<NewMessage> messages) {
    return script.createEnqueue(QUEUE, messages).awaitSuccess().getEnqueue().getMessageIdsList();
  }

  private void failDelivery(Delivery delivery) {
    var nack =
        NackRequest.newBuilder()
            .setQueue(QUEUE)
            .addReceipts(delivery.getReceipt())
            .setError("division by zero");
    script.clients.createCall(nack).withDeliveries(List.of(delivery)).awaitSuccess();
  }

  private void restartServers() {
    script.scheduler.runForMillis(1_000);
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(10_000);
  }

  private ListMessagesResponse listPage(ListMessagesRequest.Builder request) {
    return script.clients.createCall(request).awaitSuccess().getListMessages();
  }

  private List<ListedMessage> listMessages(String state) {
    return MessageOperator.listAllMessages(script.clients, QUEUE, state, 30);
  }

  private List<String> listIds(String state) {
    return listMessages(state).stream().map(ListedMessage::getMessageId).toList();
  }

  private List<String> deleteMessages(Iterable<String> ids) {
    var delete = DeleteMessagesRequest.newBuilder().setQueue(QUEUE).addAllMessageIds(ids);
    return script.clients.createCall(delete).awaitSuccess().getDeleteMessages().getMessageIdsList();
  }

  private List<String> redriveMessages(List<String> ids) {
    var redrive = RedriveQueueRequest.newBuilder().setQueue(QUEUE).addAllMessageIds(ids);
    return script.clients.createCall(redrive).awaitSuccess().getRedriveQueue().getMessageIdsList();
  }
}
