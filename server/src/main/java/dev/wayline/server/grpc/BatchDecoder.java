package dev.wayline.server.grpc;

import com.google.protobuf.WireFormat;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.RequestBatch;
import dev.wayline.server.gateway.Gateway;
import dev.wayline.server.gateway.Operation;
import dev.wayline.server.gateway.RequestMemory;
import dev.wayline.server.security.RefusedException;
import io.netty.buffer.ByteBuf;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a {@link RequestBatch} as its bytes arrive. It knows each request's operation and size
 * before its content, so it can skip and refuse a request that does not fit in memory, and still
 * serve the renewal behind it.
 */
final class BatchDecoder {
  /** Bounds the responses and the time that a batch of two-byte requests can cause. */
  private static final int MAX_ELEMENT_COUNT = RequestMemory.MAX_FIELD_COUNT;

  private static final int OUTSIDE = -1;
  private static final Failure NO_OPERATION =
      Failures.create(
          FailureCode.INVALID_ARGUMENT, "The request has no operation that this server knows");

  /** Receives the elements of batches. */
  interface Listener {
    /** Must release {@code memory}. */
    void onRequest(Request request, OptionalInt fingerprint, RequestMemory memory);

    void onRefusal(long callId, Failure failure);

    void onCancellation(long callId);
  }

  /** What the next byte belongs to. */
  private enum Token {
    TAG,
    LENGTH,
    NUMBER,
    PACKED_CALL_ID,
    BYTES
  }

  private final Gateway gateway;
  private final Listener listener;
  private final Request.Builder request = Request.newBuilder();
  private Token token = Token.TAG;
  private long varint;
  private int varintBitCount;
  private int fieldNumber;
  private int elementCount;

  // Offsets in the batch.
  private int offset;
  private int batchEnd;
  private int requestEnd = OUTSIDE;
  private int valueEnd;

  private @Nullable Operation operation;
  private @Nullable RequestMemory memory;
  private @Nullable MessageBuffer content;
  private Failure refusal = NO_OPERATION;

  BatchDecoder(Gateway gateway, Listener listener) {
    this.gateway = gateway;
    this.listener = listener;
  }

  void startBatch(int byteCount) {
    offset = 0;
    elementCount = 0;
    batchEnd = byteCount;
  }

  void decodeBytes(ByteBuf data) throws RefusedException {
    while (data.isReadable()) {
      if (token == Token.BYTES) {
        readBytes(data);
      } else {
        readVarintByte(data.readByte());
      }
      if (offset == valueEnd && (token == Token.BYTES || token == Token.PACKED_CALL_ID)) {
        checkSyntax(varintBitCount == 0);
        token = Token.TAG;
      }
      if (offset == requestEnd) {
        finishRequest();
      }
    }
  }

  /** Returns the number of requests and cancellations in the batch. */
  int finishBatch() throws RefusedException {
    checkSyntax(token == Token.TAG && varintBitCount == 0);
    return elementCount;
  }

  void releaseMemory() {
    content = null;
    if (memory != null) {
      memory.release();
      memory = null;
    }
  }

  private void readBytes(ByteBuf data) {
    int byteCount = Math.min(data.readableBytes(), valueEnd - offset);
    offset += byteCount;
    if (content != null && Operation.findOperation(fieldNumber) != null) {
      content.appendBytes(data, byteCount);
    } else {
      data.skipBytes(byteCount);
    }
  }

  private void readVarintByte(byte next) throws RefusedException {
    checkSyntax(varintBitCount < Long.SIZE);
    offset++;
    varint |= (next & 0x7fL) << varintBitCount;
    varintBitCount += 7;
    if (next < 0) {
      return;
    }
    long value = varint;
    varint = 0;
    varintBitCount = 0;
    switch (token) {
      case TAG -> readTag((int) value);
      case LENGTH -> readLength(value);
      case NUMBER -> readNumber(value);
      default -> cancelCall(value);
    }
  }

