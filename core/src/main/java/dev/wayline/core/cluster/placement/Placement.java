package dev.wayline.core.cluster.placement;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.wayline.api.v1.RoutingTable;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.ShardMap;
import dev.wayline.core.proto.RootRef;
import dev.wayline.core.proto.SlotTable;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns roots to owners and their loops. Every root maps to one of a fixed number of slots: a
 * shard to its own, a key by its hash, and a queue's partitions to consecutive ones. A placement is
 * the cluster's {@link SlotTable}, balanced over the present owners with the fewest moves, so
 * servers that see the same owners agree without an exchange. Immutable.
 */
public final class Placement {
  public static final Placement EMPTY = new Placement(List.of(), new int[0], new int[0]);

  /** The slots of a bucket without shards. They divide evenly enough among 100 servers. */
  private static final int DEFAULT_SLOT_COUNT = 512;

  private final List<Owner> owners;
  private final int[] ownerIndexes;
  private final int[] loopIndexes;

  private Placement(List<Owner> owners, int[] ownerIndexes, int[] loopIndexes) {
    this.owners = owners;
    this.ownerIndexes = ownerIndexes;
    this.loopIndexes = loopIndexes;
  }

  static int getSlotCount(ShardMap shardMap) {
    return shardMap.getUsedCount() > 0 ? shardMap.getUsedCount() : DEFAULT_SLOT_COUNT;
  }

  /**
   * Balances {@code table}, which may be empty, over the sorted {@code owners}. If it has fewer
   * slots, each new one starts with the slot whose keys it takes.
   */
  static Placement fromTable(SlotTable table, int slotCount, List<Owner> owners) {
    if (owners.isEmpty()) {
      return EMPTY;
    }
    List<String> addresses = owners.stream().map(Owner::address).toList();
    int[] newIndexes = table.getAddressesList().stream().mapToInt(addresses::indexOf).toArray();
    int[] tableOwners = fillArray(slotCount, SlotBalancer.UNASSIGNED);
    int tableSlotCount = table.getAddressIndexesCount();
    if (tableSlotCount > 0) {
      Arrays.setAll(
          tableOwners, slot -> newIndexes[table.getAddressIndexes(slot % tableSlotCount)]);
    }
    int[] ownerIndexes = tableOwners.clone();
    int[] ownerWeights = owners.stream().mapToInt(Owner::weight).toArray();
    SlotBalancer.balanceSlots(
        ownerIndexes,
        IntStream.of(ownerWeights).sum() > 0 ? ownerWeights : fillArray(ownerWeights.length, 1));
    int[] loopIndexes = new int[slotCount];
    Arrays.setAll(
        loopIndexes,
        slot ->
            ownerIndexes[slot] == tableOwners[slot]
                ? table.getLoopIndexes(slot % tableSlotCount)
                : SlotBalancer.UNASSIGNED);
    Placement placement = new Placement(owners, ownerIndexes, loopIndexes);
    IntStream.range(0, owners.size()).forEach(placement::balanceLoops);
    return placement;
  }

  private void balanceLoops(int ownerIndex) {
    int loopCount = owners.get(ownerIndex).loopCount();
    int[] slots =
        IntStream.range(0, ownerIndexes.length)
            .filter(slot -> ownerIndexes[slot] == ownerIndex)
            .toArray();
    // A server can restart with fewer loops.
    int[] holders =
        IntStream.of(slots)
            .map(
                slot -> loopIndexes[slot] < loopCount ? loopIndexes[slot] : SlotBalancer.UNASSIGNED)
            .toArray();
    SlotBalancer.balanceSlots(holders, fillArray(loopCount, 1));
    for (int index = 0; index < slots.length; index++) {
      loopIndexes[slots[index]] = holders[index];
    }
  }

  /**
   * Returns the result of one round of the {@link LoadBalancer}, which relieves only the servers at
   * {@code saturatedAddresses}. There must be an owner.
   */
  Placement balanceLoads(int[] slotLoads, Set<String> saturatedAddresses) {
    int stride = owners.stream().mapToInt(Owner::loopCount).max().orElseThrow();
    int[] holders = new int[ownerIndexes.length];
    Arrays.setAll(holders, slot -> stride * ownerIndexes[slot] + loopIndexes[slot]);
    double[] weights = new double[stride * owners.size()];
    for (int index = 0; index < owners.size(); index++) {
      Owner owner = owners.get(index);
      // If all weights are 0, all owners have slots.
      double loopWeight = Math.max(owner.weight(), 0.01) / owner.loopCount();
      Arrays.fill(weights, stride * index, stride * index + owner.loopCount(), loopWeight);
    }
    LoadBalancer.swapSlots(
        holders,
        weights,
        slotLoads,
        loop -> saturatedAddresses.contains(owners.get(loop / stride).address()));
    return new Placement(
        owners,
        IntStream.of(holders).map(holder -> holder / stride).toArray(),
        IntStream.of(holders).map(holder -> holder % stride).toArray());
  }

  SlotTable toTable(long version) {
    return SlotTable.newBuilder()
        .setVersion(version)
        .addAllAddresses(Lists.transform(owners, Owner::address))
        .addAllAddressIndexes(Ints.asList(ownerIndexes))
        .addAllLoopIndexes(Ints.asList(loopIndexes))
        .build();
  }

  /** Returns the table with which the clients of the server at {@code address} find owners. */
  public RoutingTable toRoutingTable(String address, boolean isPacked) {
    return RoutingTable.newBuilder()
        .setServerId(Owner.computeId(address))
        .addAllOwnerIds(Lists.transform(owners, owner -> Owner.computeId(owner.address())))
        .addAllSlotOwners(Ints.asList(ownerIndexes))
        .setPacked(isPacked)
        .build();
  }

  List<Owner> getOwners() {
    return owners;
  }

  public @Nullable Owner findOwner(long hash) {
    return owners.isEmpty()
        ? null
        : owners.get(ownerIndexes[Math.floorMod(hash, ownerIndexes.length)]);
  }

  public @Nullable Owner findOwner(RootId root) {
    return findOwner(getSlotHash(root));
  }

  /** Returns the index of a root's loop on its owner. There must be an owner. */
  public int getLoopIndex(RootId root) {
    int slot = Math.floorMod(getSlotHash(root), loopIndexes.length);
    return root.isSingleKey()
        ? Math.floorMod(root.low(), owners.get(ownerIndexes[slot]).loopCount())
        : loopIndexes[slot];
  }

  /** Returns whether a root is on another server or loop than in {@code previous}. */
  public boolean hasMoved(RootId root, Placement previous) {
    Owner owner = findOwner(root);
    Owner previousOwner = previous.findOwner(root);
    return owner == null
        || previousOwner == null
        || !owner.address().equals(previousOwner.address())
        || getLoopIndex(root) != previous.getLoopIndex(root);
  }

  private static int[] fillArray(int length, int value) {
    int[] array = new int[length];
    Arrays.fill(array, value);
    return array;
  }

  static long getSlotHash(RootId root) {
    return root.kind() == RootRef.Kind.SHARD ? root.index() : (root.high() >> 1) + root.index();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Placement placement
        && owners.equals(placement.owners)
        && Arrays.equals(ownerIndexes, placement.ownerIndexes)
        && Arrays.equals(loopIndexes, placement.loopIndexes);
  }

  @Override
  public int hashCode() {
    return owners.hashCode();
  }
}
