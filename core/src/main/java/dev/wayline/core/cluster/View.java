package dev.wayline.core.cluster;

import dev.wayline.core.storage.Digests;
import dev.wayline.core.storage.RootId;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One server's opinion of the cluster. Views can differ between servers; that costs only conflicts.
 *
 * @param reachableAddresses the other servers that answer heartbeats, whether they own or not
 * @param isStoreSilent whether the store has stopped answering this server
 */
public record View(List<Owner> owners, Set<String> reachableAddresses, boolean isStoreSilent) {
  public static final View EMPTY = new View(List.of(), Set.of(), false);

  /** An owning server. Calls for it go to {@code nextHop}, which differs if it is unreachable. */
  public record Owner(String address, String nextHop, long hash) {
    Owner(String address, String nextHop) {
      this(address, nextHop, Digests.hashText(address).high());
    }
  }

  /** Selects an owner by rendezvous hashing, so that only a lost server's roots move. */
  public @Nullable Owner findOwner(long hash) {
    Owner best = null;
    long bestScore = Long.MIN_VALUE;
    for (Owner owner : owners) {
      long score = Digests.mixBits(hash ^ owner.hash);
      if (score >= bestScore) {
        best = owner;
        bestScore = score;
      }
    }
    return best;
  }

  public @Nullable Owner findOwner(RootId root) {
    return findOwner(root.getStableHash());
  }

  public boolean isOwner(String address, RootId root) {
    Owner owner = findOwner(root);
    return owner != null && owner.address.equals(address);
  }

  public boolean isServing(String address) {
    return !isStoreSilent && isOwning(address);
  }

  public boolean isOwning(String address) {
    return owners.stream().anyMatch(owner -> owner.address.equals(address));
  }
}
