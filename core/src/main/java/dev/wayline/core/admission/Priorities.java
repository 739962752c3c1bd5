package dev.wayline.core.admission;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CaseFormat;
import com.google.protobuf.DescriptorProtos.FieldOptions;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.MethodDescriptor;
import dev.wayline.api.v1.OperationOptions;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.WaylineProto;
import dev.wayline.core.async.Priority;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.CommandProto;
import java.util.EnumMap;
import java.util.Map;

/**
 * Reads the priorities that wayline.proto declares for RPCs, and command.proto for the commands
 * that only servers send. A command that serves an RPC has that RPC's priority.
 */
public final class Priorities {
  private static final Map<Request.OperationCase, Priority> BY_REQUEST =
      new EnumMap<>(Request.OperationCase.class);
  private static final Map<Command.OperationCase, Priority> BY_COMMAND =
      new EnumMap<>(Command.OperationCase.class);

  static {
    for (FieldDescriptor field : Request.getDescriptor().getRealOneofs().getFirst().getFields()) {
      BY_REQUEST.put(Request.OperationCase.forNumber(field.getNumber()), readPriority(field));
    }
    for (FieldDescriptor field : Command.getDescriptor().getRealOneofs().getFirst().getFields()) {
      BY_COMMAND.put(Command.OperationCase.forNumber(field.getNumber()), readPriority(field));
    }
  }

  private Priorities() {}

  public static Priority getPriority(Request request) {
    return BY_REQUEST.getOrDefault(request.getOperationCase(), Priority.NORMAL);
  }

  public static Priority getPriority(Command command) {
    // The reply to an acknowledgement or a completion waits for its `next` dequeue.
    return command.getDequeue().getIsNext()
        ? requireNonNull(BY_COMMAND.get(Command.OperationCase.ACK))
        : BY_COMMAND.getOrDefault(command.getOperationCase(), Priority.NORMAL);
  }

  private static Priority readPriority(FieldDescriptor field) {
    FieldOptions options = field.getOptions();
    boolean namesRpc = options.hasExtension(CommandProto.rpc);
    String rpcName =
        namesRpc
            ? options.getExtension(CommandProto.rpc)
            : CaseFormat.LOWER_UNDERSCORE.to(CaseFormat.UPPER_CAMEL, field.getName());
    MethodDescriptor rpc =
        WaylineProto.getDescriptor().getServices().getFirst().findMethodByName(rpcName);
    checkState(rpc != null || !namesRpc, "%s names the unknown RPC %s", field, rpcName);
    checkState(
        rpc == null || !options.hasExtension(CommandProto.priority),
        "%s has the priority of the RPC %s, and must not declare another",
        field,
        rpcName);
    OperationOptions.Priority declared =
        rpc == null
            ? options.getExtension(CommandProto.priority)
            : rpc.getOptions().getExtension(WaylineProto.operation).getPriority();
    return Priority.valueOf(declared.name());
  }
}
