package dev.wayline.core.queue.delivery;

import com.google.common.collect.Iterables;
import dev.wayline.api.Limits;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.ClaimId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.LimitQuota;
import dev.wayline.core.proto.LimitUsage;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.runtime.BackgroundJob;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.RootView;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A partition's quotas of its queue's shared limits. It stores nothing, so a new owner has none. It
 * reports its usage and its demand to the catalog, whose reply replaces the quotas. The package
 * {@code limit} has the invariants.
 */
public final class SharedQuotas extends BackgroundJob {
  private static final int TICK_MILLIS = 50;
  private static final int TIMEOUT_MILLIS = 3000;

  /** The recent deliveries are those of this window and the previous one. */
  private static final int WINDOW_MILLIS = 500;

  /** The catalog does not store an unmet demand, so its new owner must be told again. */
  private static final int REPEAT_MILLIS = 2000;

  /**
   * A retired partition sends its consumers away, and gets others only for deliverable messages.
   */
  private static final int RETIRED_DEMAND_MILLIS = 5000;

  private final Partition partition;
  private final RootView root;
  private final DeliveryTable deliveries;
  private final LongSupplier countReady;
  private final IntSupplier countWaiters;
  private final Runnable onQuotaChange;

  /** A rate's count includes the tokens of {@link #unreportedCount}. */
  private List<LimitQuota> quotas = List.of();

  /**
   * The deliveries that started under other limits than the present ones, for as long as the
   * catalog may count them for a limit that the queue has dropped.
   */
  private List<DeliveryRow> earlierDeliveries = List.of();

  private @Nullable List<String> trackedNames;
  private LimitUsage lastReport = LimitUsage.getDefaultInstance();
  private long reportNumber;
  private long reportMillis;
  private long reportedQueueVersion;
  private boolean isReportRequested;
  private boolean mustCommit = true;

  /** A partition whose root was lost knows only the name in the catalog's request. */
  private String queueName = "";

  /** The messages that were claimed since the last report. */
  private long unreportedCount;

  private long consumerMillis = Long.MIN_VALUE / 2;
  private int batchSize = 1;
  private long windowEndMillis = Long.MIN_VALUE / 2;
  private Activity activity = Activity.NONE;
  private Activity previousActivity = Activity.NONE;

  private record Activity(long claimCount, int maxInFlightCount) {
    static final Activity NONE = new Activity(0, 0);

    Activity combine(Activity other) {
      return new Activity(
          claimCount + other.claimCount, Math.max(maxInFlightCount, other.maxInFlightCount));
    }
  }

  SharedQuotas(
      Partition partition,
      DeliveryTable deliveries,
      LongSupplier countReady,
      IntSupplier countWaiters,
      Runnable onQuotaChange) {
    super(partition.jobs);
    this.partition = partition;
    this.root = partition.root;
    this.deliveries = deliveries;
    this.countReady = countReady;
    this.countWaiters = countWaiters;
    this.onQuotaChange = onQuotaChange;
  }

  boolean isEnabled() {
    return partition.getQueue().getSettings().hasLimits();
  }

  /** Returns how many more deliveries all limits allow. */
  int countFree() {
    int count = Limits.MAX_LIMIT_VALUE;
    for (String name : listNames()) {
      count = Math.min(count, countFree(findQuota(name)));
    }
    return count;
  }

  /** Returns whether a consumer should come here, since only one that waits creates a demand. */
  boolean needsConsumer() {
    return isEnabled()
        && countReady.getAsLong() > 0
        && !(partition.isRetired() && root.getMonotonicMillis() - consumerMillis < REPEAT_MILLIS);
  }

  public void recordDequeue(Command.Dequeue dequeue) {
    if (isEnabled()) {
      consumerMillis = root.getMonotonicMillis();
      batchSize = dequeue.getMaxMessages();
      startIfNeeded();
    }
  }

  /**
   * Identifies the queue's present limits. It is 0 if there are none, and below feature level 5: a
   * catalog of 0.5.0 would store the count of earlier deliveries, and then fail to load.
   */
  int hashNames() {
    return isEnabled() && root.getFeatureLevel().isActive(FeatureLevel.RELEASE_0_6)
        ? Digests.computeCrc32c(partition.getQueue().getSettings().getLimits().toByteString()) | 1
        : 0;
  }

