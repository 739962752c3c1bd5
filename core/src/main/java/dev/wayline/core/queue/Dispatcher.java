package dev.wayline.core.queue;

import static java.util.Objects.requireNonNull;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.Root;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** Matches waiting consumers with ready messages. An idle consumer costs no store request. */
final class Dispatcher implements Backlog.Listener {
  /** Gives the other partitions time to report messages, before an empty reply. */
  private static final long HINT_WAIT_MILLIS = 100;

  private final Partition partition;
  private final Root root;
  private final Backlog backlog;
  private final Claimer claimer;
  private final Balancer balancer;

  /** By request hash, so that a retry takes the position of its earlier attempt. */
  private final SequencedMap<Long, Call> waiters = new LinkedHashMap<>();

  private final List<Call> endedWaits = new ArrayList<>();
  private boolean isDispatchScheduled;

  Dispatcher(Partition partition) {
    this.partition = partition;
    this.root = partition.root;
    this.backlog = new Backlog(partition, this);
    this.claimer = new Claimer(partition, backlog, this);
    this.balancer = new Balancer(partition, this);
  }

  Backlog getBacklog() {
    return backlog;
  }

  Balancer getBalancer() {
    return balancer;
  }

  void dequeueMessages(Call call) {
    if (root.hasRecord(call)) {
      claimer.replayDequeue(call);
      return;
    }
    if (waiters.size() >= Limits.MAX_WAITER_COUNT) {
      call.sendFailure(
          FailureCode.OVERLOADED, "exceeds the limit of " + Limits.MAX_WAITER_COUNT + " waiters");
      return;
    }
    Call other = waiters.get(getRequestHash(call));
    if (other != null) {
      // A first attempt that arrives after its retry is the one that nobody waits for.
      Call replaced = call.isOnlyAttempt() ? call : other;
      replaced.sendFailure(
          FailureCode.UNAVAILABLE, "was replaced by another attempt with its request_id");
      if (call.isOnlyAttempt()) {
        return;
      }
    }
    waiters.put(getRequestHash(call), call);
    root.checkFreshness(call);
    Runnable endWait =
        () -> {
          endedWaits.add(call);
          onMessagesReady();
        };
    if (call.getCommand().getWaitMs() < HINT_WAIT_MILLIS
        && partition.getQueue().getSettings().getPartitions() > 1) {
      root.scheduleTask(HINT_WAIT_MILLIS, endWait);
    } else {
      call.awaitWaitEnd(endWait);
    }
    onMessagesReady();
  }

  /** Answers a retry that arrived while the keys for {@code served} were being acquired. */
  void replayWaitingRetry(Call served) {
    Call retry = waiters.remove(getRequestHash(served));
    if (retry != null) {
      claimer.replayDequeue(retry);
    }
  }

  @Override
  public void onMessagesReady() {
    if (!isDispatchScheduled) {
      isDispatchScheduled = true;
      root.executeTask(
          () -> {
            isDispatchScheduled = false;
            dispatchMessages();
          });
    }
  }

  @Override
  public void onReadFailure(Failure failure) {
    if (!waiters.isEmpty()) {
      pollWaiter().sendFailure(failure);
    }
    onMessagesReady();
  }

  void dispatchMessages() {
    // A stale version could look empty, and its term must not be used for reservations.
    if (!root.isConfirmed()) {
      return;
    }
    while (!waiters.isEmpty()) {
      Call call = requireNonNull(waiters.firstEntry()).getValue();
      if (!call.isLive()) {
        pollWaiter();
      } else if (backlog.countReady(1) == 0) {
        break;
      } else if (root.hasRecord(call)) {
        claimer.replayDequeue(pollWaiter());
      } else {
        List<Entry> messages =
            backlog.takeMessages(call.getCommand().getDequeue().getMaxMessages());
        if (messages.isEmpty()) {
          break;
        }
        claimer.deliverMessages(pollWaiter(), messages);
      }
    }
    if (!backlog.isLoading()) {
      for (Call call : endedWaits) {
        if (waiters.remove(getRequestHash(call), call)) {
          replyEmpty(call, DequeueResponse.getDefaultInstance());
        }
      }
      endedWaits.clear();
    }
    balancer.updateWatches();
  }

  boolean hasIdleWaiters() {
    return !waiters.isEmpty() && !backlog.isLoading();
  }

  /** Returns about how many ready messages no consumer is waiting for. */
  int countSurplus(int limit) {
    return waiters.isEmpty() ? backlog.countReady(limit) : 0;
  }

  /** Sends enough idle consumers to another partition to take {@code messageCount} messages. */
  void redirectWaiters(int partitionIndex, long messageCount) {
    DequeueResponse hint = DequeueResponse.newBuilder().setHintPartition(partitionIndex).build();
    long remainingCount = messageCount;
    // Half of them stay for the messages that arrive here.
    int keptCount = waiters.size() / 2;
    while (remainingCount > 0 && waiters.size() > keptCount && hasIdleWaiters()) {
      Call call = pollWaiter();
      remainingCount -= call.getCommand().getDequeue().getMaxMessages();
      replyEmpty(call, hint);
    }
  }

  private void replyEmpty(Call call, DequeueResponse response) {
    Reply reply = Reply.newBuilder().setDeliveries(response).build();
    if (root.hasRecord(call)) {
      claimer.replayDequeue(call);
    } else if (call.isOnlyAttempt()) {
      call.sendReply(reply);
    } else if (call.isLive()) {
      root.applyOnce(call, () -> Outcomes.ACCEPTED, _ -> root.confirmReply(call, reply));
    }
  }

  private Call pollWaiter() {
    return requireNonNull(waiters.pollFirstEntry()).getValue();
  }

  private static long getRequestHash(Call call) {
    return call.getCommand().getRequest().getHigh();
  }
}
