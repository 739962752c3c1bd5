package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.wayline.api.v1.CloseGroupRequest;
import dev.wayline.api.v1.CreateGroupRequest;
import dev.wayline.api.v1.DescribeGroupRequest;
import dev.wayline.api.v1.GetClusterStatusRequest;
import dev.wayline.api.v1.GroupDescription;
import dev.wayline.api.v1.GroupQueueCounts;
import dev.wayline.api.v1.ListGroupsRequest;
import dev.wayline.api.v1.ListGroupsResponse;
import dev.wayline.api.v1.ListMessagesRequest;
import dev.wayline.api.v1.ListMessagesResponse;
import dev.wayline.api.v1.ListedMessage;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.RedriveGroupRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.ServerStatus;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Listings and descriptions of groups, and listings of messages by group or key. */
@ParameterizedClass
@EnumSource(Layout.class)
final class GroupInspectionTest {
  private static final String GROUP = "night";

  private final ScriptedCluster script;
  private final GroupScript groups;

  GroupInspectionTest(Layout layout) {
    script = new ScriptedCluster(layout);
    groups = new GroupScript(script);
    groups.sendCall(groups.newGroup(GROUP));
  }

  @Test
  void pagesHaveEveryGroupOnceAndInOrderWhileGroupsEnd() {
    List<String> names =
        IntStream.range(0, 3_000).mapToObj(index -> "run/%04d".formatted(index)).toList();
    sendConcurrently(
        Lists.transform(names, name -> CreateGroupRequest.newBuilder().setGroup(name)));
    sendConcurrently(
        Lists.transform(
            names.subList(0, 2_000), name -> CloseGroupRequest.newBuilder().setGroup(name)));
    for (int index = 2_000; index < 2_500; index++) {
      var close = CloseGroupRequest.newBuilder().setGroup(names.get(index));
      script.scheduler.scheduleMillis(
          index * 7L % 2_000, () -> script.clients.createCall(close).start(_ -> {}));
    }

    assertThat(listNames(newListing().setPrefix("run/").setPageSize(97))).isEqualTo(names);

    script.scheduler.runForMillis(5_000);
    groups.convertLayout();
    assertThat(listNames(newListing().setPrefix("run/").setState("finished").setPageSize(1_000)))
        .isEqualTo(names.subList(0, 2_500));
    assertThat(listNames(newListing().setPrefix("run/29").setState("open,closed")))
        .isEqualTo(names.subList(2_900, 3_000));
    assertThat(listNames(newListing().setState("failed"))).isEmpty();
  }

  @Test
  void namesAreInTheOrderOfTheirBytesAndAgesSelectThem() {
    script.scheduler.runForMillis(60_000);
    List<String> names = List.of("x\uE000", "x\uFFFD", "x😀", "x😁");
    names.forEach(name -> groups.sendCall(CreateGroupRequest.newBuilder().setGroup(name)));
    groups.cancelGroup(names.get(1));
    groups.closeGroup(names.get(2));
    script.scheduler.runForMillis(3_000);

    assertThat(listNames(newListing().setMaxAgeMs(30_000).setPageSize(1))).isEqualTo(names);
    assertThat(listNames(newListing().setMinAgeMs(30_000))).containsExactly(GROUP);
    assertThat(listNames(newListing().setState("cancelled"))).containsExactly(names.get(1));
  }

  @Test
  void invalidQueriesAreRefused() {
    var messages = ListMessagesRequest.newBuilder().setQueue(QUEUE);
    assertThat(
            List.of(
                Request.newBuilder().setListGroups(newListing().setState("open,stuck")),
                Request.newBuilder().setListGroups(newListing().setPageSize(1_001)),
                Request.newBuilder().setListGroups(newListing().setMinAgeMs(2).setMaxAgeMs(1)),
                Request.newBuilder()
                    .setDescribeGroup(DescribeGroupRequest.newBuilder().setGroup("absent")),
                Request.newBuilder()
                    .setRedriveGroup(RedriveGroupRequest.newBuilder().setGroup("absent")),
                Request.newBuilder().setListMessages(messages.clone().setGroup("")),
                Request.newBuilder().setListMessages(messages.clone().setKey(""))))
        .extracting(request -> script.sendUnrecorded(request).getFailure().getMessage())
        .zipSatisfy(
            List.of(
                "\"stuck\"",
                "page_size",
                "min_age_ms",
                "does not exist",
                "does not exist",
                "group is empty",
                "key is empty"),
            (message, expected) -> assertThat(message).contains(expected));
  }

