package dev.wayline.core.cluster.placement;

import dev.wayline.core.objectstore.Digests;

/** An owning server. Calls for it go to {@code nextHop}, which differs if it is unreachable. */
public record Owner(String address, String nextHop, int weight, int loopCount) {
  /** The weight of a server that is neither new nor slow. */
  public static final int FULL_WEIGHT = 8;

  /** Returns the ID by which clients know the server at {@code address}. */
  public static long computeId(String address) {
    return Digests.hashText(address).high();
  }

  @Override
  public String toString() {
    return address
        + (nextHop.equals(address) ? "" : " through " + nextHop)
        + (weight == FULL_WEIGHT ? "" : " at " + weight + "/" + FULL_WEIGHT);
  }
}
