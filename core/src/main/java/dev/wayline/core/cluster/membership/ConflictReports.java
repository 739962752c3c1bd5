package dev.wayline.core.cluster.membership;

import dev.wayline.core.async.Priority;
import dev.wayline.core.clock.ProcessClocks;
import dev.wayline.core.cluster.health.Peer;
import dev.wayline.core.expiry.GracePeriods;
import dev.wayline.core.expiry.RootConflicts;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.proto.ConflictReport;
import dev.wayline.core.proto.Heartbeat;
import dev.wayline.core.proto.Members;
import dev.wayline.core.proto.Members.Member;
import java.util.Collection;
import java.util.List;

/**
 * Exchanges {@link RootConflicts} with peers: in heartbeats, and through the process objects while
 * a peer is unreachable. A stored report that changes also distinguishes a running peer from a dead
 * one.
 */
final class ConflictReports {
  /** The interval until an unreachable peer proves to be running. Then it is one tick. */
  private static final int INTERVAL_TICK_COUNT = 5;

  /** By then, {@link Peer#findRoute} has found a relay if there is one. */
  private static final int FIRST_READ_TICK_COUNT = 7;

  /** A crashed process may have written a report this long after its last heartbeat. */
  private static final long MAX_HEARTBEAT_GAP_MILLIS = 500;

  /** A call that is blocked for this long has lost more than the one CAS of a move. */
  private static final long MIN_BLOCKED_MILLIS = 400;

  private static final long HEARTBEAT_TTL_MILLIS = 1000;
  private static final long MAX_WRITE_MILLIS = 4000;

  private final Storage storage;
  private final PeerAdmission admission;
  private final RootConflicts conflicts;
  private final Member self;
  private final MemberListener onMember;
  private long ticksSinceReport = INTERVAL_TICK_COUNT;
  private int membersReadCount;

  /** Outlasts the reports of the other side, whose only server may be restarting. */
  private boolean isPartitioned;

  ConflictReports(Storage storage, Member self, PeerAdmission admission, MemberListener onMember) {
    this.storage = storage;
    this.self = self;
    this.admission = admission;
    this.onMember = onMember;
    this.conflicts = storage.stalls().getConflicts();
  }

  void countTick(Collection<Peer> peers, boolean isServing) {
    long nowMillis = storage.loop().getMonotonicMillis();
    conflicts.removeExpiredEntries(nowMillis);
    if (!isServing) {
      return;
    }
    boolean hasIsolatedPeer = peers.stream().anyMatch(Peer::mayBeIsolated);
    boolean isViewSplit = conflicts.isViewSplit(nowMillis);
    isPartitioned = hasIsolatedPeer && (isPartitioned || isViewSplit);
    // The second owner may be a new server that no read of the member list has shown yet.
    boolean mayHaveUnknownPeer =
        !isViewSplit && conflicts.hasStallSince(nowMillis - MIN_BLOCKED_MILLIS);
    if (++ticksSinceReport >= (isViewSplit ? 1 : INTERVAL_TICK_COUNT)
        && (hasIsolatedPeer || mayHaveUnknownPeer)) {
      ticksSinceReport = 0;
      admission.publishProcess();
      if ((isPartitioned || mayHaveUnknownPeer) && membersReadCount == 0) {
        readMembers();
      }
    }
    for (Peer peer : peers) {
      int tickCount = peer.getUnreachableTickCount() - FIRST_READ_TICK_COUNT;
      if (hasNoRoute(peer, peers)
          && (tickCount % INTERVAL_TICK_COUNT == 0 || nowMillis < peer.reportExpiryMillis)
          && peer.processId != 0
          && !peer.isReportReadPending) {
        readReport(peer);
      }
    }
  }

