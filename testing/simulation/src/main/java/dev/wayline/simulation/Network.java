package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The delays, losses and partitions between clients and servers, and among servers. */
final class Network {
  static final int MAX_DELAY_MILLIS = 30_000;

  private static final int MAX_FORWARDS_PER_SECOND = 300;

  final KeyWatches keyWatches = new KeyWatches();
  private final VirtualScheduler scheduler;
  private final RandomSource random;
  private final Multiset<Link> blockedLinks = HashMultiset.create();
  private final Map<Link, Long> resumeMicrosByLink = new HashMap<>();
  private final Multiset<ForwardId> forwardedRequests = HashMultiset.create();
  private long forwardWindow;
  private double lossFraction;
  private double delayFraction;
  private double duplicateFraction;
  private boolean sparesHeartbeats;
  private double holdFraction;
  private long releaseMicros;
  private long resultTransferDelayMillis;
  private long policyPollDelayMillis;
  private boolean dropsAbandonments;

  /** The kinds of messages whose faults differ. */
  enum Traffic {
    HEARTBEAT,
    /** A caller that chooses its request IDs must repeat them inside the deduplication window. */
    CHOSEN_ID_REQUEST,
    RESULT_TRANSFER,
    POLICY_POLL,
    ABANDONMENT,
    OTHER
  }

  /** One direction between two addresses. */
  record Link(String source, String destination) {}

  /** {@code root} is set only for a purge or a redrive, which has a command for each partition. */
  private record ForwardId(long requestHash, @Nullable RootId root) {}

  Network(VirtualScheduler scheduler) {
    this.scheduler = scheduler;
    this.random = scheduler.getRandom();
  }

  void setFaults(double lossFraction, double delayFraction, double duplicateFraction) {
    this.lossFraction = lossFraction;
    this.delayFraction = delayFraction;
    this.duplicateFraction = duplicateFraction;
    // Lost heartbeats move roots before a slow call between two owners can race with anything.
    this.sparesHeartbeats = random.nextBoolean();
  }

  void setResultTransferDelayMillis(long delayMillis) {
    resultTransferDelayMillis = delayMillis;
  }

  void setPolicyPollDelayMillis(long delayMillis) {
    policyPollDelayMillis = delayMillis;
  }

  /** Loses every message with which a partition gives up an unclaimed lease. */
  void dropAbandonments() {
    dropsAbandonments = true;
  }

  /** Delays the link's messages until the end of {@code durationMillis}. */
  void pauseLink(Link link, long durationMillis) {
    resumeMicrosByLink.put(link, scheduler.getMicros() + 1000 * durationMillis);
  }

  void blockLink(Link link, long durationMillis) {
    scheduler.traceEvent("network", "blocks", link, "for", durationMillis, "ms");
    blockedLinks.add(link);
    scheduler.scheduleMillis(durationMillis, () -> blockedLinks.remove(link));
  }

  /**
   * For {@code durationMillis}, a {@code fraction} of messages and store requests stay in a buffer
   * until {@code releaseMillis}.
   */
  void holdMessages(double fraction, long durationMillis, long releaseMillis) {
    holdFraction = fraction;
    releaseMicros = 1000 * releaseMillis;
    scheduler.scheduleMillis(durationMillis, () -> holdFraction = 0);
  }

  long drawHoldMicros() {
    return holdFraction > 0 && random.drawBoolean(holdFraction)
        ? releaseMicros - scheduler.getMicros() + random.nextInt(1_000_000)
        : 0;
  }

  /** Runs one of the two tasks, after a delay. */
  void sendMessage(String source, String destination, Runnable onArrival, Runnable onLoss) {
    sendMessage(source, destination, Traffic.OTHER, onArrival, onLoss);
  }

  void sendMessage(
      String source, String destination, Traffic traffic, Runnable onArrival, Runnable onLoss) {
    boolean hasFaults = !(traffic == Traffic.HEARTBEAT && sparesHeartbeats);
    long delayMicros =
        random.nextInt(100, 1000)
            + (traffic == Traffic.RESULT_TRANSFER ? 1000 * resultTransferDelayMillis : 0);
    delayMicros += traffic == Traffic.POLICY_POLL ? 1000 * policyPollDelayMillis : 0;
    if (hasFaults && random.drawBoolean(delayFraction)) {
      delayMicros += 1000L * random.drawLogUniform(10, MAX_DELAY_MILLIS);
    }
    if (hasFaults && traffic != Traffic.CHOSEN_ID_REQUEST) {
      delayMicros += drawHoldMicros();
    }
    long resumeMicros = resumeMicrosByLink.getOrDefault(new Link(source, destination), 0L);
    delayMicros += Math.max(0, resumeMicros - scheduler.getMicros());
    boolean isBlocked =
        (dropsAbandonments && traffic == Traffic.ABANDONMENT)
            || (!blockedLinks.isEmpty() && blockedLinks.contains(new Link(source, destination)));
    scheduler.schedule(
        delayMicros,
        isBlocked || (hasFaults && random.drawBoolean(lossFraction)) ? onLoss : onArrival);
  }

  /** Verifies that the servers do not multiply a request. */
  void countForward(Command command) {
    RootId root =
        command.hasPurge() || command.hasRedrive() ? RootId.fromRef(command.getRoot()) : null;
    ForwardId id = new ForwardId(command.getRequest().getHigh(), root);
    if (forwardWindow != scheduler.getMillis() / 1000) {
      forwardWindow = scheduler.getMillis() / 1000;
      forwardedRequests.clear();
    }
    verify(
        forwardedRequests.add(id, 1) < MAX_FORWARDS_PER_SECOND,
        "One request was forwarded more than %s times in a second",
        MAX_FORWARDS_PER_SECOND);
  }

  /** Returns whether a proxy sends a client's request a second time. */
  boolean drawDuplication() {
    // A held attempt can be applied twice only if another one has got through.
    return random.drawBoolean(holdFraction > 0 ? 0.7 : duplicateFraction);
  }
}
