package dev.wayline.server.connection;

import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** One inbound connection's activity and standing. It is used only on its loop. */
public final class ClientConnection {
  /** The response header with the fraction of clients that should prefer another server. */
  public static final String SHED_FRACTION_HEADER = "wayline-shed-fraction";

  /** Limits a client that keeps reaching a shedding server to one handshake a second. */
  private static final long MIN_SHED_AGE_MILLIS = 1_000;

  /** The time for a TLS handshake and for the bytes that select a protocol. */
  private static final long HANDSHAKE_TIMEOUT_MILLIS = 30_000;

  private static final long EXCESS_IDLE_TIMEOUT_MILLIS = 5_000;
  private static final long MIN_IDLE_MILLIS_IF_UNUSED = 2_000;
  private static final long MIN_IDLE_MILLIS_IF_USED = 10_000;

  /** Less than this is within the resolution of the {@link PauseDetector}. */
  private static final long MIN_HELD_MILLIS = 4 * PauseDetector.TICK_MILLIS;

  /** The input that the connection limit covers. Ordinary requests stay below it. */
  private static final int UNCHARGED_INPUT_BYTES = 4 << 10;

  private static final int REFUSED_STREAM_BYTES = 2 << 10;

  private final ConnectionManager manager;
  private final Channel channel;
  final long openedMillis;
  private final long retirementMillis;
  private final float shedThreshold = ThreadLocalRandom.current().nextFloat();
  private final List<Runnable> inputDiscarders = new ArrayList<>(3);
  private long idleTimeoutMillis = HANDSHAKE_TIMEOUT_MILLIS;
  private long idleSinceMillis;
  private long inputHeldSinceMillis = Long.MAX_VALUE;
  private Runnable onRetired = () -> {};
  private int openCallCount;
  private int inputBytes;
  private int reservedInputBytes;
  private int refusedStreamCount;
  private boolean isInputExempt;
  private boolean hasProtocol;
  private boolean wasUsed;
  private boolean isRetired;
  private boolean isAborted;

  /** Whether the connection counts toward the limit. Otherwise it is an excess connection. */
  boolean isAdmitted;

  ClientConnection(ConnectionManager manager, Channel channel, long nowMillis, long maxAgeMillis) {
    this.manager = manager;
    this.channel = channel;
    this.idleSinceMillis = nowMillis;
    this.openedMillis = nowMillis;
    this.retirementMillis = nowMillis + maxAgeMillis;
  }

  public Channel getChannel() {
    return channel;
  }

  /** Ends the handshake. {@code onRetired} must ask the client to use a new connection. */
  public void setProtocol(long idleTimeoutMillis, Runnable onRetired) {
    this.hasProtocol = true;
    this.idleSinceMillis = manager.getMonotonicMillis();
    this.idleTimeoutMillis = idleTimeoutMillis;
    this.onRetired = onRetired;
  }

  public void setIdleTimeoutMillis(long idleTimeoutMillis) {
    this.idleTimeoutMillis = idleTimeoutMillis;
  }

  /** Exempts another server's connection from every rule. Its protocol has its own deadlines. */
  public void markAsPeer() {
    manager.removeConnection(this);
  }

  public void beginCall() {
    openCallCount++;
    wasUsed = true;
  }

  public void endCall() {
    openCallCount--;
    idleSinceMillis = manager.getNextSweepMillis();
  }

  /** Returns whether the connection is within the server's limit, or could be brought within. */
  public boolean tryAdmit() {
    return isAdmitted || manager.tryAdmit(this);
  }

  public boolean isRetired() {
    return isRetired;
  }

  /** Asks the client to use a new connection. Open calls continue. */
  public void retire() {
    if (!isRetired) {
      isRetired = true;
      onRetired.run();
    }
  }

