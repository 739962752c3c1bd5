package dev.wayline.core.membership;

import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.RootId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Assigns roots to owners by rendezvous hashing, so that mainly a lost server's roots move. The
 * shards, and the partitions of one queue, are too few for a hash to spread them evenly, so they
 * are assigned in order of index, skipping owners that already have more than their share.
 * Thread-safe.
 */
public final class Placement {

  private final List<View.Owner> owners;
  private final Map<RootId, View.Owner[]> ownersByGroup = new ConcurrentHashMap<>();

  Placement(List<View.Owner> owners) {
    this.owners = owners;
  }

  public View.@Nullable Owner findOwner(long hash) {
    return owners.isEmpty() ? null : owners.get(selectOwner(hash, _ -> true));
  }

  public View.@Nullable Owner findOwner(RootId root) {
    if (root.index() == 0 || owners.isEmpty()) {
      return findOwner(root.getStableHash());
    }
    RootId group = root.withIndex(0);
    View.Owner[] assigned = ownersByGroup.get(group);
    if (assigned == null || assigned.length <= root.index()) {
      assigned = assignGroup(group, 2 * root.index());
      ownersByGroup.put(group, assigned);
    }
    return assigned[root.index()];
  }

  private View.Owner[] assignGroup(RootId group, int rootCount) {
    View.Owner[] assigned = new View.Owner[rootCount];
    int[] loads = new int[owners.size()];
    int totalShare = owners.stream().mapToInt(View.Owner::share).sum();
    for (int index = 0; index < rootCount; index++) {
      double rootsPerShare = (index + 1.0) / totalShare;
      // Without the slack of 1, a change of owners would move most roots.
      int selected =
          selectOwner(
              group.withIndex(index).getStableHash(),
              owner -> loads[owner] < rootsPerShare * owners.get(owner).share() + 1);
      loads[selected]++;
      assigned[index] = owners.get(selected);
    }
    return assigned;
  }

  private int selectOwner(long hash, IntPredicate hasCapacity) {
    int selected = 0;
    long bestScore = Long.MIN_VALUE;
    for (int owner = 0; owner < owners.size(); owner++) {
      long mixed = Digests.mixBits(hash ^ owners.get(owner).hash());
      boolean isInShare = Math.floorMod(mixed, View.Owner.FULL_SHARE) < owners.get(owner).share();
      long score = (mixed >>> 1) | (isInShare ? 0 : Long.MIN_VALUE);
      if (score >= bestScore && hasCapacity.test(owner)) {
        selected = owner;
        bestScore = score;
      }
    }
    return selected;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Placement placement && owners.equals(placement.owners);
  }

  @Override
  public int hashCode() {
    return owners.hashCode();
  }
}
