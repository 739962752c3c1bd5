package dev.wayline.core.frontend;

import com.google.common.collect.Iterables;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.async.Join;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Empty;
import dev.wayline.core.proto.Reply;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Refuses a request on a whole queue, before it changes any root, if one partition has recorded its
 * ID for a different request. Afterwards such a conflict could only be reported as unknown.
 */
final class RequestIdCheck {
  private RequestIdCheck() {}

  /** Runs {@code onPassed}, or ends {@code attempt} with a failure that has had no effect. */
  static void checkPartitions(
      Attempt attempt, QueueDirectory directory, String queueName, Runnable onPassed) {
    // Without a request key, the catalog only reads the entry.
    Command.Builder lookup =
        QueueDirectory.newCommand(queueName)
            .setRecordSpan(Empty.getDefaultInstance())
            .setTimeoutMs(attempt.getRemainingMillis());
    attempt
        .getSender()
        .sendCommand(
            RootId.CATALOG,
            lookup,
            reply -> {
              if (reply.getFailure().getCode() == FailureCode.NOT_FOUND) {
                // The request's own catalog step records this refusal.
                onPassed.run();
              } else if (reply.hasFailure()) {
                attempt.sendFailure(reply.getFailure());
              } else {
                findRecords(attempt, directory.updateQueue(reply.getQueues(0)), onPassed);
              }
            });
  }

  private static void findRecords(Attempt attempt, QueueRoutes queue, Runnable onPassed) {
    Join.<Integer, Reply>runAll(
        IntStream.range(0, queue.entry().getSpan()).boxed().toList(),
        (index, onReply, _) ->
            PartitionCaller.sendCommand(
                attempt,
                queue,
                queue.getPartition(index),
                Command.newBuilder()
                    .setUpdateQueue(Empty.getDefaultInstance())
                    .setFindsRecord(true),
                onReply),
        replies -> finishCheck(attempt, replies, onPassed),
        attempt::sendFailure);
  }

  private static void finishCheck(Attempt attempt, List<Reply> replies, Runnable onPassed) {
    Reply failed = Iterables.find(replies, Reply::hasFailure, null);
    // A request that an earlier attempt has applied in part must not be refused.
    if (failed == null || Iterables.any(replies, Reply::getHasRecord)) {
      onPassed.run();
    } else {
      attempt.sendFailure(failed.getFailure());
    }
  }
}
