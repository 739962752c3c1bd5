package dev.wayline.core.group;

import com.google.common.collect.ImmutableSet;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.GroupStatus;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.proto.FollowUps;
import dev.wayline.core.proto.Group;
import dev.wayline.core.proto.NewBatches;
import dev.wayline.core.queue.storage.EnqueuedBatches;
import java.util.BitSet;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** Adds to serialized {@link FollowUps} what only their source's group knows. */
public final class GroupFollowUps {
  private static final String GROUP_ATTRIBUTE = "wayline.group";
  private static final String STATE_ATTRIBUTE = "wayline.state";
  public static final String REASON_ATTRIBUTE = "wayline.reason";

  /** The attributes that the follow-ups of a failed or cancelled group get. */
  public static final ImmutableSet<String> STATUS_ATTRIBUTES =
      ImmutableSet.of(GROUP_ATTRIBUTE, STATE_ATTRIBUTE, REASON_ATTRIBUTE);

  private GroupFollowUps() {}

  /** Puts each follow-up that has neither a group nor {@code no_group} into {@code group}. */
  public static ByteString inheritGroup(ByteString serialized, String group) {
    FollowUps stored = Envelope.parseVerified(serialized, FollowUps.parser());
    int inheritingCount =
        stored.getBatchesList().stream()
                .mapToInt(batch -> batch.getMessageCount() - batch.getNoGroupIndexesCount())
                .sum()
            - stored.getGroupSharesList().stream()
                .mapToInt(FollowUps.GroupShare::getMessageCount)
                .sum();
    if (inheritingCount == 0) {
      return serialized;
    }
    FollowUps.Builder followUps = stored.toBuilder().clearBatches();
    followUps.addGroupSharesBuilder().setGroup(group).setMessageCount(inheritingCount);
    for (FollowUps.Batch batch : stored.getBatchesList()) {
      BitSet noGroupIndexes = new BitSet();
      batch.getNoGroupIndexesList().forEach(noGroupIndexes::set);
      followUps.addBatches(
          editMessages(
              batch,
              (message, index) -> {
                if (message.getGroup().isEmpty() && !noGroupIndexes.get(index)) {
                  message.setGroup(group);
                }
              }));
    }
    return followUps.build().toByteString();
  }

  /** Returns the part of a group's {@code payload} for the final state in {@code status}. */
  static ByteString selectFollowUps(ByteString payload, Group group, GroupStatus status) {
    if (GroupRules.isFinished(group)) {
      return payload;
    }
    FollowUps stored = Envelope.parseVerified(payload, FollowUps.parser());
    FollowUps.Builder selected = FollowUps.newBuilder();
    for (FollowUps.Batch batch :
        group.getHasFailed() ? stored.getFailureBatchesList() : stored.getCancelBatchesList()) {
      selected.addBatches(
          editMessages(
              batch,
              (message, _) ->
                  message
                      .putAttributes(GROUP_ATTRIBUTE, status.getGroup())
                      .putAttributes(STATE_ATTRIBUTE, status.getState())
                      .putAttributes(REASON_ATTRIBUTE, status.getReason())));
    }
    return selected.build().toByteString();
  }

  static List<NewMessage> decodeMessages(FollowUps.Batch batch) {
    return EnqueuedBatches.decodeMessages(
        Envelope.parseVerified(batch.getBatches(), NewBatches.parser()).getBatchesList());
  }

  private static FollowUps.Batch editMessages(
      FollowUps.Batch batch, ObjIntConsumer<NewMessage.Builder> edit) {
    List<NewMessage> messages = decodeMessages(batch);
    for (int index = 0; index < messages.size(); index++) {
      NewMessage.Builder message = messages.get(index).toBuilder();
      edit.accept(message, index);
      messages.set(index, message.build());
    }
    return batch.toBuilder().setBatches(EnqueuedBatches.serializeMessages(messages)).build();
  }
}
