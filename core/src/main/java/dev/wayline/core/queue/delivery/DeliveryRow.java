package dev.wayline.core.queue.delivery;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.MessagePriority;
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.queue.storage.MessageRules;
import dev.wayline.core.table.ResidentRow;
import dev.wayline.core.task.KeyClient.KeyReply;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message, or a batch of plain ones, from when it leaves its subqueue until it is acknowledged or
 * enters a subqueue again. What a delivery changes is in fields, and the rest stays in its entry.
 */
public final class DeliveryRow extends PriorityQueues.Node<DeliveryRow> {
  final long sequence;

  /** Empty for plain messages. */
  final String key;

  final int messageCount;
  final MessagePriority priority;

  /** A copy, since each status request visits all rows. */
  long readyWallMillis;

  /** Only the {@link DeliveryTable} changes it. */
  DeliveryState state;

  // These are stored while the row is in flight.
  int attempt;
  long token;
  long nonce;
  long deadlineMillis;
  long revision;
  String owner;

  /** 0 below feature level 4. */
  long startedWallMillis;

  /** See {@link SharedQuotas#hashNames}. */
  int limitNamesHash;

  /** Whether the partition's next owner learns that the row is unsent. */
  boolean isStoredAsUnsent;

  /** Whether the table's entry is absent or outdated. */
  boolean isChanged;

  /** Whether its enqueue is still writing the item, so that it does not exist for others. */
  boolean isStaged;

  /** The payload's bytes, if they are at hand. */
  @Nullable ByteString body;

  /**
   * The priority at which a dequeue has selected it, if any has. It keeps that priority if it is
   * returned, and earns the lower ones no further credit.
   */
  @Nullable MessagePriority turnPriority;

  /** The priority that has spent its credits on it, if any has. */
  @Nullable MessagePriority chargedPriority;

  /** Its key's answer to {@code grantedDequeue}, until that is claimed or given up. */
  KeyReply grant = KeyReply.NO_KEY;

  Command.Dequeue grantedDequeue = Command.Dequeue.getDefaultInstance();

  /** Ends the present state, if that is {@code PREFETCHED} or {@code BACKING_OFF}. */
  Cancellable timer = Cancellable.NONE;

  /** The replies that are being assembled with it. All belong to one request. */
  int openReplyCount;

  /** The rows that have replaced this batch. */
  @Nullable List<DeliveryRow> parts;

  /** Once set, it has the entry, because compaction moves payloads. */
  @Nullable ResidentRow stored;

  Entry unstoredEntry;

  DeliveryRow(Entry entry, DeliveryState state) {
    QueuedMessage message = entry.getMessage();
    this.unstoredEntry = entry;
    this.state = state;
    sequence = message.getSequence();
    key = message.getKey();
    messageCount = MessageRules.countMessages(entry);
    priority = message.getTraits().getPriority();
    readyWallMillis = MessageRules.getReadyWallMillis(entry);
    attempt = message.getAttempt();
    token = message.getToken();
    nonce = message.getDeliveryNonce();
    owner = message.getOwner();
    startedWallMillis = message.getStartedWallMs();
    limitNamesHash = message.getLimitNamesHash();
    isStoredAsUnsent = message.getIsUnsent();
    deadlineMillis = entry.getDeadlineMs();
    revision = entry.getRevision();
  }

  public boolean isInFlight() {
    return state.isInFlight();
  }

  /** Returns an entry in which the fields that this class has may be outdated. */
  public Entry getContent() {
    return stored == null ? unstoredEntry : stored.getEntry();
  }

  /** Returns the entry that a commit would store now. */
  public Entry encodeEntry() {
    Entry content = getContent();
    if (!isChanged || !isInFlight()) {
      return content;
    }
    return content.toBuilder()
        .setMessage(
            content.getMessage().toBuilder()
                .setStatus(QueuedMessage.Status.IN_FLIGHT)
                .setAttempt(attempt)
                .setToken(token)
                .setDeliveryNonce(nonce)
                .setOwner(owner)
                .setStartedWallMs(startedWallMillis)
                .setLimitNamesHash(limitNamesHash)
                .setIsUnsent(isStoredAsUnsent)
                .clearDueWallMs())
        .setDeadlineMs(deadlineMillis)
        .setRevision(revision)
        .build();
  }

  boolean isTask() {
    return !key.isEmpty();
  }

  boolean isBatch() {
    return MessageRules.isBatch(getContent());
  }

  /** Returns the token of the lease under which the task is in flight, or else 0. */
  long getDeliveredToken() {
    return isInFlight() ? token : 0;
  }

  boolean isDeliveryOf(String leasedKey, long leaseToken) {
    return isInFlight() && token == leaseToken && key.equals(leasedKey);
  }

  MessagePriority getEffectivePriority() {
    return requireNonNullElse(turnPriority, priority);
  }

  /** Returns the rows that have this row's messages now. */
  List<DeliveryRow> listParts() {
    return parts == null ? List.of(this) : parts;
  }

  /** Starts the next attempt. A {@code newDeadlineMillis} of 0 never expires. */
  void startAttempt(long newToken, long newNonce, long newDeadlineMillis) {
    attempt++;
    token = newToken;
    nonce = newNonce;
    deadlineMillis = newDeadlineMillis;
  }

  /** The deadline always changes, so that an expired one is scheduled again. */
  void extendDeadline(long minDeadlineMillis) {
    deadlineMillis = Math.max(deadlineMillis + 1, minDeadlineMillis);
  }
}
