package dev.wayline.server.grpc;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;
import static io.netty.handler.codec.http2.Http2Exception.connectionError;
import static io.netty.handler.codec.http2.Http2FrameTypes.CONTINUATION;
import static io.netty.handler.codec.http2.Http2FrameTypes.HEADERS;
import static io.netty.handler.codec.http2.Http2FrameTypes.PUSH_PROMISE;

import dev.wayline.server.connection.ClientConnection;
import dev.wayline.server.connection.FrameAligner;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2HeadersDecoder;
import org.jspecify.annotations.Nullable;

/** Passes only whole HTTP/2 frames and whole header blocks to Netty. */
final class Http2FrameAligner extends FrameAligner {
  private static final int PREFACE_BYTES = Http2CodecUtil.connectionPrefaceBuf().readableBytes();
  static final int TYPE_OFFSET = 3;
  private static final int FLAGS_OFFSET = 4;
  private static final int STREAM_ID_OFFSET = 5;

  private final Http2HeadersDecoder headersDecoder;
  private boolean hasPreface;
  private @Nullable PartialHeaders partialHeaders;

  private record PartialHeaders(int streamId, boolean endsStream, HeaderBlock block) {}

  Http2FrameAligner(ClientConnection connection, Http2HeadersDecoder headersDecoder) {
    super(connection, FRAME_HEADER_LENGTH);
    this.headersDecoder = headersDecoder;
  }

  @Override
  protected int getFrameBytes(ByteBuf header) throws Http2Exception {
    if (!hasPreface) {
      return PREFACE_BYTES;
    }
    int payloadBytes = header.getUnsignedMedium(header.readerIndex());
    if (payloadBytes > DEFAULT_MAX_FRAME_SIZE) {
      throw connectionError(
          Http2Error.FRAME_SIZE_ERROR,
          "A frame has %d bytes, and the limit is %d.",
          payloadBytes,
          DEFAULT_MAX_FRAME_SIZE);
    }
    return FRAME_HEADER_LENGTH + payloadBytes;
  }

  @Override
  protected void handleFrame(ChannelHandlerContext context, ByteBuf frame) throws Http2Exception {
    if (!hasPreface) {
      hasPreface = true;
      context.fireChannelRead(frame.retain());
      return;
    }
    byte type = frame.getByte(TYPE_OFFSET);
    Http2Flags flags = new Http2Flags(frame.getUnsignedByte(FLAGS_OFFSET));
    int streamId = frame.getInt(STREAM_ID_OFFSET) & Integer.MAX_VALUE;
    if (partialHeaders != null && type == CONTINUATION && streamId == partialHeaders.streamId) {
      partialHeaders.block.appendFragment(frame.skipBytes(FRAME_HEADER_LENGTH));
      if (flags.endOfHeaders()) {
        passHeaders(context, partialHeaders);
        partialHeaders = null;
      }
    } else if (partialHeaders != null || type == PUSH_PROMISE) {
      throw connectionError(
          Http2Error.PROTOCOL_ERROR, "Unexpected frame of type %d on stream %d.", type, streamId);
    } else if (type == HEADERS && !flags.endOfHeaders()) {
      partialHeaders =
          new PartialHeaders(streamId, flags.endOfStream(), new HeaderBlock(headersDecoder));
      partialHeaders.block.appendFragment(
          readFragment(frame.skipBytes(FRAME_HEADER_LENGTH), flags));
    } else {
      context.fireChannelRead(frame.retain());
    }
  }

  /** Removes the padding of a HEADERS frame, and its priority, which the server ignores. */
  private static ByteBuf readFragment(ByteBuf payload, Http2Flags flags) throws Http2Exception {
    int prefixBytes = flags.getPaddingPresenceFieldLength() + flags.getNumPriorityBytes();
    int paddingBytes =
        flags.paddingPresent() && payload.isReadable()
            ? payload.getUnsignedByte(payload.readerIndex())
            : 0;
    int fragmentBytes = payload.readableBytes() - prefixBytes - paddingBytes;
    if (fragmentBytes < 0) {
      throw connectionError(
          Http2Error.PROTOCOL_ERROR, "A HEADERS frame is too short for its flags.");
    }
    return payload.skipBytes(prefixBytes).readSlice(fragmentBytes);
  }

  private static void passHeaders(ChannelHandlerContext context, PartialHeaders headers)
      throws Http2Exception {
    ByteBuf block = headers.block.finishBlock();
    byte type = HEADERS;
    do {
      int payloadBytes = Math.min(block.readableBytes(), DEFAULT_MAX_FRAME_SIZE);
      Http2Flags flags =
          new Http2Flags()
              .endOfStream(type == HEADERS && headers.endsStream)
              .endOfHeaders(payloadBytes == block.readableBytes());
      ByteBuf frame = context.alloc().buffer(FRAME_HEADER_LENGTH + payloadBytes);
      Http2CodecUtil.writeFrameHeader(frame, payloadBytes, type, flags, headers.streamId);
      context.fireChannelRead(frame.writeBytes(block, payloadBytes));
      type = CONTINUATION;
    } while (block.isReadable());
  }

  @Override
  protected void discardInput() {
    super.discardInput();
    partialHeaders = null;
  }

  @Override
  protected int getRetainedBytes() {
    return partialHeaders == null ? 0 : partialHeaders.block.getRetainedBytes();
  }
}
