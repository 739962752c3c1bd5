package dev.wayline.core.expiry;

/** Turns the heartbeats of one peer, which may hold renewals, into evidence. */
public final class PeerProgress {
  /** By then, a peer whose calls do not arrive has rerouted them. */
  private static final long MAX_REQUEST_GAP_MILLIS = GracePeriods.MAX_GRACE_MILLIS;

  private static final long NEVER = Long.MIN_VALUE;

  private final ServerStalls stalls;
  private final long intervalMillis;
  private long responseMillis;

  /** When its last heartbeat arrived on the connection that also carries its forwards. */
  private long requestMillis = NEVER;

  /** Like {@link #requestMillis}, but for the servers whose calls the peer relays here. */
  private long relayedRequestMillis = NEVER;

  private InputProgress input = InputProgress.UNLIMITED;

  /** The peer sends a heartbeat every {@code intervalMillis}. */
  public PeerProgress(ServerStalls stalls, long intervalMillis) {
    this.stalls = stalls;
    this.intervalMillis = intervalMillis;
  }

  /** While a peer was silent, the renewals that it had received could not arrive either. */
  public void recordResponse(boolean isKnownProcess, long nowMillis) {
    if (isKnownProcess) {
      stalls.recordTick(responseMillis, intervalMillis, nowMillis);
    }
    responseMillis = nowMillis;
  }

  public void recordRequest(boolean isKnownProcess, long nowMillis) {
    if (isKnownProcess && isCalling(nowMillis)) {
      stalls.recordTick(requestMillis, intervalMillis, nowMillis);
    }
    requestMillis = nowMillis;
  }

  /** A gap between the requests that the peer receives as a relay is a stall too. */
  public void recordRelayedRequest(long ageMillis, long nowMillis) {
    long previousMillis = relayedRequestMillis;
    relayedRequestMillis = nowMillis - ageMillis;
    if (isRecent(previousMillis, nowMillis)) {
      long graceEndMillis =
          GracePeriods.computeGraceEndMillis(previousMillis + intervalMillis, relayedRequestMillis);
      stalls.addGracePeriod(previousMillis, graceEndMillis, nowMillis);
    }
  }

  public void clearRelayedRequest() {
    relayedRequestMillis = NEVER;
  }

  /** The clients of a lost peer must reconnect before they can renew, whoever owns their keys. */
  public void recordLoss(long nowMillis) {
    long startMillis = getSilenceStartMillis(/* isResponseDue= */ true, nowMillis);
    stalls.addGracePeriod(startMillis, nowMillis + GracePeriods.MAX_GRACE_MILLIS, nowMillis);
  }

  public void setInput(InputProgress reported) {
    input = reported;
  }

  public InputProgress getInput() {
    return input;
  }

  public boolean isCalling(long nowMillis) {
    return isRecent(requestMillis, nowMillis);
  }

  public long getRequestMillis() {
    return requestMillis;
  }

  /** Returns since when the peer may hold a renewal, or {@link Long#MAX_VALUE}. */
  public long getSilenceStartMillis(boolean isResponseDue, long nowMillis) {
    long startMillis = isResponseDue ? responseMillis : Long.MAX_VALUE;
    if (isCalling(nowMillis)) {
      startMillis = Math.min(startMillis, requestMillis);
    }
    return isRecent(relayedRequestMillis, nowMillis)
        ? Math.min(startMillis, relayedRequestMillis)
        : startMillis;
  }

  private static boolean isRecent(long timeMillis, long nowMillis) {
    return timeMillis > nowMillis - MAX_REQUEST_GAP_MILLIS;
  }
}