  /** Follows each claim, once its messages are in flight. */
  void recordClaim(int messageCount) {
    unreportedCount += messageCount;
    if (isEnabled()) {
      activity = activity.combine(new Activity(messageCount, deliveries.getInFlightCount()));
    }
  }

  public void requestReport(CallView call) {
    queueName = call.getCommand().getQueue().getName();
    isReportRequested = true;
    startIfNeeded();
    partition.effects.sendReply(call, Reply.getDefaultInstance());
  }

  @Override
  protected boolean hasWork() {
    return isReportRequested
        || !earlierDeliveries.isEmpty()
        || Iterables.any(
            lastReport.getQuotasList(),
            quota -> quota.getCount() + quota.getNeededCount() + quota.getSpareCount() > 0)
        || (isEnabled()
            && (lastReport.getQuotasCount() == 0
                || root.getMonotonicMillis() - consumerMillis < WINDOW_MILLIS
                || deliveries.getInFlightCount() + countWaiters.getAsInt() + countReady.getAsLong()
                    > 0));
  }

  @Override
  protected void startRun() {
    partition.effects.scheduleTask(TICK_MILLIS, this::runTick);
  }

  private void runTick() {
    long nowMillis = root.getMonotonicMillis();
    if (nowMillis >= windowEndMillis) {
      windowEndMillis = nowMillis + WINDOW_MILLIS;
      previousActivity = activity;
      activity = Activity.NONE;
    }
    if (countWaiters.getAsInt() > 0) {
      consumerMillis = nowMillis;
    }
    // A consumer also counts between two of its polls.
    boolean hasConsumer =
        nowMillis - consumerMillis
            < (partition.isRetired() ? RETIRED_DEMAND_MILLIS : WINDOW_MILLIS);
    long consumerDemand = hasConsumer ? (long) batchSize * Math.max(1, countWaiters.getAsInt()) : 0;
    long readyCount = countReady.getAsLong();
    boolean isWaiting = hasConsumer && readyCount > 0;

    LimitUsage.Builder report =
        LimitUsage.newBuilder()
            .setInFlightCount(deliveries.getInFlightCount())
            .setEarlierInFlightCount(countEarlierDeliveries())
            .setCouldDeliver(
                isEnabled() && (unreportedCount > 0 || (isWaiting && countFree() > 0)));
    for (String name : listNames()) {
      report.addQuotas(describeUsage(findQuota(name), readyCount, consumerDemand));
    }
    long repeatMillis =
        report.getCouldDeliver() ? WINDOW_MILLIS : isWaiting ? REPEAT_MILLIS : Long.MAX_VALUE;
    // Between two ticks, the queue may have dropped a limit and named it again, with another kind.
    if (isReportRequested
        || partition.getQueue().getVersion() != reportedQueueVersion
        || !report.build().equals(lastReport)
        || nowMillis - reportMillis >= repeatMillis) {
      sendReport(report, nowMillis);
    } else {
      continueRun();
    }
  }

  private int countEarlierDeliveries() {
    if (trackedNames == null || !listNames().containsAll(trackedNames)) {
      int currentHash = hashNames();
      earlierDeliveries =
          deliveries.listRows().stream()
              .filter(row -> row.limitNamesHash != 0 && row.limitNamesHash != currentHash)
              .toList();
    }
    trackedNames = listNames();
    earlierDeliveries =
        earlierDeliveries.stream()
            .flatMap(row -> row.listParts().stream())
            .filter(DeliveryRow::isInFlight)
            .toList();
    return earlierDeliveries.stream().mapToInt(row -> row.messageCount).sum();
  }