  @Test
  void descriptionLeadsToTheDeadLetterAndKeepsItsCountsAfterTheEnd() {
    groups.sendCall(
        CreateGroupRequest.newBuilder()
            .setGroup("stage")
            .addFollowUps(groups.newFollowUp("load").setGroup(GROUP)));
    groups.enqueueMessages("extract", GROUP, 1);
    groups.createDeadLetters("extract", 1);
    groups.enqueueTasks(GROUP, "", "", "");
    groups.completeTask(groups.dequeueTask());
    script.dequeueMessages(newDequeue(QUEUE).setOwner("host:2"));
    groups.closeGroup(GROUP);

    groups.convertLayout();
    GroupDescription stuck = groups.describeGroup(GROUP);

    assertThat(stuck.getAwaitedGroupsList()).containsExactly("stage");
    assertThat(stuck.getClosedTimeMs()).isGreaterThan(stuck.getCreatedTimeMs());
    assertThat(stuck.hasEndedTimeMs()).isFalse();
    assertThat(stuck.getQueuesList())
        .extracting(
            GroupQueueCounts::getQueue,
            GroupQueueCounts::getPendingCount,
            GroupQueueCounts::getDoneCount,
            GroupQueueCounts::getDeadCount)
        .containsExactly(tuple("extract", 0L, 0L, 1L), tuple(QUEUE, 2L, 1L, 0L));
    assertThat(stuck.getAwaitedMessagesList())
        .allMatch(message -> message.getBody().isEmpty())
        .extracting(
            ListedMessage::getQueue,
            ListedMessage::getKey,
            ListedMessage::getLastError,
            message -> message.getRunningAttempt().getOwner())
        .containsExactly(
            tuple("extract", "", "invalid row", ""),
            tuple(QUEUE, "key", "", "host:2"),
            tuple(QUEUE, "key", "", ""));

    groups.cancelGroup("stage");
    groups.cancelGroup(GROUP);
    script.scheduler.runForMillis(ScriptedCluster.LONG_TTL_MILLIS + 30_000);
    GroupDescription ended = groups.describeGroup(GROUP);

    assertThat(ended.getEndedTimeMs()).isGreaterThan(ended.getClosedTimeMs());
    assertThat(ended.getQueuesList())
        .extracting(GroupQueueCounts::getQueue, GroupQueueCounts::getRemovedCount)
        .containsExactly(tuple("extract", 1L), tuple(QUEUE, 2L));
  }

  @Test
  void statusHasTheGroupsWithDeadLettersAndThenTheOldest() {
    sendConcurrently(
        IntStream.range(0, 300)
            .mapToObj(index -> CreateGroupRequest.newBuilder().setGroup("g" + index))
            .toList());
    groups.sendCall(groups.newGroup("newest"));
    groups.enqueueMessages(QUEUE, "newest", 1);
    groups.createDeadLetters(QUEUE, 1);
    script.scheduler.runForMillis(3_000);

    List<ServerStatus> servers =
        groups
            .sendCall(GetClusterStatusRequest.newBuilder())
            .getGetClusterStatus()
            .getServersList();

    assertThat(servers)
        .allMatch(server -> server.getGroupsCount() <= 50)
        .flatExtracting(ServerStatus::getGroupsList)
        .extracting(group -> group.getStatus().getGroup())
        .contains(GROUP, "newest");
  }

  @Test
  void filtersFindEachMatchingMessageOnceInLargeBatches() {
    script.configureQueue(QueueSettings.newBuilder().setPartitions(4));
    List<NewMessage> messages = new ArrayList<>();
    for (int batchIndex = 0; batchIndex < 30; batchIndex++) {
      String group = batchIndex % 10 == 3 ? GROUP : "";
      List<NewMessage> batch =
          IntStream.range(0, 1_000)
              .mapToObj(
                  index ->
                      script.createMessage("k" + index % 400).toBuilder().setGroup(group).build())
              .toList();
      script.createEnqueue(QUEUE, batch).awaitSuccess();
      messages.addAll(batch);
    }
    var listing = ListMessagesRequest.newBuilder().setQueue(QUEUE);

    for (var filter :
        List.of(
            listing.clone().setKey("k7").setPageSize(8),
            listing.clone().setKey("k399").setPageSize(1_000),
            listing.clone().setKey("absent"),
            listing.clone().setGroup(GROUP).setPageSize(700),
            listing.clone().setGroup(GROUP).setKey("k7").setPageSize(2))) {
      assertThat(listBodies(filter))
          .containsExactlyInAnyOrderElementsOf(
              messages.stream()
                  .filter(each -> !filter.hasKey() || each.getKey().equals(filter.getKey()))
                  .filter(each -> !filter.hasGroup() || each.getGroup().equals(GROUP))
                  .map(NewMessage::getBody)
                  .toList());
    }
    String token =
        groups
            .sendCall(listing.clone().setKey("k7").setPageSize(1))
            .getListMessages()
            .getNextPageToken();
    Request.Builder otherFilter = Request.newBuilder().setListMessages(listing.setPageToken(token));
    assertThat(script.sendUnrecorded(otherFilter).getFailure().getMessage()).contains("page_token");
  }

  private List<ByteString> listBodies(ListMessagesRequest.Builder request) {
    List<ByteString> bodies = new ArrayList<>();
    do {
      ListMessagesResponse page = groups.sendCall(request).getListMessages();
      assertThat(page.getMessagesCount())
          .isLessThanOrEqualTo(request.hasPageSize() ? request.getPageSize() : 100);
      page.getMessagesList().forEach(message -> bodies.add(message.getBody()));
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());
    return bodies;
  }

  private List<String> listNames(ListGroupsRequest.Builder request) {
    List<String> names = new ArrayList<>();
    do {
      ListGroupsResponse page = groups.sendCall(request).getListGroups();
      page.getGroupsList().forEach(group -> names.add(group.getStatus().getGroup()));
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());
    return names;
  }

  private void sendConcurrently(List<? extends Message.Builder> requests) {
    List<Response> responses = new ArrayList<>();
    requests.forEach(request -> script.clients.createCall(request).start(responses::add));
    script.measureMillisUntil(() -> responses.size() == requests.size());
    assertThat(responses).noneMatch(Response::hasFailure);
  }

  private static ListGroupsRequest.Builder newListing() {
    return ListGroupsRequest.newBuilder();
  }
}
