package dev.wayline.bench.capacity;

import static com.google.common.base.Preconditions.checkState;
import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.base.Stopwatch;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.DeleteMessagesRequest;
import dev.wayline.api.v1.GetQueueRequest;
import dev.wayline.api.v1.ListMessagesRequest;
import dev.wayline.api.v1.ListMessagesResponse;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.RedriveQueueRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.cluster.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Fills a queue, restarts the servers, and times listings and the calls on single messages. */
record ListingRun(
    LocalCluster cluster,
    BlockingClient client,
    CapacityReport report,
    Duration window,
    int itemCount) {
  private static final int PAGE_COUNT = 30;

  /** Measures tasks of distinct keys, which their queue spreads over its partitions. */
  void measureReadyTasks() {
    new CheckedQueue(client, "ready")
        .enqueueRange(
            0, itemCount, index -> NewMessage.newBuilder().setKey("key" + index), _ -> {});
    measureQueue("ready");
  }

  /** Measures {@code data}, whose queue is named after the {@code state} of its messages. */
  void measureMessages(StoredData data, String state) {
    data.writeRange(0, itemCount);
    measureQueue(state);
  }

  private void measureQueue(String state) {
    sleepUninterruptibly(window);
    cluster.killServers();
    cluster.startServers();
    sleepUninterruptibly(window);

    // This pays for the connections and for loading the roots, but reads no message.
    report.measureDuration(
        "first_call",
        () ->
            client.runRequest(
                Request.newBuilder().setGetQueue(GetQueueRequest.newBuilder().setQueue(state))));
    List<String> ids = measurePages(state).reversed();
    checkState(ids.size() > 2, "the listing has only %s messages", ids.size());
    if (state.equals("dead")) {
      var redrive = RedriveQueueRequest.newBuilder().setQueue(state).addMessageIds(ids.get(1));
      measureEdit("redrive_one", 1, Request.newBuilder().setRedriveQueue(redrive));
    }
    measureDeletion("delete_one", state, ids.subList(0, 1), 1);
    List<String> page = ids.stream().skip(2).limit(Limits.MAX_MESSAGE_PAGE_SIZE).toList();
    measureDeletion("delete_page", state, page, page.size());
    measureDeletion("delete_missing", state, ids.subList(0, 1), 0);
  }

  private List<String> measurePages(String state) {
    var request =
        ListMessagesRequest.newBuilder()
            .setQueue(state)
            .setState(state)
            .setPageSize(Limits.MAX_MESSAGE_PAGE_SIZE);
    Set<String> ids = new LinkedHashSet<>();
    List<Long> durations = new ArrayList<>();
    do {
      Stopwatch stopwatch = Stopwatch.createStarted();
      ListMessagesResponse page =
          client.runRequest(Request.newBuilder().setListMessages(request)).getListMessages();
      durations.add(stopwatch.elapsed().toMillis());
      page.getMessagesList().forEach(message -> ids.add(message.getMessageId()));
      request.setPageToken(page.getNextPageToken());
    } while (durations.size() < PAGE_COUNT && !request.getPageToken().isEmpty());
    report.addFigure("listed_messages", ids.size());
    report.addFigure("first_page_ms", durations.getFirst());
    Collections.sort(durations);
    report.addFigure("median_page_ms", durations.get(durations.size() / 2));
    report.addFigure("slowest_page_ms", durations.getLast());
    return List.copyOf(ids);
  }

  private void measureDeletion(String name, String queue, List<String> ids, int expectedCount) {
    var delete = DeleteMessagesRequest.newBuilder().setQueue(queue).addAllMessageIds(ids);
    measureEdit(name, expectedCount, Request.newBuilder().setDeleteMessages(delete));
  }

  private void measureEdit(String name, int expectedCount, Request.Builder request) {
    report.measureDuration(
        name,
        () -> {
          Response response = client.runRequest(request);
          long count =
              response.getRedriveQueue().getMessageCount()
                  + response.getDeleteMessages().getMessageCount();
          checkState(
              count == expectedCount,
              "%s changed %s messages; expected %s",
              name,
              count,
              expectedCount);
        });
  }
}
