package dev.wayline.core.queue.delivery;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.proto.Receipt;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.partition.Receipts;
import dev.wayline.core.queue.storage.EnqueuedBatches;
import dev.wayline.core.queue.storage.MessageContent;
import dev.wayline.core.queue.storage.MessageIds;
import dev.wayline.core.queue.storage.MessageRules;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.task.KeyClient;
import dev.wayline.core.task.KeyClient.KeyReply;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Assembles the reply to a dequeue. Bodies and states are read while the commit is in flight. */
final class DequeueReply {
  /** A shorter visibility timeout can end during a normal commit, so it is judged as this one. */
  private static final int MIN_CHECKED_VISIBILITY_MILLIS = 500;

  /** The objects of one message in a reply. */
  private static final long DELIVERY_MEMORY_BYTES = 400;

  private final Partition partition;
  private final KeyClient keys;
  private final DeliveryTable table;
  private final CallView call;

  /** Has the optional fields of receipts, so that those of a replay are identical. */
  private final Outcome receiptOptions;

  /** Ends an unreadable delivery that was never sent. A replay has none. */
  private final @Nullable BiConsumer<DeliveryRow, Failure> postponeDelivery;

  private final List<Delivery.Builder> deliveries = new ArrayList<>();
  private final List<DeliveryRow> rows = new ArrayList<>(1);

  /** The rows whose body or state could not be read. The reply omits them. */
  private final List<DeliveryRow> unreadableRows = new ArrayList<>(0);

  private @Nullable Failure readFailure;
  private long validityEndMillis = Long.MAX_VALUE;

  /** The commit and each read. */
  private int pendingCount = 1;

  /** Whether the response gets an {@code idle_partition}. */
  boolean hasIdleWorkers;

  DequeueReply(
      Partition partition,
      KeyClient keys,
      DeliveryTable table,
      CallView call,
      Outcome receiptOptions,
      @Nullable BiConsumer<DeliveryRow, Failure> postponeDelivery) {
    this.partition = partition;
    this.keys = keys;
    this.table = table;
    this.call = call;
    this.receiptOptions = receiptOptions;
    this.postponeDelivery = postponeDelivery;
  }

  /** Adds a message or a batch that is in flight, and for a task its key's reply. */
  void addDelivery(DeliveryRow row, KeyReply grant) {
    Entry entry = row.getContent();
    QueuedMessage message = entry.getMessage();
    ByteString body = row.body;
    row.body = null;
    row.openReplyCount++;
    rows.add(row);
    addReplyBytes(estimateReplyBytes(entry));
    int validMillis = row.isTask() ? 0 : reportValidity(table.reportValidity(row));
    if (row.isBatch()) {
      EnqueuedBatches.Reader reader = new EnqueuedBatches.Reader(requireNonNull(body), 0);
      for (int index = 0; index < row.messageCount; index++) {
        setContent(
            addMessage(row, message, row.sequence + index, /* skipsNext= */ false)
                .setValidForMs(validMillis),
            reader.readMessage().content());
      }
      return;
    }
    boolean skipsNext = receiptOptions.getSkipsNext() && row.isTask();
    Delivery.Builder delivery =
        addMessage(row, message, row.sequence, skipsNext).setValidForMs(validMillis);
    if (row.isTask()) {
      addGrant(delivery.setKey(row.key).setToken(row.token), row, grant);
    }
    if (body != null) {
      setContent(delivery, MessageContent.of(message, body));
      return;
    }
    pendingCount++;
    partition.effects.readPayload(
        entry.getPayload(),
        data -> {
          setContent(delivery, MessageContent.of(message, data));
          finishStep();
        },
        failure -> omitDelivery(row, delivery, failure));
  }

  void sendAfterCommit() {

    partition.effects.confirmReply(call, this::finishStep);
  }

  private Delivery.Builder addMessage(
      DeliveryRow row, QueuedMessage message, long sequence, boolean skipsNext) {
    Receipt.Builder receipt =
        Receipt.newBuilder()
            .setPartition(partition.getIndex())
            .setInShard(partition.getRoutes().isInShard(partition.getIndex()))
            .setSequence(sequence)
            .setAttempt(row.attempt)
            .setKey(message.getKey())
            .setGroup(message.getTraits().getGroup())
            .setToken(row.token)
            .setDeliveryNonce(row.nonce)
            .setSkipsNext(skipsNext);
    if (!receiptOptions.getOmitsGeneration()) {
      receipt.setGeneration(partition.root.getFormat().getGeneration());
      receipt.setNumberOffset(partition.root.getFormat().getNumberOffset());
    }
    if (receiptOptions.getHasQueueDigests()) {
      receipt.setQueueDigest(partition.getRoutes().digest().high());
    }
    Delivery.Builder delivery =
        Delivery.newBuilder()
            .setMessageId(MessageIds.formatId(partition.getIndex(), message, sequence))
            .setReceipt(Receipts.encodeReceipt(partition.getQueue().getName(), receipt.build()))
            .setAttempt(row.attempt - message.getUnsentAttempts())
            .setUncountedAttempts(message.getUncountedAttempts() - message.getUnsentAttempts());
    if (!receipt.getGroup().isEmpty()) {
      delivery.setGroup(receipt.getGroup());
    }
    if (!message.getLastError().isEmpty()) {
      delivery.setLastError(message.getLastError());
    }
    deliveries.add(delivery);
    return delivery;
  }

  private void setContent(Delivery.Builder delivery, MessageContent content) {
    delivery.setBody(content.getBody());
    if (content.attributeBytes() > 0) {
      delivery.putAllAttributes(content.decodeAttributes());
    }
  }

