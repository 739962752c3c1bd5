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
import dev.wayline.core.queue.partition.UnsentDeliveries;
import dev.wayline.core.queue.storage.EnqueuedBatches;
import dev.wayline.core.queue.storage.MessageContent;
import dev.wayline.core.queue.storage.MessageIds;
import dev.wayline.core.queue.storage.MessageRules;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.task.KeyClient;
import dev.wayline.core.task.KeyClient.KeyReply;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Assembles the reply to a dequeue. Bodies and states are read while the commit is in flight. */
final class DequeueReply {
  /** A shorter visibility timeout can end during a normal commit, so it is judged as this one. */
  private static final int MIN_CHECKED_VISIBILITY_MILLIS = 500;

  /** The objects of one message in a reply. */
  private static final long DELIVERY_MEMORY_BYTES = 400;

  private final Partition partition;
  private final KeyClient keys;
  private final CallView call;
  private final List<Delivery.Builder> deliveries = new ArrayList<>();
  private final List<Entry> entries = new ArrayList<>(1);

  /** By message ID, the deliveries whose body or state could not be read. The reply omits them. */
  private final Map<String, Entry> unreadable = new LinkedHashMap<>(0);

  private final long initialUnsentEndCount;
  private @Nullable BiConsumer<Entry, Failure> postponeDelivery;
  private @Nullable Failure lastReadFailure;
  private long validityEndMillis = Long.MAX_VALUE;
  private @Nullable Failure failure;
  private Outcome receiptOptions = Outcome.getDefaultInstance();

  /** The commit and each read. */
  private int pendingCount = 1;

  DequeueReply(Partition partition, KeyClient keys, CallView call) {
    this.partition = partition;
    this.keys = keys;
    this.call = call;
    this.initialUnsentEndCount = partition.unsent.getEndedCount();
  }

  /** As {@link #addDelivery}, for a delivery that this call has just claimed. */
  void addClaimed(Entry entry, @Nullable ByteString body, KeyReply grant) {
    partition.unsent.recordClaim(entry);
    addDelivery(entry, body, grant);
  }

  /** Adds a message or a batch that is in flight, and for a task its key's reply. */
  void addDelivery(Entry entry, @Nullable ByteString body, KeyReply grant) {
    QueuedMessage message = entry.getMessage();
    addReplyBytes(estimateReplyBytes(entry));
    entries.add(entry);
    int validMillis =
        MessageRules.isTask(entry)
            ? 0
            : reportValidity(
                partition.root.putNewRevision(
                    partition.getDeliveryKey(message.getSequence()), entry));
    if (MessageRules.isBatch(entry)) {
      EnqueuedBatches.Reader reader = new EnqueuedBatches.Reader(requireNonNull(body), 0);
      for (int index = 0; index < MessageRules.countMessages(entry); index++) {
        setContent(
            addMessage(message, message.getSequence() + index, /* skipsNext= */ false)
                .setValidForMs(validMillis),
            reader.readMessage().content());
      }
      return;
    }
    boolean skipsNext = receiptOptions.getSkipsNext() && MessageRules.isTask(entry);
    Delivery.Builder delivery =
        addMessage(message, message.getSequence(), skipsNext).setValidForMs(validMillis);
    if (MessageRules.isTask(entry)) {
      addGrant(delivery.setKey(message.getKey()).setToken(message.getToken()), entry, grant);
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
        readFailure -> omitDelivery(entry, delivery, readFailure));
  }

  /** Sets what ends an unreadable delivery that was never sent. A replay has none. */
  void setUnreadableHandler(BiConsumer<Entry, Failure> postponeDelivery) {
    this.postponeDelivery = postponeDelivery;
  }

  /** Takes the optional fields of later receipts from the record, so a replay's are identical. */
  void setReceiptOptions(Outcome outcome) {
    receiptOptions = outcome;
  }

  void sendAfterCommit() {
    partition.unsent.openReply(getRequestHash());
    partition.effects.confirmReply(call, this::finishStep);
  }

