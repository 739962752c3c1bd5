package dev.wayline.core.frontend;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import dev.wayline.api.v1.Request;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.zip.CRC32C;

/** Checksums of public requests, by which a record detects a request ID that was used again. */
public final class RequestFingerprints {
  /** They may differ between attempts, or they hold a value, whose digest is covered instead. */
  static final ImmutableSet<String> IGNORED_FIELDS =
      ImmutableSet.of(
          "request_id",
          "first_attempt",
          "wait_ms",
          "waiter_id",
          "partition",
          "partition_count",
          "expected_version",
          "max_version",
          "next",
          "data",
          "state",
          "sha256");

  private static final ImmutableList<BitSet> IGNORED_NUMBERS_BY_OPERATION = indexIgnoredNumbers();

  /** Holds the encoding of most requests, so that their payloads need no new array. */
  private final byte[] buffer = new byte[16 << 10];

  int computeFingerprint(Request request) {
    Message operation = getOperationWithoutValue(request);
    int byteCount = operation.getSerializedSize();
    byte[] encoding = byteCount <= buffer.length ? buffer : new byte[byteCount];
    CodedOutputStream output = CodedOutputStream.newInstance(encoding);
    // The order of a map's entries can differ between the attempts of a request.
    output.useDeterministicSerialization();
    try {
      operation.writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return computeFingerprint(request.getOperationCase().getNumber(), encoding, byteCount);
  }

  /**
   * Returns the operation's field number plus the CRC32C of its deterministic encoding without the
   * ignored fields. Records store it, so it must never change.
   */
  public static int computeFingerprint(int operationNumber, byte[] encoding, int byteCount) {
    CodedInputStream input = CodedInputStream.newInstance(encoding, 0, byteCount);
    BitSet ignoredNumbers = IGNORED_NUMBERS_BY_OPERATION.get(operationNumber);
    CRC32C checksum = new CRC32C();
    try {
      while (!input.isAtEnd()) {
        int start = input.getTotalBytesRead();
        int tag = input.readTag();
        input.skipField(tag);
        if (!ignoredNumbers.get(WireFormat.getTagFieldNumber(tag))) {
          checksum.update(encoding, start, input.getTotalBytesRead() - start);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return (int) checksum.getValue() + operationNumber;
  }

  /** Saves a copy of the state, which the checksum ignores. */
  private static Message getOperationWithoutValue(Request request) {
    return switch (request.getOperationCase()) {
      case COMPLETE -> request.getComplete().toBuilder().clearState().build();
      case PUT_STATE -> request.getPutState().toBuilder().clearData().build();
      case DEQUEUE -> request.getDequeue();
      case ACK -> request.getAck();
      default ->
          (Message)
              request.getField(
                  Request.getDescriptor()
                      .findFieldByNumber(request.getOperationCase().getNumber()));
    };
  }

  private static ImmutableList<BitSet> indexIgnoredNumbers() {
    List<BitSet> numbers = new ArrayList<>();
    for (FieldDescriptor operation :
        Request.getDescriptor().getRealOneofs().getFirst().getFields()) {
      while (numbers.size() <= operation.getNumber()) {
        numbers.add(new BitSet());
      }
      for (FieldDescriptor field : operation.getMessageType().getFields()) {
        numbers
            .get(operation.getNumber())
            .set(field.getNumber(), IGNORED_FIELDS.contains(field.getName()));
      }
    }
    return ImmutableList.copyOf(numbers);
  }
}
