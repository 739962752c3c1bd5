package dev.wayline.server.grpc;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.server.gateway.RequestMemory;
import dev.wayline.server.security.RefusedException;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Splits a stream into gRPC messages: a compression flag, a length of four bytes, and the bytes.
 */
final class MessageDeframer {
  static final int HEADER_BYTES = 5;

  private final RequestMemory compressionMemory;
  private final int maxMessageBytes;
  private boolean acceptsGzip;
  private long header;
  private int headerByteCount;
  private int remainingBytes;
  private @Nullable ByteBuf compressedMessage;

  MessageDeframer(RequestMemory compressionMemory, int maxMessageBytes) {
    this.compressionMemory = compressionMemory;
    this.maxMessageBytes = maxMessageBytes;
  }

  void enableGzip() {
    acceptsGzip = true;
  }

  boolean isInsideMessage() {
    return headerByteCount > 0;
  }

  /** Reads {@code data} as far as the end of one message. */
  void readMessage(ByteBuf data, RpcHandler handler) throws RefusedException {
    while (headerByteCount < HEADER_BYTES) {
      if (!data.isReadable()) {
        return;
      }
      header = header << Byte.SIZE | data.readUnsignedByte();
      if (++headerByteCount == HEADER_BYTES) {
        startMessage(handler);
      }
    }
    ByteBuf part = data.readSlice(Math.min(remainingBytes, data.readableBytes()));
    remainingBytes -= part.readableBytes();
    if (compressedMessage == null) {
      handler.onMessageData(part);
    } else {
      compressedMessage.writeBytes(part);
    }
    if (remainingBytes == 0) {
      header = 0;
      headerByteCount = 0;
      if (compressedMessage != null) {
        decompressMessage(compressedMessage, handler);
        releaseMemory();
      }
      handler.onMessageEnd();
    }
  }

  void releaseMemory() {
    compressedMessage = null;
    compressionMemory.release();
  }

  private void startMessage(RpcHandler handler) throws RefusedException {
    remainingBytes = checkLength(header & 0xffffffffL);
    if (header >>> Integer.SIZE == 0) {
      handler.onMessageStart(remainingBytes);
    } else if (!acceptsGzip) {
      throw new FramingException("A message is compressed, but grpc-encoding is not gzip.");
    } else {
      compressionMemory.reserveFor(remainingBytes, 0);
      compressedMessage = Unpooled.wrappedBuffer(new byte[remainingBytes]).clear();
    }
  }

  private void decompressMessage(ByteBuf message, RpcHandler handler) throws RefusedException {
    try (InputStream input = new GZIPInputStream(new ByteBufInputStream(message))) {
      // gzip ends with the length of its content.
      int byteCount = checkLength(message.getUnsignedIntLE(message.capacity() - Integer.BYTES));
      compressionMemory.reserveFor(byteCount, 0);
      byte[] bytes = new byte[byteCount];
      if (input.readNBytes(bytes, 0, byteCount) < byteCount || input.read() >= 0) {
        throw new IOException("the length differs from that in the trailer");
      }
      handler.onMessageStart(byteCount);
      handler.onMessageData(Unpooled.wrappedBuffer(bytes));
    } catch (IOException exception) {
      throw new FramingException(
          "A compressed message is not valid gzip, the only encoding that this server accepts.");
    }
  }

  private int checkLength(long byteCount) throws RefusedException {
    if (byteCount > maxMessageBytes) {
      throw new FramingException(
          Status.Code.RESOURCE_EXHAUSTED,
          FailureCode.TOO_LARGE,
          "The message has %d bytes, and the limit is %d.".formatted(byteCount, maxMessageBytes));
    }
    return (int) byteCount;
  }
}
