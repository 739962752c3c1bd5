package dev.wayline.client;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Request.OperationCase;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The fields of a mutation that the retry layer controls. */
record RetryFields(String requestId, boolean firstAttempt, int waitMillis) {
  private record MutationFields(
      FieldDescriptor operation,
      FieldDescriptor requestId,
      FieldDescriptor firstAttempt,
      @Nullable FieldDescriptor waitMillis) {}

  private static final Map<OperationCase, MutationFields> MUTATIONS = findMutations();

  /** Returns null if {@code request} is not a mutation. */
  static @Nullable RetryFields readFrom(Request request) {
    MutationFields fields = MUTATIONS.get(request.getOperationCase());
    if (fields == null) {
      return null;
    }
    Message operation = (Message) request.getField(fields.operation);
    return new RetryFields(
        (String) operation.getField(fields.requestId),
        (Boolean) operation.getField(fields.firstAttempt),
        fields.waitMillis == null ? 0 : (Integer) operation.getField(fields.waitMillis));
  }

  /** Sets the fields of the mutation in {@code request}. */
  void writeTo(Request.Builder request) {
    MutationFields fields = Objects.requireNonNull(MUTATIONS.get(request.getOperationCase()));
    Message.Builder operation = ((Message) request.getField(fields.operation)).toBuilder();
    operation.setField(fields.requestId, requestId).setField(fields.firstAttempt, firstAttempt);
    if (fields.waitMillis != null) {
      operation.setField(fields.waitMillis, waitMillis);
    }
    request.setField(fields.operation, operation.build());
  }

  private static Map<OperationCase, MutationFields> findMutations() {
    Map<OperationCase, MutationFields> mutations = new EnumMap<>(OperationCase.class);
    for (FieldDescriptor operation : Request.getDescriptor().getOneofs().get(0).getFields()) {
      Descriptor type = operation.getMessageType();
      FieldDescriptor requestId = type.findFieldByName("request_id");
      if (requestId != null) {
        mutations.put(
            OperationCase.forNumber(operation.getNumber()),
            new MutationFields(
                operation,
                requestId,
                type.findFieldByName("first_attempt"),
                type.findFieldByName("wait_ms")));
      }
    }
    return mutations;
  }
}
