package dev.wayline.core.key;

import dev.wayline.api.v1.Failure;
import dev.wayline.core.objectstore.Backoff;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyState;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.TaskId;
import dev.wayline.core.proto.TaskResult;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.EntryId;
import dev.wayline.core.runtime.Root;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The results of tasks whose leases have ended. Each is committed with its key, handed over to the
 * task's partition, and removed only after the partition has committed it.
 */
final class TaskResults {
  /** A smaller result can wait for the key's next write to be removed. */
  private static final int PROMPT_REMOVAL_BYTES = 32 << 10;

  private final Root root;
  private final CommandSender sender;

  TaskResults(Root root, CommandSender sender) {
    this.root = root;
    this.sender = sender;
  }

  void resendAll() {
    for (Entry entry : root.getTable().listEntries(Entry.TASK_RESULT_FIELD_NUMBER)) {
      handOver(entry.getTaskResult(), 0);
    }
  }

  @Nullable Entry findResult(String key, TaskId task) {
    return root.getTable().getEntry(getId(key, task));
  }

  /** Records the end of {@code key}'s task lease by {@code command}, or by its expiry if null. */
  void addResult(KeyState key, @Nullable Command command) {
    TaskId task = key.getLease().getTask();
    Entry existing = findResult(key.getName(), task);
    // A server with a stale partition can acquire the key for a task that has a result already.
    if (existing != null && (command == null || existing.getTaskResult().getCompleted())) {
      return;
    }
    TaskResult.Builder result =
        TaskResult.newBuilder().setTask(task).setKey(key.getName()).setToken(key.getToken());
    Entry.Builder entry = getId(key.getName(), task).newEntry();
    if (command != null) {
      result.setCompleted(command.hasComplete()).setDelayMs(command.getRelease().getDelayMs());
      entry.setPayload(Payloads.createInline(command.getComplete().getFollowUps()));
    }
    TaskResult built = result.build();
    root.getTable().putEntry(entry.setTaskResult(built).build());
    root.afterCommit(() -> handOver(built, 0));
  }

  void readResult(Entry entry, Consumer<Command.HandOver> onResult, Consumer<Failure> onFailure) {
    Command.HandOver.Builder handOver =
        Command.HandOver.newBuilder().setResult(entry.getTaskResult());
    root.readPayload(
        entry.getPayload(),
        followUps -> onResult.accept(handOver.setFollowUps(followUps).build()),
        onFailure);
  }

  private void handOver(TaskResult result, int failureCount) {
    Entry entry = findUnchanged(result);
    if (entry == null) {
      return;
    }
    Runnable retry =
        () ->
            Backoff.scheduleRetry(
                root.getLoop(), failureCount + 4, () -> handOver(result, failureCount + 1));
    Consumer<Reply> onReply =
        reply -> {
          if (reply.hasFailure()) {
            retry.run();
          } else {
            removeResult(result);
          }
        };
    RootId partition = RootId.fromRef(result.getTask().getPartition());
    readResult(
        entry,
        handOver ->
            sender.sendCommand(partition, Command.newBuilder().setHandOver(handOver), onReply),
        _ -> retry.run());
  }

  private void removeResult(TaskResult result) {
    Entry entry = findUnchanged(result);
    if (entry != null) {
      root.getTable().removeEntry(EntryId.of(entry));
      if (entry.getPayload().getData().size() >= PROMPT_REMOVAL_BYTES) {
        root.requestCommit();
      }
    }
  }

  private @Nullable Entry findUnchanged(TaskResult result) {
    Entry entry = root.isClosed() ? null : findResult(result.getKey(), result.getTask());
    return entry != null && entry.getTaskResult().equals(result) ? entry : null;
  }

  // The key is included because an uncommitted task's ID can be reused for another key.
  private static EntryId getId(String key, TaskId task) {
    long high = Digests.hashText(key).low() ^ RootId.fromRef(task.getPartition()).getStableHash();
    return new EntryId(Entry.TASK_RESULT_FIELD_NUMBER, high, task.getSequence());
  }
}
