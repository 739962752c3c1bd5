package dev.wayline.core.node;

import com.google.common.collect.Iterables;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.ListQueuesRequest;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Empty;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.queue.QueueDirectory.CachedQueue;
import dev.wayline.core.routing.Router;
import java.util.ArrayList;
import java.util.List;

/**
 * Confirms each partition that this server owns: after a change of view, and slowly while idle.
 * That resumes the task results and follow-ups that a lost server left, without waiting for a
 * consumer, and it reveals the writes of a second owner.
 */
final class PartitionScanner {
  private static final int CONCURRENCY = 64;
  private static final long MIN_INTERVAL_MILLIS = 60_000;

  /** Limits an idle server to two writes a second. */
  private static final long INTERVAL_MILLIS_PER_PARTITION = 500;

  /** Outlasts the previous owner's last write, and combines the changes of one restart. */
  static final long VIEW_CHANGE_DELAY_MILLIS = 1000;

  private final Storage storage;
  private final Router router;
  private Cancellable timer = Cancellable.NONE;
  private long scanNumber;

  private record OwnedPartition(RootId id, QueueEntry queue) {}

  PartitionScanner(Storage storage, Router router) {
    this.storage = storage;
    this.router = router;
  }

  void onViewChange() {
    scheduleScan(VIEW_CHANGE_DELAY_MILLIS);
  }

  /** Ends the scan in progress, which stops at its next step. */
  private void scheduleScan(long delayMillis) {
    long number = ++scanNumber;
    timer.cancel();
    timer = storage.loop().schedule(delayMillis, () -> listQueues(number, "", new ArrayList<>()));
  }

  private void listQueues(long number, String pageToken, List<OwnedPartition> partitions) {
    String address = storage.config().address();
    if (number != scanNumber || !router.getView().isOwning(address)) {
      return;
    }
    Command.Builder command =
        Command.newBuilder().setListQueues(ListQueuesRequest.newBuilder().setPageToken(pageToken));
    router.sendCommand(
        RootId.CATALOG,
        command,
        reply -> {
          for (QueueEntry queue : reply.getQueuesList()) {
            CachedQueue.of(queue).listPartitions().stream()
                .filter(id -> router.getView().isOwner(address, id))
                .forEach(id -> partitions.add(new OwnedPartition(id, queue)));
          }
          if (reply.hasFailure()) {
            storage
                .loop()
                .schedule(
                    VIEW_CHANGE_DELAY_MILLIS, () -> listQueues(number, pageToken, partitions));
          } else if (reply.getNextPageToken().isEmpty()) {
            confirmAll(
                number,
                partitions,
                Math.max(MIN_INTERVAL_MILLIS, partitions.size() * INTERVAL_MILLIS_PER_PARTITION));
          } else {
            listQueues(number, reply.getNextPageToken(), partitions);
          }
        });
  }

  private void confirmAll(long number, List<OwnedPartition> partitions, long intervalMillis) {
    List<OwnedPartition> unconfirmed = new ArrayList<>();
    Pipeline.runSteps(
        Iterables.filter(partitions, _ -> number == scanNumber),
        CONCURRENCY,
        (partition, onDone) -> {
          Command.Builder command =
              Command.newBuilder().setQueue(partition.queue).setConfirm(Empty.getDefaultInstance());
          router.sendCommand(
              partition.id,
              command,
              reply -> {
                if (Failures.isRetryable(reply.getFailure().getCode())) {
                  unconfirmed.add(partition);
                }
                onDone.run();
              });
        },
        () -> {
          if (!unconfirmed.isEmpty()) {
            storage
                .loop()
                .schedule(
                    VIEW_CHANGE_DELAY_MILLIS,
                    () -> confirmAll(number, unconfirmed, intervalMillis));
          } else if (number == scanNumber) {
            scheduleScan(intervalMillis);
          }
        });
  }
}
