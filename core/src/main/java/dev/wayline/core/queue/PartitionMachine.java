package dev.wayline.core.queue;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.ServerStatus;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.proto.QueuedMessage.Status;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.EntryId;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.runtime.StateMachine;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * One partition of a queue. Messages enter through {@link Intake}, wait in the {@link Backlog}, are
 * delivered by the {@link Dispatcher}, and leave through {@link Settlement}.
 */
public final class PartitionMachine implements StateMachine {
  private final Root root;
  private final Partition partition;
  private final Dispatcher dispatcher;
  private final Backlog backlog;
  private final RunAppender appender;
  private final Intake intake;
  private final Outbox outbox;
  private final Settlement settlement;

  public PartitionMachine(Root root, CommandSender sender, QueueDirectory directory) {
    this.root = root;
    partition = new Partition(root, sender);
    dispatcher = new Dispatcher(partition);
    backlog = dispatcher.getBacklog();
    appender = new RunAppender(partition, backlog);
    intake = new Intake(partition, appender, this::onTasksAdded);
    outbox = new Outbox(partition, directory);
    settlement = new Settlement(partition, backlog, outbox);
    backlog.buildIndex();
    outbox.resendAll();
    root.afterCommit(dispatcher::onMessagesReady);
  }

  @Override
  public void applyCall(Call call) {
    partition.updateQueue(call.getCommand().getQueue());
    switch (call.getCommand().getOperationCase()) {
      case ENQUEUE, RELAY -> intake.acceptRuns(call);
      case DEQUEUE -> dispatcher.dequeueMessages(call);
      case ACK -> settlement.ackMessages(call);
      case NACK -> settlement.nackMessages(call);
      case EXTEND -> settlement.extendVisibility(call);
      case HAND_OVER -> {
        settlement.applyResult(call.getCommand().getHandOver());
        root.confirmReply(call, Reply.getDefaultInstance());
      }
      case GET_COUNTS -> {
        closeOpenEntries();
        root.confirmReply(
            call, Reply.newBuilder().setCounts(QueueCounts.countMessages(partition)).build());
      }
      case PURGE -> applyCounted(call, this::purgeMessages);
      case REDRIVE -> applyCounted(call, this::redriveDeadLetters);
      case AWAIT_SURPLUS -> dispatcher.getBalancer().addWatcher(call);
      case CONFIRM -> root.confirmReply(call, Reply.getDefaultInstance());
      default ->
          call.sendFailure(FailureCode.UNAVAILABLE, "is not supported by the partition's owner");
    }
  }

  @Override
  public void expireEntry(Entry entry) {
    settlement.expireDelivery(entry);
  }

  // A waiting consumer's claim shares the commit that adds the message.
  @Override
  public void prepareCommit() {
    closeOpenEntries();
    dispatcher.dispatchMessages();
  }

  @Override
  public boolean hasBackgroundWork() {
    return outbox.isRelaying();
  }

  @Override
  public void addStatus(ServerStatus.Builder status) {
    GetQueueResponse counts = QueueCounts.countMessages(partition);
    if (!QueueCounts.isEmpty(counts)) {
      status.addQueues(counts);
    }
  }

  private void closeOpenEntries() {
    appender.closeRun();
    outbox.closeEntries();
  }

  /** Lets the acquisition of a task's key overlap the commit of its enqueue. */
  private void onTasksAdded() {
    if (dispatcher.hasIdleWaiters()) {
      appender.closeRun();
    }
  }

  private void applyCounted(Call call, LongSupplier rule) {
    closeOpenEntries();
    root.applyOnce(
        call,
        () -> Outcomes.createAcceptance(rule.getAsLong()),
        outcome -> root.confirmReply(call, Outcomes.createNumberReply(outcome.getValues(0))));
  }

  private long purgeMessages() {
    long count = 0;
    for (Entry run : partition.table.listEntries(Entry.RUN_FIELD_NUMBER)) {
      count += run.getRun().getRemainingCount();
      partition.table.removeEntry(EntryId.of(run));
    }
    // Only an in-flight task can have been completed, and its follow-ups must not be lost.
    List<Entry> messages = partition.table.listEntries(Entry.MESSAGE_FIELD_NUMBER);
    messages.removeIf(
        entry -> Partition.isTask(entry) && entry.getMessage().getStatus() == Status.IN_FLIGHT);
    messages.forEach(message -> partition.table.removeEntry(EntryId.of(message)));
    messages.forEach(backlog::unlockKey);
    backlog.clearIndex();
    return count + messages.size();
  }

  private long redriveDeadLetters() {
    List<Entry> deadLetters = partition.table.listEntries(Entry.MESSAGE_FIELD_NUMBER);
    deadLetters.removeIf(entry -> entry.getMessage().getStatus() != Status.DEAD);
    for (Entry entry : deadLetters) {
      QueuedMessage.Builder message = entry.getMessage().toBuilder();
      message.setStatus(Status.QUEUED).setRedrivenAttempt(message.getAttempt());
      backlog.putEntry(entry.toBuilder().setMessage(message).build());
    }
    return deadLetters.size();
  }
}
