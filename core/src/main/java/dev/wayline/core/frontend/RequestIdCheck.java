package dev.wayline.core.frontend;

import com.google.common.collect.Iterables;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.async.Join;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Empty;
import dev.wayline.core.proto.Reply;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Detects a request ID that a different request has used on another root of the same queue. */
final class RequestIdCheck {
  /** The index that a reservation has if no single partition records its request. */
  private static final int NO_PARTITION_INDEX = Integer.MAX_VALUE;

  private RequestIdCheck() {}

  /**
   * Records the ID of a request for partition {@code index} in the ID's home partition, which
   * reports a conflict.
   */
  static void reserveId(
      Attempt attempt,
      QueueRoutes queue,
      int index,
      Runnable onReserved,
      Consumer<Reply> onFailure) {
    int homeIndex = queue.selectHomeIndex(attempt.getRequestHash());
    if (index == homeIndex) {
      onReserved.run();
      return;
    }
    PartitionCaller.sendCommand(
        attempt,
        queue,
        queue.getPartition(homeIndex),
        Command.newBuilder()
            .setUpdateQueue(Empty.getDefaultInstance())
            .setReserveIdForPartition(index),
        reply -> {
          // A damaged partition must not stop the others.
          if (reply.hasFailure() && reply.getFailure().getCode() != FailureCode.DATA_CORRUPTED) {
            onFailure.accept(reply);
          } else {
            onReserved.run();
          }
        });
  }

  /**
   * Reserves a chosen ID for a request that has no record in the ID's home partition. A queue that
   * never existed has no such partition, and gets no reservation.
   */
  static void reserveChosenId(
      Attempt attempt,
      QueueDirectory directory,
      String queueName,
      Runnable onReserved,
      Consumer<Failure> onFailure) {
    if (!attempt.hasChosenId()) {
      onReserved.run();
      return;
    }
    Consumer<QueueRoutes> reserve =
        queue -> {
          if (queue.entry().getVersion() == 0) {
            onReserved.run();
          } else {
            reserveId(
                attempt,
                queue,
                NO_PARTITION_INDEX,
                onReserved,
                reply -> onFailure.accept(reply.getFailure()));
          }
        };
    QueueRoutes cached = directory.getRoutes(queueName);
    if (cached.entry().getVersion() > 0) {
      reserve.accept(cached);
    } else {
      PartitionCaller.findQueue(attempt, directory, queueName, reserve);
    }
  }

  /**
   * Refuses a request on a whole queue, before it changes any root, if one partition has recorded
   * its ID for a different request. Afterwards such a conflict could only be reported as unknown.
   */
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
