package dev.wayline.core.frontend;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.wayline.core.queue.admin.ListingRules.MAX_PAGE_BYTES;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.ListMessagesRequest;
import dev.wayline.api.v1.ListMessagesResponse;
import dev.wayline.api.v1.ListedMessage;
import dev.wayline.api.v1.Response;
import dev.wayline.core.async.Join;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.objectstore.ShardMap;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.MessageFilter;
import dev.wayline.core.proto.MessagePage;
import dev.wayline.core.proto.MessagePageToken;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.queue.admin.ListingRules;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One attempt to list a page of a queue's messages. It asks all remaining partitions for their
 * counts at once, and then reads those that fill the page at once, so its time does not grow with
 * their number. {@link ListingRules} explains the two rounds of a listing.
 */
final class MessageListing {
  private static final int DEFAULT_PAGE_SIZE = 100;

  /** A page that is still empty after this many steps is returned as it is. */
  private static final int MAX_STEP_COUNT = 3;

  private static final int KEY_SEARCH_CONCURRENCY = 8;

  private static final ImmutableMap<String, MessageFilter.State> STATES_BY_NAME =
      ImmutableMap.of(
          "ready", MessageFilter.State.READY,
          "delayed", MessageFilter.State.DELAYED,
          "blocked", MessageFilter.State.BLOCKED,
          "in_flight", MessageFilter.State.IN_FLIGHT,
          "dead", MessageFilter.State.DEAD);

  private final QueueDirectory directory;
  private final ClientRequest clientRequest;
  private final Consumer<Consumer<QueueEntry>> readEntry;
  private final int pageSize;
  private final MessagePageToken.Builder token;
  private final Map<String, ListedMessage> messagesById = new LinkedHashMap<>();
  private QueueRoutes queue;
  private int stepCount;

  /** Asks partition {@code index} for up to {@code maxCount} messages. */
  private record Read(int index, int maxCount) {}

  MessageListing(
      QueueDirectory directory,
      ClientRequest clientRequest,
      ListMessagesRequest request,
      Consumer<Consumer<QueueEntry>> readEntry) {
    this.readEntry = readEntry;
    this.directory = directory;
    this.clientRequest = clientRequest;
    queue = directory.getRoutes(Validation.checkQueue(request.getQueue()));
    Validation.checkRange("page_size", request.getPageSize(), 0, Limits.MAX_MESSAGE_PAGE_SIZE);
    pageSize = request.getPageSize() == 0 ? DEFAULT_PAGE_SIZE : request.getPageSize();
    MessageFilter.State state =
        request.getState().isEmpty()
            ? MessageFilter.State.READY
            : Validation.checkChoice("state", request.getState(), STATES_BY_NAME);
    MessageFilter.Builder filter = MessageFilter.newBuilder().setState(state);
    if (request.hasGroup()) {
      filter.setGroup(Validation.checkGroup(request.getGroup()));
    }
    if (request.hasKey()) {
      filter.setKey(Validation.checkKey(request.getKey()));
    }
    token = parseToken(request.getPageToken(), queue.digest().high(), filter.build());
    if (request.hasGroup() || request.hasKey()) {
      clientRequest.requireLevel4(request.hasGroup() ? "group" : "key");
    }
  }

  void start() {

    long memoryBytes =
        ListingRules.computeMaxMemoryBytes(pageSize, MAX_PAGE_BYTES, /* mustAdvance= */ true);
    if (clientRequest.tryReserveListing(memoryBytes)) {
      startRound();
    }
  }

  /**
   * Each round reads the catalog, because moves can have reached partitions beyond an older index
   * limit.
   */
  private void startRound() {
    readEntry.accept(
        entry -> {
          queue = directory.updateQueue(entry);
          if (queue.entry().getPartitionIndexLimit() < token.getFilter().getLastSequencesCount()) {
            // A closed partition is not asked, but the messages that it has moved remain.
            token.setHasMoves(true);
          }
          if (token.hasStart() && token.getPartition() < queue.entry().getPartitionIndexLimit()) {
            readPartitions(
                List.of(new Read(token.getPartition(), pageSize)), token.getPartition() + 1);
          } else {
            estimateCounts();
          }
        });
  }

  private static MessagePageToken.Builder parseToken(
      String text, long queueHash, MessageFilter filter) {
    if (text.isEmpty()) {
      return MessagePageToken.newBuilder().setQueue(queueHash).setFilter(filter);
    }
    Validation.checkSize("length of page_token", text.length(), MessagePageTokens.MAX_LENGTH);
    try {
      MessagePageToken token = MessagePageTokens.parseToken(text);
      checkArgument(
          token.getQueue() == queueHash
              && token.getFilter().toBuilder()
                  .clearLastSequences()
                  .clearSelectsArrivals()
                  .build()
                  .equals(filter)
              && token.getFilter().getLastSequencesCount() <= ShardMap.MAX_SHARD_COUNT
              && token.getPartition() >= 0);
      return token.toBuilder();
    } catch (InvalidProtocolBufferException | IllegalArgumentException _) {
      throw Validation.createInvalid(
          "page_token is not a next_page_token of this queue, state, group and key");
    }
  }

