package dev.wayline.core.queue.storage;

import com.google.protobuf.ByteString;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.MessagePriority;
import org.jspecify.annotations.Nullable;

/**
 * A message, or a batch of them, that has left the backlog for a delivery.
 *
 * @param body the payload's bytes, if they are at hand
 * @param turnPriority the priority at which a dequeue has selected it, if any has. It keeps that
 *     priority if it is returned, and earns the lower ones no further credit.
 * @param chargedPriority the priority that has spent its credits on it, if any has
 */
public record TakenMessage(
    Entry entry,
    @Nullable ByteString body,
    @Nullable MessagePriority turnPriority,
    @Nullable MessagePriority chargedPriority) {
  public TakenMessage(Entry entry, @Nullable ByteString body) {
    this(entry, body, null, null);
  }

  public TakenMessage withContent(Entry newEntry, @Nullable ByteString newBody) {
    return new TakenMessage(newEntry, newBody, turnPriority, chargedPriority);
  }

  public MessagePriority getEffectivePriority() {
    return turnPriority == null ? MessageTraits.getTraits(entry).getPriority() : turnPriority;
  }

  public long getSequence() {
    return entry.getMessage().getSequence();
  }

  public String getKey() {
    return entry.getMessage().getKey();
  }
}
