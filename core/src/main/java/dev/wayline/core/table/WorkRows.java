package dev.wayline.core.table;

import dev.wayline.core.memory.StateMemory;
import dev.wayline.core.port.TenantUsage;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Lease;
import dev.wayline.core.proto.Outgoing;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Charges one root's leases, deliveries and outgoing follow-ups to their tenants: a queue, or a
 * lease's owner.
 */
final class WorkRows {
  private static final int ROW_BYTES = 700;

  private final StateMemory memory;
  private final TenantUsage tenants;
  private final int leaseBytes;
  private boolean isClosed;

  /** {@code rootBytesPerLease} is the memory of a root that is loaded only for its one lease. */
  WorkRows(StateMemory memory, int rootBytesPerLease) {
    this.memory = memory;
    this.tenants = memory.getTenants();
    this.leaseBytes = ROW_BYTES + rootBytesPerLease;
  }

  /** Null means no row. */
  void replaceRow(RowKey key, @Nullable Entry previous, @Nullable Entry entry) {
    if (previous == null || entry == null || !haveSameCharge(previous, entry)) {
      chargeRow(key, entry, 1);
      chargeRow(key, previous, -1);
    }
  }

  /** Most changes keep the charge, whose counters all loops share. */
  private static boolean haveSameCharge(Entry first, Entry second) {
    return !first.hasOutgoing()
        && first.hasMessage() == second.hasMessage()
        && first.getMessage().getBodyLengthsCount() == second.getMessage().getBodyLengthsCount()
        && first.getKey().hasLease() == second.getKey().hasLease()
        && first.getKey().getLease().equals(second.getKey().getLease());
  }

  void close(Iterable<ResidentRow> rows) {
    rows.forEach(row -> chargeRow(row.key, row.entry, -1));
    isClosed = true;
  }

  private void chargeRow(RowKey key, @Nullable Entry entry, long sign) {
    if (entry == null || isClosed) {
      return;
    }
    if (entry.hasMessage()) {
      int messageCount = Math.max(1, entry.getMessage().getBodyLengthsCount());
      tenants.addBytes(key.getDigest().high(), sign * messageCount * ROW_BYTES);
    } else if (entry.getKey().hasLease()) {
      Lease lease = entry.getKey().getLease();
      tenants.addBytes(
          StateMemory.hashTenant(lease), sign * (leaseBytes + entry.getKey().getName().length()));
      memory.countStagedValues(lease, sign);
    } else if (entry.hasOutgoing()) {
      chargeOutgoing(entry.getOutgoing(), sign);
    }
  }

  /** A completion is never refused, so a slow destination must stop its source's deliveries. */
  private void chargeOutgoing(Outgoing outgoing, long sign) {
    List<Outgoing> parts =
        outgoing.getPartsCount() == 0 ? List.of(outgoing) : outgoing.getPartsList();
    for (int start = 0, end = 1; start < parts.size(); end++) {
      long sourceQueue = parts.get(start).getSourceQueue();
      if (end == parts.size() || parts.get(end).getSourceQueue() != sourceQueue) {
        tenants.addBytes(sourceQueue, sign * (end - start) * ROW_BYTES);
        start = end;
      }
    }
  }
}