  private void addGrant(Delivery.Builder delivery, DeliveryRow task, KeyReply grant) {
    if (!grant.isDurable() || grant.reply().getValidForMs() > 0) {
      delivery.setValidForMs(reportValidity(grant.endMillis()));
    } else if (task.state == DeliveryState.UNSENT) {
      // A revoked or overdue lease has a valid_for_ms of 0. If no consumer has it, it is also late.
      validityEndMillis = Math.min(validityEndMillis, grant.endMillis());
    }
    pendingCount++;
    addReplyBytes(keys.getStateBytes(grant));
    keys.readState(
        grant,
        state -> {
          if (state != null) {
            delivery.setState(state);
          }
          finishStep();
        },
        failure -> omitDelivery(task, delivery, failure));
  }

  private void omitDelivery(DeliveryRow row, Delivery.Builder delivery, Failure failure) {
    if (rows.remove(row)) {
      deliveries.removeIf(other -> other.getMessageId().equals(delivery.getMessageId()));
      unreadableRows.add(row);
    }
    // A transient failure takes precedence, since a retry can then return more.
    if (readFailure == null || failure.getCode() != FailureCode.DATA_CORRUPTED) {
      readFailure = failure;
    }
    finishStep();
  }

  /** Returns the {@code valid_for_ms} of a lease that ends at the monotonic {@code endMillis}. */
  private int reportValidity(long endMillis) {
    validityEndMillis = Math.min(validityEndMillis, endMillis);
    return call.getMillisUntil(endMillis);
  }

  /** Returns whether the consumer has gone, or would drop a delivery as expired. */
  private boolean isLate() {
    long remainingMillis = validityEndMillis - partition.root.getMonotonicMillis();
    int toleranceMillis =
        Math.max(
            0, MIN_CHECKED_VISIBILITY_MILLIS - call.getCommand().getDequeue().getVisibilityMs());
    return !call.isLive() || remainingMillis + toleranceMillis < Limits.MIN_TTL_MILLIS;
  }

  /** Precedes the payload's read, during which further replies would be admitted. */
  private static long estimateReplyBytes(Entry entry) {
    long byteCount =
        Payloads.getSize(entry.getPayload())
            + MessageRules.countMessages(entry) * DELIVERY_MEMORY_BYTES;
    for (int index = 0; index < entry.getMessage().getAttributeLengthsCount(); index++) {
      byteCount +=
          MessageContent.computeMaxDecodedBytes(entry.getMessage().getAttributeLengths(index));
    }
    return byteCount;
  }

  private void addReplyBytes(long byteCount) {
    partition.effects.addReplyBytes(
        call, partition.root.getStateMemory().getReplyPool(), byteCount);
  }

  private void finishStep() {
    if (--pendingCount > 0) {
      return;
    }
    if (partition.effects.isClosed()) {
      finishReply(/* isLate= */ false);
    } else if (unreadableRows.isEmpty() || postponeDelivery == null) {
      partition.effects.runTask(() -> finishReply(isLate()));
    } else {
      partition.effects.runTask(this::postponeUnreadable);
    }
  }

  private void postponeUnreadable() {
    for (DeliveryRow row : unreadableRows) {
      row.openReplyCount--;
      if (row.state == DeliveryState.UNSENT) {
        requireNonNull(postponeDelivery).accept(row, requireNonNull(readFailure));
      }
    }
    unreadableRows.clear();
    // Until that is committed, another owner would count an attempt for them.
    pendingCount++;
    sendAfterCommit();
  }

  private void finishReply(boolean isLate) {
    unreadableRows.forEach(row -> row.openReplyCount--);
    boolean hasWithdrawnRow = false;
    for (DeliveryRow row : rows) {
      for (DeliveryRow part : row.listParts()) {
        part.openReplyCount--;
        hasWithdrawnRow |= part.state == DeliveryState.WITHDRAWN;
      }
    }
    // An unreadable delivery that stays in flight uses its attempt, so the client must retry for
    // it.
    if (readFailure != null
        && (rows.isEmpty()
            || (!unreadableRows.isEmpty()
                && readFailure.getCode() != FailureCode.DATA_CORRUPTED))) {
      forEachUnsent(this::storeAsUnsent);
      partition.effects.sendFailure(call, readFailure);
    } else if (isLate || hasWithdrawnRow) {
      forEachUnsent(this::storeAsUnsent);
      partition.effects.sendFailure(
          call, FailureCode.OUTCOME_UNKNOWN, "was committed too late for its deliveries");
    } else {
      forEachUnsent(row -> table.setState(row, DeliveryState.SENT));
      DequeueResponse.Builder response = DequeueResponse.newBuilder();
      deliveries.forEach(response::addMessages);
      if (hasIdleWorkers) {
        response.setIdlePartition(partition.getIndex());
      }
      partition.effects.sendReply(call, partition.newReply(call).setDeliveries(response).build());
    }
  }

  private void forEachUnsent(Consumer<DeliveryRow> action) {
    for (DeliveryRow row : rows) {
      for (DeliveryRow part : row.listParts()) {
        if (part.state == DeliveryState.UNSENT) {
          action.accept(part);
        }
      }
    }
  }

  /** Lets the partition's next owner refund the delivery, unless a retry may still send it. */
  private void storeAsUnsent(DeliveryRow row) {
    if (row.openReplyCount == 0) {
      row.isStoredAsUnsent = true;
      table.markChanged(row);
      partition.effects.requestCommit();
    }
  }
}
