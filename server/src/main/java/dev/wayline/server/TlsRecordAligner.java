package dev.wayline.server;

import dev.wayline.server.connection.ClientConnection;
import dev.wayline.server.connection.FrameAligner;
import dev.wayline.server.security.Tls;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import org.jspecify.annotations.Nullable;

/**
 * Starts TLS at the first record. Counts an incomplete TLS record, and the records of an incomplete
 * handshake.
 */
final class TlsRecordAligner extends FrameAligner {
  /** The content type (1 byte), the version (2) and the payload's length (2). */
  private static final int HEADER_BYTES = 5;

  private static final int MAJOR_VERSION = 3;
  private static final int MAX_PAYLOAD_BYTES = 18 << 10;

  /** The TLS library accepts no larger handshake message. */
  private static final int MAX_HANDSHAKE_BYTES = 128 << 10;

  private final Tls tls;
  private @Nullable SslHandler tlsHandler;
  private int handshakeBytes;

  TlsRecordAligner(ClientConnection connection, Tls tls) {
    super(connection, HEADER_BYTES);
    this.tls = tls;
  }

  @Override
  protected int getFrameBytes(ByteBuf header) throws NotSslRecordException {
    int payloadBytes = header.getUnsignedShort(header.readerIndex() + 3);
    if (header.getByte(header.readerIndex() + 1) != MAJOR_VERSION
        || payloadBytes > MAX_PAYLOAD_BYTES) {
      throw new NotSslRecordException("a record has an illegal version or length");
    }
    return HEADER_BYTES + payloadBytes;
  }

  @Override
  protected void handleFrame(ChannelHandlerContext context, ByteBuf frame) {
    if (tlsHandler == null) {
      tlsHandler = tls.createServerHandler(context.channel(), frame);
      context.pipeline().addAfter(context.name(), null, tlsHandler);
    }
    handshakeBytes = Math.min(handshakeBytes + frame.readableBytes(), MAX_HANDSHAKE_BYTES);
    context.fireChannelRead(frame.retain());
  }

  @Override
  protected int getRetainedBytes() {
    return tlsHandler == null || tlsHandler.handshakeFuture().isDone() ? 0 : handshakeBytes;
  }
}
