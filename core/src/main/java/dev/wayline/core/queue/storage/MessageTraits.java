package dev.wayline.core.queue.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableBiMap;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.MessagePriority;
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.proto.Traits;

/** Converts between the public fields of a message and the {@link Traits} of its batch. */
public final class MessageTraits {
  public static final ImmutableBiMap<String, MessagePriority> PRIORITIES_BY_NAME =
      ImmutableBiMap.of(
          "low",
          MessagePriority.LOW,
          "normal",
          MessagePriority.NORMAL,
          "high",
          MessagePriority.HIGH);

  private MessageTraits() {}

  /** Returns the traits of a batch, a batch or a message. */
  public static Traits getTraits(Entry entry) {
    return entry.hasEnqueuedBatch()
        ? entry.getEnqueuedBatch().getTraits()
        : entry.getMessage().getTraits();
  }

  public static String getPriorityName(Traits traits) {
    return requireNonNull(PRIORITIES_BY_NAME.inverse().get(traits.getPriority()));
  }

  /** Starts a message, or a joint delivery, that leaves a batch with {@code traits}. */
  static QueuedMessage.Builder newMessage(long sequence, long readyWallMillis, Traits traits) {
    QueuedMessage.Builder message =
        QueuedMessage.newBuilder().setSequence(sequence).setReadyWallMs(readyWallMillis);
    return traits.getSerializedSize() == 0 ? message : message.setTraits(traits);
  }

  /** Returns whether two messages may share a batch. It allocates nothing. */
  static boolean haveSameTraits(NewMessage first, NewMessage second) {
    return first.getPriority().equals(second.getPriority())
        && first.getGroup().equals(second.getGroup());
  }

  static Traits toTraits(NewMessage message) {
    return Traits.newBuilder()
        .setGroup(message.getGroup())
        .setPriority(PRIORITIES_BY_NAME.getOrDefault(message.getPriority(), MessagePriority.NORMAL))
        .build();
  }

  static void copyTraits(Traits traits, NewMessage.Builder message) {
    message.setGroup(traits.getGroup());
    if (traits.getPriority() != MessagePriority.NORMAL) {
      message.setPriority(getPriorityName(traits));
    }
  }
}
