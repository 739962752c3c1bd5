package dev.wayline.server.peer;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.wayline.api.Limits;
import dev.wayline.server.peer.Handshake.Role;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import javax.crypto.SecretKey;
import org.jspecify.annotations.Nullable;

/**
 * What both ends of a peer connection share. A frame is its payload's length (4 bytes), its type
 * (1) and a call ID (8), then the payload. The header and the payload are each followed by a {@link
 * FrameAuthenticator} tag. The frames of one loop iteration share a buffer and a flush.
 */
abstract class FramedConnection extends ByteToMessageDecoder {
  static final byte HEARTBEAT = 0;
  static final byte REQUEST = 1;
  static final byte RESPONSE = 2;
  static final byte CANCEL = 3;

  private static final int HEADER_BYTES = Integer.BYTES + Byte.BYTES + Long.BYTES;
  private static final int MAX_PAYLOAD_BYTES = 2 * Limits.MAX_FRAME_BYTES;
  private static final int BATCH_BYTES = 64 << 10;
  private static final WriteBufferWaterMark UNSENT_BYTES =
      new WriteBufferWaterMark(96 << 20, 128 << 20);

  // TCP takes minutes to report a host that has vanished, and to resume after a long partition.
  private static final int HEARTBEAT_SECONDS = 2;
  private static final int READ_TIMEOUT_SECONDS = 10;

  /** Spares protobuf a new array for each frame. Parsed messages must not alias it. */
  private final byte[] readArray = new byte[BATCH_BYTES];

  private @Nullable ChannelHandlerContext context;
  private @Nullable ByteBuf batch;
  private boolean authenticated;
  private FrameAuthenticator outputAuthenticator = FrameAuthenticator.NONE;
  private FrameAuthenticator inputAuthenticator = FrameAuthenticator.NONE;
  private boolean isHeaderVerified;

  /** Consumes handshake bytes, and calls {@link #finishHandshake} after the last. */
  abstract void readHandshake(ChannelHandlerContext context, ByteBuf input) throws IOException;

  /** Handles one frame, and ignores one of an unknown type. */
  abstract void onFrame(byte type, long callId, CodedInputStream payload) throws IOException;

  final void finishHandshake(SecretKey key, Role ownRole, byte[] callerNonce, byte[] calleeNonce)
      throws IOException {
    Role peerRole = ownRole == Role.CALLER ? Role.CALLEE : Role.CALLER;
    outputAuthenticator = Handshake.createAuthenticator(key, ownRole, callerNonce, calleeNonce);
    inputAuthenticator = Handshake.createAuthenticator(key, peerRole, callerNonce, calleeNonce);
    authenticated = true;
  }

  final boolean isAuthenticated() {
    return authenticated;
  }

  final Channel getChannel() {
    return requireNonNull(context).channel();
  }

  final void sendFrame(byte type, long callId, MessageLite payload) {
    Channel channel = getChannel();
    int payloadBytes = payload.getSerializedSize();
    int frameBytes = HEADER_BYTES + payloadBytes + 2 * outputAuthenticator.getTagBytes();
    if (batch == null) {
      channel.eventLoop().execute(this::flushBatch);
    } else if (batch.writableBytes() < frameBytes) {
      var _ = channel.write(batch, channel.voidPromise());
      batch = null;
    }
    if (batch == null) {
      batch = channel.alloc().heapBuffer(Math.max(BATCH_BYTES, frameBytes));
    }
    batch.writeInt(payloadBytes).writeByte(type).writeLong(callId);
    outputAuthenticator.appendTag(batch, HEADER_BYTES);
    CodedOutputStream output =
        CodedOutputStream.newInstance(
            batch.array(), batch.arrayOffset() + batch.writerIndex(), payloadBytes);
    try {
      payload.writeTo(output);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    batch.writerIndex(batch.writerIndex() + payloadBytes);
    outputAuthenticator.appendTag(batch, payloadBytes);
  }

  private void flushBatch() {
    ByteBuf fullBatch = requireNonNull(batch);
    batch = null;
    var _ = getChannel().writeAndFlush(fullBatch, getChannel().voidPromise());
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    this.context = context;
    context.channel().config().setWriteBufferWaterMark(UNSENT_BYTES);
  }

  final void startIdleTimers(ChannelHandlerContext context) {
    context
        .pipeline()
        .addBefore(
            context.name(), null, new IdleStateHandler(READ_TIMEOUT_SECONDS, HEARTBEAT_SECONDS, 0));
  }

  @Override
  protected final void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws IOException {
    if (!context.channel().isActive()) {
      input.skipBytes(input.readableBytes());
      return;
    }
    if (!authenticated) {
      readHandshake(context, input);
      return;
    }
    int tagBytes = inputAuthenticator.getTagBytes();
    while (input.readableBytes() >= HEADER_BYTES + tagBytes) {
      // With a changed length, the connection would wait for a payload that never ends.
      if (!isHeaderVerified) {
        inputAuthenticator.verifyTag(input, HEADER_BYTES);
        isHeaderVerified = true;
      }
      int payloadBytes = input.getInt(input.readerIndex());
      if (payloadBytes < 0 || payloadBytes > MAX_PAYLOAD_BYTES) {
        throw new IOException(
            "frame length " + payloadBytes + " is outside 0.." + MAX_PAYLOAD_BYTES);
      }
      if (input.readableBytes() < HEADER_BYTES + payloadBytes + 2 * tagBytes) {
        return;
      }
      byte type = input.skipBytes(Integer.BYTES).readByte();
      long callId = input.readLong();
      isHeaderVerified = false;
      inputAuthenticator.verifyTag(input.skipBytes(tagBytes), payloadBytes);
      byte[] payload = payloadBytes <= readArray.length ? readArray : new byte[payloadBytes];
      input.readBytes(payload, 0, payloadBytes).skipBytes(tagBytes);
      onFrame(type, callId, CodedInputStream.newInstance(payload, 0, payloadBytes));
    }
  }

  /** The decoder passes no message on, so the superclass would continue a paused read. */
  @Override
  public final void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
  }

  @Override
  public final void userEventTriggered(ChannelHandlerContext context, Object event)
      throws IOException {
    if (event instanceof IdleStateEvent idle) {
      if (idle.state() == IdleState.READER_IDLE) {
        throw new IOException("no data from the peer for " + READ_TIMEOUT_SECONDS + " s");
      }
      if (authenticated) {
        sendFrame(HEARTBEAT, 0, Empty.getDefaultInstance());
      }
    }
  }
}
