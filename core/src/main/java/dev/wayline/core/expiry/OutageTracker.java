package dev.wayline.core.expiry;

import dev.wayline.core.port.Loop;
import dev.wayline.core.proto.OutageReport;

/**
 * Derives the cluster's latest {@link Outage}. A server knows only when it could not commit itself:
 * before it joined, or while its store was silent. The cluster's outage is what all servers'
 * periods have in common, so a peer's report can only shorten this server's.
 *
 * <p>An error makes leases expire late, or interrupts jobs. It cannot make a lease expire early.
 */
public final class OutageTracker {
  private final Loop loop;
  private long startMillis;
  private long endMillis = Outage.ONGOING;
  private long ownGraceEndMillis = Long.MIN_VALUE;

  /** False for the period before this process joined, whose start it has not seen. */
  private boolean isStartKnown;

  private boolean isStoreSilent;

  public OutageTracker(Loop loop) {
    this.loop = loop;
    this.startMillis = loop.getMonotonicMillis();
  }

  public Outage getOutage() {
    long graceEndMillis =
        endMillis == Outage.ONGOING ? Long.MIN_VALUE : endMillis + GracePeriods.MAX_GRACE_MILLIS;
    return new Outage(startMillis, endMillis, Math.max(graceEndMillis, ownGraceEndMillis));
  }

  /**
   * Runs once a tick from when the server has joined. {@code silentMillis} is 0 unless the store
   * counts as silent.
   */
  public void recordStoreSilence(long silentMillis) {
    long nowMillis = loop.getMonotonicMillis();
    if (silentMillis > 0) {
      // Unless holders had time to renew in between, the previous outage continues.
      if (nowMillis - silentMillis - GracePeriods.MAX_GRACE_MILLIS > endMillis) {
        startMillis = nowMillis - silentMillis;
        isStartKnown = true;
      }
      endMillis = Outage.ONGOING;
      // No report cancels this grace period: an idle or paused peer may have missed the outage.
      ownGraceEndMillis = nowMillis + GracePeriods.MAX_GRACE_MILLIS;
    } else {
      endMillis = Math.min(endMillis, nowMillis);
    }
    isStoreSilent = silentMillis > 0;
  }

  public OutageReport createReport() {
    long nowMillis = loop.getMonotonicMillis();
    OutageReport.Builder report = OutageReport.newBuilder();
    if (isStartKnown) {
      report.setStartAgeMs(nowMillis - startMillis);
    }
    if (endMillis != Outage.ONGOING) {
      // Without the 1 ms for truncation, each exchange could move the end back.
      report.setEndAgeMs(nowMillis - endMillis - 1);
    }
    return report.build();
  }

  public void acceptReport(OutageReport report) {
    if (isStoreSilent) {
      return;
    }
    long nowMillis = loop.getMonotonicMillis();
    long peerEndMillis = report.hasEndAgeMs() ? nowMillis - report.getEndAgeMs() : Outage.ONGOING;
    long peerStartMillis = nowMillis - report.getStartAgeMs();
    if (peerEndMillis < startMillis) {
      // The peer could commit throughout this server's period, so its own is the latest outage.
      startMillis = peerEndMillis;
      isStartKnown = false;
    }
    endMillis = Math.min(endMillis, peerEndMillis);
    if (!isStartKnown && report.hasStartAgeMs() && peerStartMillis < endMillis) {
      startMillis = peerStartMillis;
      isStartKnown = true;
    }
  }
}
