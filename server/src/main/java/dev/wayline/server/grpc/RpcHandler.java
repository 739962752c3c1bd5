package dev.wayline.server.grpc;

import dev.wayline.api.v1.Failure;
import dev.wayline.server.gateway.DrainListener;
import dev.wayline.server.security.RefusedException;
import io.netty.buffer.ByteBuf;

/**
 * The receiver of one RPC's input. It learns a message's length before its bytes, so that it can
 * reserve memory. A {@link RefusedException} ends the RPC with that failure.
 */
interface RpcHandler extends DrainListener {
  RpcHandler NONE = new RpcHandler() {};

  default void onMessageStart(int byteCount) throws RefusedException {}

  /** Must read all of {@code data}, and keep no reference to it. */
  default void onMessageData(ByteBuf data) throws RefusedException {}

  default void onMessageEnd() throws RefusedException {}

  default void onInputEnd() throws RefusedException {}

  /** Returns whether the client may send nothing between two messages, for any time. */
  default boolean allowsIdleInput() {
    return false;
  }

  /** Returns the failure with which to end the RPC, after {@code cause} has broken its input. */
  default Failure translateFailure(Failure cause) {
    return cause;
  }

  /** Runs once, when the RPC has ended for any reason. */
  default void onClosed() {}

  @Override
  default void onDrainStarted() {}
}
