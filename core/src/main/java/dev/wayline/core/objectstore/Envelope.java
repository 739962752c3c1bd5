package dev.wayline.core.objectstore;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Empty;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/**
 * The frame of every stored object: a header, raw payload bytes, and then one protobuf message.
 *
 * <pre>
 * "WAYL" | format version (1) | CRC32C of all that follows (4) | kind (1) | message length (4)
 * </pre>
 */
public record Envelope(int formatVersion, Kind kind, ByteString payloads, ByteString message) {
  public static final int FORMAT_VERSION = 2;
  public static final int HEADER_BYTES = 14;

  static final int CHECKSUM_OFFSET = 5;
  static final int CHECKED_OFFSET = 9;

  private static final int MAGIC = 0x5741594c;
  private static final int VERSION_OFFSET = 4;

  /** Replaces a data object that the store has lost. Every payload in it reads as damaged. */
  public static final ByteString PLACEHOLDER = encodeObject(Kind.ITEM, List.of());

  /** What an object holds. */
  public enum Kind {
    FORMAT('F'),
    MEMBERS('M'),
    CLOCKS('T'),
    ROLLBACK_MARKER('W'),
    ROLLBACK_MARKER_RECORD('L'),
    ALARM('A'),
    BACKUP('B'),
    BACKUP_PART('P'),
    ROOT('R'),
    LOG_ENTRY('E'),
    SEGMENT('S'),
    ITEM('I'),
    CHUNK('C');

    private final byte code;

    Kind(char code) {
      this.code = (byte) code;
    }
  }

  public static ByteString encodeObject(Kind kind, MessageLite message) {
    return encodeObject(kind, List.of(), message);
  }

  public static ByteString encodeObject(Kind kind, List<ByteString> payloads) {
    return encodeObject(kind, payloads, Empty.getDefaultInstance());
  }

  public static ByteString encodeObject(Kind kind, List<ByteString> payloads, MessageLite message) {
    return encodeObject(kind, payloads, message, _ -> {});
  }

  /** {@code finishBytes} may change the encoded object before its checksum is computed. */
  public static ByteString encodeObject(
      Kind kind, List<ByteString> payloads, MessageLite message, Consumer<byte[]> finishBytes) {
    int messageBytes = message.getSerializedSize();
    int messageOffset = HEADER_BYTES;
    for (ByteString payload : payloads) {
      messageOffset += payload.size();
    }
    byte[] bytes = new byte[messageOffset + messageBytes];
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    buffer
        .position(VERSION_OFFSET)
        .put((byte) FORMAT_VERSION)
        .putInt(0)
        .put(kind.code)
        .putInt(messageBytes);
    payloads.forEach(payload -> payload.copyTo(buffer));
    try {
      message.writeTo(CodedOutputStream.newInstance(bytes, messageOffset, messageBytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    finishBytes.accept(bytes);
    storeMagicAndChecksum(bytes);
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  /** Returns {@code body} with a checksum that matches it, whether or not it is damaged. */
  public static ByteString withValidChecksum(ByteString body) {
    byte[] bytes = body.toByteArray();
    storeMagicAndChecksum(bytes);
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  static void storeMagicAndChecksum(byte[] body) {
    ByteString checked = UnsafeByteOperations.unsafeWrap(body).substring(CHECKED_OFFSET);
    ByteBuffer.wrap(body).putInt(MAGIC).putInt(CHECKSUM_OFFSET, Digests.computeCrc32c(checked));
  }

  static boolean isIntact(ByteString body) {
    try {
      decodeObject(body);
      return true;
    } catch (CorruptObjectException e) {
      return false;
    }
  }

  /**
   * Returns whether {@code body}, which may fail its checksum, has this release's format version.
   */
  public static boolean hasCurrentVersion(ByteString body) {
    return body.size() >= HEADER_BYTES && body.byteAt(VERSION_OFFSET) == FORMAT_VERSION;
  }

  /** Returns {@code body} with another format version, which its checksum does not cover. */
  public static ByteString withFormatVersion(ByteString body, int formatVersion) {
    byte[] bytes = body.toByteArray();
    bytes[VERSION_OFFSET] = (byte) formatVersion;
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  public static Envelope decodeObject(ByteString body) throws CorruptObjectException {
    ByteBuffer header =
        body.substring(0, Math.min(body.size(), HEADER_BYTES)).asReadOnlyByteBuffer();
    if (body.size() < HEADER_BYTES || header.getInt() != MAGIC) {
      throw new CorruptObjectException("it has no Wayline header");
    }
    int version = Byte.toUnsignedInt(header.get());
    if (version == 0 || version > FORMAT_VERSION) {
      throw new CorruptObjectException(
          "it has format version %d, and this release reads versions 1 to %d"
              .formatted(version, FORMAT_VERSION));
    }
    if (header.getInt() != Digests.computeCrc32c(body.substring(CHECKED_OFFSET))) {
      throw new CorruptObjectException("its checksum does not match");
    }
    byte code = header.get();
    int messageOffset = body.size() - header.getInt();
    for (Kind kind : Kind.values()) {
      if (kind.code == code && messageOffset >= HEADER_BYTES && messageOffset <= body.size()) {
        return new Envelope(
            version,
            kind,
            body.substring(HEADER_BYTES, messageOffset),
            body.substring(messageOffset));
      }
    }
    throw new CorruptObjectException("its header is invalid");
  }

  /** Returns the message of an object that must be of {@code expectedKind}. */
  public static <T extends Message> T decodeObject(
      ByteString body, Kind expectedKind, Parser<T> parser) throws CorruptObjectException {
    Envelope envelope = decodeObject(body);
    if (envelope.kind != expectedKind) {
      throw new CorruptObjectException("its kind is " + envelope.kind + ", not " + expectedKind);
    }
    return parseKnownFields(envelope.message, parser);
  }

  /** Parses a stored message. Ignoring a field that a newer release wrote could lose data. */
  public static <T extends Message> T parseKnownFields(ByteString data, Parser<T> parser)
      throws CorruptObjectException {
    T message;
    try {
      message = DiscardUnknownFieldsParser.wrap(parser).parseFrom(data);
    } catch (InvalidProtocolBufferException e) {
      throw new CorruptObjectException("its message is malformed", e);
    }
    if (message.getSerializedSize() != data.size()) {
      throw new CorruptObjectException("it has a field that this release does not know");
    }
    return message;
  }

  /** Parses bytes that a server serialized, and whose checksum has been verified if stored. */
  public static <T> T parseVerified(ByteString data, Parser<T> parser) {
    CodedInputStream input = data.newCodedInput();
    input.enableAliasing(true);
    try {
      return parser.parseFrom(input);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }
}