  private Delivery.Builder addMessage(QueuedMessage message, long sequence, boolean skipsNext) {
    Receipt.Builder receipt =
        Receipt.newBuilder()
            .setPartition(partition.getIndex())
            .setInShard(partition.getRoutes().isInShard(partition.getIndex()))
            .setSequence(sequence)
            .setAttempt(message.getAttempt())
            .setKey(message.getKey())
            .setGroup(message.getTraits().getGroup())
            .setToken(message.getToken())
            .setDeliveryNonce(message.getDeliveryNonce())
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
            .setAttempt(message.getAttempt() - message.getUnsentAttempts())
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

  private void addGrant(Delivery.Builder delivery, Entry task, KeyReply grant) {
    if (grant.localKey() != null || grant.reply().getValidForMs() > 0) {
      delivery.setValidForMs(reportValidity(grant.endMillis()));
    } else if (partition.unsent.containsDelivery(task)) {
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
        readFailure -> omitDelivery(task, delivery, readFailure));
  }

  private void omitDelivery(Entry entry, Delivery.Builder delivery, Failure readFailure) {
    unreadable.put(delivery.getMessageId(), entry);
    // A transient failure takes precedence, since a retry can then return more.
    if (lastReadFailure == null || readFailure.getCode() != FailureCode.DATA_CORRUPTED) {
      lastReadFailure = readFailure;
    }
    finishStep();
  }

  private void removeUnreadable() {
    entries.removeAll(unreadable.values());
    deliveries.removeIf(delivery -> unreadable.containsKey(delivery.getMessageId()));
    BiConsumer<Entry, Failure> postpone = partition.effects.isClosed() ? null : postponeDelivery;
    // A delivery that stays in flight uses its attempt, so the client must retry for it.
    if (entries.isEmpty()
        || (postpone == null
            && requireNonNull(lastReadFailure).getCode() != FailureCode.DATA_CORRUPTED)) {
      failure = lastReadFailure;
    }
    List<Entry> removed = List.copyOf(unreadable.values());
    unreadable.clear();
    pendingCount++;
    if (postpone == null) {
      finishStep();
      return;
    }
    partition.effects.runTask(
        () -> {
          removed.stream()
              .filter(entry -> isInFlight(entry) && partition.unsent.containsDelivery(entry))
              .forEach(entry -> postpone.accept(entry, requireNonNull(lastReadFailure)));
          // Until that is committed, another owner would count an attempt for them.
          partition.effects.confirmReply(call, this::finishStep);
        });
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

  /** Returns whether a delivery may have ended as unsent, after which nobody may receive it. */
  private boolean mayHaveEndedUnsent() {
    return partition.unsent.getEndedCount() != initialUnsentEndCount
        && (partition.effects.isClosed() || !entries.stream().allMatch(this::isInFlight));
  }

  private boolean isInFlight(Entry entry) {
    Entry row = partition.findDelivery(entry.getMessage().getSequence());
    return row != null
        && MessageRules.isInFlight(row)
        && row.getMessage().getAttempt() == entry.getMessage().getAttempt();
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
    if (!unreadable.isEmpty()) {
      removeUnreadable();
      return;
    }
    partition.unsent.closeReply(getRequestHash());
    if (failure != null) {
      partition.effects.runTask(this::storeUnsent);
      partition.effects.sendFailure(call, failure);
    } else if (partition.effects.isClosed()) {
      sendDeliveries(/* isLate= */ false);
    } else {
      partition.effects.runTask(() -> sendDeliveries(isLate()));
    }
  }

  private long getRequestHash() {
    return call.getCommand().getRequest().getHigh();
  }

  /** Lets the partition's next owner refund the deliveries, unless a retry may still send them. */
  private void storeUnsent() {
    if (partition.unsent.hasOpenReply(getRequestHash())) {
      return;
    }
    for (Entry entry : entries) {
      if (isInFlight(entry) && partition.unsent.containsDelivery(entry)) {
        Entry row = requireNonNull(partition.findDelivery(entry.getMessage().getSequence()));
        partition.replaceDelivery(row, UnsentDeliveries.setUnsent(row, true));
        partition.effects.requestCommit();
      }
    }
  }

  private void sendDeliveries(boolean isLate) {
    if (isLate || mayHaveEndedUnsent()) {
      partition.effects.runTask(this::storeUnsent);
      partition.effects.sendFailure(
          call, FailureCode.OUTCOME_UNKNOWN, "was committed too late for its deliveries");
      return;
    }
    entries.forEach(partition.unsent::recordReply);
    DequeueResponse.Builder response = DequeueResponse.newBuilder();
    deliveries.forEach(response::addMessages);
    partition.effects.sendReply(call, partition.newReply(call).setDeliveries(response).build());
  }
}
