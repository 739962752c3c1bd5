package dev.wayline.core.frontend;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import dev.wayline.api.v1.Request;
import dev.wayline.core.objectstore.Digests;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Checksums of public requests, by which a record detects a request ID that was used again. */
final class RequestFingerprints {
  /** They may differ between attempts, or they hold a value, whose digest is covered instead. */
  private static final ImmutableSet<String> IGNORED_FIELDS =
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

  private static final ImmutableMap<FieldDescriptor, List<FieldDescriptor>> IGNORED_BY_OPERATION =
      Maps.toMap(
          Request.getDescriptor().getRealOneofs().getFirst().getFields(),
          operation ->
              operation.getMessageType().getFields().stream()
                  .filter(field -> IGNORED_FIELDS.contains(field.getName()))
                  .toList());

  private RequestFingerprints() {}

  static int computeFingerprint(Request request) {
    FieldDescriptor operation =
        Request.getDescriptor().findFieldByNumber(request.getOperationCase().getNumber());
    Message.Builder covered = ((Message) request.getField(operation)).toBuilder();
    requireNonNull(IGNORED_BY_OPERATION.get(operation)).forEach(covered::clearField);
    return Digests.computeCrc32c(serializeInOrder(covered.build())) + operation.getNumber();
  }

  /** Sorts the entries of maps, whose order can differ between the attempts of a request. */
  private static ByteString serializeInOrder(Message message) {
    byte[] data = new byte[message.getSerializedSize()];
    CodedOutputStream output = CodedOutputStream.newInstance(data);
    output.useDeterministicSerialization();
    try {
      message.writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return UnsafeByteOperations.unsafeWrap(data);
  }
}