  private void estimateCounts() {
    token.clearStart();
    List<Read> estimates =
        IntStream.range(token.getPartition(), queue.entry().getPartitionIndexLimit())
            .mapToObj(index -> new Read(index, 0))
            .toList();
    sendReads(estimates, this::selectPartitions);
  }

  private void selectPartitions(List<MessagePage> estimates) {
    MessageFilter filter = token.getFilter();
    if (ListingRules.mayMove(filter.getState()) && filter.getLastSequencesCount() == 0) {
      estimates.forEach(page -> token.getFilterBuilder().addLastSequences(page.getLastSequence()));
    }
    List<Read> reads = new ArrayList<>();
    // A page that has messages already only looks whether the listing has ended.
    int freeCount = messagesById.isEmpty() ? pageSize : 0;
    // The estimates ignore a key, so several partitions search for it at once.
    int maxReadCount =
        filter.getKey().isEmpty() ? pageSize : Math.ceilDiv(pageSize, KEY_SEARCH_CONCURRENCY);
    int index = token.getPartition();
    for (MessagePage estimate : estimates) {
      if (estimate.getEstimatedCount() > 0) {
        if (freeCount == 0) {
          break;
        }
        reads.add(
            new Read(
                index,
                (int) Math.min(Math.min(freeCount, maxReadCount), estimate.getEstimatedCount())));
        freeCount -= reads.getLast().maxCount;
      }
      index++;
    }
    if (!reads.isEmpty()) {
      Read last = reads.removeLast();
      reads.add(new Read(last.index, last.maxCount + freeCount));
    }
    readPartitions(reads, index);
  }

  /**
   * The listing continues at {@code nextIndex}, unless a partition has more than it was asked for.
   */
  private void readPartitions(List<Read> reads, int nextIndex) {
    sendReads(
        reads,
        pages -> {
          token.setPartition(nextIndex).clearStart();
          for (int index = 0; index < pages.size() && !token.hasStart(); index++) {
            MessagePage page = pages.get(index);
            page.getMessagesList().forEach(each -> messagesById.put(each.getMessageId(), each));
            if (page.hasNext()) {
              token.setPartition(reads.get(index).index).setStart(page.getNext());
            }
          }
          finishStep();
        });
  }

  private void finishStep() {
    if (token.getPartition() < queue.entry().getPartitionIndexLimit()) {
      if (messagesById.isEmpty() && !token.hasStart() && ++stepCount < MAX_STEP_COUNT) {
        estimateCounts();
      } else {
        sendPage(MessagePageTokens.formatToken(token.build()));
      }
    } else if (token.getHasMoves()
        && ListingRules.mayMove(token.getFilter().getState())
        && !token.getFilter().getSelectsArrivals()) {
      token.setPartition(0).getFilterBuilder().setSelectsArrivals(true);
      startRound();
    } else {
      sendPage("");
    }
  }

  private void sendReads(List<Read> reads, Consumer<List<MessagePage>> onPages) {
    // Each command has the filter, which has a number for each partition.
    Failure refusal =
        clientRequest.reserveFanOut(reads.size(), token.getFilter().getSerializedSize());
    if (refusal != null) {
      clientRequest.sendFailure(refusal);
      return;
    }
    Join.<Read, MessagePage>runAll(
        reads,
        (read, onPage, _) -> {
          Command.ListMessages.Builder list =
              Command.ListMessages.newBuilder()
                  .setFilter(token.getFilter())
                  .setStart(token.getStart())
                  .setMaxCount(read.maxCount)
                  .setMaxBytes(MAX_PAGE_BYTES / reads.size())
                  .setMustAdvance(read.equals(reads.getFirst()));
          PartitionCaller.sendCommand(
              clientRequest,
              queue,
              queue.getPartition(read.index),
              Command.newBuilder().setListMessages(list),
              clientRequest.onSuccess(reply -> onPage.accept(reply.getMessagePage())));
        },
        pages -> {
          token.setHasMoves(token.getHasMoves() || Iterables.any(pages, MessagePage::getHasMoves));
          onPages.accept(pages);
        },
        clientRequest::sendFailure);
  }

  private void sendPage(String nextPageToken) {
    clientRequest.sendResponse(
        Response.newBuilder()
            .setListMessages(
                ListMessagesResponse.newBuilder()
                    .addAllMessages(messagesById.values())
                    .setNextPageToken(nextPageToken)));
  }
}
