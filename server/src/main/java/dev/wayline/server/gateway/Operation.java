package dev.wayline.server.gateway;

import static com.google.common.base.Preconditions.checkState;
import static com.google.common.collect.ImmutableList.toImmutableList;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CaseFormat;
import com.google.common.collect.ImmutableList;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.MethodDescriptor;
import com.google.protobuf.Message;
import dev.wayline.api.v1.OperationOptions;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.WaylineProto;
import dev.wayline.server.security.Rights;
import org.jspecify.annotations.Nullable;

/**
 * One public operation, as its RPC's {@code operation} option in {@code wayline.proto} declares it.
 * The RPC {@code GetLease} is the field {@code get_lease} of both Request and Response.
 */
public record Operation(
    MethodDescriptor rpc,
    OperationOptions options,
    Rights rights,
    FieldDescriptor requestField,
    FieldDescriptor resultField,
    Message requestPrototype) {
  public static final ImmutableList<Operation> ALL =
      Request.getDescriptor().getRealOneofs().getFirst().getFields().stream()
          .map(Operation::createOperation)
          .collect(toImmutableList());

  private static final @Nullable Operation[] BY_FIELD_NUMBER = indexOperations();

  public static final Operation PUT_STATE =
      requireNonNull(findOperation(Request.PUT_STATE_FIELD_NUMBER));
  public static final Operation GET_STATE =
      requireNonNull(findOperation(Request.GET_STATE_FIELD_NUMBER));

  /** Returns the operation in the field {@code fieldNumber} of Request, if there is one. */
  public static @Nullable Operation findOperation(int fieldNumber) {
    return fieldNumber < BY_FIELD_NUMBER.length ? BY_FIELD_NUMBER[fieldNumber] : null;
  }

  public String getName() {
    return requestField.getName();
  }

  public boolean isUrgent() {
    return options.getPriority() != OperationOptions.Priority.NORMAL;
  }

  private static Operation createOperation(FieldDescriptor field) {
    String rpcName = CaseFormat.LOWER_UNDERSCORE.to(CaseFormat.UPPER_CAMEL, field.getName());
    MethodDescriptor rpc =
        WaylineProto.getDescriptor().getServices().getFirst().findMethodByName(rpcName);
    checkState(
        rpc != null && rpc.getOptions().hasExtension(WaylineProto.operation),
        "wayline.proto needs the RPC %s, with the option (operation)",
        rpcName);
    OperationOptions options = rpc.getOptions().getExtension(WaylineProto.operation);
    return new Operation(
        rpc,
        options,
        Rights.valueOf(options.getRight().name()),
        field,
        requireNonNull(Response.getDescriptor().findFieldByName(field.getName())),
        (Message) Request.getDefaultInstance().getField(field));
  }

  private static @Nullable Operation[] indexOperations() {
    int maxNumber =
        ALL.stream().mapToInt(operation -> operation.requestField.getNumber()).max().orElseThrow();
    @Nullable Operation[] operations = new Operation[maxNumber + 1];
    ALL.forEach(operation -> operations[operation.requestField.getNumber()] = operation);
    return operations;
  }
}
