package dev.wayline.core.membership;

/** An owning server. Calls for it go to {@code nextHop}, which differs if it is unreachable. */
public record Owner(String address, String nextHop, int share, int loopCount) {
  /** The share of a server that is neither new nor slow. */
  static final int FULL_SHARE = 8;

  @Override
  public String toString() {
    return address
        + (nextHop.equals(address) ? "" : " through " + nextHop)
        + (share == FULL_SHARE ? "" : " at " + share + "/" + FULL_SHARE);
  }
}
