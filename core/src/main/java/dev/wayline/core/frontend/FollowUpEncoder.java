package dev.wayline.core.frontend;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.core.async.Join;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.group.GroupFollowUps;
import dev.wayline.core.proto.FollowUps;
import dev.wayline.core.queue.storage.EnqueuedBatches;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Validates the follow-ups of a task or a group, and turns them into {@link FollowUps}. */
final class FollowUpEncoder {
  private final ClientRequest clientRequest;
  private final ListMultimap<String, NewMessage> messagesByQueue = ArrayListMultimap.create();
  private final ListMultimap<String, Integer> noGroupIndexesByQueue =
      ArrayListMultimap.create(0, 1);
  private final Multiset<String> groups;

  /** {@code field} is the request's field that has {@code followUps}. */
  FollowUpEncoder(ClientRequest clientRequest, String field, List<FollowUp> followUps) {
    this.clientRequest = clientRequest;
    for (FollowUp followUp : followUps) {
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
        noGroupIndexesByQueue.put(
            followUp.getQueue(), messagesByQueue.get(followUp.getQueue()).size());
      }
      messagesByQueue.put(Validation.checkQueue(followUp.getQueue()), message.build());
    }
    if (!followUps.isEmpty()) {
      Validation.checkMessages(field, messagesByQueue.values());
    }
    groups = Validation.checkGroups(messagesByQueue.values());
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
    return messagesByQueue.values();
  }

  Set<String> getGroups() {
    return groups.elementSet();
  }

  /** Creates the destination queues first, so that nothing can refuse a committed follow-up. */
  void encodeFollowUps(QueueDirectory directory, Consumer<FollowUps> callback) {
    Join.<String, QueueRoutes>runAll(
        new ArrayList<>(messagesByQueue.keySet()),
        (name, onOpen, onFailure) ->
            directory.openQueue(name, clientRequest::getRemainingMillis, onOpen, onFailure),
        queues -> {
          FollowUps.Builder followUps = FollowUps.newBuilder();
          for (QueueRoutes queue : queues) {
            List<NewMessage> messages = messagesByQueue.get(queue.entry().getName());
            followUps.addBatches(
                FollowUps.Batch.newBuilder()
                    .setQueue(queue.entry().getName())
                    .setPartitionCount(queue.entry().getPartitionCount())
                    .setRootPartitionCount(queue.entry().getRootPartitionCount())
                    .setOrderedByKey(queue.entry().getSettings().getOrderedByKey())
                    .setMessageCount(messages.size())
                    .addAllNoGroupIndexes(noGroupIndexesByQueue.get(queue.entry().getName()))
                    .setBatches(EnqueuedBatches.serializeMessages(messages)));
          }
          groups.forEachEntry(
              (group, count) ->
                  followUps.addGroupShares(
                      FollowUps.GroupShare.newBuilder().setGroup(group).setMessageCount(count)));
          callback.accept(followUps.build());
        },
        clientRequest::sendFailure);
  }
}
