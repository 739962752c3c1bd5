package dev.wayline.store.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads one HTTP/1.x response from the bytes of a connection, and copies its body once. Netty's
 * decoder builds objects for each header and each read; see journal/decisions/s3-client.md.
 */
final class ResponseParser {
  /** The limit of a head, of a chunk's size line and of a trailer. */
  private static final int MAX_TEXT_BYTES = 16 << 10;

  private static final byte[] NO_BYTES = {};

  private final int maxBodyBytes;
  private State state = State.HEAD;
  private @Nullable ResponseHead head;

  /** The start of a head or a line whose end has not arrived. */
  private String partialText = "";

  private byte[] body = NO_BYTES;
  private int bodyBytes;

  /** The size of the body once the present chunk, or else all of it, has arrived. */
  private int announcedBytes;

  private enum State {
    HEAD,
    BODY,
    BODY_UNTIL_CLOSE,
    CHUNK_SIZE,
    CHUNK_DATA,
    CHUNK_END,
    TRAILER,
    COMPLETE
  }

  ResponseParser(int maxBodyBytes) {
    this.maxBodyBytes = maxBodyBytes;
  }

  /** Returns the response once it is complete. Bytes after its end remain in {@code input}. */
  @Nullable HttpResponse readBytes(ByteBuf input) throws ProtocolException {
    while (state != State.COMPLETE && input.isReadable()) {
      switch (state) {
        case HEAD -> readHead(input);
        case BODY -> readData(input, State.COMPLETE);
        case CHUNK_DATA -> readData(input, State.CHUNK_END);
        case BODY_UNTIL_CLOSE -> {
          announceBytes(input.readableBytes());
          readData(input, State.BODY_UNTIL_CLOSE);
        }
        default -> readChunkLine(input);
      }
    }
    return state == State.COMPLETE ? createResponse() : null;
  }

  /** Returns the response if the end of the connection completes it. */
  @Nullable HttpResponse readClose() {
    return state == State.BODY_UNTIL_CLOSE ? createResponse() : null;
  }

  int getAnnouncedBytes() {
    return announcedBytes;
  }

  int getMissingBytes() {
    return announcedBytes - bodyBytes;
  }

  private HttpResponse createResponse() {
    return new HttpResponse(
        requireNonNull(head), UnsafeByteOperations.unsafeWrap(body, 0, bodyBytes));
  }

  private void readHead(ByteBuf input) throws ProtocolException {
    String text = readText(input, "\r\n\r\n");
    if (text == null) {
      return;
    }
    head = ResponseHead.parseText(text);
    int status = head.getStatus();
    if (status < 200) {
      return;
    }
    String coding = head.findHeader("transfer-encoding");
    String length = head.findHeader("content-length");
    if (status == 204 || status == 304) {
      state = State.COMPLETE;
    } else if (coding != null) {
      if (length != null || !coding.equalsIgnoreCase("chunked")) {
        throw new ProtocolException("its Transfer-Encoding is not chunked, or has a length too");
      }
      state = State.CHUNK_SIZE;
    } else if (length != null) {
      announceBytes(ResponseHead.parseNumber(length, 10));
      state = announcedBytes == 0 ? State.COMPLETE : State.BODY;
    } else {
      state = State.BODY_UNTIL_CLOSE;
    }
  }

  private void readChunkLine(ByteBuf input) throws ProtocolException {
    String line = readText(input, "\r\n");
    if (line == null) {
      return;
    }
    if (state == State.CHUNK_SIZE) {
      long chunkBytes = ResponseHead.parseNumber(line.split(";", 2)[0].trim(), 16);
      announceBytes(chunkBytes);
      state = chunkBytes == 0 ? State.TRAILER : State.CHUNK_DATA;
    } else if (line.isEmpty()) {
      state = state == State.TRAILER ? State.COMPLETE : State.CHUNK_SIZE;
    } else if (state == State.CHUNK_END) {
      throw new ProtocolException("a chunk is longer than its size");
    }
  }

  /** Returns the text through {@code end}, without the last CRLF; null if that has not arrived. */
  private @Nullable String readText(ByteBuf input, String end) throws ProtocolException {
    while (input.isReadable()) {
      // Most heads fit in one step, which copies little of the body after them.
      int stepBytes = Math.min(input.readableBytes(), 512);
      int oldLength = partialText.length();
      partialText = partialText.concat(input.toString(input.readerIndex(), stepBytes, ISO_8859_1));
      int endIndex = partialText.indexOf(end, oldLength - end.length());
      if (endIndex >= 0) {
        input.skipBytes(endIndex + end.length() - oldLength);
        String text = partialText.substring(0, endIndex + end.length() - 2);
        partialText = "";
        return text;
      }
      if (partialText.length() > MAX_TEXT_BYTES) {
        throw new ProtocolException("its head or a line exceeds " + MAX_TEXT_BYTES + " bytes");
      }
      input.skipBytes(stepBytes);
    }
    return null;
  }

  private void announceBytes(long byteCount) throws ProtocolException {
    if (byteCount > maxBodyBytes - announcedBytes) {
      throw new ProtocolException("its body exceeds the limit of " + maxBodyBytes + " bytes");
    }
    announcedBytes += (int) byteCount;
    if (announcedBytes > body.length) {
      body = Arrays.copyOf(body, Math.clamp(2L * body.length, announcedBytes, maxBodyBytes));
    }
  }

  private void readData(ByteBuf input, State nextState) {
    int byteCount = Math.min(input.readableBytes(), announcedBytes - bodyBytes);
    input.readBytes(body, bodyBytes, byteCount);
    bodyBytes += byteCount;
    if (bodyBytes == announcedBytes) {
      state = nextState;
    }
  }
}
