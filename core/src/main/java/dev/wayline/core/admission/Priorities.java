package dev.wayline.core.admission;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.wayline.api.v1.Request;
import dev.wayline.core.async.Priority;
import dev.wayline.core.proto.Command;
import java.util.EnumMap;
import java.util.Map;

/** The priority of a request, which wayline.proto declares, or of a command. */
public final class Priorities {
  private static final Map<Request.OperationCase, Priority> BY_REQUEST =
      new EnumMap<>(Request.OperationCase.class);

  static {
    for (FieldDescriptor field : Request.getDescriptor().getRealOneofs().getFirst().getFields()) {
      BY_REQUEST.put(
          Request.OperationCase.forNumber(field.getNumber()),
          Priority.valueOf(
              requireNonNull(CommandType.findRpcOptions(field, "")).getPriority().name()));
    }
  }

  private Priorities() {}

  public static Priority getPriority(Request request) {
    return BY_REQUEST.getOrDefault(request.getOperationCase(), Priority.NORMAL);
  }

  public static Priority getPriority(Command command) {
    // The reply to an acknowledgement or a completion waits for its `next` dequeue.
    return command.getDequeue().getIsNext() ? Priority.URGENT : CommandType.of(command).priority();
  }
}
