package dev.wayline.core.membership;

import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.SlotTable;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Derives this server's {@link Placement}, and maintains the table that it starts from. Once the
 * owners are stable, the first of them publishes its placement as the next table. That moves
 * nothing, and makes the next change of owners as small as it can be.
 */
final class PlacementPlanner {
  /** The slots of a bucket without shards. They divide evenly enough among 100 servers. */
  private static final int DEFAULT_SLOT_COUNT = 512;

  private static final int STABLE_TICK_COUNT = 5;

  /** The random low bits of a version, which order the tables of two concurrent publishers. */
  private static final int TIE_BIT_COUNT = 28;

  private final String address;
  private final int slotCount;
  private SlotTable table = SlotTable.getDefaultInstance();
  private Placement placement = Placement.EMPTY;
  private boolean hasNewTable;
  private int stableTickCount;

  PlacementPlanner(String address, Format format) {
    this.address = address;
    this.slotCount = format.getShardCount() > 0 ? format.getShardCount() : DEFAULT_SLOT_COUNT;
  }

  SlotTable getTable() {
    return table;
  }

  /** Returns whether {@code received} is newer than this server's table, and has replaced it. */
  boolean acceptTable(SlotTable received) {
    if (received.getVersion() <= table.getVersion()) {
      return false;
    }
    table = received;
    hasNewTable = true;
    return true;
  }

  Placement planPlacement(List<View.Owner> owners) {
    if (hasNewTable || !owners.equals(placement.getOwners())) {
      placement = Placement.fromTable(table, slotCount, owners);
      hasNewTable = false;
      stableTickCount = 0;
    }
    return placement;
  }

  void countTick(RandomGenerator random) {
    List<View.Owner> owners = placement.getOwners();
    if (++stableTickCount == STABLE_TICK_COUNT
        && !owners.isEmpty()
        && owners.getFirst().address().equals(address)
        && !placement.toTable(table.getVersion()).equals(table)) {
      // After a network partition, the table of the larger side prevails.
      long number = (table.getVersion() >> TIE_BIT_COUNT) + owners.size();
      table = placement.toTable(number << TIE_BIT_COUNT | random.nextInt(1 << TIE_BIT_COUNT));
    }
  }
}
