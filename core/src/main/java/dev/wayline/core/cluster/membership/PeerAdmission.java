package dev.wayline.core.cluster.membership;

import dev.wayline.core.async.Priority;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.Unconditional;
import dev.wayline.core.proto.Members;
import dev.wayline.core.proto.Members.Member;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Proves that two processes share live storage. Each writes an object named by its random ID, only
 * to its own bucket. A copy has the objects of the original's processes, but the original lacks
 * those of the copy's, so two processes cooperate only if each has read the other's.
 */
final class PeerAdmission {
  private static final int MAX_PROCESS_COUNT = 4096;

  private final Storage storage;
  private final Member self;
  private final SequencedSet<Long> admittedProcessIds = new LinkedHashSet<>();
  private final Set<Long> pendingProcessIds = new HashSet<>();
  private boolean isPublishing;
  private boolean hasEverPublished;

  PeerAdmission(Storage storage, Member self) {
    this.storage = storage;
    this.self = self;
  }

  boolean hasEverPublished() {
    return hasEverPublished;
  }

  boolean isPublishing() {
    return isPublishing;
  }

  /** Writes this process's object, which others delete when they take the process for dead. */
  void publishProcess() {
    if (isPublishing) {
      return;
    }
    isPublishing = true;
    storage
        .store()
        .putObject(
            ObjectNames.getProcessName(self.getProcessId()),
            Envelope.encodeObject(
                Envelope.Kind.MEMBERS, Members.newBuilder().addMembers(self).build()),
            new Unconditional(),
            Priority.RENEWAL,
            (result, _) -> {
              isPublishing = result instanceof Failed;
              hasEverPublished |= !isPublishing;
              return !isPublishing;
            });
  }

  /** Returns whether the object of {@code processId} has been read, and otherwise starts a read. */
  boolean tryAdmit(long processId) {
    if (admittedProcessIds.contains(processId)) {
      return true;
    }
    if (pendingProcessIds.size() < MAX_PROCESS_COUNT && pendingProcessIds.add(processId)) {
      readProcess(processId);
    }
    return false;
  }

  /** The peer refuses renewals meanwhile, and after an outage rollback checks queue for seconds. */
  private void readProcess(long processId) {
    storage
        .store()
        .getObjectFirst(
            ObjectNames.getProcessName(processId),
            (result, _) -> {
              pendingProcessIds.remove(processId);
              if (result instanceof Found) {
                admittedProcessIds.add(processId);
              }
              if (admittedProcessIds.size() > MAX_PROCESS_COUNT) {
                admittedProcessIds.removeFirst();
              }
              return true;
            });
  }
}
