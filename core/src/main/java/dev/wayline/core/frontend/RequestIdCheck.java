package dev.wayline.core.frontend;

import com.google.common.collect.Iterables;
import dev.wayline.core.async.Join;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.catalog.QueueRoutes;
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
    PartitionCaller.findQueue(
        attempt, directory, queueName, queue -> findRecords(attempt, queue, onPassed));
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
