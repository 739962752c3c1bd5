package dev.wayline.core.frontend;

import com.google.common.collect.Iterables;
import dev.wayline.core.async.Join;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Empty;
import dev.wayline.core.proto.Reply;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Refuses a request on a whole queue, before it changes any root, if one partition has recorded its
 * ID for a different request. Afterwards such a conflict could only be reported as unknown.
 */
final class RequestIdCheck {
  private RequestIdCheck() {}

  /**
   * Reports the most partitions that the request may cover, or ends {@code attempt} with a failure
   * that has had no effect.
   */
  static void checkPartitions(
      Attempt attempt, QueueDirectory directory, String queueName, IntConsumer onPassed) {
    PartitionCaller.findQueue(
        attempt, directory, queueName, queue -> findRecords(attempt, queue, onPassed));
  }

  private static void findRecords(Attempt attempt, QueueRoutes queue, IntConsumer onPassed) {
    Join.<Integer, Reply>runAll(
        IntStream.range(0, queue.entry().getSpan()).boxed().toList(),
        (index, onReply, _) ->
            PartitionCaller.sendCommand(
                attempt,
                queue,
                queue.getPartition(index),
                Command.newBuilder()
                    .setUpdateQueue(Empty.getDefaultInstance())
                    .setFindsRecord(true)
                    .setFindV1Record(true),
                onReply),
        replies -> finishCheck(attempt, queue, replies, onPassed),
        attempt::sendFailure);
  }

  private static void finishCheck(
      Attempt attempt, QueueRoutes queue, List<Reply> replies, IntConsumer onPassed) {
    Reply failed = Iterables.find(replies, Reply::hasFailure, null);
    // A request that an earlier attempt has applied in part must not be refused.
    if (failed == null || Iterables.any(replies, Reply::getHasRecord)) {
      // Release 0.1.0 recorded no span in the catalog. Its partitions are the queue's initial ones.
      onPassed.accept(
          Iterables.any(replies, Reply::getHasV1Record)
              ? queue.entry().getInitialPartitionCount()
              : Integer.MAX_VALUE);
    } else {
      attempt.sendFailure(failed.getFailure());
    }
  }
}
