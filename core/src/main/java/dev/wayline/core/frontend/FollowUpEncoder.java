package dev.wayline.core.frontend;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.core.async.Join;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.lane.Runs;
import dev.wayline.core.proto.FollowUps;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Validates the follow-ups of a task or a group, and turns them into {@link FollowUps}. */
final class FollowUpEncoder {
  private final Attempt attempt;
  private final ListMultimap<String, NewMessage> messagesByQueue = ArrayListMultimap.create();
  private final Multiset<String> groups;

  FollowUpEncoder(Attempt attempt, List<FollowUp> followUps) {
    this.attempt = attempt;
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
      messagesByQueue.put(Validation.checkQueue(followUp.getQueue()), message.build());
    }
    if (!followUps.isEmpty()) {
      Validation.checkMessages("follow_ups", messagesByQueue.values());
    }
    groups = Validation.checkGroups(messagesByQueue.values());
  }

  Set<String> getGroups() {
    return groups.elementSet();
  }

  /** Creates the destination queues first, so that nothing can refuse a committed follow-up. */
  void encodeFollowUps(QueueDirectory directory, Consumer<ByteString> callback) {
    Join.<String, QueueRoutes>runAll(
        new ArrayList<>(messagesByQueue.keySet()),
        (name, onOpen, onFailure) ->
            directory.openQueue(name, attempt::getRemainingMillis, onOpen, onFailure),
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
                    .setRuns(Runs.serializeMessages(messages)));
          }
          groups.forEachEntry(
              (group, count) ->
                  followUps.addGroupShares(
                      FollowUps.GroupShare.newBuilder().setGroup(group).setMessageCount(count)));
          callback.accept(followUps.build().toByteString());
        },
        attempt::sendFailure);
  }
}