  /** Takes the report from {@code heartbeat}, which is the newest of its process. */
  void acceptHeartbeat(Peer peer, Heartbeat heartbeat, Collection<Peer> peers) {
    long nowMillis = storage.loop().getMonotonicMillis();
    long expiryMillis = nowMillis + HEARTBEAT_TTL_MILLIS;
    // A server that has routes again forwards its holders' retries.
    long refusalMillis = heartbeat.getHasNoRoute() ? heartbeat.getConflicts().getRefusalAgeMs() : 0;
    conflicts.putPeerReport(
        heartbeat.getProcessId(),
        heartbeat.getConflicts(),
        nowMillis,
        refusalMillis > 0 ? nowMillis - refusalMillis : Long.MAX_VALUE,
        expiryMillis);
    // A link that works in one direction splits the view too, and only one end sees that itself.
    if (heartbeat.getOwning() && (heartbeat.getHasNoRoute() || hasNoRoute(peer, peers))) {
      conflicts.recordSplitView(expiryMillis);
    }
  }

  static boolean hasNoRoute(Peer peer, Collection<Peer> peers) {
    return peer.getUnreachableTickCount() >= FIRST_READ_TICK_COUNT
        && peer.findRoute(peers).isEmpty();
  }

  /** Only the member list names a process that has started on the other side of a partition. */
  void readMembers() {
    long startMillis = storage.loop().getMonotonicMillis();
    membersReadCount++;
    Runnable finishRead =
        () -> {
          membersReadCount--;
          storage.stalls().recordMembersRead(startMillis);
        };
    storage
        .store()
        .getObject(
            ObjectNames.MEMBERS,
            Priority.RENEWAL,
            (result, _) -> {
              if (result instanceof Failed) {
                return false;
              }
              if (result instanceof Found found) {
                List<Member> members = decodeMembers(found).getMembersList();
                boolean mayBeStale = !members.contains(self);
                members.forEach(member -> onMember.acceptMember(member, mayBeStale));
              }
              finishRead.run();
              return true;
            })
        // Leases must expire although the endpoint of the member list is down.
        .setTimeout(GracePeriods.MAX_GRACE_MILLIS, finishRead);
  }

  private void readReport(Peer peer) {
    long processId = peer.processId;
    peer.isReportReadPending = true;
    storage
        .store()
        .getObject(
            ObjectNames.getProcessName(processId),
            Priority.RENEWAL,
            (result, _) -> {
              peer.isReportReadPending = false;
              if (result instanceof Found found && peer.processId == processId) {
                Members object = decodeMembers(found);
                if (object.hasConflicts()) {
                  acceptStoredReport(peer, object.getConflicts());
                }
              }
              return true;
            });
  }

  private void acceptStoredReport(Peer peer, ConflictReport report) {
    long remoteMillis = report.getMonotonicMs();
    if ((peer.heartbeat.getProcessId() == peer.processId
            && remoteMillis <= peer.heartbeat.getMonotonicMs() + MAX_HEARTBEAT_GAP_MILLIS)
        || !peer.updateReportTime(remoteMillis)) {
      return;
    }
    long nowMillis = storage.loop().getMonotonicMillis();
    ProcessClocks clocks = storage.processClocks();
    clocks.recordReading(peer.processId, remoteMillis, nowMillis);
    // The elapsed time is a lower bound, which can lack the duration of the report's write.
    long writeMillis = Math.min(report.getPreviousWriteMs(), MAX_WRITE_MILLIS);
    long ageMillis = clocks.getMinElapsedMillis(nowMillis, peer.processId, remoteMillis);
    long creationMillis = nowMillis - Math.max(ageMillis, writeMillis);
    peer.reportExpiryMillis = nowMillis + GracePeriods.MAX_GRACE_MILLIS + 2 * writeMillis;
    long horizonMillis = creationMillis - report.getRefusalAgeMs();
    conflicts.putPeerReport(
        peer.processId, report, creationMillis, horizonMillis, peer.reportExpiryMillis);
    conflicts.recordSplitView(peer.reportExpiryMillis);
    peer.endDiscovery();
  }

  private static Members decodeMembers(Found found) {
    try {
      return Envelope.decodeObject(found.body(), Envelope.Kind.MEMBERS, Members.parser());
    } catch (CorruptObjectException e) {
      return Members.getDefaultInstance(); // The next report or refresh replaces the object.
    }
  }
}
