package dev.wayline.core.node;

import com.google.common.collect.Iterables;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.ListQueuesRequest;
import dev.wayline.core.async.Pipeline;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.cluster.membership.View;
import dev.wayline.core.cluster.placement.Owner;
import dev.wayline.core.group.GroupIds;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Empty;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.routing.Router;
import java.util.ArrayList;
import java.util.List;

/**
 * Confirms each shard and partition root that this server owns: after a change of view, and slowly
 * while idle. That resumes the task results and follow-ups that a lost server left, without waiting
 * for a consumer, and it reveals the writes of a second owner.
 */
final class RootScanner {
  private static final int CONCURRENCY = 64;
  private static final long MIN_INTERVAL_MILLIS = 60_000;

  /** Limits an idle server to two writes a second. */
  private static final long INTERVAL_MILLIS_PER_ROOT = 500;

  /** Outlasts the previous owner's last write, and combines the changes of one restart. */
  static final long VIEW_CHANGE_DELAY_MILLIS = 1000;

  private final Storage storage;
  private final Format format;
  private final Router router;
  private Cancellable timer = Cancellable.NONE;
  private View previousView = View.EMPTY;
  private long scanNumber;

  RootScanner(Storage storage, Format format, Router router) {
    this.format = format;
    this.storage = storage;
    this.router = router;
  }

  void onViewChange() {
    scheduleScan(VIEW_CHANGE_DELAY_MILLIS);
    // The router may get the new view in a task that is already queued.
    storage.loop().execute(this::loadLostGroupRoots);
  }

  /** Loads a lost server's roots of groups before the scan, which would delay their follow-ups. */
  private void loadLostGroupRoots() {
    View view = router.getView();
    for (RootId groupRoot : GroupIds.listGroupRoots(format)) {
      Owner previous = previousView.placement().findOwner(groupRoot);
      if (previous != null
          && !view.isOwning(previous.address())
          && view.isOwner(storage.config().address(), groupRoot)) {
        router.requestLoad(groupRoot);
      }
    }
    previousView = view;
  }

  /** Ends the scan in progress, which stops at its next step. */
  private void scheduleScan(long delayMillis) {
    long number = ++scanNumber;
    timer.cancel();
    timer = storage.loop().schedule(delayMillis, () -> listQueues(number, "", new ArrayList<>()));
  }

  private void listQueues(long number, String pageToken, List<RootId> roots) {
    String address = storage.config().address();
    if (number != scanNumber || !router.getView().isOwning(address)) {
      return;
    }
    Command.Builder command =
        Command.newBuilder()
            .setListRootQueues(ListQueuesRequest.newBuilder().setPageToken(pageToken));
    router.sendCommand(
        RootId.CATALOG,
        command,
        reply -> {
          for (QueueEntry queue : reply.getQueuesList()) {
            roots.addAll(QueueRoutes.of(format, queue).listPartitionRoots());
          }
          if (!reply.hasFailure() && reply.getNextPageToken().isEmpty()) {
            roots.addAll(0, router.getShardMap().listShards());
          }
          roots.removeIf(id -> !router.getView().isOwner(address, id));
          if (reply.hasFailure()) {
            storage
                .loop()
                .schedule(VIEW_CHANGE_DELAY_MILLIS, () -> listQueues(number, pageToken, roots));
          } else if (reply.getNextPageToken().isEmpty()) {
            confirmAll(
                number,
                roots,
                Math.max(MIN_INTERVAL_MILLIS, roots.size() * INTERVAL_MILLIS_PER_ROOT));
          } else {
            listQueues(number, reply.getNextPageToken(), roots);
          }
        });
  }

  private void confirmAll(long number, List<RootId> roots, long intervalMillis) {
    List<RootId> unconfirmed = new ArrayList<>();
    Pipeline.runSteps(
        Iterables.filter(roots, _ -> number == scanNumber),
        CONCURRENCY,
        (root, onDone) -> {
          Command.Builder command = Command.newBuilder().setConfirm(Empty.getDefaultInstance());
          router.sendCommand(
              root,
              command,
              reply -> {
                if (Failures.isRetryable(reply.getFailure().getCode())) {
                  unconfirmed.add(root);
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
