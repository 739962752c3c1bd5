package dev.wayline.core.frontend;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.DescribeGroupRequest;
import dev.wayline.api.v1.GroupDescription;
import dev.wayline.api.v1.ListGroupsRequest;
import dev.wayline.api.v1.ListGroupsResponse;
import dev.wayline.api.v1.ListedMessage;
import dev.wayline.api.v1.Response;
import dev.wayline.core.async.Join;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.group.GroupIds;
import dev.wayline.core.group.GroupListing;
import dev.wayline.core.index.ListingRules;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.GroupTotals;
import dev.wayline.core.proto.MemberCounts;
import dev.wayline.core.proto.MessageFilter;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.Outcomes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The public operations that list groups, and that show what one waits for. */
final class GroupQueries {
  private static final int MAX_MERGED_GROUP_COUNT = 3000;
  private static final int MAX_AWAITED_MESSAGE_COUNT = 20;
  private static final int MAX_MESSAGES_PER_READ = 10;
  private static final int MAX_BYTES_PER_READ = 256 << 10;
  private static final ImmutableMap<String, String> GROUP_STATES =
      Maps.toMap(List.of("open", "closed", "finished", "failed", "cancelled"), name -> name);

  /** The most likely cause of a delay is first. */
  private static final ImmutableList<MessageFilter.State> MESSAGE_STATES =
      ImmutableList.of(
          MessageFilter.State.DEAD,
          MessageFilter.State.IN_FLIGHT,
          MessageFilter.State.DELAYED,
          MessageFilter.State.BLOCKED,
          MessageFilter.State.READY);

  private final QueueDirectory directory;

  private record Read(MemberCounts member, MessageFilter.State state) {}

  GroupQueries(QueueDirectory directory) {
    this.directory = directory;
  }

  void listGroups(ClientRequest clientRequest, ListGroupsRequest request) {
    Validation.checkName("prefix", request.getPrefix());
    Validation.checkKeyPrefix("page_token", request.getPageToken());
    Validation.checkName("state", request.getState());
    GroupListing.parseStates(request)
        .forEach(state -> Validation.checkChoice("state", state, GROUP_STATES));
    Validation.checkRange("page_size", request.getPageSize(), 0, Limits.MAX_GROUP_PAGE_SIZE);
    if (request.hasMaxAgeMs()
        && Long.compareUnsigned(request.getMinAgeMs(), request.getMaxAgeMs()) > 0) {
      throw Validation.createInvalid("min_age_ms is above max_age_ms, so no group can match");
    }
    clientRequest.requireLevel4("ListGroups");
    int pageSize =
        request.getPageSize() == 0 ? Limits.DEFAULT_GROUP_PAGE_SIZE : request.getPageSize();
    List<RootId> roots = GroupIds.listGroupRoots(directory.getFormat());
    int rootPageSize =
        Math.min(
            ListingRules.computeRootPageSize(directory.getFormat().getShardCount(), pageSize),
            Math.ceilDiv(MAX_MERGED_GROUP_COUNT, roots.size()));
    if (!clientRequest.tryReserveListing(
        (long) roots.size() * rootPageSize * GroupListing.GROUP_MEMORY_BYTES)) {
      return;
    }
    Command.Builder command =
        Command.newBuilder().setListGroups(request.toBuilder().setPageSize(rootPageSize));
    Join.<RootId, ListGroupsResponse>runAll(
        roots,
        (root, onPage, _) ->
            clientRequest.sendCommand(
                root,
                command,
                clientRequest.onSuccess(reply -> onPage.accept(reply.getGroupPage()))),
        pages ->
            clientRequest.sendResponse(
                Response.newBuilder().setListGroups(GroupListing.mergePages(pages, pageSize))),
        clientRequest::sendFailure);
  }

  void describeGroup(ClientRequest clientRequest, DescribeGroupRequest request) {
    String group = Validation.checkGroup(request.getGroup());
    clientRequest.requireLevel4("DescribeGroup");
    clientRequest.sendCommand(
        GroupIds.getGroupRoot(directory.getFormat(), group),
        Command.newBuilder().setGroup(group).setDescribeGroup(Command.Empty.getDefaultInstance()),
        clientRequest.onSuccess(
            reply -> {
              if (Outcomes.isRefusal(reply.getOutcome())) {
                clientRequest.sendFailure(
                    GroupOperations.describeRefusal(reply.getOutcome(), group, "does not exist"));
              } else {
                addAwaitedMessages(clientRequest, reply);
              }
            }));
  }

  private void addAwaitedMessages(ClientRequest clientRequest, Reply groupReply) {
    List<Read> reads = new ArrayList<>();
    for (MessageFilter.State state : MESSAGE_STATES) {
      for (MemberCounts member : groupReply.getAwaitedMembersList()) {
        GroupTotals counts = member.getCounts();
        if (state == MessageFilter.State.DEAD
            ? counts.getDeadCount() > 0
            : counts.getStoredCount() > counts.getDeadCount()) {
          reads.add(new Read(member, state));
        }
      }
    }
    if (!clientRequest.tryReserveListing((long) reads.size() * MAX_BYTES_PER_READ)) {
      return;
    }
    Join.<Read, List<ListedMessage>>runAll(
        reads,
        (read, onMessages, _) -> readMessages(clientRequest, read, onMessages),
        lists -> {
          // A message that changes its state between two reads is in both.
          Map<List<String>, ListedMessage> messagesById = new LinkedHashMap<>();
          for (ListedMessage message : Iterables.concat(lists)) {
            messagesById.putIfAbsent(List.of(message.getQueue(), message.getMessageId()), message);
          }
          GroupDescription.Builder description =
              groupReply.getGroupDescription().toBuilder()
                  .addAllAwaitedMessages(
                      Iterables.limit(messagesById.values(), MAX_AWAITED_MESSAGE_COUNT));
          clientRequest.sendResponse(Response.newBuilder().setDescribeGroup(description));
        },
        clientRequest::sendFailure);
  }

  private void readMessages(
      ClientRequest clientRequest, Read read, Consumer<List<ListedMessage>> onMessages) {
    String queue = read.member.getMemberName();
    Command.ListMessages.Builder list =
        Command.ListMessages.newBuilder()
            .setFilter(
                MessageFilter.newBuilder().setState(read.state).setGroup(read.member.getGroup()))
            .setMaxCount(MAX_MESSAGES_PER_READ)
            .setMaxBytes(MAX_BYTES_PER_READ)
            .setOmitsContents(true);
    PartitionCaller.sendCommand(
        clientRequest,
        directory.getRoutes(queue),
        read.member.getMember(),
        Command.newBuilder().setListMessages(list),
        // The counts still explain the group when one partition cannot list its messages.
        reply ->
            onMessages.accept(
                Lists.transform(
                    reply.getMessagePage().getMessagesList(),
                    message -> message.toBuilder().setQueue(queue).build())));
  }
}
