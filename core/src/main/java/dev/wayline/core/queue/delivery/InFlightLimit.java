package dev.wayline.core.queue.delivery;

import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.core.async.Pipeline;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.proto.ClaimId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.DeliveryQuota;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.runtime.BackgroundJob;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.task.TaskRules;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Bounds a partition's deliveries by {@code max_in_flight}, by a pause, which is a quota of 0, and
 * by its {@link SharedQuotas}. A queue with {@code max_in_flight} has one partition, which applies
 * the limit by itself. While retired partitions drain, partition 0 gives each a quota, in rounds.
 *
 * <p>Partition 0 stores nothing. After a load or a change of the queue's version, it grants
 * nothing, to itself either, until every partition has committed a quota of 0 and reported its
 * deliveries. A quota is valid for one version, and is ordered like a claim, so a late one is
 * ignored.
 */
public final class InFlightLimit extends BackgroundJob {
  private static final long ROUND_PAUSE_MILLIS = 250;
  private static final int TIMEOUT_MILLIS = 3000;

  /** A partition needs about a second to get consumers for a new quota. */
  private static final long ROTATION_MILLIS = 5000;

  public final SharedQuotas shared;
  private final Partition partition;
  private final RootView root;
  private final Effects effects;
  private final DeliveryTable deliveries;
  private final BooleanSupplier hasDemand;
  private final Runnable onSpaceFreed;

  /** On partition 0: its own quota, and the version for which {@link #usages} holds. */
  private DeliveryQuota ownQuota = DeliveryQuota.getDefaultInstance();

  private List<QuotaRules.Usage> usages = List.of();
  private int[] confirmedQuotas = {};
  private long roundNumber;

  InFlightLimit(
      Partition partition,
      DeliveryTable deliveries,
      LongSupplier countReady,
      IntSupplier countWaiters,
      Runnable onSpaceFreed) {
    super(partition.jobs);
    this.partition = partition;
    this.root = partition.root;
    this.effects = root.getEffects();
    this.deliveries = deliveries;
    this.hasDemand = () -> countReady.getAsLong() > 0;
    this.onSpaceFreed = onSpaceFreed;
    shared =
        new SharedQuotas(
            partition,
            deliveries,
            () ->
                Math.min(
                    countReady.getAsLong(),
                    Math.max(0, getQueueQuota() - deliveries.getInFlightCount())),
            countWaiters,
            onSpaceFreed);
  }

  boolean isEnabled() {
    return hasMaxInFlight() || partition.isPaused() || shared.isEnabled();
  }

  private boolean hasMaxInFlight() {
    return partition.getQueue().getSettings().getMaxInFlight() != 0;
  }

  /** Returns how many messages this partition may have in flight, if the limit is enabled. */
  int getQuota() {
    return shared.isEnabled()
        ? Math.min(getQueueQuota(), deliveries.getInFlightCount() + shared.countFree())
        : getQueueQuota();
  }

  private int getQueueQuota() {
    QueueEntry queue = partition.getQueue();
    if (partition.isPaused()) {
      return 0;
    }
    if (!hasMaxInFlight()) {
      return Integer.MAX_VALUE;
    }
    if (partition.getIndex() == 0 && queue.getPartitionIndexLimit() <= 1) {
      return queue.getSettings().getMaxInFlight();
    }
    DeliveryQuota quota = partition.getIndex() == 0 ? ownQuota : partition.getState().getQuota();
    return quota.getQueueVersion() == queue.getVersion() ? quota.getMessageCount() : 0;
  }

  /** The quota can have fallen while the keys of the messages were being acquired. */
  boolean mayClaim(int messageCount) {
    return !isEnabled() || deliveries.getInFlightCount() + messageCount <= getQuota();
  }

  void onDeliveryEnded() {
    if (isEnabled()) {
      onSpaceFreed.run();
    }
  }

