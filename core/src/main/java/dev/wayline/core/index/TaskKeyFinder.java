package dev.wayline.core.index;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.wayline.api.v1.Failure;
import dev.wayline.core.async.Pipeline;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.TaskKeyMatches;
import dev.wayline.core.queue.storage.MessageRules;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.runtime.StateMachine;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Answers {@code find_task_keys} on one root. The queries of a minute share one scan. */
public final class TaskKeyFinder implements StateMachine {
  private static final long POLL_MILLIS = 10;
  private static final long MAX_SCAN_WAIT_MILLIS = 5000;
  private static final long SCAN_RETENTION_MILLIS = 60_000;
  private static final int KEY_ROOT_CONCURRENCY = 256;

  /** A scan keeps the keys of finished tasks, so a match in an older one starts a new scan. */
  private static final long MAX_MATCH_AGE_MILLIS = 1000;

  private final Root root;
  private final CommandSender sender;

  /** Has a scan once for each of its queries, and once more while it is the newest. */
  private final Multiset<TaskKeyScan> references = HashMultiset.create(0);

  private @Nullable TaskKeyScan newestScan;

  public TaskKeyFinder(Root root, CommandSender sender) {
    this.root = root;
    this.sender = sender;
  }

  @Override
  public void applyCall(Call call) {
    Command.FindTaskKeys request = call.getCommand().getFindTaskKeys();
    TaskKeyScan scan = newestScan;
    if (scan == null
        || scan.getFailure() != null
        || (!request.getNeedsConfirmation()
            && scan.isOlderThan(MAX_MATCH_AGE_MILLIS)
            && !scan.selectMatches(request.getKeyHashesList()).isEmpty())) {
      scan = new TaskKeyScan(root);
      replaceScan(scan);
      scheduleRetirement(scan);
    }
    new Query(call, scan).start();
  }

  @Override
  public boolean hasBackgroundWork() {
    return newestScan != null && newestScan.getFailure() == null && !newestScan.isComplete();
  }

  private void scheduleRetirement(TaskKeyScan scan) {
    Runnable check =
        () -> {
          if (!scan.equals(newestScan)) {
            return;
          }
          if (scan.getFailure() != null || scan.isOlderThan(SCAN_RETENTION_MILLIS)) {
            replaceScan(null);
          } else {
            scheduleRetirement(scan);
          }
        };
    root.getScope().scheduleTask(SCAN_RETENTION_MILLIS / 10, check);
  }

  private void replaceScan(@Nullable TaskKeyScan scan) {
    if (newestScan != null) {
      releaseScan(newestScan);
    }
    newestScan = scan;
    if (scan != null) {
      references.add(scan);
    }
  }

  private void releaseScan(TaskKeyScan scan) {
    if (references.remove(scan, 1) == 1) {
      scan.close();
    }
  }

  private final class Query {
    private final Call call;
    private final TaskKeyScan scan;
    private final Command.FindTaskKeys request;
    private final Set<Long> matches = new TreeSet<>();
    private @Nullable Failure keyRootFailure;

    Query(Call call, TaskKeyScan scan) {
      this.call = call;
      this.scan = scan;
      request = call.getCommand().getFindTaskKeys();
    }

    void start() {
      references.add(scan);
      awaitScan(
          scan::isComplete,
          request.getNeedsConfirmation() ? this::queryKeyRoots : this::sendMatches);
    }

    /**
     * In {@code objects}, no list has the key roots with task results. The task of each result is
     * in flight here, and the scan observes the follow-ups of a result that arrives meanwhile.
     */
    private void queryKeyRoots() {
      List<RowKey> deliveries =
          root.getFormat().getShardCount() > 0
              ? List.of()
              : root.getTable().listResident(RowKind.DELIVERY.toKey()).stream()
                  .map(Row::getKey)
                  .toList();
      Pipeline.runSteps(deliveries, KEY_ROOT_CONCURRENCY, this::queryKeyRoot, this::confirmScan);
    }

    private void queryKeyRoot(RowKey deliveryKey, Runnable onDone) {
      Entry delivery = root.getTable().getResident(deliveryKey);
      if (delivery == null
          || !MessageRules.isTask(delivery)
          || keyRootFailure != null
          || !call.isLive()) {
        onDone.run();
        return;
      }
      sender.sendCommand(
          sender.getKeyRoot(delivery.getMessage().getKey()),
          Command.newBuilder().setFindTaskKeys(request),
          root.getScope()
              .guardCallback(
                  reply -> {
                    if (reply.hasFailure()) {
                      keyRootFailure = reply.getFailure();
                    } else if (!reply.hasTaskKeyMatches()) {
                      call.sendReply(Reply.getDefaultInstance());
                    }
                    matches.addAll(reply.getTaskKeyMatches().getKeyHashesList());
                    onDone.run();
                  }));
    }

    /** The commit also turns the messages that are only in memory into rows. */
    private void confirmScan() {
      if (keyRootFailure != null) {
        finishCall(Reply.newBuilder().setFailure(keyRootFailure));
      } else if (!call.isLive()) {
        finishCall(Reply.newBuilder());
      } else {
        root.confirmReply(
            call,
            () -> {
              long addedCount = scan.getAddedCount();
              awaitScan(() -> scan.getReadCount() >= addedCount, this::sendMatches);
            });
      }
    }

    private void awaitScan(BooleanSupplier isReady, Runnable onReady) {
      pollScan(isReady, onReady, root.getLoop().getMonotonicMillis() + MAX_SCAN_WAIT_MILLIS);
    }

    private void pollScan(BooleanSupplier isReady, Runnable onReady, long deadlineMillis) {
      Failure failure = scan.getFailure();
      if (failure != null) {
        finishCall(Reply.newBuilder().setFailure(failure));
      } else if (isReady.getAsBoolean()) {
        onReady.run();
      } else if (root.getLoop().getMonotonicMillis() >= deadlineMillis) {
        finishCall(Reply.newBuilder());
      } else {
        root.getScope().scheduleTask(POLL_MILLIS, () -> pollScan(isReady, onReady, deadlineMillis));
      }
    }

    private void sendMatches() {
      matches.addAll(scan.selectMatches(request.getKeyHashesList()));
      finishCall(
          Reply.newBuilder()
              .setTaskKeyMatches(
                  TaskKeyMatches.newBuilder().setScanId(scan.getId()).addAllKeyHashes(matches)));
    }

    private void finishCall(Reply.Builder reply) {
      releaseScan(scan);
      call.sendReply(reply.build());
    }
  }
}
