package dev.wayline.core.queue;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.Failure;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.proto.Receipt;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.task.KeyClient;
import dev.wayline.core.task.KeyClient.KeyReply;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Assembles the reply to a dequeue. Bodies and states are read while the commit is in flight. */
final class DequeueReply {
  private final Partition partition;
  private final KeyClient keys;
  private final Call call;
  private final List<Delivery.Builder> deliveries = new ArrayList<>();
  private @Nullable Failure failure;

  /** The commit, and each read. */
  private int pendingCount = 1;

  DequeueReply(Partition partition, KeyClient keys, Call call) {
    this.partition = partition;
    this.keys = keys;
    this.call = call;
  }

  /** Adds a message or a batch that is in flight, and for a task its key's reply. */
  void addDelivery(Entry entry, @Nullable ByteString body, KeyReply grant) {
    QueuedMessage message = entry.getMessage();
    addReplyBytes(Payloads.getSize(entry.getPayload()));
    int validMillis =
        MessageRules.isTask(entry)
            ? 0
            : call.getMillisUntil(
                partition.root.putNewRevision(
                    partition.getDeliveryKey(message.getSequence()), entry));
    if (MessageRules.isBatch(entry)) {
      Runs.Reader reader = new Runs.Reader(requireNonNull(body), 0);
      for (int index = 0; index < MessageRules.countMessages(entry); index++) {
        addMessage(message, message.getSequence() + index)
            .setValidForMs(validMillis)
            .setBody(reader.readMessage().body());
      }
      return;
    }
    Delivery.Builder delivery =
        addMessage(message, message.getSequence()).setValidForMs(validMillis);
    if (MessageRules.isTask(entry)) {
      addGrant(delivery.setKey(message.getKey()).setToken(message.getToken()), grant);
    }
    if (body != null) {
      delivery.setBody(body);
      return;
    }
    pendingCount++;
    partition.root.readPayload(
        entry.getPayload(),
        data -> {
          delivery.setBody(data);
          finishStep();
        },
        this::failStep);
  }

  void sendAfterCommit() {
    partition.root.confirmReply(call, this::finishStep);
  }

  private Delivery.Builder addMessage(QueuedMessage message, long sequence) {
    Receipt receipt =
        Receipt.newBuilder()
            .setPartition(partition.getIndex())
            .setInShard(partition.getRoutes().isInShard(partition.getIndex()))
            .setSequence(sequence)
            .setAttempt(message.getAttempt())
            .setKey(message.getKey())
            .setToken(message.getToken())
            .setGeneration(partition.root.getFormat().getGeneration())
            .build();
    Delivery.Builder delivery =
        Delivery.newBuilder()
            .setMessageId(Receipts.formatMessageId(partition.getIndex(), sequence))
            .setReceipt(Receipts.encodeReceipt(partition.getQueue().getName(), receipt))
            .setAttempt(message.getAttempt());
    deliveries.add(delivery);
    return delivery;
  }

  private void addGrant(Delivery.Builder delivery, KeyReply grant) {
    boolean isRevoked = grant.localKey() == null && grant.reply().getValidForMs() == 0;
    delivery.setValidForMs(isRevoked ? 0 : call.getMillisUntil(grant.endMillis()));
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
        this::failStep);
  }

  private void addReplyBytes(long byteCount) {
    call.addReplyBytes(partition.root.getStorage().stateMemory().getReplyPool(), byteCount);
  }

  private void failStep(Failure readFailure) {
    failure = readFailure;
    finishStep();
  }

  private void finishStep() {
    if (--pendingCount > 0) {
      return;
    }
    if (failure != null) {
      call.sendFailure(failure);
      return;
    }
    DequeueResponse.Builder response = DequeueResponse.newBuilder();
    deliveries.forEach(response::addMessages);
    call.sendReply(partition.newReply(call).setDeliveries(response).build());
  }
}
