package dev.wayline.core.cluster.membership;

import dev.wayline.core.cluster.placement.Owner;
import dev.wayline.core.cluster.placement.Placement;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Heartbeat;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One server's opinion of the cluster. Views can differ between servers; that costs only conflicts.
 *
 * @param owners in the order of their addresses
 * @param processIds the other servers that answer heartbeats, owning or not, by address
 * @param isStoreDown whether the store has stopped answering this server
 */
public record View(
    List<Owner> owners, Placement placement, Map<String, Long> processIds, boolean isStoreDown) {
  public static final View EMPTY = new View(List.of(), Placement.EMPTY, Map.of(), false);

  public Set<String> reachableAddresses() {
    return processIds.keySet();
  }

  /** Returns 0, which names no process, if {@code address} is unreachable. */
  public long getProcessId(String address) {
    return processIds.getOrDefault(address, 0L);
  }

  public boolean isOwner(String address, RootId root) {
    Owner owner = placement.findOwner(root);
    return owner != null && owner.address().equals(address);
  }

  public boolean isServing(String address) {
    return !isStoreDown && isOwning(address);
  }

  public boolean isOwning(String address) {
    return owners.stream().anyMatch(owner -> owner.address().equals(address));
  }

  /** Returns the owners that need no relay. */
  List<Heartbeat.Owner> listDirectOwners() {
    return owners.stream()
        .filter(owner -> owner.nextHop().equals(owner.address()))
        .map(
            owner ->
                Heartbeat.Owner.newBuilder()
                    .setAddress(owner.address())
                    .setWeight(owner.weight())
                    .setLoopCount(owner.loopCount())
                    .build())
        .toList();
  }
}
