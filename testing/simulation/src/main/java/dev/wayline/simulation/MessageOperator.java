package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;

import dev.wayline.api.v1.DeleteMessagesRequest;
import dev.wayline.api.v1.ListMessagesRequest;
import dev.wayline.api.v1.ListMessagesResponse;
import dev.wayline.api.v1.ListedMessage;
import dev.wayline.api.v1.RedriveQueueRequest;
import java.util.ArrayList;
import java.util.List;

/**
 * A client that pages through a queue's messages, and redrives or deletes some of those it sees.
 */
final class MessageOperator {
  static final List<String> STATES =
      List.of("ready", "ready", "delayed", "blocked", "in_flight", "dead");

  private final Workload workload;
  private final RandomSource random;

  MessageOperator(Workload workload) {
    this.workload = workload;
    this.random = workload.getRandom();
  }

  /** Runs the simulation until it has all pages. */
  static List<ListedMessage> listAllMessages(
      Clients clients, String queue, String state, int pageSize) {
    List<ListedMessage> messages = new ArrayList<>();
    var request =
        ListMessagesRequest.newBuilder().setQueue(queue).setState(state).setPageSize(pageSize);
    do {
      ListMessagesResponse page = clients.createCall(request).awaitSuccess().getListMessages();
      verify(page.getMessagesCount() <= pageSize, "A page has more than %s messages", pageSize);
      verify(
          page.getNextPageToken().isEmpty()
              || !page.getNextPageToken().equals(request.getPageToken()),
          "No progress: the listing of %s repeats its page_token",
          queue);
      messages.addAll(page.getMessagesList());
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());
    return messages;
  }

  void startListing() {
    listPage(
        ListMessagesRequest.newBuilder()
            .setQueue(workload.drawQueue())
            .setState(random.drawElement(STATES))
            .setPageSize(random.drawLogUniform(1, 30)));
  }

  private void listPage(ListMessagesRequest.Builder request) {
    workload
        .createCall(request)
        .start(
            response -> {
              ListMessagesResponse page = response.getListMessages();
              workload.scheduleStep(() -> editMessages(request.getQueue(), page));
              workload.scheduleStep(
                  page.getNextPageToken().isEmpty()
                      ? this::startListing
                      : () -> listPage(request.setPageToken(page.getNextPageToken())));
            });
  }

  private void editMessages(String queue, ListMessagesResponse page) {
    List<String> ids =
        page.getMessagesList().stream()
            .filter(message -> !message.hasError() && random.drawBoolean(0.3))
            .map(ListedMessage::getMessageId)
            .toList();
    if (!ids.isEmpty()) {
      workload
          .createCall(
              random.nextBoolean()
                  ? RedriveQueueRequest.newBuilder().setQueue(queue).addAllMessageIds(ids)
                  : DeleteMessagesRequest.newBuilder()
                      .setQueue(queue)
                      .addAllMessageIds(ids)
                      .setSkip(workload.getPipelines().drawSkip()))
          .start(_ -> {});
    }
  }
}
