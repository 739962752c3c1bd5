package dev.wayline.simulation;

import com.google.common.collect.Iterables;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import java.util.ArrayList;
import java.util.List;

/** Single attempts that the history checker does not see, for tests that compare by themselves. */
final class UnrecordedCalls {
  private UnrecordedCalls() {}

  /** Sends {@code operation}, which is one of the request messages. */
  static Response sendUnrecorded(ScriptedCluster scripted, Message.Builder operation) {
    FieldDescriptor field =
        Iterables.find(
            Request.getDescriptor().getOneofs().getFirst().getFields(),
            candidate -> candidate.getMessageType().equals(operation.getDescriptorForType()));
    Request request = Request.newBuilder().setField(field, operation.build()).build();
    List<Response> responses = new ArrayList<>();
    new ClientConnection(
            scripted.scheduler,
            scripted.cluster,
            request,
            false,
            false,
            (response, _) -> responses.add(response))
        .sendRequest("unrecorded", Network.Traffic.OTHER);
    scripted.measureMillisUntil(() -> !responses.isEmpty());
    return responses.getFirst();
  }
}
