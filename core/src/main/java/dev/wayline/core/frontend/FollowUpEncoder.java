package dev.wayline.core.frontend;

import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.core.async.Join;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.group.GroupFollowUps;
import dev.wayline.core.proto.FollowUps;
import dev.wayline.core.proto.NewBatches;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.queue.storage.EnqueuedBatches;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Validates the follow-ups of a task or a group, and turns them into {@link FollowUps}. */
final class FollowUpEncoder {
  private final ClientRequest clientRequest;
  private final List<NewMessage> messages;
  private final Map<String, Destination> destinationsByQueue = new LinkedHashMap<>();
  private final Multiset<String> groups;

  private record Destination(
      String queue, List<NewMessage> messages, FollowUps.Batch.Builder header) {}

  private record EncodedBatch(FollowUps.Batch header, NewBatches content) {
    int getSize() {
      return header.getSerializedSize()
          + CodedOutputStream.computeMessageSize(FollowUps.Batch.BATCHES_FIELD_NUMBER, content);
    }
  }

  /** {@code field} is the request's field that has {@code followUps}. */
  FollowUpEncoder(ClientRequest clientRequest, String field, List<FollowUp> followUps) {
    this.clientRequest = clientRequest;
    this.messages = new ArrayList<>(followUps.size());
    for (FollowUp followUp : followUps) {
      Destination destination =
          destinationsByQueue.computeIfAbsent(
              followUp.getQueue(),
              queue ->
                  new Destination(
                      Validation.checkQueue(queue),
                      new ArrayList<>(2),
                      FollowUps.Batch.newBuilder()));
      NewMessage.Builder message =
          NewMessage.newBuilder()
              .setBody(followUp.getBody())
              .setDelayMs(followUp.getDelayMs())
              .setKey(followUp.getKey())
              .setPriority(followUp.getPriority())
              .setGroup(followUp.getGroup());
      if (followUp.getAttributesCount() > 0) {
        message.putAllAttributes(followUp.getAttributesMap());
      }
      if (followUp.getNoGroup()) {
        if (!followUp.getGroup().isEmpty()) {
          throw Validation.createInvalid(
              "An element of " + field + " has both group and no_group; set only one");
        }
        clientRequest.requireLevel4("no_group");
        destination.header.addNoGroupIndexes(destination.messages.size());
      }
      messages.add(message.build());
      destination.messages.add(messages.getLast());
    }
    if (!followUps.isEmpty()) {
      Validation.checkMessages(field, messages);
    }
    groups = Validation.checkGroups(messages);
  }

  /** Validates the follow-ups that a group sends if it does not finish. */
  static FollowUpEncoder createForUnfinishedGroup(
      ClientRequest clientRequest, String field, List<FollowUp> followUps) {
    Validation.checkSize(
        "number of " + field, followUps.size(), Limits.MAX_FAILURE_FOLLOW_UP_COUNT);
    for (FollowUp followUp : followUps) {
      if (!followUp.getGroup().isEmpty()) {
        throw Validation.createInvalid(
            "An element of %s has the group \"%s\"; only follow_ups can join a group"
                .formatted(field, Validation.checkGroup(followUp.getGroup())));
      }
      Set<String> reservedNames =
          Sets.intersection(GroupFollowUps.STATUS_ATTRIBUTES, followUp.getAttributesMap().keySet());
      if (!reservedNames.isEmpty()) {
        throw Validation.createInvalid(
            "An element of %s has the attributes %s, which the server sets; use other names"
                .formatted(field, reservedNames));
      }
      clientRequest.requireLevel4(field);
    }
    return new FollowUpEncoder(clientRequest, field, followUps);
  }

  Collection<NewMessage> getMessages() {
    return messages;
  }

  Set<String> getGroups() {
    return groups.elementSet();
  }

  /**
   * Reports a serialized {@link FollowUps} that has the batches in the field {@code fieldNumber}.
   * It creates the destination queues first, so that nothing can refuse a committed follow-up.
   */
  void encodeFollowUps(QueueDirectory directory, int fieldNumber, Consumer<ByteString> callback) {
    int lookupCount = 0;
    for (String queue : destinationsByQueue.keySet()) {
      lookupCount += directory.isCached(queue) ? 0 : 1;
    }
    Failure refusal = clientRequest.reserveFanOut(lookupCount);
    if (refusal != null) {
      clientRequest.sendFailure(refusal);
      return;
    }
    Join.<Destination, EncodedBatch>runAll(
        List.copyOf(destinationsByQueue.values()),
        (destination, onEncoded, onFailure) ->
            directory.openQueue(
                destination.queue,
                clientRequest::getRemainingMillis,
                queue -> onEncoded.accept(encodeBatch(destination, queue.entry())),
                onFailure),
        batches -> callback.accept(serializeBatches(batches, fieldNumber)),
        clientRequest::sendFailure);
  }

  private static EncodedBatch encodeBatch(Destination destination, QueueEntry queue) {
    return new EncodedBatch(
        destination
            .header
            .setQueue(queue.getName())
            .setPartitionCount(queue.getPartitionCount())
            .setRootPartitionCount(queue.getRootPartitionCount())
            .setOrderedByKey(queue.getSettings().getOrderedByKey())
            .setMessageCount(destination.messages.size())
            .build(),
        NewBatches.newBuilder()
            .addAllBatches(EnqueuedBatches.encodeMessages(destination.messages))
            .build());
  }

  /** A nested message has the encoding of a byte string, which saves a copy of the payloads. */
  private ByteString serializeBatches(List<EncodedBatch> batches, int fieldNumber) {
    FollowUps.Builder sharesBuilder = FollowUps.newBuilder();
    groups.forEachEntry(
        (group, count) ->
            sharesBuilder.addGroupShares(
                FollowUps.GroupShare.newBuilder().setGroup(group).setMessageCount(count)));
    FollowUps shares = sharesBuilder.build();
    int byteCount = shares.getSerializedSize();
    for (EncodedBatch batch : batches) {
      byteCount +=
          CodedOutputStream.computeUInt32Size(fieldNumber, batch.getSize()) + batch.getSize();
    }
    byte[] encoding = new byte[byteCount];
    CodedOutputStream output = CodedOutputStream.newInstance(encoding);
    try {
      for (EncodedBatch batch : batches) {
        output.writeTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED);
        output.writeUInt32NoTag(batch.getSize());
        batch.header.writeTo(output);
        output.writeMessage(FollowUps.Batch.BATCHES_FIELD_NUMBER, batch.content);
      }
      shares.writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    output.checkNoSpaceLeft();
    return UnsafeByteOperations.unsafeWrap(encoding);
  }
}
