package dev.wayline.core.membership;

import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.RootId;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One server's opinion of the cluster. Views can differ between servers; that costs only conflicts.
 *
 * @param processIds the other servers that answer heartbeats, owning or not, by address
 * @param isStoreDown whether the store has stopped answering this server
 * @param featureLevel the level that every server of the bucket supports, now and later
 */
public record View(
    List<Owner> owners,
    Placement placement,
    Map<String, Long> processIds,
    boolean isStoreDown,
    int featureLevel) {
  public static final View EMPTY = new View(List.of(), Map.of(), false, 1);

  /** An owning server. Calls for it go to {@code nextHop}, which differs if it is unreachable. */
  public record Owner(String address, String nextHop, int share, long hash) {
    /** The share of a server that takes all the roots that hash to it. */
    static final int FULL_SHARE = 8;

    Owner(String address, String nextHop, int share) {
      this(address, nextHop, share, Digests.hashText(address).high());
    }
  }

  View(List<Owner> owners, Map<String, Long> processIds, boolean isStoreDown, int featureLevel) {
    this(owners, new Placement(owners), processIds, isStoreDown, featureLevel);
  }

  public Set<String> reachableAddresses() {
    return processIds.keySet();
  }

  /** Returns 0, which names no process, if {@code address} is unreachable. */
  public long getProcessId(String address) {
    return processIds.getOrDefault(address, 0L);
  }

  public boolean isOwner(String address, RootId root) {
    Owner owner = placement.findOwner(root);
    return owner != null && owner.address.equals(address);
  }

  public boolean isServing(String address) {
    return !isStoreDown && isOwning(address);
  }

  public boolean isOwning(String address) {
    return owners.stream().anyMatch(owner -> owner.address.equals(address));
  }
}
