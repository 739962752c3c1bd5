package dev.wayline.core.runtime;

import com.google.protobuf.ByteString;
import dev.wayline.core.memory.StateMemory;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.proto.FollowUps;

/**
 * Slows the result transfers whose follow-ups go to many queues on a full server, since the outbox
 * needs memory for each destination. Meanwhile the follow-ups wait in their key's task result.
 */
public final class FanOutLimit {
  private FanOutLimit() {}

  public static boolean tryAdmitFollowUps(RootView root, ByteString followUps) {
    return tryAdmitFollowUps(root.getStorage(), followUps);
  }

  /** {@code followUps} is a serialized {@link FollowUps}. */
  public static boolean tryAdmitFollowUps(Storage storage, ByteString followUps) {
    StateMemory memory = storage.stateMemory();
    return followUps.isEmpty()
        || !memory.isFull()
        || memory.tryAdmitFanOut(
            Envelope.parseVerified(followUps, FollowUps.parser()).getBatchesCount(),
            storage.loop().getMonotonicMillis());
  }
}
