package dev.wayline.server.grpc;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Message;
import dev.wayline.server.gateway.RequestMemory;
import dev.wayline.server.security.RefusedException;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** An RPC that takes its input as whole messages. */
abstract class MessageHandler<T extends Message> implements RpcHandler {
  final GrpcStream stream;
  private final T prototype;
  private final boolean isUrgent;
  private RequestMemory memory;
  private @Nullable MessageBuffer buffer;

  MessageHandler(GrpcStream stream, T prototype, boolean isUrgent) {
    this.stream = stream;
    this.prototype = prototype;
    this.isUrgent = isUrgent;
    this.memory = stream.openMemory(isUrgent);
  }

  /** Must release {@code messageMemory} once it is done with the message, unless it throws. */
  abstract void onMessage(T message, RequestMemory messageMemory) throws RefusedException;

  @Override
  public void onMessageStart(int byteCount) throws RefusedException {
    buffer = new MessageBuffer(memory, byteCount);
  }

  @Override
  public void onMessageData(ByteBuf data) {
    requireNonNull(buffer).appendBytes(data, data.readableBytes());
  }

  @Override
  public void onMessageEnd() throws RefusedException {
    T message = requireNonNull(buffer).parseMessage(prototype);
    buffer = null;
    onMessage(message, memory);
    memory = stream.openMemory(isUrgent);
  }

  @Override
  public void onClosed() {
    buffer = null;
    memory.release();
  }
}
