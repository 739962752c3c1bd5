package dev.wayline.core.index;

import static java.util.Objects.requireNonNullElse;

import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.ListQueuesRequest;
import dev.wayline.core.async.Backoff;
import dev.wayline.core.async.Pipeline;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.ShardCounts;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.Root;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which of some keys have a task anywhere in the bucket, in rounds of queries to every
 * root that can hold one.
 *
 * <p>A task can pass from a root that a round has not reached to one that has answered. A confirmed
 * round is therefore conclusive only if each root answers from the same {@link TaskKeyScan} as in
 * the round before, so that all scans cover one instant. Otherwise the rounds go on until they
 * outnumber the transfers that a task can make.
 */
final class TaskKeySearch {
  /** From a key's root to its task's partition, to the follow-up's partition, and one move. */
  private static final int MAX_TRANSFER_COUNT = 3;

  private static final int CONCURRENCY = 64;
  private static final int MAX_RETRY_COUNT = 3;

  /** In {@code objects}, a partition first queries the key of each task in flight. */
  private static final int QUERY_TIMEOUT_MILLIS = 30_000;

  private final Root root;
  private final CommandSender sender;
  private final Consumer<Failure> onFailure;
  private final Set<Long> unmatchedHashes = new LinkedHashSet<>();
  private Map<RootId, Long> scanIds = Map.of();
  private ShardCounts firstCounts = ShardCounts.getDefaultInstance();
  private @Nullable Failure failure;

  TaskKeySearch(
      Root root, CommandSender sender, Collection<String> keys, Consumer<Failure> onFailure) {
    this.root = root;
    this.sender = sender;
    this.onFailure = onFailure;
    keys.forEach(key -> unmatchedHashes.add(HashedKeySet.hashKey(key)));
  }

  /** Returns whether a round has found a task of {@code key}. */
  boolean hasTask(String key) {
    return !unmatchedHashes.contains(HashedKeySet.hashKey(key));
  }

  /** Has every root complete its scan, which can take long. It writes nothing, and can miss. */
  void runUnconfirmedRound(Runnable onDone) {
    runRound(false, onDone);
  }

  /** Finds every task that is stored when this call starts and still is when it ends. */
  void runConfirmedRounds(Runnable onDone) {
    firstCounts = sender.getShardMap().getCounts();
    runConfirmedRounds(MAX_TRANSFER_COUNT + 1, onDone);
  }

  private void runConfirmedRounds(int remainingCount, Runnable onDone) {
    Map<RootId, Long> previousIds = scanIds;
    runRound(
        true,
        () -> {
          if (scanIds.equals(previousIds) || unmatchedHashes.isEmpty()) {
            onDone.run();
          } else if (remainingCount > 1) {
            runConfirmedRounds(remainingCount - 1, onDone);
          } else {
            finishIfNoKeyMoved(onDone);
          }
        });
  }

  /** A task result that moves with its key makes further transfers. */
  private void finishIfNoKeyMoved(Runnable onDone) {
    sendCommand(
        RootId.CATALOG,
        Command.newBuilder().setListRootQueues(ListQueuesRequest.getDefaultInstance()),
        0,
        _ -> {
          if (failure == null
              && firstCounts.getCount() == firstCounts.getTargetCount()
              && firstCounts.equals(sender.getShardMap().getCounts())) {
            onDone.run();
          } else {
            onFailure.accept(
                requireNonNullElse(
                    failure, Failures.create(FailureCode.UNAVAILABLE, "The shard count changes")));
          }
        });
  }

  private void runRound(boolean needsConfirmation, Runnable onDone) {
    scanIds = new HashMap<>();
    List<RootId> roots = new ArrayList<>(List.of(RootId.CATALOG));
    Runnable finish =
        () -> {
          if (failure == null) {
            onDone.run();
          } else {
            onFailure.accept(failure);
          }
        };
    listPartitionRoots(
        "",
        roots,
        () ->
            Pipeline.runSteps(
                roots,
                CONCURRENCY,
                (target, onReply) -> queryRoot(target, needsConfirmation, onReply),
                finish));
  }

  private void listPartitionRoots(String pageToken, List<RootId> roots, Runnable onDone) {
    sendCommand(
        RootId.CATALOG,
        Command.newBuilder()
            .setListRootQueues(ListQueuesRequest.newBuilder().setPageToken(pageToken)),
        0,
        reply -> {
          for (QueueEntry queue : reply.getQueuesList()) {
            roots.addAll(QueueRoutes.of(root.getFormat(), queue).listPartitionRoots());
          }
          if (reply.getNextPageToken().isEmpty()) {
            roots.addAll(1, sender.getShardMap().listShards());
            onDone.run();
          } else {
            listPartitionRoots(reply.getNextPageToken(), roots, onDone);
          }
        });
  }

  private void queryRoot(RootId target, boolean needsConfirmation, Runnable onDone) {
    if (failure != null || unmatchedHashes.isEmpty()) {
      onDone.run();
      return;
    }
    Command.Builder command = Command.newBuilder().setTimeoutMs(QUERY_TIMEOUT_MILLIS);
    command
        .getFindTaskKeysBuilder()
        .addAllKeyHashes(unmatchedHashes)
        .setNeedsConfirmation(needsConfirmation);
    sendCommand(
        target,
        command,
        0,
        reply -> {
          if (reply.hasTaskKeyMatches()) {
            reply.getTaskKeyMatches().getKeyHashesList().forEach(unmatchedHashes::remove);
            scanIds.put(target, reply.getTaskKeyMatches().getScanId());
            onDone.run();
          } else {
            queryRoot(target, needsConfirmation, onDone);
          }
        });
  }

  private void sendCommand(
      RootId target, Command.Builder command, int retryCount, Consumer<Reply> callback) {
    Consumer<Reply> onReply =
        reply -> {
          if (Failures.isRetryable(reply.getFailure().getCode()) && retryCount < MAX_RETRY_COUNT) {
            Runnable retry = () -> sendCommand(target, command, retryCount + 1, callback);
            Backoff.scheduleRetry(
                root.getLoop(), retryCount + 4, () -> root.getScope().runTask(retry));
          } else {
            failure = reply.hasFailure() ? reply.getFailure() : failure;
            callback.accept(reply);
          }
        };
    sender.sendCommand(target, command, root.getScope().guardCallback(onReply));
  }
}
