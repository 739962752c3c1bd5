package dev.wayline.core.task;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import dev.wayline.api.v1.Failure;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyState;
import dev.wayline.core.proto.PartitionRef;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.TaskId;
import dev.wayline.core.proto.TaskResult;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The results of tasks whose leases have ended. Each is committed with its key, handed over to the
 * task's partition, and removed only after the partition has committed it.
 */
public final class TaskResults {
  /** A smaller result can wait for the key's next write to be removed. */
  private static final int PROMPT_REMOVAL_BYTES = 32 << 10;

  private final RootView root;
  private final Effects effects;

  private final Predicate<Command.ApplyTaskResult> trySendInCommit;
  private int pendingCount;

  TaskResults(RootView root, Predicate<Command.ApplyTaskResult> trySendInCommit) {
    this.root = root;
    this.effects = root.getEffects();

    this.trySendInCommit = trySendInCommit;
  }

  /** The key is included because an uncommitted task's ID can be reused for another key. */
  public static RowKey toResultKey(RowKey keyRow, TaskId task) {
    PartitionRef partition = task.getPartition();
    return RowKind.TASK_RESULT
        .toKey()
        .withDigest(keyRow.getDigest())
        .withLong(partition.getHigh() + partition.getIndex())
        .withLong(task.getSequence());
  }

  void resendAll() {
    for (Row row : root.getTable().listResident(RowKind.TASK_RESULT.toKey())) {
      pendingCount++;
      sendResult(row.getKey(), row.getEntry().getTaskResult(), /* cause= */ null, 0);
    }
  }

  boolean isEmpty() {
    return pendingCount == 0;
  }

  /** Returns the entry of a task's result, or the default entry. */
  Entry findResult(RowKey keyRow, TaskId task) {
    Entry entry = isEmpty() ? null : root.getTable().getResident(toResultKey(keyRow, task));
    return requireNonNullElse(entry, Entry.getDefaultInstance());
  }

  List<TaskResult> listResults(RowKey keyRow) {
    RowKey prefix = RowKind.TASK_RESULT.toKey().withDigest(keyRow.getDigest());
    return isEmpty()
        ? List.of()
        : Lists.transform(
            root.getTable().listResident(prefix), row -> row.getEntry().getTaskResult());
  }

  void addResult(RowKey keyRow, KeyState key, @Nullable CallView call) {
    Command command = call == null ? null : call.getCommand();
    boolean recordsExpiry =
        command == null && root.getFeatureLevel().isActive(FeatureLevel.RELEASE_0_5);
    Command.ApplyTaskResult taskResult =
        TaskRules.createResult(key, recordsExpiry ? TaskRules.EXPIRY_COMMAND : command);
    TaskResult result = taskResult.getResult();
    if (trySendInCommit.test(taskResult)) {
      return;
    }
    Entry existing = findResult(keyRow, result.getTask());
    if (TaskRules.replacesResult(existing.getTaskResult(), command == null)) {
      RowKey rowKey = toResultKey(keyRow, result.getTask());
      pendingCount += existing.hasTaskResult() ? 0 : 1;
      root.getTable()
          .putResident(
              rowKey,
              Entry.newBuilder()
                  .setTaskResult(result)
                  .setPayload(Payloads.createInline(taskResult.getFollowUps()))
                  .build());

      effects.afterCommit(() -> sendResult(rowKey, result, call, 0));
    }
  }

  void confirmWithResult(Entry result, CallView call) {
    effects.confirmReply(
        call,
        () ->
            readResult(
                result,
                taskResult ->
                    effects.sendReply(
                        call, Reply.newBuilder().setApplyTaskResult(taskResult).build()),
                effects.createFailureHandler(call)));
  }

  private void readResult(
      Entry entry,
      Consumer<Command.ApplyTaskResult.Builder> onResult,
      Consumer<Failure> onFailure) {
    Command.ApplyTaskResult.Builder taskResult =
        Command.ApplyTaskResult.newBuilder().setResult(entry.getTaskResult());
    effects.readPayload(
        entry.getPayload(),
        followUps -> onResult.accept(taskResult.setFollowUps(followUps)),
        onFailure);
  }

  /** The first transfer of a completion takes the {@code next} of its {@code cause} along. */
  private void sendResult(
      RowKey rowKey, TaskResult result, @Nullable CallView cause, int failureCount) {
    Entry entry = findUnchanged(rowKey, result);
    if (entry == null) {
      return;
    }
    Runnable retry =
        () ->
            effects.scheduleRetry(
                failureCount + 4, () -> sendResult(rowKey, result, null, failureCount + 1));
    Consumer<Reply> onReply =
        reply -> {
          if (reply.hasFailure()) {
            retry.run();
          } else {
            removeResult(rowKey, result);
          }
        };
    // A partition of 0.4.0 may hold a `next` for this request.
    long requestHash =
        cause != null && result.getCompleted()
            ? TaskRules.hashRequest(cause.getCommand().getRequest())
            : 0;
    readResult(
        entry,
        taskResult ->
            effects.sendCommandWithNext(
                cause,
                getPartitionRoot(result),
                Command.newBuilder().setApplyTaskResult(taskResult.setRequestHash(requestHash)),
                onReply),
        _ -> retry.run());
  }

  private void removeResult(RowKey rowKey, TaskResult result) {
    Entry entry = findUnchanged(rowKey, result);
    if (entry != null) {
      root.getTable().removeResident(rowKey);
      pendingCount--;
      if (entry.getPayload().getData().size() >= PROMPT_REMOVAL_BYTES) {
        effects.requestCommit();
      }
    }
  }

  private @Nullable Entry findUnchanged(RowKey rowKey, TaskResult result) {
    Entry entry = root.getTable().getResident(rowKey);
    return entry != null && entry.getTaskResult().equals(result) ? entry : null;
  }

  private RootId getPartitionRoot(TaskResult result) {
    return root.getTopology().getPartitionRoot(result.getTask().getPartition());
  }
}