  private void readTag(int tag) throws RefusedException {
    fieldNumber = WireFormat.getTagFieldNumber(tag);
    checkSyntax(fieldNumber > 0);
    switch (WireFormat.getTagWireType(tag)) {
      case WireFormat.WIRETYPE_VARINT -> token = Token.NUMBER;
      case WireFormat.WIRETYPE_LENGTH_DELIMITED -> token = Token.LENGTH;
      case WireFormat.WIRETYPE_FIXED32 -> startBytes(Integer.BYTES);
      case WireFormat.WIRETYPE_FIXED64 -> startBytes(Long.BYTES);
      default -> checkSyntax(false);
    }
    if (token == Token.BYTES) {
      // No known field has a fixed width.
      fieldNumber = 0;
    }
  }

  private void readLength(long byteCount) throws RefusedException {
    startBytes(byteCount);
    if (requestEnd != OUTSIDE) {
      startOperation(Operation.findOperation(fieldNumber), (int) byteCount);
    } else if (fieldNumber == RequestBatch.REQUESTS_FIELD_NUMBER) {
      countElement();
      requestEnd = valueEnd;
      token = Token.TAG;
    } else if (fieldNumber == RequestBatch.CANCELLED_CALL_IDS_FIELD_NUMBER) {
      token = Token.PACKED_CALL_ID;
    }
  }

  private void readNumber(long value) throws RefusedException {
    token = Token.TAG;
    if (requestEnd == OUTSIDE) {
      if (fieldNumber == RequestBatch.CANCELLED_CALL_IDS_FIELD_NUMBER) {
        cancelCall(value);
      }
    } else if (fieldNumber == Request.CALL_ID_FIELD_NUMBER) {
      request.setCallId(value);
    } else if (fieldNumber == Request.TIMEOUT_MS_FIELD_NUMBER) {
      request.setTimeoutMs((int) value);
    }
  }

  private void startBytes(long byteCount) throws RefusedException {
    int limit = requestEnd == OUTSIDE ? batchEnd : requestEnd;
    checkSyntax(byteCount >= 0 && byteCount <= limit - offset);
    token = Token.BYTES;
    valueEnd = offset + (int) byteCount;
  }

  private void startOperation(@Nullable Operation next, int byteCount) {
    if (next == null) {
      return;
    }
    releaseMemory();
    operation = next;
    memory = gateway.openRequestMemory(next.isUrgent());
    try {
      content = new MessageBuffer(memory, byteCount);
    } catch (RefusedException exception) {
      refusal = exception.getFailure();
    }
  }

  private void finishRequest() throws RefusedException {
    checkSyntax(token == Token.TAG && varintBitCount == 0);
    requestEnd = OUTSIDE;
    try {
      if (content == null || operation == null || memory == null) {
        listener.onRefusal(request.getCallId(), refusal);
      } else {
        request.setField(
            operation.requestField(), content.parseMessage(operation.requestPrototype()));
        listener.onRequest(request.build(), content.findFingerprint(operation), memory);
        memory = null;
      }
    } catch (RefusedException exception) {
      listener.onRefusal(request.getCallId(), exception.getFailure());
    }
    releaseMemory();
    refusal = NO_OPERATION;
    request.clear();
  }

  private void cancelCall(long callId) throws RefusedException {
    countElement();
    listener.onCancellation(callId);
  }

  private void countElement() throws RefusedException {
    if (++elementCount > MAX_ELEMENT_COUNT) {
      throw new RefusedException(
          FailureCode.TOO_LARGE,
          "A RequestBatch has more than " + MAX_ELEMENT_COUNT + " elements. Split the batch.");
    }
  }

  private void checkSyntax(boolean isValid) throws RefusedException {
    if (!isValid) {
      throw new RefusedException(
          FailureCode.INVALID_ARGUMENT, "A RequestBatch is malformed at offset " + offset + ".");
    }
  }
}
