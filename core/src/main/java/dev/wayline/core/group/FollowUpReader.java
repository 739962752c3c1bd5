package dev.wayline.core.group;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.core.port.MemoryPool;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.runtime.Root;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * Reads the follow-ups of groups that finish, within a memory pool of the server. No request limits
 * how many groups finish at once, so a reservation lasts until the outbox has relayed the
 * follow-ups.
 */
final class FollowUpReader {
  static final long POLL_INTERVAL_MILLIS = 100;

  private static final int MAX_UNRESERVED_BYTES = 1024;

  /** Keeps an unavailable destination from blocking other groups indefinitely. */
  private static final long RESERVATION_TIMEOUT_MILLIS = 60_000;

  private final Root root;
  private final LongPredicate hasOutgoing;

  /** {@code hasOutgoing} returns whether the outbox has follow-ups with a given source hash. */
  FollowUpReader(Root root, LongPredicate hasOutgoing) {
    this.root = root;
    this.hasOutgoing = hasOutgoing;
  }

  /** Returns false if the pool is full. One payload may exceed it, so a large one cannot starve. */
  boolean tryReadFollowUps(
      Payload payload, long sourceHash, Consumer<ByteString> onData, Consumer<Failure> onFailure) {
    MemoryPool.Reservation reservation =
        root.getStorage().stateMemory().getFollowUpPool().openReservation();
    if (payload.getLength() > MAX_UNRESERVED_BYTES) {
      if (!reservation.tryGrowTo(1, 1)) {
        return false;
      }
      reservation.addBytes(payload.getLength());
    }
    root.readPayload(
        payload,
        followUps -> {
          root.getScope().runTask(() -> onData.accept(followUps));
          if (reservation.getReservedBytes() > 0) {
            releaseAfterRelay(reservation, sourceHash, RESERVATION_TIMEOUT_MILLIS);
          }
        },
        failure -> {
          reservation.releaseAll();
          root.getScope().runTask(() -> onFailure.accept(failure));
        });
    return true;
  }

  private void releaseAfterRelay(
      MemoryPool.Reservation reservation, long sourceHash, long remainingMillis) {
    if (root.getScope().isClosed() || remainingMillis <= 0 || !hasOutgoing.test(sourceHash)) {
      reservation.releaseAll();
      return;
    }
    root.getLoop()
        .schedule(
            POLL_INTERVAL_MILLIS,
            () ->
                releaseAfterRelay(reservation, sourceHash, remainingMillis - POLL_INTERVAL_MILLIS));
  }
}
