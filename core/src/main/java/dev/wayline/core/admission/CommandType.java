package dev.wayline.core.admission;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CaseFormat;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.MethodDescriptor;
import dev.wayline.api.v1.OperationOptions;
import dev.wayline.api.v1.WaylineProto;
import dev.wayline.core.async.Priority;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.CommandOptions;
import dev.wayline.core.proto.CommandOptions.Entity;
import dev.wayline.core.proto.CommandOptions.MemoryUse;
import dev.wayline.core.proto.CommandProto;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The registry of operations on roots, as {@code CommandOptions} in command.proto declare them. */
public record CommandType(Entity entity, Priority priority, MemoryUse memoryUse, boolean addsData) {
  private static final Map<Command.OperationCase, CommandType> BY_OPERATION =
      new EnumMap<>(Command.OperationCase.class);

  static {
    // A later release's operation, which no entity handles.
    BY_OPERATION.put(
        Command.OperationCase.OPERATION_NOT_SET,
        new CommandType(Entity.ENTITY_UNSPECIFIED, Priority.NORMAL, MemoryUse.RECORD, false));
    for (FieldDescriptor field : Command.getDescriptor().getRealOneofs().getFirst().getFields()) {
      BY_OPERATION.put(Command.OperationCase.forNumber(field.getNumber()), readType(field));
    }
  }

  public static CommandType of(Command command) {
    return requireNonNull(BY_OPERATION.get(command.getOperationCase()));
  }

  private static CommandType readType(FieldDescriptor field) {
    CommandOptions options = field.getOptions().getExtension(CommandProto.command);
    checkState(options.getEntity() != Entity.ENTITY_UNSPECIFIED, "%s declares no entity", field);
    OperationOptions rpc = findRpcOptions(field, options.getRpc());
    checkState(rpc != null || options.getRpc().isEmpty(), "%s names an unknown RPC", field);
    checkState(
        rpc == null || options.getPriority() == OperationOptions.Priority.NORMAL,
        "%s has the priority of its RPC, and must not declare another",
        field);
    return new CommandType(
        options.getEntity(),
        Priority.valueOf((rpc == null ? options.getPriority() : rpc.getPriority()).name()),
        options.getMemoryUse(),
        options.getAddsData());
  }

  /**
   * Returns the options of the RPC {@code name}, or by default of the one named as {@code field}.
   */
  static @Nullable OperationOptions findRpcOptions(FieldDescriptor field, String name) {
    MethodDescriptor rpc =
        WaylineProto.getDescriptor()
            .getServices()
            .getFirst()
            .findMethodByName(
                name.isEmpty()
                    ? CaseFormat.LOWER_UNDERSCORE.to(CaseFormat.UPPER_CAMEL, field.getName())
                    : name);
    return rpc == null ? null : rpc.getOptions().getExtension(WaylineProto.operation);
  }
}
