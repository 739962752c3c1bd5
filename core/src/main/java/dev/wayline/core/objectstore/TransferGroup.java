package dev.wayline.core.objectstore;

/**
 * The transfers that one piece of work needs. If the first one cannot start in time, the work is
 * refused before it has used the link to the store. The later ones wait for their turn.
 */
public final class TransferGroup {
  /** Every admitted stream lengthens the wait for each chunk, which clients allow only 3 s. */
  private static final long MAX_STREAM_WAIT_MILLIS = 800;

  private static final long MAX_CALL_WAIT_MILLIS = 3000;
  private static final long MAX_BACKGROUND_WAIT_MILLIS = 300_000;

  private final long maxWaitMillis;
  private final boolean isStream;
  private boolean isAdmitted;

  private TransferGroup(long maxWaitMillis, boolean isStream) {
    this.maxWaitMillis = maxWaitMillis;
    this.isStream = isStream;
  }

  /** For transfers that follow one another. */
  public static TransferGroup createForStream() {
    return new TransferGroup(MAX_STREAM_WAIT_MILLIS, /* isStream= */ true);
  }

  /** For transfers that are all submitted together. */
  public static TransferGroup createForCall() {
    return new TransferGroup(MAX_CALL_WAIT_MILLIS, /* isStream= */ false);
  }

  /** For a flush or merge, whose retry must build its object again. */
  public static TransferGroup createForBackground() {
    return new TransferGroup(MAX_BACKGROUND_WAIT_MILLIS, /* isStream= */ false);
  }

  /** For work that has started, which is never refused for its wait. */
  public static TransferGroup createAdmitted() {
    TransferGroup group = new TransferGroup(0, /* isStream= */ false);
    group.markAdmitted();
    return group;
  }

  long getMaxWaitMillis() {
    return maxWaitMillis;
  }

  boolean isStream() {
    return isStream;
  }

  boolean isAdmitted() {
    return isAdmitted;
  }

  /** Exempts the group's transfers from refusal. */
  public void markAdmitted() {
    isAdmitted = true;
  }
}
