package dev.wayline.core.frontend;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import dev.wayline.api.v1.Request;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.zip.CRC32C;

/** Checksums of public requests, by which a record detects a request ID that was used again. */
final class RequestFingerprints {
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

  private static final ImmutableMap<Request.OperationCase, BitSet> IGNORED_NUMBERS_BY_OPERATION =
      Request.getDescriptor().getRealOneofs().getFirst().getFields().stream()
          .collect(
              Maps.toImmutableEnumMap(
                  operation -> Request.OperationCase.forNumber(operation.getNumber()),
                  RequestFingerprints::findIgnoredNumbers));

  /** Holds the encoding of most requests, so that their payloads need no new array. */
  private final byte[] buffer = new byte[16 << 10];

  /**
   * Returns the operation's field number plus the CRC32C of its encoding without the ignored
   * fields. Records store it, so it must never change.
   */
  int computeFingerprint(Request request) {
    Request covered = removeValue(request);
    int byteCount = covered.getSerializedSize();
    byte[] encoding = byteCount <= buffer.length ? buffer : new byte[byteCount];
    CodedOutputStream output = CodedOutputStream.newInstance(encoding);
    // The order of a map's entries can differ between the attempts of a request.
    output.useDeterministicSerialization();
    try {
      covered.writeTo(output);
      return computeChecksum(encoding, request.getOperationCase())
          + request.getOperationCase().getNumber();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Saves a copy of the state, which the checksum ignores. */
  private static Request removeValue(Request request) {
    return switch (request.getOperationCase()) {
      case COMPLETE ->
          Request.newBuilder().setComplete(request.getComplete().toBuilder().clearState()).build();
      case PUT_STATE ->
          Request.newBuilder().setPutState(request.getPutState().toBuilder().clearData()).build();
      default -> request;
    };
  }

  /** Skips the ignored fields in {@code encoding}, because clearing them would need reflection. */
  private static int computeChecksum(byte[] encoding, Request.OperationCase operation)
      throws IOException {
    CodedInputStream input = CodedInputStream.newInstance(encoding);
    while (WireFormat.getTagFieldNumber(input.readTag()) != operation.getNumber()) {
      input.skipField(input.getLastTag());
    }
    input.pushLimit(input.readRawVarint32());
    BitSet ignoredNumbers = requireNonNull(IGNORED_NUMBERS_BY_OPERATION.get(operation));
    CRC32C checksum = new CRC32C();
    while (!input.isAtEnd()) {
      int start = input.getTotalBytesRead();
      int tag = input.readTag();
      input.skipField(tag);
      if (!ignoredNumbers.get(WireFormat.getTagFieldNumber(tag))) {
        checksum.update(encoding, start, input.getTotalBytesRead() - start);
      }
    }
    return (int) checksum.getValue();
  }

  private static BitSet findIgnoredNumbers(FieldDescriptor operation) {
    BitSet numbers = new BitSet();
    for (FieldDescriptor field : operation.getMessageType().getFields()) {
      numbers.set(field.getNumber(), IGNORED_FIELDS.contains(field.getName()));
    }
    return numbers;
  }
}
