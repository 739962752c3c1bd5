package dev.wayline.server.grpc;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE;
import static io.netty.handler.codec.http2.Http2Exception.connectionError;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2HeadersDecoder;

/**
 * An HPACK block (RFC 7541) of any size, in bounded memory. An oversized block is discarded field
 * by field, because its fields still change the compression table that all streams share.
 */
final class HeaderBlock {
  /** A Huffman code has at most 30 bits. */
  private static final int MAX_EXPANSION_FACTOR = 4;

  private static final int MAX_BLOCK_BYTES =
      MAX_EXPANSION_FACTOR * GrpcHeaders.MAX_REQUEST_HEADER_BYTES;

  /** A longer string does not fit in the table, so its content has no effect. */
  private static final int MAX_STRING_BYTES = MAX_EXPANSION_FACTOR * DEFAULT_HEADER_TABLE_SIZE;

  // The highest set bit of a field's first byte gives its kind. 0x80 is a table index.
  private static final int INSERTED_LITERAL = 0x40;
  private static final int TABLE_SIZE_UPDATE = 0x20;
  private static final int PLAIN_LITERAL = 0x10;
  private static final int SEVEN_BIT_MASK = 0x7f;
  private static final long INCOMPLETE = -1;

  private final Http2HeadersDecoder decoder;
  private final ByteBuf bytes = Unpooled.buffer(0);
  private boolean isOversized;

  /** The rest of a field with a string above {@link #MAX_STRING_BYTES}. */
  private long bytesToSkip;

  private int stringsToSkip;

  HeaderBlock(Http2HeadersDecoder decoder) {
    this.decoder = decoder;
  }

  void appendFragment(ByteBuf fragment) throws Http2Exception {
    bytes.writeBytes(fragment);
    isOversized |= bytes.readableBytes() > MAX_BLOCK_BYTES;
    if (isOversized) {
      do {
        bytes.markReaderIndex();
      } while (bytes.isReadable() && (isSkipping() ? trySkipString() : tryDiscardField()));
      bytes.resetReaderIndex().discardReadBytes();
    }
  }

  /** Returns the block. For an oversized one, returns a short one that is refused for its size. */
  ByteBuf finishBlock() throws Http2Exception {
    if (!isOversized) {
      return bytes;
    }
    if (bytes.isReadable() || isSkipping()) {
      throw connectionError(Http2Error.COMPRESSION_ERROR, "The header block ends within a field.");
    }
    return encodeOversizedLiteral(PLAIN_LITERAL);
  }

  int getRetainedBytes() {
    return bytes.capacity();
  }

  private boolean isSkipping() {
    return bytesToSkip > 0 || stringsToSkip > 0;
  }

  private boolean trySkipString() throws Http2Exception {
    if (bytesToSkip == 0) {
      long length = readInteger(SEVEN_BIT_MASK);
      if (length == INCOMPLETE) {
        return false;
      }
      bytesToSkip = length;
      stringsToSkip--;
    }
    int byteCount = (int) Math.min(bytesToSkip, bytes.readableBytes());
    bytes.skipBytes(byteCount);
    bytesToSkip -= byteCount;
    return true;
  }

  private boolean tryDiscardField() throws Http2Exception {
    int startIndex = bytes.readerIndex();
    int kind = Math.max(Integer.highestOneBit(bytes.getUnsignedByte(startIndex)), PLAIN_LITERAL);
    long tableIndex = readInteger(kind - 1);
    if (tableIndex == INCOMPLETE) {
      return false;
    }
    if (kind == INSERTED_LITERAL || kind == PLAIN_LITERAL) {
      for (int stringCount = tableIndex == 0 ? 2 : 1; stringCount > 0; stringCount--) {
        long length = readInteger(SEVEN_BIT_MASK);
        if (length > MAX_STRING_BYTES) {
          bytesToSkip = length;
          stringsToSkip = stringCount - 1;
          updateTable(kind, encodeOversizedLiteral(kind));
          return true;
        }
        if (length == INCOMPLETE || length > bytes.readableBytes()) {
          return false;
        }
        bytes.skipBytes((int) length);
      }
    }
    updateTable(kind, bytes.slice(startIndex, bytes.readerIndex() - startIndex));
    return true;
  }

  private void updateTable(int kind, ByteBuf field) throws Http2Exception {
    if (kind == INSERTED_LITERAL || kind == TABLE_SIZE_UPDATE) {
      try {
        decoder.decodeHeaders(1, field);
      } catch (Http2Exception.StreamException _) {
        // The table has the invalid field, and the call is refused for its size.
      }
    }
  }

  /** Returns the next HPACK integer, or {@link #INCOMPLETE}. */
  private long readInteger(int prefixMask) throws Http2Exception {
    long value = bytes.isReadable() ? bytes.readByte() & prefixMask : INCOMPLETE;
    if (value < prefixMask) {
      return value;
    }
    for (int shift = 0; bytes.isReadable(); shift += 7) {
      if (shift >= Integer.SIZE) {
        throw connectionError(Http2Error.COMPRESSION_ERROR, "An HPACK integer exceeds 32 bits.");
      }
      byte digit = bytes.readByte();
      value += (long) (digit & SEVEN_BIT_MASK) << shift;
      if (digit >= 0) {
        return value;
      }
    }
    return INCOMPLETE;
  }

  /** Returns a field that exceeds both the table and a call's limit. */
  private static ByteBuf encodeOversizedLiteral(int kind) {
    int valueBytes = GrpcHeaders.MAX_REQUEST_HEADER_BYTES;
    ByteBuf field =
        Unpooled.buffer().writeByte(kind).writeByte(1).writeByte('x').writeByte(SEVEN_BIT_MASK);
    int remainder = valueBytes - SEVEN_BIT_MASK;
    for (; remainder > SEVEN_BIT_MASK; remainder >>= 7) {
      field.writeByte(remainder | ~SEVEN_BIT_MASK);
    }
    return field.writeByte(remainder).writeBytes("x".repeat(valueBytes).getBytes(US_ASCII));
  }
}