  public void applyQuota(CallView call) {
    DeliveryQuota quota = call.getCommand().getSetQuota();
    Reply reply =
        partition
            .newReply(call)
            .setCounts(
                GetQueueResponse.newBuilder()
                    .setInFlightCount(deliveries.getInFlightCount())
                    .setReadyCount(hasDemand.getAsBoolean() ? 1 : 0))
            .build();
    if (!quota.hasOrder()) {
      effects.checkFreshness(call);
      effects.sendReply(call, reply);
    } else if (quota.getQueueVersion() < partition.getQueue().getVersion()
        || TaskRules.isEarlier(quota.getOrder(), partition.getState().getQuota().getOrder())) {
      effects.sendReply(call, reply.toBuilder().clearCounts().build());
    } else {
      partition.editState().setQuota(quota);

      onSpaceFreed.run();
      effects.confirmReply(call, reply);
    }
  }

  @Override
  protected void startRun() {
    effects.executeTask(this::startRound);
  }

  @Override
  protected boolean hasWork() {
    return hasMaxInFlight()
        && !partition.isPaused()
        && partition.getIndex() == 0
        && partition.getQueue().getPartitionIndexLimit() > 1;
  }

  private void startRound() {
    QueueEntry queue = partition.getQueue();
    if (!hasWork()) {
      finishRun();
      return;
    }
    if (ownQuota.getQueueVersion() == queue.getVersion()) {
      runRound(queue);
      return;
    }
    ownQuota = DeliveryQuota.newBuilder().setQueueVersion(queue.getVersion()).build();
    usages =
        new ArrayList<>(
            Collections.nCopies(queue.getPartitionIndexLimit(), QuotaRules.Usage.UNKNOWN));
    confirmedQuotas = new int[queue.getPartitionIndexLimit()];
    // The next owner must know every version under which this one has granted a quota.
    effects.afterCommit(this::startRound);
  }

  private void runRound(QueueEntry queue) {
    // Without other demand, partition 0 keeps the whole quota for the next enqueue.
    boolean hasOwnDemand =
        hasDemand.getAsBoolean() || usages.stream().skip(1).noneMatch(QuotaRules.Usage::hasDemand);
    usages.set(0, new QuotaRules.Usage(deliveries.getInFlightCount(), hasOwnDemand));
    int rotation = (int) Digests.mixBits(root.getClockMillis() / ROTATION_MILLIS) >>> 2;
    int[] quotas = QuotaRules.computeQuotas(queue.getSettings().getMaxInFlight(), usages, rotation);
    if (quotas[0] > ownQuota.getMessageCount()) {
      onSpaceFreed.run();
    }
    // A rollback can lower the root's term, so the recovery's floor keeps the order rising.
    long term = root.getNumberFloor() + root.getTerm();
    ownQuota =
        ownQuota.toBuilder()
            .setMessageCount(quotas[0])
            .setOrder(ClaimId.newBuilder().setTerm(term).setNumber(++roundNumber))
            .build();
    Runnable sendQuotas =
        () ->
            Pipeline.runSteps(
                IntStream.range(1, quotas.length).boxed().toList(),
                quotas.length,
                (index, onDone) -> sendQuota(index, quotas[index], onDone),
                () -> effects.scheduleTask(ROUND_PAUSE_MILLIS, this::startRound));
    // An increase may use what this partition's deliveries have freed only tentatively.
    if (IntStream.range(1, quotas.length)
        .anyMatch(index -> quotas[index] > confirmedQuotas[index])) {
      effects.afterCommit(sendQuotas);
    } else {
      sendQuotas.run();
    }
  }

  /** A partition that has the quota already, and is within it, is only asked for its demand. */
  private void sendQuota(int index, int quota, Runnable onDone) {
    boolean isUnchanged =
        quota == confirmedQuotas[index] && quota == usages.get(index).maxInFlightCount();
    usages.set(index, usages.get(index).recordSentQuota(quota));
    confirmedQuotas[index] = -1;
    partition.sendCommand(
        partition.getRoutes().getRoot(index),
        Command.newBuilder()
            .setSetQuota(
                isUnchanged
                    ? DeliveryQuota.newBuilder()
                    : ownQuota.toBuilder().setMessageCount(quota))
            .setTimeoutMs(TIMEOUT_MILLIS),
        reply -> {
          if (reply.hasCounts()) {
            long inFlightCount = isUnchanged ? 0 : reply.getCounts().getInFlightCount();
            usages.set(
                index,
                new QuotaRules.Usage(
                    Math.max(quota, inFlightCount), reply.getCounts().getReadyCount() > 0));
            confirmedQuotas[index] = quota;
          }
          onDone.run();
        });
  }
}
