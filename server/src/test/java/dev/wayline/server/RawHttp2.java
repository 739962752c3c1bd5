package dev.wayline.server;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;

/** A blocking HTTP/2 client that sends what gRPC libraries refuse to. */
final class RawHttp2 implements AutoCloseable {
  private final Socket socket;
  private final DataInputStream input;
  private final DataOutputStream output;
  private final DefaultHttp2HeadersEncoder encoder = new DefaultHttp2HeadersEncoder();
  private final DefaultHttp2HeadersDecoder decoder = new DefaultHttp2HeadersDecoder();
  private int streamId = -1;

  private record Frame(byte type, Http2Flags flags, int streamId, ByteBuf payload) {}

  RawHttp2(int port) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(1000 * TestServer.TIMEOUT_SECONDS);
    input = new DataInputStream(socket.getInputStream());
    output = new DataOutputStream(socket.getOutputStream());
    output.write(ByteBufUtil.getBytes(Http2CodecUtil.connectionPrefaceBuf()));
    writeFrame(Http2FrameTypes.SETTINGS, 0, 0, Unpooled.EMPTY_BUFFER);
    writeFrame(Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0, Unpooled.EMPTY_BUFFER);
  }

  /**
   * Sends one empty gRPC message on a new stream, and returns the response's headers and trailers.
   */
  Http2Headers sendCall(Http2Headers headers) throws IOException, Http2Exception {
    openStream(headers);
    writeFrame(
        Http2FrameTypes.DATA, Http2Flags.END_STREAM, streamId, Unpooled.wrappedBuffer(new byte[5]));
    return readResponse();
  }

  /** Returns the ID of the new stream. */
  @CanIgnoreReturnValue
  int openStream(Http2Headers headers) throws IOException, Http2Exception {
    ByteBuf block = Unpooled.buffer();
    encoder.encodeHeaders(streamId + 2, headers, block);
    return openStream(block, Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE);
  }

  /** Sends an encoded header block in frames of {@code frameBytes}. */
  @CanIgnoreReturnValue
  int openStream(ByteBuf block, int frameBytes) throws IOException {
    streamId += 2;
    for (byte type = Http2FrameTypes.HEADERS;
        block.isReadable();
        type = Http2FrameTypes.CONTINUATION) {
      ByteBuf part = block.readSlice(Math.min(block.readableBytes(), frameBytes));
      writeFrame(type, block.isReadable() ? 0 : Http2Flags.END_HEADERS, streamId, part);
    }
    return streamId;
  }

  /** Counts the bytes in DATA frames until the server has answered a new PING frame. */
  int countDataBytes() throws IOException {
    writeFrame(Http2FrameTypes.PING, 0, 0, Unpooled.copyLong(0));
    int dataBytes = 0;
    for (Frame frame = readFrame(); frame.type != Http2FrameTypes.PING; frame = readFrame()) {
      dataBytes += frame.type == Http2FrameTypes.DATA ? frame.payload.readableBytes() : 0;
    }
    return dataBytes;
  }

  /** Returns the last stream ID of the next GOAWAY frame. */
  int readGoAway() throws IOException {
    Frame frame = readFrame();
    while (frame.type != Http2FrameTypes.GO_AWAY) {
      frame = readFrame();
    }
    return frame.payload.readInt();
  }

  Http2Headers readResponse() throws IOException, Http2Exception {
    Http2Headers response = new DefaultHttp2Headers();
    while (true) {
      Frame frame = readFrame();
      if (frame.type == Http2FrameTypes.HEADERS) {
        response.add(decoder.decodeHeaders(frame.streamId, frame.payload));
        if (frame.flags.endOfStream()) {
          return response;
        }
      }
    }
  }

  private Frame readFrame() throws IOException {
    int lengthAndType = input.readInt();
    return new Frame(
        (byte) lengthAndType,
        new Http2Flags((short) input.readUnsignedByte()),
        input.readInt(),
        Unpooled.wrappedBuffer(input.readNBytes(lengthAndType >>> Byte.SIZE)));
  }

  void writeFrame(byte type, int flags, int frameStreamId, ByteBuf payload) throws IOException {
    output.writeInt(payload.readableBytes() << Byte.SIZE | type);
    output.writeByte(flags);
    output.writeInt(frameStreamId);
    output.write(ByteBufUtil.getBytes(payload));
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
