package dev.wayline.core.membership;

import dev.wayline.core.async.Priority;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.proto.Members;
import java.util.Collection;

/**
 * Exchanges the counts of lost CASes with unreachable peers, through the process objects. A server
 * that wins every CAS could not otherwise distinguish a competing peer from a dead one.
 */
final class ConflictReports {
  private static final int INTERVAL_TICK_COUNT = 5;

  private final Storage storage;
  private final PeerAdmission admission;
  private long conflictCount;
  private long ticksSinceReport = INTERVAL_TICK_COUNT;

  ConflictReports(Storage storage, PeerAdmission admission) {
    this.storage = storage;
    this.admission = admission;
  }

  void countTick(Collection<Peer> peers) {
    long newCount = storage.counters().getTotal(Counter.CAS_CONFLICTS);
    if (++ticksSinceReport >= INTERVAL_TICK_COUNT && newCount != conflictCount) {
      conflictCount = newCount;
      if (!peers.stream().allMatch(Peer::isReachable)) {
        ticksSinceReport = 0;
        admission.publishConflictCount(conflictCount);
      }
    }
    for (Peer peer : peers) {
      int tickCount = peer.getUnreachableTickCount();
      if (tickCount > 0
          && tickCount % INTERVAL_TICK_COUNT == 0
          && peer.processId != 0
          && !peer.isReportReadPending
          && peer.findRoute(peers).isEmpty()) {
        readReport(peer);
      }
    }
  }

  private void readReport(Peer peer) {
    peer.isReportReadPending = true;
    storage
        .store()
        .getObject(
            ObjectNames.getProcessName(peer.processId),
            Priority.RENEWAL,
            (result, _) -> {
              peer.isReportReadPending = false;
              long count = result instanceof Found found ? parseConflictCount(found) : 0;
              if (count != 0 && peer.updateConflictCount(count)) {
                storage.stalls().recordPeerConflict(storage.loop().getMonotonicMillis());
              }
              return true;
            });
  }

  private static long parseConflictCount(Found found) {
    try {
      return Envelope.decodeObject(found.body(), Envelope.Kind.MEMBERS, Members.parser())
          .getCommitId();
    } catch (CorruptObjectException e) {
      return 0; // The peer's next report replaces the object.
    }
  }
}