  private LimitQuota.Builder describeUsage(LimitQuota quota, long readyCount, long consumerDemand) {
    Activity recent = activity.combine(previousActivity);
    int usedCount = quota.getIsRate() ? 0 : deliveries.getInFlightCount();
    // What the consumers that are between two deliveries will need before the next quota arrives.
    long expectedCount =
        quota.getIsRate() ? recent.claimCount : Math.max(0, recent.maxInFlightCount - usedCount);
    long addedCount = Math.min(readyCount, consumerDemand + expectedCount);
    // Units that another limit makes useless stay with the other queues.
    for (String name : listNames()) {
      LimitQuota other = findQuota(name);
      if (!name.equals(quota.getLimit())) {
        int minCount = other.getIsRate() && !quota.getIsRate() ? 0 : 1;
        addedCount = Math.min(addedCount, minCount + 2 * (recent.claimCount + countFree(other)));
      }
    }
    // Spare units let a message that arrives, or a dequeue without a wait, skip this exchange.
    long spareCount =
        Math.max(
            expectedCount + recent.maxInFlightCount / 4, Math.min(readyCount, (long) batchSize));
    return quota.toBuilder()
        .setCount(quota.getIsRate() ? countFree(quota) : quota.getCount())
        .setNeededCount(Math.clamp(usedCount + addedCount, 0, Limits.MAX_LIMIT_VALUE))
        .setSpareCount(Math.clamp(spareCount - addedCount, 0, Limits.MAX_LIMIT_VALUE));
  }

  private void sendReport(LimitUsage.Builder report, long nowMillis) {
    // Until it is committed, the end of a delivery can be lost.
    mustCommit |= lastReport.getInFlightCount() + unreportedCount != report.getInFlightCount();
    lastReport = report.build();
    quotas =
        report.getQuotasList().stream()
            .map(quota -> quota.toBuilder().clearReturnedCount().build())
            .toList();
    unreportedCount = 0;
    isReportRequested = false;
    reportMillis = nowMillis;
    reportedQueueVersion = partition.getQueue().getVersion();
    // The time keeps the number rising if this partition is evicted and loaded within one term.
    reportNumber = Math.max(reportNumber + 1, nowMillis);
    long term = root.getNumberFloor() + root.getTerm();
    report
        .setQueue(queueName.isEmpty() ? partition.getQueue().getName() : queueName)
        .setRoot(root.getId().toRef())
        .setOrder(ClaimId.newBuilder().setTerm(term).setNumber(reportNumber));
    Runnable send =
        () ->
            partition.effects.sendCommand(
                RootId.CATALOG,
                Command.newBuilder().setReportLimitUsage(report).setTimeoutMs(TIMEOUT_MILLIS),
                this::applyReply);
    if (mustCommit) {
      partition.effects.afterCommit(send);
    } else {
      send.run();
    }
  }

  private void applyReply(Reply reply) {
    // After a refusal, a commit reveals whether the partition has another owner.
    mustCommit = reply.hasFailure();
    if (reply.hasFailure()) {
      isReportRequested = true;
      partition.effects.scheduleTask(WINDOW_MILLIS, this::continueRun);
      return;
    }
    quotas = reply.getLimitQuotasList().stream().map(this::acceptQuota).toList();
    // The reply also has each dropped limit that still counts deliveries.
    if (reportedQueueVersion == partition.getQueue().getVersion()
        && quotas.size() == lastReport.getQuotasCount()) {
      earlierDeliveries = List.of();
      lastReport = lastReport.toBuilder().clearEarlierInFlightCount().build();
    }
    onQuotaChange.run();
    continueRun();
  }

  private LimitQuota acceptQuota(LimitQuota next) {
    LimitQuota previous = findQuota(next.getLimit());
    isReportRequested |= next.getCount() != previous.getCount();
    int returnedCount = previous.getIsRate() ? countFree(previous) - countFree(next) : 0;
    return next.toBuilder().setReturnedCount(Math.max(0, returnedCount)).build();
  }

  private void continueRun() {
    finishRun();
    startIfNeeded();
  }

  private int countFree(LimitQuota quota) {
    long usedCount = quota.getIsRate() ? unreportedCount : deliveries.getInFlightCount();
    return (int) Math.max(0, quota.getCount() - usedCount);
  }

  private LimitQuota findQuota(String name) {
    for (LimitQuota quota : quotas) {
      if (quota.getLimit().equals(name)) {
        return quota;
      }
    }
    return LimitQuota.newBuilder().setLimit(name).build();
  }

  private List<String> listNames() {
    return partition.getQueue().getSettings().getLimits().getNamesList();
  }
}
