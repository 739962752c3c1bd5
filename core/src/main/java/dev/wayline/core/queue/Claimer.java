package dev.wayline.core.queue;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.Failure;
import dev.wayline.core.objectstore.Join;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Empty;
import dev.wayline.core.proto.Command.Holder;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Lease;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.proto.QueuedMessage.Status;
import dev.wayline.core.proto.Receipt;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.Reservation;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.Root;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Gives messages to a dequeue call. A task's key is acquired first, and the task is claimed only
 * afterwards: in the other order, a server that paused in between could deliver a finished task.
 */
final class Claimer {
  private static final int ACQUIRE_TIMEOUT_MILLIS = 4000;
  private static final long RETRY_MILLIS = 1000;

  private final Partition partition;
  private final Root root;
  private final Backlog backlog;
  private final Dispatcher dispatcher;
  private long reservationCount;

  /** A message, and for a task its key's reply to a command that was sent at {@code sentMillis}. */
  private record Candidate(Entry message, Reply keyReply, long sentMillis) {
    static Candidate ofPlain(Entry message) {
      return new Candidate(message, Reply.getDefaultInstance(), 0);
    }

    boolean isDeliverable() {
      return !Partition.isTask(message) || keyReply.getToken() != 0;
    }
  }

  private record Claim(Delivery.Builder delivery, Payload body) {}

  Claimer(Partition partition, Backlog backlog, Dispatcher dispatcher) {
    this.partition = partition;
    this.root = partition.root;
    this.backlog = backlog;
    this.dispatcher = dispatcher;
  }

  /** Delivers messages that were taken from the backlog. The request must have no record. */
  void deliverMessages(Call call, List<Entry> messages) {
    call.clearWaitListener();
    if (!Iterables.any(messages, Partition::isTask)) {
      claimKeys(call, Lists.transform(messages, Candidate::ofPlain));
      return;
    }
    messages.forEach(partition.table::putEntry);
    queryKeys(
        messages,
        (task, callback) -> acquireKey(call, task, callback),
        candidates -> {
          if (root.isClosed()) {
            candidates.forEach(this::abandonKey);
          }
          root.runIfOpen(() -> onKeysAcquired(call, candidates));
        });
  }

  /** Returns those messages of a recorded request whose deliveries are still current. */
  void replayDequeue(Call call) {
    root.applyOnce(
        call,
        () -> Outcomes.ACCEPTED,
        outcome -> {
          List<Entry> messages = new ArrayList<>();
          long sequence = 0;
          for (int index = 0; index < outcome.getValuesCount(); index += 2) {
            sequence += outcome.getValues(index);
            Entry message = partition.findDelivery(sequence, outcome.getValues(index + 1));
            if (message != null) {
              messages.add(message);
            }
          }
          queryKeys(
              messages,
              partition::checkTask,
              root.guardCallback(candidates -> finishReplay(call, candidates)));
        });
  }

  private void finishReplay(Call call, List<Candidate> candidates) {
    List<Claim> claims = new ArrayList<>();
    for (Candidate candidate : candidates) {
      if (candidate.keyReply.hasFailure()) {
        call.sendFailure(candidate.keyReply.getFailure());
        return;
      }
      Entry message =
          partition.findDelivery(
              candidate.message.getLow(), candidate.message.getMessage().getAttempt());
      if (message != null && candidate.isDeliverable()) {
        claims.add(storeClaim(call, message.toBuilder(), candidate));
      }
    }
    confirmClaims(call, claims);
  }

  private void queryKeys(
      List<Entry> messages,
      BiConsumer<Entry, Consumer<Reply>> query,
      Consumer<List<Candidate>> callback) {
    long sentMillis = root.getLoop().getMonotonicMillis();
    Join.<Entry, Candidate>runAll(
        messages,
        (message, onResult, _) -> {
          if (Partition.isTask(message)) {
            query.accept(
                message, reply -> onResult.accept(new Candidate(message, reply, sentMillis)));
          } else {
            onResult.accept(Candidate.ofPlain(message));
          }
        },
        callback,
        _ -> {});
  }

  private void acquireKey(Call call, Entry task, Consumer<Reply> callback) {
    Command.Dequeue dequeue = call.getCommand().getDequeue();
    Lease.Builder lease =
        Lease.newBuilder()
            .setOwner(dequeue.getOwner())
            .setTtlMs(dequeue.getVisibilityMs())
            .setTask(partition.getTaskId(task))
            .setReservation(
                Reservation.newBuilder().setTerm(root.getTerm()).setNumber(++reservationCount));
    Command.AcquireTask.Builder acquire =
        Command.AcquireTask.newBuilder()
            .setLease(lease)
            .setDeliveredToken(task.getMessage().getToken());
    partition.sendToKey(
        task,
        Command.newBuilder().setAcquireTask(acquire).setTimeoutMs(ACQUIRE_TIMEOUT_MILLIS),
        callback);
  }

