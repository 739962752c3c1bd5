package dev.wayline.core.cluster.placement;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.wayline.core.objectstore.ShardMap;
import dev.wayline.core.proto.Heartbeat;
import dev.wayline.core.proto.SlotLoadReport;
import dev.wayline.core.proto.SlotTable;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Derives this server's {@link Placement}, and maintains the table that it starts from. Soon after
 * a change of the owners, the first of them publishes its placement as the next table. That moves
 * nothing, and makes the next change of owners as small as it can be. While some loops are
 * saturated, it also publishes tables that even out the loops' loads.
 */
public final class PlacementPlanner {
  /**
   * By then the servers agree on the change. Further changes must not postpone the table, because
   * each of them moves again most of the slots that have moved since the last one.
   */
  private static final int PUBLICATION_DELAY_TICK_COUNT = 5;

  /**
   * By then every server has the table of the last change. An earlier change of a weight would
   * start from the previous table, and move most of the same slots again.
   */
  public static final int PUBLICATION_TICK_COUNT = PUBLICATION_DELAY_TICK_COUNT + 3;

  /** By then every server has measured a whole period since the last change. */
  private static final int BALANCING_TICK_COUNT = 2 * SlotLoads.PERIOD_TICK_COUNT + 3;

  /** A server whose commands wait this long on average has at least one saturated loop. */
  private static final int SATURATED_DELAY_MILLIS = 20;

  /** Moves would turn a shorter saturation, such as that after a collection, into a lasting one. */
  private static final int SATURATED_TICK_COUNT = BALANCING_TICK_COUNT * 2 / 3;

  /** The random low bits of a version, which order the tables of two concurrent publishers. */
  private static final int TIE_BIT_COUNT = 28;

  private final String address;
  private final ShardMap shardMap;

  /** For each address, the saturated ticks since the last change or round of swaps. */
  private final Multiset<String> saturatedTicks = HashMultiset.create();

  private int slotCount;
  private SlotTable table = SlotTable.getDefaultInstance();
  private Placement placement = Placement.EMPTY;
  private boolean hasNewTable;
  private boolean hasMovedSlots;
  private int stableTickCount;

  /** Until the next publication, or 0 if no change waits for one. */
  private int remainingTickCount;

  public PlacementPlanner(String address, ShardMap shardMap) {
    this.address = address;
    this.shardMap = shardMap;
    this.slotCount = Placement.getSlotCount(shardMap);
  }

  public SlotTable getTable() {
    return table;
  }

  /** Returns whether {@code received} is newer than this server's table, and has replaced it. */
  public boolean acceptTable(SlotTable received) {
    if (received.getVersion() <= table.getVersion()) {
      return false;
    }
    table = received;
    hasNewTable = true;
    return true;
  }

  public boolean hasNewSlotCount() {
    return slotCount != Placement.getSlotCount(shardMap);
  }

  public Placement planPlacement(List<Owner> owners) {
    if (hasNewTable || hasNewSlotCount() || !owners.equals(placement.getOwners())) {
      slotCount = Placement.getSlotCount(shardMap);
      placement = Placement.fromTable(table, slotCount, owners);
      hasNewTable = false;
      stableTickCount = 0;
      if (remainingTickCount == 0) {
        remainingTickCount = PUBLICATION_DELAY_TICK_COUNT;
      }
    }
    return placement;
  }

  /**
   * Returns whether this server has changed the placement in this tick, so peers need the table.
   */
  public boolean hasMovedSlots() {
    return hasMovedSlots;
  }

  /** {@code heartbeats} supplies those of all owners. */
  public void countTick(RandomGenerator random, Supplier<List<Heartbeat>> heartbeats) {
    List<Owner> owners = placement.getOwners();
    stableTickCount++;
    boolean isPublicationDue = remainingTickCount == 1;
    remainingTickCount = Math.max(0, remainingTickCount - 1);
    hasMovedSlots = false;
    if (owners.isEmpty() || !owners.getFirst().address().equals(address)) {
      return;
    }
    if (stableTickCount % BALANCING_TICK_COUNT == 1) {
      saturatedTicks.clear();
    }
    saturatedTicks.addAll(listSaturatedAddresses(heartbeats.get()));
    if (isPublicationDue && !placement.toTable(table.getVersion()).equals(table)) {
      publishTable(placement, random);
    } else if (stableTickCount % BALANCING_TICK_COUNT == 0) {
      Placement balanced = balanceLoads(heartbeats.get());
      if (!balanced.equals(placement)) {
        publishTable(balanced, random);
        hasNewTable = true;
        hasMovedSlots = true;
      }
    }
  }

  private Placement balanceLoads(List<Heartbeat> heartbeats) {
    Set<String> saturatedAddresses = listSaturatedAddresses(heartbeats);
    // In a general overload, moves would only add to it.
    if (heartbeats.size() != placement.getOwners().size()
        || !heartbeats.stream().allMatch(Heartbeat::hasSlotLoads)
        || saturatedAddresses.size() > Math.ceilDiv(heartbeats.size(), 2)) {
      return placement;
    }
    int[] slotLoads = new int[slotCount];
    for (Heartbeat heartbeat : heartbeats) {
      SlotLoadReport report = heartbeat.getSlotLoads();
      for (int index = 0; index < report.getSlotsCount(); index++) {
        slotLoads[report.getSlots(index) % slotCount] += report.getCommandsPerSecond(index);
      }
    }
    return placement.balanceLoads(
        slotLoads,
        Sets.filter(
            saturatedAddresses, owner -> saturatedTicks.count(owner) >= SATURATED_TICK_COUNT));
  }

  private static Set<String> listSaturatedAddresses(List<Heartbeat> owners) {
    return owners.stream()
        .filter(owner -> owner.getHealth().getAdmissionDelayMs() >= SATURATED_DELAY_MILLIS)
        .map(Heartbeat::getAddress)
        .collect(toSet());
  }

  private void publishTable(Placement published, RandomGenerator random) {
    // After a network partition, the table of the larger side prevails.
    long number = (table.getVersion() >> TIE_BIT_COUNT) + published.getOwners().size();
    table = published.toTable(number << TIE_BIT_COUNT | random.nextInt(1 << TIE_BIT_COUNT));
  }
}
