package dev.wayline.core.membership;

import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.RootId;
import java.util.List;
import java.util.Set;

/**
 * One server's opinion of the cluster. Views can differ between servers; that costs only conflicts.
 *
 * @param reachableAddresses the other servers that answer heartbeats, whether they own or not
 * @param isStoreDown whether the store has stopped answering this server
 */
public record View(
    List<Owner> owners, Placement placement, Set<String> reachableAddresses, boolean isStoreDown) {
  public static final View EMPTY = new View(List.of(), Set.of(), false);

  /** An owning server. Calls for it go to {@code nextHop}, which differs if it is unreachable. */
  public record Owner(String address, String nextHop, int share, long hash) {
    /** The share of a server that takes all the roots that hash to it. */
    static final int FULL_SHARE = 8;

    Owner(String address, String nextHop, int share) {
      this(address, nextHop, share, Digests.hashText(address).high());
    }
  }

  View(List<Owner> owners, Set<String> reachableAddresses, boolean isStoreDown) {
    this(owners, new Placement(owners), reachableAddresses, isStoreDown);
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
