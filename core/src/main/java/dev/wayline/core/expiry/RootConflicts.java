package dev.wayline.core.expiry;

import dev.wayline.core.proto.ConflictReport;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The roots on which holders' calls are blocked by a second owner, at this server and at its peers.
 * An owner that writes continuously wins every CAS, so only a report shows it the other's stall.
 * Roots are identified by their stable hashes, and times are monotonic. Thread-safe.
 */
public final class RootConflicts {
  private static final long NONE = Long.MAX_VALUE;

  /** A root beyond this count is added at a later conflict. */
  private static final int MAX_ROOT_COUNT = 1024;

  /** Lets leases expire although a peer never manages to commit. */
  private static final long MAX_EXPIRY_DELAY_MILLIS = 20_000;

  private final Map<Long, Stall> localStalls = new LinkedHashMap<>();
  private final Map<Long, PeerReport> peerReports = new ConcurrentHashMap<>();
  private final Map<String, Long> queueExpiriesMillis = new ConcurrentHashMap<>();
  private volatile long splitViewEndMillis = Long.MIN_VALUE;

  /** The period in which this server owns nothing and reaches no owner, and its retries. */
  private Stall refusal = new Stall(0, Long.MIN_VALUE);

  private record Stall(long startMillis, long expiryMillis) {}

  private record PeerReport(long horizonMillis, long expiryMillis, Map<Long, Long> startsMillis) {}

  /** Notes that a holder's call that arrived at {@code arrivalMillis} cannot commit. */
  public synchronized void recordBlockedCall(long rootHash, long arrivalMillis) {
    Stall stall = localStalls.get(rootHash);
    if (stall != null) {
      localStalls.put(rootHash, new Stall(Math.min(stall.startMillis, arrivalMillis), NONE));
    } else if (localStalls.size() < MAX_ROOT_COUNT) {
      localStalls.put(rootHash, new Stall(arrivalMillis, NONE));
    }
  }

  /** Keeps the stall of a root whose blocked calls have all failed, so that retries continue it. */
  public synchronized void awaitRetries(long rootHash, long nowMillis) {
    localStalls.computeIfPresent(
        rootHash,
        (_, stall) -> new Stall(stall.startMillis, nowMillis + GracePeriods.MAX_GRACE_MILLIS));
  }

  /** Notes that this server refuses every call, so that a holder's renewal reaches no root. */
  public synchronized void recordRefusal(long nowMillis) {
    long startMillis = nowMillis < refusal.expiryMillis ? refusal.startMillis : nowMillis;
    refusal = new Stall(startMillis, nowMillis + GracePeriods.MAX_GRACE_MILLIS);
  }

  public synchronized void endStall(long rootHash) {
    localStalls.remove(rootHash);
  }

  public synchronized boolean hasStallSince(long timeMillis) {
    return localStalls.values().stream().anyMatch(stall -> stall.startMillis <= timeMillis);
  }

  public synchronized void removeExpiredEntries(long nowMillis) {
    localStalls.values().removeIf(stall -> stall.expiryMillis <= nowMillis);
    queueExpiriesMillis.values().removeIf(expiryMillis -> expiryMillis <= nowMillis);
    peerReports.values().removeIf(report -> report.expiryMillis <= nowMillis);
  }

  public synchronized ConflictReport.Builder createReport(long nowMillis) {
    ConflictReport.Builder report = ConflictReport.newBuilder().setMonotonicMs(nowMillis);
    if (nowMillis < refusal.expiryMillis) {
      report.setRefusalAgeMs(nowMillis - refusal.startMillis);
    }
    localStalls.forEach(
        (rootHash, stall) ->
            report.addRootsBuilder().setHash(rootHash).setAgeMs(nowMillis - stall.startMillis));
    return report;
  }

  /**
   * Replaces the report of {@code processId}, until {@code expiryMillis}.
   *
   * @param creationMillis when the peer created {@code report}, on this server's clock
   * @param horizonMillis later deadlines of all roots wait for the next report
   */
  public void putPeerReport(
      long processId,
      ConflictReport report,
      long creationMillis,
      long horizonMillis,
      long expiryMillis) {
    if (report.getRootsCount() == 0 && horizonMillis == NONE) {
      peerReports.remove(processId);
      return;
    }
    Map<Long, Long> startsMillis = new HashMap<>();
    for (ConflictReport.Root root : report.getRootsList()) {
      startsMillis.put(root.getHash(), creationMillis - root.getAgeMs());
    }
    peerReports.put(processId, new PeerReport(horizonMillis, expiryMillis, startsMillis));
  }

  /** Returns since when a peer is blocked on the root, or {@link Long#MAX_VALUE} if none is. */
  public long getPeerStallStartMillis(long rootHash) {
    long startMillis = NONE;
    for (PeerReport report : peerReports.values()) {
      startMillis = Math.min(startMillis, report.startsMillis.getOrDefault(rootHash, NONE));
    }
    return startMillis;
  }

  /** Returns the latest deadline in the root for which no renewal can be blocked at a peer. */
  public long getHorizonMillis(long rootHash, long nowMillis) {
    long horizonMillis = getPeerStallStartMillis(rootHash);
    for (PeerReport report : peerReports.values()) {
      horizonMillis = Math.min(horizonMillis, report.horizonMillis);
    }
    return Math.max(horizonMillis, nowMillis - MAX_EXPIRY_DELAY_MILLIS);
  }

  /** Notes that a running peer may own this server's roots too, until {@code endMillis}. */
  public synchronized void recordSplitView(long endMillis) {
    splitViewEndMillis = Math.max(splitViewEndMillis, endMillis);
  }

  /** Tells all loops, until {@code expiryMillis}, that a consumer waits for {@code queue}. */
  public void recordAwaitedQueue(String queue, long expiryMillis) {
    queueExpiriesMillis.put(queue, expiryMillis);
  }

  public boolean isQueueAwaited(String queue) {
    return queueExpiriesMillis.containsKey(queue);
  }

  public boolean isViewSplit(long nowMillis) {
    return nowMillis < splitViewEndMillis;
  }
}