  /** Retires {@code shedFraction} of the connections, for clients that ignore the header. */
  public void retireIfShed(float shedFraction) {
    if (shedFraction > shedThreshold
        && manager.getMonotonicMillis() - openedMillis >= MIN_SHED_AGE_MILLIS) {
      retire();
    }
  }

  /** Declares since when the transport has held the input that it is handling now. */
  public void setInputHeldSinceMillis(long monotonicMillis) {
    inputHeldSinceMillis = monotonicMillis;
  }

  /** Returns how long the input that is being handled may have waited in this server. */
  public long getHeldMillis(long nowMillis) {
    long earliestMillis = Math.min(inputHeldSinceMillis, manager.getEarliestInputMillis(nowMillis));
    long heldMillis = isAborted ? Integer.MAX_VALUE : nowMillis - earliestMillis;
    return heldMillis < MIN_HELD_MILLIS ? 0 : heldMillis;
  }

  /** Closes the socket at once, and discards its unread and unsent bytes. */
  public void abort() {
    isAborted = true;
    if (channel.isOpen()) {
      // HTTP/2 and TLS would wait for their streams and their last bytes.
      channel.unsafe().close(channel.voidPromise());
    }
  }

  /** Counts a stream that has no request memory. Closes the connection if too many exist. */
  public void addRefusedStream() {
    refusedStreamCount++;
    manager.addRefusalBytes(REFUSED_STREAM_BYTES);
    if (refusedStreamCount * REFUSED_STREAM_BYTES > UNCHARGED_INPUT_BYTES
        && !manager.hasRefusalSpace()) {
      manager.abortForMemory(this);
    }
  }

  public void removeRefusedStream() {
    refusedStreamCount--;
    manager.addRefusalBytes(-REFUSED_STREAM_BYTES);
  }

  void addInputDiscarder(Runnable discarder) {
    inputDiscarders.add(discarder);
  }

  void discardInput() {
    while (!inputDiscarders.isEmpty()) {
      inputDiscarders.removeLast().run();
    }
  }

  /** Lets this connection hold {@code byteCount} bytes of input without being closed for them. */
  public boolean tryReserveInput(int byteCount) {
    int addedBytes = Math.max(0, byteCount - UNCHARGED_INPUT_BYTES) - reservedInputBytes;
    if (addedBytes != 0) {
      if (!manager.tryReserveInput(addedBytes)) {
        return false;
      }
      reservedInputBytes += addedBytes;
      addInputBytes(0);
    }
    return true;
  }

  void addInputBytes(int byteCount) {
    if (!isInputExempt) {
      inputBytes += byteCount;
      if (Math.max(inputBytes, inputBytes - byteCount) > UNCHARGED_INPUT_BYTES) {
        manager.chargeInput(this, inputBytes - UNCHARGED_INPUT_BYTES - reservedInputBytes);
      }
    }
  }

  /** Ends the accounting of a closed connection, or of a peer's, which moves to another loop. */
  void exemptInput() {
    isInputExempt = true;
    manager.chargeInput(this, 0);
  }

  void enforceTimeouts(long nowMillis) {
    long timeoutMillis = isAdmitted ? idleTimeoutMillis : EXCESS_IDLE_TIMEOUT_MILLIS;
    if (openCallCount == 0 && nowMillis - idleSinceMillis >= timeoutMillis) {
      abort();
    } else if (nowMillis >= retirementMillis) {
      retire();
    }
  }

  boolean hasOpenCall() {
    return openCallCount > 0;
  }

  boolean isEvictable(long nowMillis) {
    long minIdleMillis = wasUsed ? MIN_IDLE_MILLIS_IF_USED : MIN_IDLE_MILLIS_IF_UNUSED;
    return isAdmitted
        && hasProtocol
        && openCallCount == 0
        && nowMillis - idleSinceMillis >= minIdleMillis;
  }

  /** Standby connections, which have never carried a call, have the lowest rank. */
  long getEvictionRank() {
    return wasUsed ? idleSinceMillis : Long.MIN_VALUE;
  }
}
