package dev.wayline.core.cluster.membership;

import dev.wayline.core.async.Priority;
import dev.wayline.core.clock.ProcessClocks;
import dev.wayline.core.cluster.health.Peer;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.proto.ClockReadings;
import java.util.Collection;

/**
 * Tells a new server whether the listed processes that do not answer it are running. They write no
 * {@link ConflictReports} until they have found it in the member list, but one of them rewrites
 * {@code clocks} every 1.5 s.
 */
final class RunningPeerDetector {
  /** With one read a tick, this covers three writes. */
  private static final int MAX_READ_COUNT = 25;

  private static final int MAX_OWN_OBJECT_READ_COUNT = 5;

  /** Exceeds the time in which running servers refresh the member list and start to report. */
  private static final long DISCOVERY_TIMEOUT_MILLIS = MemberRegistry.REFRESH_MILLIS + 5000;

  private final Storage storage;
  private final PeerAdmission admission;
  private final long startMillis;
  private int readCount;
  private boolean isReading;
  private long waitEndMillis = Long.MIN_VALUE;

  RunningPeerDetector(Storage storage, PeerAdmission admission) {
    this.storage = storage;
    this.admission = admission;
    this.startMillis = storage.loop().getMonotonicMillis();
  }

  void countTick(Collection<Peer> peers) {
    if (isReading
        || readCount >= MAX_READ_COUNT
        || waitEndMillis != Long.MIN_VALUE
        || !hasAwaitedPeer(peers)
        || peers.stream().noneMatch(Peer::isSilentSinceStart)) {
      return;
    }
    readCount++;
    // Reads that do not show this process's own object could replay a stopped process's writes.
    if (!admission.tryAdmit(storage.processClocks().getLocalProcessId())) {
      readCount = readCount < MAX_OWN_OBJECT_READ_COUNT ? readCount : MAX_READ_COUNT;
      return;
    }
    isReading = true;
    storage
        .store()
        .getObject(
            ObjectNames.CLOCKS,
            Priority.RENEWAL,
            (result, _) -> {
              isReading = false;
              if (result instanceof Found found) {
                acceptClocks(found, peers);
              }
              return true;
            });
  }

  /** Returns since when a running peer may hold renewals, or {@link Long#MAX_VALUE}. */
  long getSilenceStartMillis(Collection<Peer> peers, long nowMillis) {
    return nowMillis < waitEndMillis && hasAwaitedPeer(peers) ? startMillis : Long.MAX_VALUE;
  }

  private static boolean hasAwaitedPeer(Collection<Peer> peers) {
    // A peer that has run for long is known to all others, which reach it or report already.
    return peers.stream().anyMatch(peer -> peer.isAwaited() && peer.findRoute(peers).isEmpty())
        && peers.stream()
            .filter(Peer::isReachable)
            .allMatch(peer -> peer.heartbeat.getUptimeMs() < DISCOVERY_TIMEOUT_MILLIS);
  }

  private void acceptClocks(Found found, Collection<Peer> peers) {
    ClockReadings readings;
    try {
      readings = Envelope.decodeObject(found.body(), Envelope.Kind.CLOCKS, ClockReadings.parser());
    } catch (CorruptObjectException e) {
      return; // The next write replaces the object.
    }
    if (readings.getReadingsCount() == 0) {
      return;
    }
    ClockReadings.Reading writer = readings.getReadings(0);
    ProcessClocks clocks = storage.processClocks();
    long nowMillis = storage.loop().getMonotonicMillis();
    if (clocks.hasEarlierReading(writer.getProcessId(), writer.getMonotonicMs())
        && peers.stream()
            .anyMatch(peer -> peer.processId == writer.getProcessId() && peer.isAwaited())) {
      waitEndMillis = nowMillis + DISCOVERY_TIMEOUT_MILLIS;
    }
    clocks.recordReading(writer.getProcessId(), writer.getMonotonicMs(), nowMillis);
  }
}