  private void onKeysAcquired(Call call, List<Candidate> candidates) {
    boolean canClaim = call.isLive() && !root.hasRecord(call);
    List<Candidate> claimable = new ArrayList<>(candidates.size());
    Failure failure = null;
    for (Candidate candidate : candidates) {
      Entry message = partition.findMessage(candidate.message.getLow(), Status.QUEUED);
      if (message != null && canClaim && candidate.isDeliverable()) {
        claimable.add(new Candidate(message, candidate.keyReply, candidate.sentMillis));
      } else {
        abandonKey(candidate);
        putBackWhenDeliverable(candidate);
        failure = candidate.keyReply.hasFailure() ? candidate.keyReply.getFailure() : failure;
      }
    }
    if (!claimable.isEmpty()) {
      claimKeys(call, claimable);
      dispatcher.replayWaitingRetry(call);
    } else if (failure != null) {
      call.sendFailure(failure);
    } else if (call.isLive()) {
      dispatcher.dequeueMessages(call);
    }
  }

  private void abandonKey(Candidate candidate) {
    if (candidate.keyReply.getToken() != 0) {
      Holder.Builder holder =
          Holder.newBuilder()
              .setToken(candidate.keyReply.getToken())
              .setTask(partition.getTaskId(candidate.message));
      // If this fails, the lease expires or the task's next reservation replaces it.
      partition.sendToKey(candidate.message, Command.newBuilder().setAbandonTask(holder), _ -> {});
    }
  }

  private void putBackWhenDeliverable(Candidate candidate) {
    Runnable putBack = () -> backlog.putBack(candidate.message.getLow());
    Consumer<Reply> onReply =
        reply -> root.scheduleTask(reply.hasFailure() ? RETRY_MILLIS : 0, putBack);
    if (candidate.isDeliverable()) {
      putBack.run();
    } else if (candidate.keyReply.hasFailure()) {
      onReply.accept(candidate.keyReply);
    } else if (candidate.keyReply.hasHandOver()) {
      partition.sender.sendCommand(
          root.getId(),
          Command.newBuilder().setHandOver(candidate.keyReply.getHandOver()),
          onReply);
    } else {
      Command.Builder command =
          Command.newBuilder()
              .setAwaitRelease(Empty.getDefaultInstance())
              .setWaitMs(Limits.MAX_WAIT_MILLIS);
      partition.sendToKey(candidate.message, command, onReply);
    }
  }

  private void claimKeys(Call call, List<Candidate> candidates) {
    long deadlineMillis = root.getClockMillis() + call.getCommand().getDequeue().getVisibilityMs();
    List<Claim> claims = new ArrayList<>(candidates.size());
    // Pairs of a sequence difference and an attempt, which usually take two bytes.
    Outcome.Builder outcome = Outcome.newBuilder();
    long previousSequence = 0;
    for (Candidate candidate : candidates) {
      Entry entry = candidate.message;
      QueuedMessage.Builder message =
          entry.getMessage().toBuilder()
              .setStatus(Status.IN_FLIGHT)
              .setAttempt(entry.getMessage().getAttempt() + 1)
              .setToken(candidate.keyReply.getToken())
              .clearDueWallMs();
      claims.add(
          storeClaim(
              call,
              entry.toBuilder().setMessage(message).setDeadlineMs(deadlineMillis),
              candidate));
      outcome.addValues(entry.getLow() - previousSequence).addValues(message.getAttempt());
      previousSequence = entry.getLow();
    }
    root.applyOnce(call, outcome::build, _ -> confirmClaims(call, claims));
  }

  private Claim storeClaim(Call call, Entry.Builder entry, Candidate candidate) {
    QueuedMessage message = entry.getMessage();
    int partitionIndex = root.getId().index();
    Receipt receipt =
        Receipt.newBuilder()
            .setPartition(partitionIndex)
            .setSequence(entry.getLow())
            .setAttempt(message.getAttempt())
            .setKey(message.getKey())
            .setToken(message.getToken())
            .build();
    Delivery.Builder delivery =
        Delivery.newBuilder()
            .setMessageId(Receipts.formatMessageId(partitionIndex, entry.getLow()))
            .setReceipt(Receipts.encodeReceipt(partition.getQueue().getName(), receipt))
            .setAttempt(message.getAttempt())
            .setValidForMs(root.putAndReportValidity(entry, call));
    if (Partition.isTask(candidate.message)) {
      Reply grant = candidate.keyReply;
      delivery
          .setKey(message.getKey())
          .setToken(message.getToken())
          .setValidForMs(
              grant.getValidForMs() == 0
                  ? 0
                  : call.getMillisUntil(candidate.sentMillis + grant.getValidForMs()));
      if (grant.hasState()) {
        delivery.setState(grant.getState());
      }
    }
    return new Claim(delivery, entry.getPayload());
  }

  private void confirmClaims(Call call, List<Claim> claims) {
    root.confirmReply(
        call,
        () ->
            Join.<Claim, Delivery>runAll(
                claims,
                (claim, onResult, onFailure) ->
                    root.readPayload(
                        claim.body,
                        body -> onResult.accept(claim.delivery.setBody(body).build()),
                        onFailure),
                deliveries ->
                    call.sendReply(
                        Reply.newBuilder()
                            .setDeliveries(DequeueResponse.newBuilder().addAllMessages(deliveries))
                            .build()),
                call::sendFailure));
  }
}
